"""Operators who give commands at the same moment."""

import re
from concurrent.futures import ThreadPoolExecutor

from harness import wait_for
from operating import ask


def at_once(fleet, commands):
    def run(words):
        return fleet.tariff(*words, "--timeout", 100, check=False)

    with ThreadPoolExecutor(len(commands)) as pool:
        return list(pool.map(run, commands))


def test_two_drains_do_not_stop_all_service(fleet):
    hosts = len(fleet.find("host"))
    wait_for(lambda: len(ask(fleet, "status", "--hosts")["hosts"]) == hosts, "all hosts to be listed")
    fleet.tariff("drain", "central", "--force")
    for _ in range(5):
        results = at_once(fleet, [("drain", region, "--force") for region in ("east", "west")])
        assert sorted(result.returncode for result in results) == [0, 2]
        assert "no host would be left" in "".join(result.stderr for result in results)
        fleet.tariff("undrain", "east", "west")


def test_each_of_many_commands_is_stored_once(fleet):
    names = [f"cap{number}" for number in range(10)]
    results = at_once(fleet, [("cap", "set", name, 100, "--lanes", "-m", name) for name in names])
    assert [result.stderr for result in results if result.returncode] == []
    reasons = [entry["change"]["reason"] for entry in ask(fleet, "policy", "history")["entries"]]
    assert sorted(filter(None, reasons)) == names


def test_a_trial_does_not_enable_a_scorer_that_is_disabled_meanwhile(fleet):
    shown = re.sub(r"(?m)^disabled = .*$", "", fleet.tariff("policy", "show").stdout)
    one, both = fleet.folder / "one.toml", fleet.folder / "both.toml"
    one.write_text('disabled = ["large"]\n' + shown)
    both.write_text('disabled = ["medium", "large"]\n' + shown)
    for _ in range(10):
        fleet.tariff("policy", "apply", one, "--force", "--timeout", 100)
        trial = ("stage", "try", "--depth", "800_large", "--max-refusals", 1)
        applied, tried = at_once(fleet, [("policy", "apply", both, "--force"), trial])
        assert tried.returncode == 0, tried.stderr
        fleet.tariff("stage", "promote", "--all", "--timeout", 100)
        assert ('disabled = ["medium"]' in fleet.tariff("policy", "show").stdout) == (applied.returncode == 0)


def test_a_pin_that_is_stored_after_a_new_baseline_pins_that(fleet):
    shown = fleet.tariff("policy", "show").stdout
    old, new = fleet.folder / "old.toml", fleet.folder / "new.toml"
    old.write_text(shown)
    baseline = "50_none = { stages = [{ light = 50 }], quality = 3 }\n"
    new.write_text(shown.replace("[depths]\n", "[depths]\n" + baseline))
    for _ in range(15):
        results = at_once(fleet, [("policy", "apply", new, "--force"), ("pin", "--force")])
        assert [result.stderr for result in results if result.returncode] == []
        assert "50_none" in ask(fleet, "policy", "history")["entries"][0]["change"]["summary"]
        fleet.tariff("policy", "apply", old, "--exact", "--force", "--timeout", 100)
