# A near miss leaves a valuable request with its baseline (open)

- **Found by** the maintainers, when one seed of the takeover's fault test fell to 0.872 against its bound of 0.89.
- **How it showed.** 3.7 s after the takeover, a request of value 113 ran 127 ms of optional work and was answered at the baseline (simulated).
- **Cause.** We blamed first a chance stall, and then a host that completed no depth. Traces show that the host completed the deepest one, 4.5 ms
  before it was due there. The gateway passed it on at 167.9 ms, and the caller, about 2.5 ms away and back, handed over the baseline at 170.2 ms.
  A host sends only the baseline ahead, so a final answer that is planned to the brim and then delayed loses every depth on its way too.
- **Fix.** None. One was built and undone: a request that was still at work half a patience before it was due sent the depth that it had reached, as a second provisional
  answer, which each hop passed on. Both tests of this bug then passed, seed 13 whole. But on a full host many requests send that message, and three simulated fault tests failed:
  `FarRoom.ThatOnlyTheCaller*` by one refusal, `HandOver.ABaselineWhose*` with 10 requests held, and `Restart.HostsThatHaveJustWorked*`. The second is known to depend on its seed. The others were not traced.
  A wider margin would cost all requests depth, and only move the edge. Seed 13's first 6 s, with the takeover, must pass the bound.
- **Test.** `KnownBugOfNearMisses.*`, which needs no seed. `NearMiss.FallsBack*` shows that a host which runs out of time answers at the best depth that it reached.
