"""A fleet with groups of products keeps its cap while it is half upgraded, and its coordinators roll back."""

from contextlib import closing

import pytest

from harness import Fleet, wait_for
from operating import await_answers, failures, samples
from test_mixed_releases import roll_back
from test_upgrade import peak_lanes
from upgrading import RELEASED, stop, upgrade, upgrade_control

pytestmark = pytest.mark.upgrade

CAP_LANES = 4
# The fewest hosts that get groups. Each product's accelerators need a handoff from the common hosts.
TWO_PRODUCTS = """
seed = 1
duration_s = 3600
deadline_ms = 1000
fleet_budget = 0.125
handoffs = true
cell_hosts = 16
products.ads = { salt = 1, cost = { large = 4, rerank = 4 } }
products.feed = { salt = 2, cost = { large = 4, rerank = 4 } }
surfaces.ads = { product = "ads", share = 0.5, value_median = 1, value_sigma = 0.9 }
surfaces.feed = { product = "feed", share = 0.5, value_median = 1, value_sigma = 0.9 }
classes.common = { lanes = 1, speed = { light = 1, medium = 1, large = 0, rerank = 0 } }
classes.ads = { lanes = 1, speed = { light = 0, medium = 4, large = 4, rerank = 4 }, products = ["ads"] }
classes.feed = { lanes = 1, speed = { light = 0, medium = 4, large = 4, rerank = 4 }, products = ["feed"] }
regions.east = { hosts = { common = 24, ads = 4, feed = 4 }, rate = 150 }
"""


def attached(fleet):
    """By matcher."""
    return [sum(value for name, value in samples(matcher).items() if "attached_hosts" in name)
            for matcher in fleet.find("matcher")]


def await_accelerators(fleet):
    for product in ("ads", "feed"):
        await_answers([host for host in fleet.find("host") if f"/{product}/" in host.name])


def test_groups_keep_the_cap_and_the_products_apart_between_releases(tmp_path):
    with closing(Fleet(tmp_path, TWO_PRODUCTS, program=RELEASED)) as fleet:
        hosts = fleet.find("host")
        stop(hosts)
        for number, host in enumerate(hosts):
            host.command += ["--ledger", tmp_path / f"ledger-{number}"]
            fleet.start(host, wait=False)
        wait_for(lambda: sum(attached(fleet)) >= len(hosts), "the hosts")
        with fleet.load() as rows:
            await_accelerators(fleet)
            upgrade_control(fleet)
            for half in (0, 1):
                for node in fleet.find("matcher")[half::2] + fleet.find("gateway")[half::2]:
                    upgrade(fleet, [node])
                upgrade(fleet, hosts[half::2])
                await_accelerators(fleet)
            wait_for(lambda: sum(attached(fleet)) == len(hosts), "the upgraded hosts")
            for node in fleet.find("coordinator"):
                roll_back(fleet, node)
            await_accelerators(fleet)
        stop(hosts)
    assert 0.9 * CAP_LANES < peak_lanes(tmp_path.glob("ledger-*")) <= 1.05 * CAP_LANES
    assert not [row for row in rows if row["class"] not in ("", "common", row["surface"])]
    assert not [row for row in failures(rows) if row["outcome"] != "refused"]
    assert len(failures(rows)) < 0.01 * len(rows)
