"""A change that is forecast to refuse requests."""

from harness import wait_for
from operating import ask, edited_policy, failures

SCENARIO = """
seed = 1
duration_s = 3600
deadline_ms = 1000
regions.east = { hosts = { gen2 = 2 }, rate = 60 }
"""


def test_a_forecast_outage_is_rejected_unless_forced(make_fleet):
    fleet = make_fleet(SCENARIO)
    before = ask(fleet, "policy", "show")
    dear = fleet.folder / "dear.toml"
    dear.write_text(
        "format = 1\nproduct = 'default'\nscorers.light.item_cost_us = 15\n"
        "depths.base.stages = [{ light = 20000 }]\n"
    )
    hasty = edited_policy(fleet, lambda text: text.replace("deadline_ms = 1000", "deadline_ms = 3"))
    with fleet.load() as rows:
        dry_run = ("policy", "apply", dear, "--dry-run")
        wait_for(lambda: "arrive" in fleet.tariff(*dry_run, check=False).stderr, "a plan")
        for path in (dear, hasty):
            for flags in ((), ("--dry-run",)):
                rejected = fleet.tariff("policy", "apply", path, *flags, check=False)
                assert rejected.returncode == 3
                assert "will be refused" in rejected.stderr and "--force" in rejected.stderr
    assert not failures(rows) and ask(fleet, "policy", "show") == before
    fleet.tariff("policy", "apply", hasty, "--force")
    assert ask(fleet, "policy", "show")["policy"]["deadline_ms"] == 3


def test_a_cap_that_begins_later_draws_a_warning(make_fleet):
    fleet = make_fleet(SCENARIO)
    dry_run = ("cap", "set", "night", 0.01, "--lanes", "--from", "2999-01-01T00:00:00Z", "--dry-run")
    wait_for(lambda: "will be refused" in fleet.tariff(*dry_run).stderr, "a warning")
