# A full queue was too long for a short deadline

- **Found by** `ScarceModel.ThatIsOverloaded*`, which failed once the library kept more slack: 137 valuable requests were refused, for 92.
- **Cause.** A queue at the hard limit could grow to 0.8 of the deadline before the least valuable were all turned away. Of 40 ms, the rest does not cover the slack, the hops and the baseline itself.
- **Fix.** The limits leave 16 ms for those, which changes nothing from 80 ms up. Over six seeds, 12, 16 and 20 ms refused 391, 351 and 382 valuable requests. Without it that was 716, and before the slack 414.
- **Cost.** None was measured: all refusals fell too.
- **Test.** That test, unchanged.
