# A retired matcher was still missed

**Found by** reading status after a lost region had been retired, in a run of real processes.

**How it showed.** Status went on naming the matcher as silent, and its hosts as spending an unknown amount.

**Cause.** To retire it only removed its floor from the store. Each coordinator kept its last report for a floor's 15 minutes.

**Fix.** A coordinator forgets a silent matcher that is missing from its cap's floors after an operator's change, unless a restore may have lost the name.

**Tests.** `FormedFleet.ARetiredMatcherIsNoLongerMissed`.
