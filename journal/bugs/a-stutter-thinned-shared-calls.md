# One second of stutter thinned shared calls for minutes

- **Found by** an independent, model-run check of the fixes to hosts.
- **How it showed.** Two hosts ran for 4 ms of every 54, for one second. 95% of answers had been deep, and 30 s later 0 to 32% were.
- **Cause.** Calls are sized by a fifth of a scorer's highest pace, which halves in ten minutes. The stutter set it, the more so since a suspect pace takes a whole jump.
- **Fix.** A pace counts as the highest only if it holds for a spell of 3 s and 16 calls.
- **Cost.** Full lists that came for under two spells may not be remembered. The policy's figure then sizes calls, but for shared baselines. A longer stutter still counts.
- **Test.** `SharedCalls.AreAsFullAsBeforeSoonAfter*`
