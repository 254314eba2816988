# Moved hosts never started while half of the coordinators were down

**Found by** an independent, model-run check of budgets.

**How it showed.** With one of two coordinators down, three hosts moved to another cell by the manual's steps, and got no work.

**Cause.** A handover waited for a settled version, which needs a firm one. That was so that no successor in the old cell could forget the move, and vouch for the host.

**Fix.** It ends once both matchers have agreed. A successor now vouches for a restarted host only if it has made a read, or has met a partner that descends from one, and so has
every agreed version. A cell whose hosts claim their numbers still has to settle, since a forgetful successor would let a running host keep its number.

**Cost.** After both matchers have restarted without a read, a host that restarts waits for one.

**Tests.** `Handover.AMovedHostServesWhileHalfOfTheCoordinatorsAreDown` and `Handover.MatchersThatForgetAMove*`.
