"""Staged changes and trials of models, as docs/staging.md says."""

import re

import pytest

from harness import ROOT, wait_for
from operating import ask, failures

SCENARIO = """
seed = 1
duration_s = 3600
deadline_ms = 1000
zipf = 0
regions.east = { hosts = { gen3 = 4 }, rate = 150 }
"""
STABLE = """format = 1
product = "default"
[scorers]
light = { item_cost_us = 15 }
[depths]
200_none = { stages = [{ light = 200 }], quality = 3.89 }
400_none = { stages = [{ light = 400 }], quality = 4.4 }
"""
# Wide limits need little traffic.
QUICK = ("--share", 0.3, "--step-time", 2, "--max-refusals", 0.05, "--max-worth-loss", 0.4)


def written(fleet, text):
    path = fleet.folder / "staged.toml"
    path.write_text(text)
    return path


@pytest.fixture
def fleet(make_fleet):
    started = make_fleet(SCENARIO)
    started.tariff("policy", "apply", written(started, STABLE), "--wait")
    return started


def rollout(fleet):
    return ask(fleet, "stage", "status")["rollouts"]["default"]


def await_end(fleet):
    wait_for(lambda: rollout(fleet)["step"] not in ("USERS", "REGION"), "the rollout to end", 90)
    return rollout(fleet)["step"]


def shown(fleet):
    return fleet.tariff("policy", "show").stdout


def test_a_harmless_change_reaches_the_fleet_and_a_rollback_undoes_it(fleet):
    with fleet.load() as rows:
        fleet.tariff("stage", "start", written(fleet, "deadline_ms = 900\n" + STABLE), *QUICK)
        assert "deadline_ms = 900" not in shown(fleet)
        assert await_end(fleet) == "PROMOTED"
    assert "deadline_ms = 900" in shown(fleet) and not failures(rows)
    history = fleet.tariff("policy", "history").stdout
    assert re.search(r"Z +\(planner\) .*90% in east -> promoted", history)
    fleet.tariff("policy", "rollback")
    assert "deadline_ms = 900" not in shown(fleet)


def test_a_change_that_refuses_rolls_back_and_status_says_why(fleet):
    bad = written(fleet, shown(fleet).replace("deadline_ms = 1000", "deadline_ms = 1"))
    assert fleet.tariff("stage", "start", bad, check=False).returncode == 3
    with fleet.load() as rows:
        fleet.tariff("stage", "start", bad, "--force")
        assert await_end(fleet) == "ROLLED_BACK"
    assert 0 < len(failures(rows)) < 0.1 * len(rows) and "deadline_ms = 1000" in shown(fleet)
    wait_for(lambda: "rolled back, because its users had refusals" in fleet.tariff("status").stdout, "why")


def test_a_team_tries_a_model_and_promotes_it(fleet):
    added = re.search(r"```toml\n(.*?)```", (ROOT / "docs/staging.md").read_text(), re.DOTALL)[1]
    _, scorer, _, _, depth = added.splitlines()
    file = written(fleet, STABLE.replace("[depths]", scorer + "\n[depths]") + depth)
    fleet.tariff("certs", fleet.certs, "--teams", "default/ann")
    ann = ("--as", "default/ann")
    fleet.tariff("stage", "try", file, "--share", 0.1, "--wait", *ann)

    def surely_more():
        found = rollout(fleet).get("findings", {})
        figures = [found.get(name, {}) for name in ("quality", "cost_ms", "latency_ms")]
        return all("margin" in it and it["candidate"] - it["rest"] > it["margin"] for it in figures)

    with fleet.load() as rows:
        wait_for(surely_more, "intervals that exclude 0", 90)
    assert 0.04 < sum(row["model"] == "large" for row in rows) / len(rows) < 0.17
    report = fleet.tariff("stage", "status").stdout
    print(report)
    assert re.search(r"^quality .* \+\S+ to \+", report, re.MULTILINE)
    fleet.tariff("stage", "promote", *ann)
    assert rollout(fleet)["trial_depth"] == "" and "800_large" not in shown(fleet)
    fleet.tariff("stage", "promote", "--all", *ann)
    assert "800_large" in shown(fleet)


def test_bad_input_changes_nothing_and_an_operator_can_always_end_it(fleet):
    before = shown(fleet)
    cut = fleet.folder / "cut.toml"
    cut.write_text(before.replace("fleet_budget = 1", "fleet_budget = 0.5"))
    file = written(fleet, "deadline_ms = 900\n" + STABLE)
    for cause, *arguments in (
        ("a budget is never staged", "start", cut),
        ("share", "start", file, "--share", "5"),
        ("share", "start", file, "--share", ""),
        ("step-time", "start", file, "--step-time", "nan"),
        ("mars", "start", file, "--region", "mars"),
        ("adds no depth", "try", file),
        ("no depth", "try", "--depth", "huge"),
        ("--depth", "try"),
        ("no product", "abort", "--product", "ads"),
    ):
        failed = fleet.tariff("stage", *arguments, check=False)
        assert failed.returncode == 2 and cause in failed.stderr
    fleet.tariff("stage", "start", file, "--dry-run")
    assert fleet.tariff("stage", "promote", check=False).returncode == 3 and shown(fleet) == before

    for ending in (("stage", "abort"), ("policy", "rollback"), ("pin",)):
        fleet.tariff("stage", "start", file)
        assert "-> aborted" in fleet.tariff(*ending).stdout and rollout(fleet)["step"] == "ABORTED"
