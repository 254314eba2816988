"""A fleet that grows and shrinks under one policy, with one configuration for each role."""

import json
import platform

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
UNNAMED = ["--region", "local", "--class", "gen2", "--ranker", "fennel"]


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
    """Returns its name. The first of a machine needs to be given none."""
    named = [] if name == "host-a" else ["--name", name]
    start(fleet, name, "host", "--class", "gen2", "--ranker", "fennel", *named)
    return f"local/gen2/{name if named else platform.node()}"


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


def states(fleet):
    hosts = json.loads(fleet.run("status", "--hosts", "--json").stdout)["hosts"]
    return {host["name"]: host["state"] for host in hosts}


def test_a_host_without_a_name_stays_drained_after_a_crash_until_it_is_undrained(fleet):
    start(fleet, "matcher", "matcher", "--listen", f"{fleet.ip}:7410")
    first = start_host(fleet, "host-a")
    start(fleet, "gateway", "gateway", "--listen", f"{fleet.ip}:7400")
    # Its name looks like one of the first host's processes.
    second = start_host(fleet, f"{platform.node()[-50:]}-2")
    wait_for(lambda: len(states(fleet)) == 2, "both hosts")
    fleet.tariff("drain", second, "--wait")
    await_answer(fleet, 7400, first)
    fleet.tariff("undrain", second)

    fleet.tariff("drain", first, "--wait")
    fleet.stop("host-a")
    wait_for(lambda: states(fleet)[first] == "silent", "the crash to show")
    fleet.start("host-a", "host", *UNNAMED, "--coordinators", fleet.coordinator)
    wait_for(lambda: states(fleet) == {first: "drained", second: "serving"}, "the host to return drained")
    fleet.tariff("undrain", "--gone")
    assert first in fleet.tariff("policy", "show")

    fleet.drain("host-a")
    wait_for(lambda: first not in states(fleet), "the host to be gone")
    assert first in fleet.tariff("policy", "show")
    fleet.tariff("undrain", "--gone")
    assert first not in fleet.tariff("policy", "show")


def test_a_machines_second_host_needs_a_name(fleet):
    start(fleet, "matcher", "matcher", "--listen", f"{fleet.ip}:7410")
    first = start_host(fleet, "host-a")
    second = fleet.run("host", *UNNAMED, "--coordinators", fleet.coordinator, "--certs", fleet.certs)
    assert second.returncode == 2
    assert f"already running as {first}; give this one a --name" in second.stderr
