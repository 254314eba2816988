"""A fleet that grows and shrinks under one policy, with one configuration for each role."""

import json

import pytest

from by_hand import ByHand
from harness import wait_for

POLICY = """
format = 1
deadline_ms = 1000
host_budget = 0.9

[scorers]
light = { item_cost_us = 15 }

[depths]
200_none = { stages = [{ light = 200 }], quality = 3.89 }

[classes.gen2]

[regions.local]
hosts = { gen2 = 2 }
"""


@pytest.fixture(params=["", "budget = 0.5"], ids=["uncapped", "capped"])
def fleet(request, tmp_path):
    fleet = ByHand(tmp_path / "fleet")
    try:
        (tmp_path / "policy.toml").write_text(POLICY + request.param)
        fleet.start_store("--new")
        fleet.start_coordinator("--policy", tmp_path / "policy.toml")
        yield fleet
    finally:
        fleet.close()


def start(fleet, name, role, *flags):
    fleet.start(name, role, "--region", "local", "--coordinators", fleet.coordinator, *flags)
    fleet.await_log(name, "ready\n")


def start_host(fleet, name):
    """Returns how the name that it has given itself ends."""
    start(fleet, name, "host", "--class", "gen2", "--ranker", "fennel")
    return f"-{fleet.pid(name)}"


def await_answer(fleet, port, host):
    def answered():
        gateway = ["--gateways", f"{fleet.ip}:{port}"]
        result = fleet.run("rank", *gateway, "--value", 1, "--features", "200,90,1", "--json")
        return result.returncode == 0 and json.loads(result.stdout)["answer"]["host"].endswith(host)

    wait_for(answered, f"an answer from the host {host}")


def test_every_node_is_replaced_without_a_change_of_policy(fleet):
    start(fleet, "matcher-a", "matcher", "--listen", f"{fleet.ip}:7410")
    first = start_host(fleet, "host-a")
    start(fleet, "gateway-a", "gateway", "--listen", f"{fleet.ip}:7400")
    await_answer(fleet, 7400, first)

    start(fleet, "matcher-b", "matcher", "--listen", f"{fleet.ip}:7411")
    second = start_host(fleet, "host-b")
    third = start_host(fleet, "host-c")
    start(fleet, "gateway-b", "gateway", "--listen", f"{fleet.ip}:7401")

    fleet.drain("host-a", "matcher-a", "gateway-a")
    await_answer(fleet, 7401, (second, third))

    fleet.stop("matcher-b")
    start(fleet, "matcher-c", "matcher", "--listen", f"{fleet.ip}:7412")
    await_answer(fleet, 7401, (second, third))

    fleet.stop("host-b")
    await_answer(fleet, 7401, third)
    assert len(fleet.history()) == 1
