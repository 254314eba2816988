"""Drains and a rolling restart at the usual deadline, on a fleet that spends its whole budget."""

import signal
import time

import pytest

from operating import await_answers, await_status, failures, list_cells, samples

pytestmark = pytest.mark.faults

# With --cell-hosts 4, east has two cells.
BUSY_FLEET = """
seed = 1
duration_s = 3600
regions.east = { hosts = { gen1 = 2, gen2 = 4, gen3 = 2 }, rate = 400, rtt_ms = { central = 25, west = 60 } }
regions.central = { hosts = { gen1 = 1, gen2 = 2, gen3 = 1 }, rate = 200, rtt_ms = { west = 35 } }
regions.west = { hosts = { gen1 = 1, gen2 = 2, gen3 = 1 }, rate = 200 }
"""
DEADLINE_US = 180_000


@pytest.fixture
def fleet(make_fleet):
    """Checks afterwards that every request was answered in time."""
    started = make_fleet(BUSY_FLEET, ("--cell-hosts", "4"))
    with started.load() as rows:
        await_status(started, lambda status: status["spend"] > 0.9 * status["budget"], "a busy fleet")
        yield started
    assert not failures(rows)
    assert not [row for row in rows if int(row["received_us"]) - int(row["sent_us"]) > DEADLINE_US]


def answers_of(hosts):
    return [samples(host)["tariff_host_answers_total"] for host in hosts]


def test_drains_lose_nothing(fleet):
    for place in ("east/gen3/0", "east", "east-1"):
        if place == "east-1":
            list_cells(fleet)
        drained = [host for host in fleet.find("host") if place in (host.name, host.cell, host.region)]
        fleet.tariff("drain", place, "--wait")
        time.sleep(DEADLINE_US / 1e6)
        others = [host for host in fleet.find("host") if host not in drained]
        before = answers_of(drained)
        await_answers(others, 200)
        assert answers_of(drained) == before
        for host in drained:
            host.stop()
        await_answers(others, 1600)
        for host in drained:
            fleet.start(host)
        fleet.tariff("undrain", place, "--wait")
        for host in drained:
            await_answers([host], 20)


def test_a_rolling_restart_loses_nothing(fleet):
    for node in list(fleet.nodes.values()):
        node.stop(signal.SIGTERM)
        fleet.start(node)
    for host in fleet.find("host"):
        await_answers([host], 20)
