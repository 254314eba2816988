# A step of the planner's stayed idle for as long as a matcher was down

**Found by** `AbleHosts.ACellThatListsFarMoreHostsThanRun*`, when another change shifted its timing (simulated).

**How it showed.** A cell spent 1.16 of its 1.6 lanes from the death of a matcher on.

**Cause.** A quarter of a second after that death, the planner lowered the pool to make room for one more host. With a matcher and some hosts silent, the fall could never be confirmed.
Its hold went on counting, and nobody got the difference.

**Fix.** A working pool that cannot confirm a fall gets its allowance back. The hold counts that much anyway. An operator's cut is never undone.

**Test.** `Planner.GivesBackWhatItTook*`.
