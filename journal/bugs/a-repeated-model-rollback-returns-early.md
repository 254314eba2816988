# A repeated model rollback returned early

**Found by** an independent, model-run check of the fixes to learning.

**How it showed.** `model rollback --wait` exited 0 while a gateway had the old model: when it was repeated, when another change landed meanwhile,
and when the gateway went silent between taking up a model and reporting it. The reverse was found by reading: a frozen model that only some gateways held, and that the store
had lost, kept every later change from being in force.

**Cause.** Status had one version in force for both kinds of change, and guessed from the last change's summary whether models mattered.

**Fix.** Status also gives, by region, the newest version that every gateway has reported together with the frozen model. A command that sets or repeats a model waits for that too, whatever follows it.
No other change waits for a model. The heading of status uses the same figure if the last change was a freeze, and the summary of a repeated freeze now says that it was one.

A first form also took an `apply` that changed nothing for a repeated freeze, and so failed beside a stopped gateway. Another independent, model-run check found that.

**An option that lost.** Waiting until no gateway is among the laggards misses those past a region's first 50, and made every `apply` of a file with `frozen_model` wait for dead gateways.

**Cost.** A new field in status. A freeze is not in force while a gateway is silent, even one whose last report named that model.

**Tests.** `FrozenStatusTest.*`.
