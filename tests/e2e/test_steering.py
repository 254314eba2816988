"""Budgets, floors, pins and drains, as the requests feel them."""

import json
import signal
import time
from pathlib import Path

import pytest

from harness import wait_for
from operating import (
    ROOMY_FLAGS,
    ROOMY_FLEET,
    ask,
    await_answers,
    await_deepest,
    await_status,
    edited_policy,
    failures,
    host_of,
    list_cells,
    rank,
    region_of,
    samples,
)


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(ROOMY_FLEET, ROOMY_FLAGS)


def test_a_budget_cuts_spend_and_status_names_it(fleet):
    def binds(limit, lanes):
        def holds(status):
            east = region_of(status, "east")
            return east["limit"] == limit and 0.8 * lanes < east["spend"] < 1.05 * lanes

        return holds

    with fleet.load() as rows:
        await_status(fleet, binds("HOST_BUDGET", 3.6), "east to spend its hosts' budgets")
        fleet.tariff("budget", 0.4, "--region", "east", "--wait")
        await_status(fleet, binds("REGION_BUDGET", 1.6), "east to spend its own budget")
        fleet.tariff("policy", "rollback")
        fleet.tariff("budget", 0.5, "--wait")
        await_status(
            fleet,
            lambda status: 2.4 < status["spend"] < 3.15
            and "FLEET_BUDGET" in [region["limit"] for region in status["regions"]],
            "the fleet to spend its budget",
        )
    assert not failures(rows)


def test_a_cut_below_the_baselines_warns_and_goes_ahead(fleet):
    with fleet.load():
        wait_for(lambda: "arrive" in fleet.tariff("budget", 0.01, "--dry-run").stderr, "a plan with demand")
        assert fleet.tariff("budget", 0.8, "--dry-run").stderr == ""
        cut = fleet.tariff("budget", 0.01, "--json")
    assert "0.06 lanes" in cut.stderr and "will be refused" in cut.stderr
    assert json.loads(cut.stdout)["differences"][0]["after"] == "0.01"


def test_explain_shows_the_steps_that_a_floor_lets_through(fleet):
    free = await_deepest(fleet, value=10)
    rates = [step["worth"] / step["cost_ms"] for step in free["explanation"]["steps"] if step["worth"] > 0]
    # In the widest gap between two steps, since a near tie may go either way as costs are measured.
    high, low = max(zip(rates, rates[1:]), key=lambda pair: pair[0] / pair[1])
    floor = (high * low) ** 0.5

    fleet.tariff("price", "set", floor, "--wait")
    answer = rank(fleet, command="explain", value=10)
    assert answer["explanation"]["stop"] == "PRICE" and answer["price"] >= 0.999 * floor
    bought = [step for step in answer["explanation"]["steps"] if step["bought"]]
    assert bought[-1]["depth"] == answer["depth"] != free["depth"]
    assert all(step["worth"] / step["cost_ms"] >= 0.999 * floor for step in bought if step["worth"] > 0)
    assert "below the price" in fleet.tariff("explain", "--features", "200,200,1", "--value", 10).stdout

    fleet.tariff("price", "set", 1e9, "--wait")
    assert rank(fleet)["depth"] == "200_none"
    await_status(fleet, lambda status: region_of(status, "east")["limit"] == "PRICE_FLOOR", "the floor")
    fleet.tariff("price", "clear", "--wait")
    assert await_deepest(fleet, value=10)["depth"] == free["depth"]


def test_rank_takes_a_callers_estimate_and_reports_a_malformed_request(fleet):
    estimate = {"estimate": {"quality": {"200_none": 1, "400_none": 2}}}
    answer = await_deepest(fleet, "--fields", json.dumps(estimate))
    assert answer["depth"] == "400_none" and len(answer["items"]) == 10
    for flags in (("--features", "1,2"), ("--features", "1,2,1", "--value", "nan"), ("--fields", "{")):
        assert fleet.tariff("rank", *flags, check=False).returncode == 2
    bare = fleet.tariff("rank", check=False)
    assert bare.returncode == 2 and "200,90,1" in bare.stderr and "--features" in bare.stderr
    nowhere = f"{fleet.ip}:12999"
    assert fleet.tariff("rank", "--gateways", nowhere, "--timeout", 0.2, check=False).returncode == 4


def test_a_pin_fixes_the_depth_of_every_answer(fleet):
    fleet.tariff("pin", "400_medium", "--wait")
    with fleet.load() as rows:
        await_answers(fleet.find("host"), 200)
    assert not failures(rows)
    assert {(row["candidates"], row["model"], row["rerank"]) for row in rows} == {("400", "medium", "0")}
    assert rank(fleet, command="explain")["explanation"]["stop"] == "PINNED"
    fleet.tariff("pin", "--wait")
    assert rank(fleet)["depth"] == "200_none"
    fleet.tariff("unpin", "--wait")
    assert await_deepest(fleet)["depth"] not in ("200_none", "400_medium")


def test_shadow_mode_serves_one_depth_and_exports_what_it_would_have_chosen(fleet):
    files = []
    for matcher in fleet.find("matcher", "east"):
        files.append(fleet.folder / f"{matcher.name}.jsonl")
        matcher.stop(signal.SIGTERM)
        matcher.command += ["--decisions", str(files[-1])]
        fleet.start(matcher)
    policy = edited_policy(fleet, lambda text: text.replace("sample_share = 0.001\n", "sample_share = 1\n"))
    fleet.tariff("policy", "apply", policy)
    fleet.tariff("pin", "--shadow", "--wait")
    answer = rank(fleet, "--id", 77, "--surface", '<"\n')
    assert answer["depth"] == "200_none" and answer["shadow_depth"] not in ("", "200_none")

    lines = wait_for(lambda: [line for file in files for line in file.read_text().splitlines()], "an export")
    (decision,) = map(json.loads, lines)
    assert (decision["request_id"], decision["surface"], decision["features"]) == (77, '<"\n', [200, 200, 1])
    assert (decision["depth"], decision["shadow_depth"]) == ("200_none", answer["shadow_depth"])


def test_shadow_mode_logs_what_it_would_have_chosen_without_a_file(fleet):
    policy = edited_policy(fleet, lambda text: text.replace("sample_share = 0.001\n", "sample_share = 1\n"))
    fleet.tariff("policy", "apply", policy)
    fleet.tariff("pin", "--shadow", "--wait")
    line = f"request 77 got 200_none, and Tariff would have chosen {rank(fleet, '--id', 77)['shadow_depth']}"
    wait_for(lambda: any(line in Path(node.log).read_text() for node in fleet.find("matcher")), "the line")


@pytest.mark.parametrize("place", ["east/gen3/0", "east-1", "east"])
def test_a_drain_moves_traffic_without_a_refusal(fleet, place):
    hosts = fleet.find("host")
    drained = [host for host in hosts if place in (host.name, host.cell, host.region)]
    if place == drained[0].cell:
        list_cells(fleet)
    with fleet.load() as rows:
        await_answers(drained, 20)
        start = int(ask(fleet, "drain", place, "--wait")["version"])
        await_answers(hosts, 300)
        # A drain lets go of what is in flight within one deadline.
        time.sleep(1)
        for host in drained:
            host.stop()
        await_answers([host for host in hosts if host not in drained], 150)
        for host in drained:
            fleet.start(host)
        end = int(ask(fleet, "undrain", place, "--wait")["version"])
        for host in drained:
            await_answers([host], 5)
    assert not failures(rows)
    names = {host.name for host in drained}
    during = [row for row in rows if start <= int(row["version"]) < end]
    others = [row for row in during if host_of(row) not in names]
    # A drained host still answers what it was given before.
    last_sent = max((int(row["sent_us"]) for row in during if host_of(row) in names), default=0)
    assert len([row for row in others if int(row["sent_us"]) > last_sent]) >= 300


def test_the_drain_of_a_label_moves_its_matchers_hosts_without_a_refusal(fleet):
    def attached(*nodes):
        return sum(samples(node)["tariff_matcher_attached_hosts"] for node in nodes)

    hosts, matchers = fleet.find("host", "east"), fleet.find("matcher", "east")
    with fleet.load() as rows:
        await_answers(hosts, 20)
        label = max(matchers, key=attached).cell
        drained = [matcher for matcher in matchers if matcher.cell == label]
        others = [matcher for matcher in matchers if matcher.cell != label]
        fleet.tariff("drain", label, "--wait")
        wait_for(lambda: attached(*others) == len(hosts) and not attached(*drained), "the hosts to move")
        await_answers(hosts, 300)
        for matcher in drained:
            matcher.stop()
        for host in hosts:
            await_answers([host], 20)
    assert not failures(rows)
