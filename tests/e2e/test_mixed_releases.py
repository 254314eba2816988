"""Drains, caps and staged changes in a fleet that is half upgraded."""

import json
import re
import time
from contextlib import closing

import pytest

from harness import Fleet, wait_for
from known_bug import known_bug, promise
from operating import FEATURES, ask, await_answers, edited_policy, like, rank, samples
from upgrading import RELEASES, stop, upgrade, upgrade_control

pytestmark = pytest.mark.upgrade

ONE_REGION = """
seed = 1
duration_s = 3600
deadline_ms = 1000
regions.east = { hosts = { gen2 = 3 }, rate = 60 }
"""


@pytest.fixture
def fleet(request, tmp_path):
    with closing(Fleet(tmp_path, ONE_REGION, program=RELEASES[getattr(request, "param", "0.4.0")])) as fleet:
        yield fleet


def change_flag(node, flag, value):
    node.command[node.command.index(flag) + 1] = value


def list_hosts(fleet, count):
    """Applies a policy whose one cell lists this many hosts."""
    cell = f"[cells.east-0]\nregion = 'east'\nmatchers = {fleet.addresses('matcher')}\n"
    cell += f"hosts = {{ gen2 = {count} }}\n"
    path = edited_policy(fleet, lambda text: re.sub("\nhosts = .*", "", text.partition("[cells.")[0]) + cell)
    return fleet.tariff("policy", "apply", path, "--timeout", 60, check=False)


def roll_back(fleet, node):
    stop([node])
    node.command[0] = RELEASES["0.4.0"]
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


def idle_host(fleet):
    """The one that has never answered, once the others have."""
    with fleet.load():
        wait_for(lambda: sum(answers(host) > 10 for host in fleet.find("host")) >= 2, "answers")
    [idle] = [host for host in fleet.find("host") if answers(host) == 0]
    return idle


@pytest.mark.parametrize("fleet", ["0.3.0"], indirect=True)
@pytest.mark.parametrize("alike", [False, True])
def test_a_host_that_had_claimed_its_number_stays_drained(fleet, alike):
    hosts = fleet.find("host")
    stop(hosts)
    ranker, address = like(fleet, hosts[0], "ranker"), f"{fleet.ip}:13000"
    ranker.kind, ranker.command = "ranker", [fleet.program, "lab", "ranker", "--listen", address]
    fleet.start(ranker, wait=False)
    for host in hosts:
        change_flag(host, "--number", "any")
        change_flag(host, "--ranker", address)
        if alike:
            del host.command[host.command.index("--http"):host.command.index("--http") + 2]
        fleet.start(host)
    fleet.tariff("drain", "east/gen2/1", "--wait")
    # For the planner to store which host has that number, which no command shows.
    time.sleep(4)
    idle = alike or idle_host(fleet)
    upgrade_control(fleet)
    upgrade(fleet, fleet.find("gateway") + fleet.find("matcher") + hosts, wait=False)
    wait_for(lambda: states(fleet) == ["drained", "serving", "serving"], "one host to be drained")
    assert alike or idle_host(fleet) is idle
    fleet.tariff("undrain", "east/gen2/1")
    wait_for(lambda: states(fleet) == ["serving"] * 3, "all hosts to serve")


@known_bug("0.3.0 did not store which stand-in had the number")
@pytest.mark.parametrize("fleet", ["0.3.0"], indirect=True)
def test_so_does_one_that_runs_the_stand_in(fleet):
    hosts = fleet.find("host")
    stop(hosts)
    for host in hosts:
        change_flag(host, "--number", "any")
        fleet.start(host)
    fleet.tariff("drain", "east/gen2/1", "--wait")
    time.sleep(4)
    upgrade_control(fleet)
    upgrade(fleet, fleet.find("gateway") + fleet.find("matcher") + hosts)
    promise(not all_come_to_answer(fleet), "the drained host has answered")


@known_bug("a matcher of 0.4.0 knows only the drains that cells list")
@pytest.mark.parametrize("rolled_back", [False, True])
def test_a_matcher_that_returns_with_the_last_release_keeps_an_unlisted_drain(fleet, rolled_back):
    assert list_hosts(fleet, 3).returncode == 0
    upgrade_control(fleet)
    fleet.tariff("drain", "east/gen2/2", "--wait")
    old, new = fleet.find("matcher")
    upgrade(fleet, [new])
    upgrade(fleet, [old]) if rolled_back else stop([old])
    wait_for(lambda: list_hosts(fleet, 2).returncode == 0, "only upgraded matchers to report")
    roll_back(fleet, old)
    stop([new])
    promise(not all_come_to_answer(fleet), "the drained host has answered")


def test_old_routers_neither_lose_a_drain_nor_miss_a_cap_when_its_host_is_unlisted(fleet):
    assert list_hosts(fleet, 3).returncode == 0
    upgrade_control(fleet)
    host = fleet.nodes["east/gen2/2"]
    fleet.tariff("drain", host.name, "--wait")
    wait_for(lambda: "drained" in states(fleet), "the drain")
    rejected = list_hosts(fleet, 2)
    assert rejected.returncode == 3 and "upgrade the matchers" in rejected.stderr
    stop([host])
    wait_for(lambda: "drained" not in states(fleet), "the host to be gone")
    assert list_hosts(fleet, 2).returncode == 3, "the host may be started again"
    for matcher in fleet.find("matcher"):
        upgrade(fleet, [matcher])
    wait_for(lambda: list_hosts(fleet, 2).returncode == 0, "the upgraded matchers to report")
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
