"""Named power caps, as docs/operating.md describes them."""

import json
import re
import time
from datetime import datetime, timedelta, timezone

import pytest

from operating import ask, await_status, edited_policy, region_of


def await_budget(fleet, lanes):
    def holds(status):
        east = region_of(status, "east")
        allowed = sum(pool.get("allowance", 0) for pool in east["classes"])
        return east["budget"] == pytest.approx(lanes) and 0.9 * lanes < allowed < 1.01 * lanes

    await_status(fleet, holds, f"allowances of {lanes} lanes")


def test_the_tightest_cap_binds_and_its_end_lifts_no_other(fleet):
    plain = edited_policy(fleet, lambda text: text)
    with fleet.load():
        fleet.tariff("cap", "set", "heatwave", 0.7, "--region", "east", "--wait")
        await_budget(fleet, 2.8)
        start = datetime.now(timezone(timedelta(hours=-5))).replace(microsecond=0) + timedelta(seconds=10)
        fleet.tariff("cap", "set", "grid", 2, "--lanes", "--region", "east",
                     "--from", start.isoformat(), "--for", "10s")
        assert "waiting" in fleet.tariff("cap", "list").stdout
        # Its successor keeps the appointment.
        fleet.nodes[ask(fleet, "status")["planner"]].stop()
        await_budget(fleet, 2)
        assert time.time() > start.timestamp() - 3
        fleet.tariff("budget", 0.8, "--region", "east")
        await_budget(fleet, 2.8)
        assert time.time() > start.timestamp() + 10
        version = ask(fleet, "status")["version"]
        assert "keeps the cap" in fleet.tariff("policy", "apply", plain, "--if-version", version).stdout
        fleet.tariff("cap", "remove", "heatwave")
        await_budget(fleet, 3.6)
    reasons = [entry["change"]["reason"] for entry in ask(fleet, "policy", "history")["entries"]]
    assert [it for it in reasons if it] == ["grid has ended", "grid begins"]


def test_a_cap_counts_kilowatts_once_the_classes_state_watts(fleet) -> None:
    assert "may save little power" in fleet.tariff("cap", "set", "heatwave", 0.7, "--region", "east").stderr
    assert "needs `watts`" in fleet.tariff("cap", "set", "grid", 0.3, "--kw", check=False).stderr
    watts = {"gen1": 100, "gen2": 100, "gen3": 400}

    def with_watts(text: str) -> str:
        return re.sub(r"\[classes\.(\w+)\]", lambda table: f"{table[0]}\nwatts = {watts[table[1]]}", text)

    def holds(status: dict) -> bool:
        east = region_of(status, "east")
        allowed = sum(pool.get("allowance", 0) * watts[pool["name"]] for pool in east["classes"])
        return east["power"]["budget_kw"] == pytest.approx(0.3) and 270 < allowed < 303

    with fleet.load():
        file = edited_policy(fleet, with_watts)
        unasked = fleet.tariff("policy", "apply", file, check=False)
        assert unasked.returncode == 3 and "more lanes under" in unasked.stderr
        fleet.tariff("policy", "apply", file, "--exact", "--wait")
        done = fleet.tariff("cap", "set", "grid", 0.3, "--kw", "--region", "east", "--wait")
        assert "little power" not in done.stderr
        await_status(fleet, holds, "allowances of 300 W")
    assert "grid: 0.30 kW for east" in fleet.tariff("status").stdout


def test_hosts_that_share_a_seed_keep_to_a_cap(fleet):
    hosts = fleet.find("host", "east")
    for host in hosts:
        host.stop()
        words = host.command
        at = words.index("--seed") if "--seed" in words else len(words)
        words[at:at + 2] = ["--seed", "1"]
        fleet.start(host)
    with fleet.load():
        fleet.tariff("cap", "set", "heat", 2, "--lanes", "--region", "east", "--wait")
        await_budget(fleet, 2)


def test_a_file_holds_caps_and_cannot_loosen_one_unasked(fleet):
    cap = "\n[caps.storm]\nbudget = 0.6\nfrom = 2020-01-01T00:00:00Z\nuntil = 2999-07-01T18:30:00-05:00\n"
    file = edited_policy(fleet, lambda text: text + cap)
    fleet.tariff("policy", "apply", file)
    assert "changes nothing" in fleet.tariff("policy", "apply", file).stdout
    assert "until = 2999-07-01T23:30:00Z" in fleet.tariff("policy", "show").stdout
    assert "the tightest" in fleet.tariff("cap", "list").stdout
    fleet.tariff("cap", "set", "storm", 0.5)
    stale = fleet.tariff("policy", "apply", file, check=False)
    assert stale.returncode == 3 and "the cap storm" in stale.stderr


def test_a_cap_does_not_grow_with_the_hosts_lanes(fleet):
    fleet.tariff("cap", "set", "heatwave", 0.5, "--region", "east")
    more = edited_policy(fleet, lambda text: re.sub(r"(?m)^lanes = 1$", "lanes = 2", text))
    assert "the cap heatwave at 2 lanes" in fleet.tariff("policy", "apply", more).stdout
    assert ask(fleet, "cap", "list")["power_caps"][0]["lanes"] == 2


def test_a_rollback_passes_over_the_start_and_the_end_of_a_cap(fleet):
    start = datetime.now(timezone.utc).replace(microsecond=0) + timedelta(seconds=8)
    fleet.tariff("cap", "set", "grid", 0.5, "--from", start.isoformat(), "--for", "1s")
    fleet.tariff("price", "set", 0.25)
    await_status(fleet, lambda _: not ask(fleet, "cap", "list")["power_caps"], "the cap's end")
    fleet.tariff("policy", "rollback")
    policy = fleet.tariff("policy", "show").stdout
    assert "[price_floors]" not in policy and "[caps.grid]" not in policy


@pytest.mark.parametrize("words, cause", [
    ("set a 70", "at most 1"),
    ("set a 0 --lanes", "above 0"),
    ("set a nan", "budget"),
    ("set a/b 0.5", "a name is"),
    ("set a 0.5 --region mars", "mars"),
    ("set a 0.5 --from 2999-01-01T00:00:00", "with its zone"),
    ("set a 0.5 --until 2020-01-01T00:00:00Z", "has passed"),
    ("set a 0.5 --from 2999-01-02T00:00:00Z --until 2999-01-01T00:00:00Z", "after its start"),
    ("set a 0.5 --for 4", "such as 90s"),
    ("set a 0.5 --for inf", "9999"),
    ("remove a", "no cap"),
])
def test_bad_input_is_named_and_changes_nothing(shared_fleet, words, cause):
    result = shared_fleet.tariff("cap", *words.split(), check=False)
    assert result.returncode == 2 and cause in result.stderr
    assert json.loads(shared_fleet.tariff("cap", "list", "--json").stdout)["power_caps"] == []
