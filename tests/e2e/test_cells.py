"""A fleet with the policy and the flags that the manual of 0.3.0 gave."""

import json
from contextlib import closing

import pytest

from by_hand import ByHand
from harness import wait_for

POLICY = """
format = 1
deadline_ms = 1000
scorers.light.item_cost_us = 15
depths.200_none.stages = [{ light = 200 }]
classes.gen2 = {}
regions.local = { gateways = 1, budget = 0.5 }
cells.a = { region = "local", matchers = ["IP:7410", "IP:7411"], hosts.gen2 = 1 }
cells.b = { region = "local", matchers = ["IP:7412", "IP:7413"], hosts.gen2 = { first = 1, count = 1 } }
"""


@pytest.fixture
def fleet(tmp_path):
    with closing(ByHand(tmp_path / "fleet")) as fleet:
        (tmp_path / "policy.toml").write_text(POLICY.replace("IP", fleet.ip))
        fleet.start_store("--new")
        fleet.start_coordinator("--policy", tmp_path / "policy.toml")
        for number, cell in enumerate("ab"):
            seats = [f"{fleet.ip}:{7410 + 2 * number + seat}" for seat in (0, 1)]
            for seat, address in enumerate(seats):
                place = ["--cell", cell, "--seat", seat, "--listen", address]
                fleet.start(f"{cell}{seat}", "matcher", *place, "--coordinators", fleet.coordinator)
            place = ["--region", "local", "--class", "gen2", "--number", number]
            fleet.start(f"host{number}", "host", *place, "--matchers", ",".join(seats), "--ranker", "fennel")
        fleet.start_gateway(fleet.coordinator)
        wait_for(lambda: status(fleet)["health"] == "IDLE", "a whole fleet")
        yield fleet


def status(fleet):
    return json.loads(fleet.tariff("status", "--hosts", "--json"))


def answering_host(fleet):
    reply = fleet.run("rank", "--features", "200,90,1", "--json").stdout
    return json.loads(reply or "{}").get("answer", {}).get("host")


@pytest.mark.parametrize("cell, other", [("a", "local/gen2/1"), ("b", "local/gen2/0")])
def test_draining_a_cell_drains_its_hosts(fleet, cell, other):
    fleet.tariff("drain", cell, "--wait")
    wait_for(lambda: answering_host(fleet), "an answer")
    assert {answering_host(fleet) for _ in range(20)} == {other}


def test_a_cells_lost_matchers_are_named_and_its_host_works_on(fleet):
    fleet.stop("a0", "a1")
    lost = {"a/matcher/0", "a/matcher/1"}
    wait_for(lambda: {node["name"] for node in status(fleet)["laggards"]} == lost, "their names")
    fleet.drain("host1")
    wait_for(lambda: answering_host(fleet) == "local/gen2/0", "an answer from that cell's host")
