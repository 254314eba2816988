"""Adding to a fleet under load, and restarting all of it."""

import re
import signal

import pytest

from harness import wait_for
from operating import (
    FEATURES,
    ROOMY_FLAGS,
    ROOMY_FLEET,
    await_answers,
    await_deepest,
    await_status,
    edited_policy,
    failures,
    like,
    region_of,
)


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(ROOMY_FLEET, ROOMY_FLAGS)


def apply(fleet, edit, *flags):
    fleet.tariff("policy", "apply", edited_policy(fleet, edit), *flags)


def test_a_bigger_model_is_a_policy_change(fleet):
    def add_huge(text):
        scorer = "huge = { item_cost_us = 100 }\n"
        depth = "200_huge = { stages = [{ light = 200 }, { huge = 100 }], quality = 99 }\n"
        text = text.replace("[scorers]\n", "[scorers]\n" + scorer)
        return text.replace("\n200_medium =", f"\n{depth}200_medium =")

    def fields(*depths):
        qualities = ", ".join(f'"{depth}": {index + 1}' for index, depth in enumerate(("200_none", *depths)))
        return '{"estimate": {"quality": {%s}}}' % qualities

    def best_of(*depths, stop="DEEPEST"):
        return await_deepest(fleet, "--fields", fields(*depths), stop=stop)["depth"]

    apply(fleet, lambda text: re.sub(r"^\d+_large.*\n", "", text, flags=re.M), "--wait")
    with fleet.load() as rows:
        await_answers(fleet.find("host"), 200)
        assert "large" not in await_deepest(fleet, value=1e6)["depth"]
        fleet.tariff("policy", "rollback", "--wait")
        assert best_of("200_large") == "200_large"
        # No host has this one.
        apply(fleet, add_huge, "--wait")
        assert best_of("200_large", "200_huge", stop="PLACEMENT") == "200_large"
        assert "200_huge" not in fleet.tariff("explain", *FEATURES, "--fields", fields("200_huge")).stdout
        await_answers(fleet.find("host"), 200)
    assert not failures(rows)


def test_hosts_and_a_hardware_class_join_a_region(fleet):
    def grow(text):
        hardware = "[classes.gen1]\nlanes = 2\nspeed = { large = 5 }\n"
        return text.replace("hosts = { gen2 = 2 }", "hosts = { gen2 = 3, gen1 = 1 }") + hardware

    # The load's record can name only the scenario's classes, so the policy first forgets an unused one.
    apply(fleet, lambda text: re.sub(r"\[classes.gen1\]\n(.+\n)+", "", text))

    old = fleet.nodes["west/gen2/0"]
    with fleet.load() as rows:
        apply(fleet, grow)
        new = [like(fleet, old, "west/gen2/2", number=2)]
        fleet.start(new[0])
        new.append(like(fleet, old, "west/gen1/0", lanes=2, speed="1,1,5,1", **{"class": "gen1"}))
        fleet.start(new[1])
        for host in new:
            await_answers([host], 20)
        await_status(fleet, lambda status: region_of(status, "west")["live_hosts"] == 4, "the new hosts")
    assert not failures(rows)


def test_an_undo_does_not_remove_the_class_of_a_working_host(fleet):
    fleet.env["TARIFF_COORDINATORS"] = fleet.addresses("coordinator")[0]
    apply(fleet, lambda text: text + "[classes.extra]\n", "--wait")
    fleet.start(like(fleet, fleet.nodes["west/gen2/0"], "west/extra/0", **{"class": "extra"}))
    wait_for(lambda: re.search("west/extra/0 .*serving", fleet.tariff("status", "--hosts").stdout))
    undo = fleet.tariff("policy", "rollback", check=False)
    assert undo.returncode == 3 and "west/extra/0" in undo.stderr
    fleet.tariff("policy", "rollback", "--force")


def test_a_host_that_the_policy_does_not_expect_serves(fleet):
    with fleet.load() as rows:
        new = like(fleet, fleet.nodes["west/gen2/0"], "west/gen2/7", number=7)
        fleet.start(new)
        await_answers([new], 20)
        await_status(fleet, lambda status: region_of(status, "west")["live_hosts"] == 3, "the new host")
    assert not failures(rows)


def test_matchers_and_a_host_join_and_leave_under_one_policy(fleet):
    addresses = [f"{fleet.ip}:{port}" for port in (13000, 13001)]
    with fleet.load() as rows:
        new = []
        for matcher, address in zip(fleet.find("matcher", "west"), addresses, strict=True):
            name = f"new-{matcher.name}"
            new.append(like(fleet, matcher, name, name=name, cell="new", listen=address, advertise=address))
            fleet.start(new[-1])
        host = like(fleet, fleet.nodes["west/gen2/0"], "west/gen2/2", number=2, matchers=",".join(addresses))
        fleet.start(host)
        await_answers([host], 20)

        for node in (host, *new):
            node.stop(signal.SIGTERM)
        await_answers(fleet.find("host", "east"), 100)
        await_status(fleet, lambda status: not status["laggards"], "a clean status")
    assert not failures(rows)


def test_a_rolling_restart_loses_nothing(fleet):
    with fleet.load() as rows:
        for node in list(fleet.nodes.values()):
            node.stop(signal.SIGTERM)
            fleet.start(node)
        fleet.tariff("budget", 0.95, "--wait")
        for host in fleet.find("host"):
            await_answers([host], 10)
    assert not failures(rows)
