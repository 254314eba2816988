# Dropping lost hosts from the policy was rejected as an outage

**Found by** a run of real processes that loses one of three regions under a cap, and then follows the runbook of 0.3.0.

**How it showed.** `policy apply` of a file that removed the dead cells and listed them as `retired` exited with 3, so their floor stayed stranded.

**Cause.** A share counts the hosts that the policy expects. The file thus cut the cap from 12 lanes to 8, which is less than the baselines need. Release 0.3.0 made that cut, and went on refusing.

**Fix.** Where it would reject such a file, the command keeps the part of the dropped hosts that are not running, states the budget in lanes, and warns. No cap rises by that.
A file whose smaller cap still carries the baselines is stored as written, since an operator who shrinks a fleet on purpose also stops its hosts first.

**Tests.** `LostHosts.*`.
