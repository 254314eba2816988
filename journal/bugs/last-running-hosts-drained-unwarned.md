# The last running hosts could be drained without a word

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** In an autoscaled cell, a drain of the three hosts that ran was stored, and everything was refused. Harmless cuts drew false
warnings.

**Cause.** Vacant numbers and dead hosts counted as hosts.

**Fix.** A read now names the hosts that their matchers do not hear, and the command counts those as drained. Hosts of a cell that nobody hears
counted as running [until later](last-cell-drained-beside-a-dead-one.md).

**Test.** `Drains.HostsThatAreNotRunningAreNotLeftToServe`, `ShortfallTest.CountsOnlyTheHostsThatRun`,
`Unheard.AReadNamesTheHostsThatAreNotRunning`.
