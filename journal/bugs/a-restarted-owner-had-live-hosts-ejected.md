# A restarted owner had the standby eject live hosts

**Found by** a model-run review that ran the fault tests on other seeds.

**How it showed.** Under a divided budget, four of seven hosts had no share for half a second after the owner restarted, and 8 baselines were refused.

**Cause.** The owner met the standby before the hosts, and listed those as out. The standby compared that with the last owner's list, took it for news, and ejected them.
The owner then lowered their shares, and could not raise them until its predecessor's leases had ended.

**Fix.** The standby forgets an owner's list when the link changes.

**Test.** `DividedBudget.ARestartedOwnerTakesNoShare*`.
