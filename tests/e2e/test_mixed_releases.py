"""Drains, caps and staged changes in a fleet that is half upgraded."""

import json
import re
from contextlib import closing
from pathlib import Path

import pytest

from harness import Fleet, wait_for
from operating import FEATURES, ask, await_answers, edited_policy, rank, samples
from upgrading import RELEASED, stop, upgrade, upgrade_control

pytestmark = pytest.mark.upgrade

ONE_REGION = """
seed = 1
duration_s = 3600
deadline_ms = 1000
regions.east = { hosts = { gen2 = 3 }, rate = 60 }
"""


@pytest.fixture
def fleet(tmp_path):
    with closing(Fleet(tmp_path, ONE_REGION, program=RELEASED)) as fleet:
        yield fleet


def list_hosts(fleet, count):
    """Applies a policy whose one cell lists this many hosts."""
    cell = f"[cells.east-0]\nregion = 'east'\nmatchers = {fleet.addresses('matcher')}\n"
    cell += f"hosts = {{ gen2 = {count} }}\n"
    path = edited_policy(fleet, lambda text: re.sub("\nhosts = .*", "", text.partition("[cells.")[0]) + cell)
    return fleet.tariff("policy", "apply", path, "--timeout", 60, check=False)


def roll_back(fleet, node):
    stop([node])
    node.command[0] = RELEASED.with_name(Path(node.command[0]).name)
    fleet.start(node)


def answers(host):
    return samples(host)["tariff_host_answers_total"]


def states(fleet):
    return sorted(host["state"] for host in ask(fleet, "status", "--hosts")["hosts"])


def all_come_to_answer(fleet):
    """A host that is slow to find its matcher has half a minute of traffic."""
    hosts = fleet.find("host")
    with fleet.load():
        wait_for(lambda: all(map(answers, hosts)) or sum(map(answers, hosts)) > 1800, "answers")
    return all(map(answers, hosts))


@pytest.mark.parametrize("rolled_back", [False, True])
def test_a_matcher_that_returns_with_the_last_release_keeps_an_unlisted_drain(fleet, rolled_back):
    assert list_hosts(fleet, 3).returncode == 0
    upgrade_control(fleet)
    fleet.tariff("drain", "east/gen2/2", "--wait")
    old, new = fleet.find("matcher")
    upgrade(fleet, [new])
    upgrade(fleet, [old]) if rolled_back else stop([old])
    assert list_hosts(fleet, 2).returncode == 0
    roll_back(fleet, old)
    stop([new])
    assert not all_come_to_answer(fleet), "the drained host has answered"


def test_old_routers_neither_lose_a_drain_nor_miss_a_cap_when_its_host_is_unlisted(fleet):
    assert list_hosts(fleet, 3).returncode == 0
    upgrade_control(fleet)
    host = fleet.nodes["east/gen2/2"]
    fleet.tariff("drain", host.name, "--wait")
    wait_for(lambda: "drained" in states(fleet), "the drain")
    assert list_hosts(fleet, 2).returncode == 0
    stop([host])
    wait_for(lambda: "drained" not in states(fleet), "the host to be gone")
    for matcher in fleet.find("matcher"):
        upgrade(fleet, [matcher])
    roll_back(fleet, matcher)
    fleet.tariff("cap", "set", "heat", 1.5, "--lanes", "--wait")
    upgrade(fleet, [matcher])
    old = fleet.find("coordinator")[0]
    roll_back(fleet, old)
    other_setting = edited_policy(fleet, lambda text: text.replace("sample_share = ", "sample_share = 0 # "))
    fleet.tariff("policy", "apply", other_setting, "--coordinators", old.address, "--timeout", 60)
    fleet.start(host, wait=False)
    wait_for(lambda: states(fleet) == ["drained", "serving", "serving"], "the host to return drained")
    assert answers(host) == 0


@pytest.mark.parametrize("kind", ["coordinator", "matcher", "gateway", "host"])
def test_a_node_of_the_last_release_can_start_in_an_upgraded_fleet(fleet, kind):
    upgrade_control(fleet)
    for node in fleet.find("matcher") + fleet.find("host") + fleet.find("gateway"):
        upgrade(fleet, [node])
    for node in fleet.find(kind):
        roll_back(fleet, node)
    assert all_come_to_answer(fleet)
    assert not [node.name for node in fleet.nodes.values() if "older than" in Path(node.log).read_text()]


def test_new_hosts_serve_old_matchers_under_a_power_cap_above_the_host_budget(fleet):
    upgrade_control(fleet)
    with fleet.load():
        fleet.tariff("cap", "set", "heat", 0.95, "--wait")
        for host in fleet.find("host"):
            upgrade(fleet, [host])
        await_answers(fleet.find("host"))
    assert "budget = 0.95" in fleet.tariff("policy", "show").stdout


@pytest.mark.parametrize("first", ["host", "gateway"])
def test_a_staged_depth_has_its_own_name_between_releases(fleet, first):
    upgrade_control(fleet)
    for node in fleet.find(first):
        upgrade(fleet, [node])
    one, other = (depth["name"] for depth in ask(fleet, "status")["depths"][1:3])
    fleet.tariff("pin", one, "--wait")

    def swap_names(policy):
        return policy.replace(one, "\0").replace(other, one).replace("\0", other)

    fleet.tariff("stage", "start", edited_policy(fleet, swap_names), "--share", 0.5, "--wait")
    ranked = [rank(fleet, "--user", user) for user in range(1, 41)]
    seen = {(answer.get("staged", False), answer["depth"]) for answer in ranked}
    assert {pair for pair in seen if pair[1] in (one, other)} == {(False, one), (True, other)}


def test_a_gateway_of_the_last_release_takes_a_new_ones_receipt(fleet):
    old, new = fleet.find("gateway")
    upgrade(fleet, [new])

    def is_taken(source):
        words = ["rank", *FEATURES, "--gateways", source.address, "--fields", '{"receipt": true}', "--json"]
        answer = wait_for(lambda: json.loads(fleet.tariff(*words, check=False).stdout or "{}").get("answer"))
        report = json.dumps({"report": {"outcomes": [{"receipt": answer["receipt"], "quality": 1}]}})
        return ask(fleet, "rank", "--gateways", old.address, "--fields", report)["reported"].get("accepted")

    assert is_taken(old)
    assert is_taken(new)
