"""`tariff whatif` on an operator's own policy and decision log."""

import json
import re
import signal
import subprocess
import time

import pytest

from harness import TARIFF
from known_bug import known_bug, promise
from operating import await_answers, edited_policy

POLICY = """format = 1
sample_share = 0.1
host_budget = 1
classes = { cpu = {}, gpu.speed.heavy = 10 }
regions.paris.hosts = { cpu = 2, gpu = 1 }
[products.ads]
scorers = { light.item_cost_us = 10, heavy.item_cost_us = 100 }
depths.quick.stages = [{ light = 100 }]
depths.deep.stages = [{ light = 100 }, { heavy = 100 }]
"""


def decisions(**changes):
    """1,000 requests a second. `heavy` costs twice what the policy says, and gains half its estimate."""
    line = {"product": "ads", "value": 2, "depth": "deep", "host": "paris/gpu/a", "first_host": "paris/cpu/b",
            "first_stages": 1, "estimated_gain": {"quick": 0, "deep": 1}, "item_cost_us": {"heavy": 200},
            "quality": 1.5, "baseline_quality": 1}
    return "".join(json.dumps(line | changes | {"unix_ms": 10 * at}) + "\n" for at in range(2000))


def whatif(folder, log, *flags, policy=POLICY):
    (folder / "log").write_bytes(log.encode())
    (folder / "own.toml").write_text(policy)
    command = [TARIFF, "whatif", "log", "--fleet", "own.toml", *flags]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


def test_the_logs_own_quality_cost_and_placement_decide(tmp_path):
    flags = ["--json", "--bigger-model", "ads/heavy:2:1.5", "--hosts", "gpu:1.5,cpu:0.25", "--lose", "paris"]
    result = json.loads(whatif(tmp_path, decisions(), *flags).stdout)
    assert [case["worth"] for case in result["cases"]] == pytest.approx([500, 375, 750, 500, 0], rel=0.02)
    assert [case["refused_share"] for case in result["cases"]] == pytest.approx([0, 0, 0, 0.5, 1], abs=0.01)
    assert [(it["class"], round(it["worth"], -2)) for it in result["purchases"]] == [("gpu", 500), ("cpu", 0)]
    as_saved = "\ufeff" + decisions().replace("\n", "\r\n") + '\r\n{"product": "a'
    assert json.loads(whatif(tmp_path, as_saved, *flags).stdout) == result


# A baseline takes 1 ms by the policy. On these hosts it takes 2 ms, and its call 2 ms more.
COSTLY = {"item_cost_us": {"light": 10, "heavy": 200}, "pace": {"light": 2, "heavy": 0.1},
          "call_us": {"light": 2000, "heavy": 0}}


def test_calls_fixed_parts_and_the_hosts_measured_pace_count(tmp_path):
    result = json.loads(whatif(tmp_path, decisions(**COSTLY), "--json", "--hosts", "cpu:1.5").stdout)
    assert [case["refused_share"] for case in result["cases"]] == pytest.approx([0.5, 0.25], abs=0.01)
    assert "count as free" in whatif(tmp_path, decisions()).stdout


def test_it_says_how_many_hosts_more_traffic_needs(tmp_path):
    def hosts(policy):
        report = whatif(tmp_path, decisions(), "--json", "--traffic", "2,10", policy=policy)
        result = json.loads(report.stdout)
        return [(it["hosts_for_todays_depth"], it["hosts_for_baselines"]) for it in result["sizes"]]

    # A third of the hosts are cards. Baselines take one processor, and all depth would take two cards.
    assert hosts(POLICY) == [(6, 3), (30, 15)]
    # A fleet with time to spare is matched only with a tenth more, for queues.
    assert hosts(POLICY.replace("cpu = 2, gpu = 1", "cpu = 20, gpu = 10")) == [(13, 3), (66, 15)]
    assert hosts("fleet_budget_lanes = 2.5\n" + POLICY) == [(None, 3), (None, None)]


def test_under_a_cap_no_host_is_worth_buying(tmp_path):
    policy = "fleet_budget_lanes = 1.5\n" + POLICY
    result = json.loads(whatif(tmp_path, decisions(), "--json", policy=policy).stdout)
    assert [case["worth"] for case in result["cases"]] == pytest.approx([250] * 3, rel=0.02)
    assert all(it["worth"] < 5 for it in result["purchases"])


def test_a_refused_request_counts_once_however_often_it_was_tried(tmp_path):
    refusal = {"refused": "over_hard_limit", "depth": "", "host": ""}
    log = decisions(retry=False) + 3 * decisions(retry=False, **refusal)
    log += 2 * decisions(retry=True, **refusal)
    result = json.loads(whatif(tmp_path, log, "--json", "--hosts", "cpu:1.5").stdout)
    assert [case["refused_share"] for case in result["cases"]] == pytest.approx([0.5, 0.25], abs=0.01)
    unmarked = decisions() + decisions(**refusal)
    assert "2000 refusals by an earlier release" in whatif(tmp_path, unmarked).stdout


def test_a_products_holdout_adds_to_no_other_products_traffic(tmp_path):
    policy = POLICY.replace("cpu = 2, gpu = 1", "cpu = 20, gpu = 20")
    policy += "[products.feed]" + POLICY.split("[products.ads]")[1]
    log = decisions() + decisions(product="feed", value=0) + 2 * decisions(product="feed", holdout=True)
    result = json.loads(whatif(tmp_path, log, "--json", policy=policy).stdout)
    assert result["cases"][0]["worth"] == pytest.approx(1000, rel=0.02)


@pytest.mark.parametrize("log, flags, cause", [
    ("", [], "log has 0 usable decisions"),
    (decisions()[20:], [], "log:1: not a line"),
    (decisions(value="dear"), [], "log:1: not a line"),
    (decisions(product="feed"), [], "2000 lines name a product"),
    (decisions(), ["--hosts", "gen3:2"], "[CLASS:]FACTOR"),
    (decisions(), ["--bigger-model", "heavy:nan"], "SCORER:COST"),
    (decisions(), ["--traffic", "0"], "a factor above 0"),
    (decisions(), ["--host-cost", "cpu:1"], "lacks the class gpu"),
], ids=lambda value: "" if len(value) > 99 else None)
def test_bad_input_is_named(tmp_path, log, flags, cause):
    result = whatif(tmp_path, log, *flags)
    assert result.returncode == 2 and cause in result.stderr


@pytest.fixture
def fleet(make_fleet):
    """Its matchers log every decision."""
    fleet = make_fleet("seed = 1\nduration_s = 3600\ndeadline_ms = 1000\n"
                       "regions.east = { hosts = { gen2 = 2, gen3 = 1 }, rate = 100 }")
    fleet.tariff("policy", "apply", "--wait",
                 edited_policy(fleet, lambda text: text.replace("sample_share = ", "sample_share = 1 # ")))
    for matcher in fleet.find("matcher"):
        matcher.stop()
        matcher.command += ["--decisions", str(fleet.folder / f"{matcher.name}.jsonl")]
        fleet.start(matcher)
    return fleet


def log_of(fleet):
    return "".join(file.read_text() for file in fleet.folder.glob("*.jsonl"))


@known_bug("only matchers log decisions, so a request that a gateway refused is not counted")
def test_a_request_that_reached_no_matcher_counts_as_traffic(fleet):
    with fleet.load():
        await_answers(fleet.find("host"), 400)
        for matcher in fleet.find("matcher"):
            matcher.stop(signal.SIGTERM)
        time.sleep(8)
        for matcher in fleet.find("matcher"):
            fleet.start(matcher)
        await_answers(fleet.find("host"), 400)
    for matcher in fleet.find("matcher"):
        matcher.stop(signal.SIGTERM)
    report = whatif(fleet.folder, log_of(fleet), "--json", policy=fleet.tariff("policy", "show").stdout)
    rate = int(re.findall(r"(\d+) requests a second", json.loads(report.stdout)["assumptions"][0])[0])
    promise(rate > 85, f"100 requests a second are taken for {rate}")


def test_a_running_fleets_log_gives_about_the_worth_that_it_traded(fleet):
    with fleet.load():
        await_answers(fleet.find("host"), 800)
    log = log_of(fleet)
    lines = [line for line in map(json.loads, log.splitlines()) if "refused" not in line]
    assert all(line["item_cost_us"]["light"] > 0 for line in lines)
    traded = 100 * sum(line["value"] * line["estimated_gain"][line["depth"]] for line in lines) / len(lines)
    result = whatif(fleet.folder, log, "--json", policy=fleet.tariff("policy", "show").stdout)
    fewer, today, more = (json.loads(result.stdout)["cases"][at]["worth"] for at in (1, 0, 2))
    print(today, traded)
    assert fewer < today < more and today == pytest.approx(traded, rel=0.25)
