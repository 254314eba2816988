# A dry run passed the drain of a mistyped region

- **Found by** the developers, who listed it as a known issue.
- **How it showed.** `tariff drain eats --dry-run` exited with 0, and the real command with 2.
- **Cause.** The name could be a matcher's label, which only coordinators knew.
- **Fix.** Status states each matcher's label, and a dry run makes the coordinator's check. It cannot against a coordinator of 0.4.0.
- **Tests.** `test_a_dry_run_rejects_the_drain_of_an_unknown_label`, `FormedFleet.AnUnknownNameIsNotDrained`.
