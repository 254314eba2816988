# An old shortage refused requests seconds after it had ended

- **Found by** sorting the refusals without cause in 1,000 simulated runs with random faults.
- **How it showed.** With no fault under way, a gateway refused a few requests as `OVERLOADED`, three to six seconds after a squeeze or a short cut.
- **Cause.** Callers avoid a gateway that has had trouble. Its last late replies stayed in an unfinished interval, and were averaged with the first
  one after the silence.
- **Fix.** A second without news clears the samples, as well as the level. It costs nothing.
- **Test.** `UnderDelay.TheEndOfAnOldShortageDoesNotRefuseAfterASilence`.
