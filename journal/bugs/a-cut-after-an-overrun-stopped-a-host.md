# A cut just after an overrun stopped a host

- **Found by:** An independent, model-run check of the core under load.
- **How it showed:** After a cut from 7.2 to 2 lanes, hosts on which a call had just run 2 ms over ran nothing for about half a second.
- **Cause:** `RoomAfterOverrun` held the last second's spend, made under the old allowance, against a second of the new one. `Overspent` had the same mistake.
- **Fix:** Both go by what accrued in that second.
- **Cost:** None is known.
- **Test:** `Overruns.JustBeforeACutStopNoBaseline`.
