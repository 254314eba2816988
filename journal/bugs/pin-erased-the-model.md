# A planner that restarted under a pin erased the learned model

**Found by** an independent, model-run check of the clients and connectors.

**How it showed.** Under `tariff pin`, a restarted planner stored a dozen models from baseline outcomes alone. A depth fell from a gain of 1.0 to
the policy's 0.05, and got 12 of 1,994 requests after `unpin`. Without a pin, a fit of 216 outcomes replaced one of 3,457. Status also said that 1% of
requests explore under the pin.

**Cause.** There were two. In the held-out test the fit's levels had learned variances and the incumbent's had not, so the incumbent lost even
where both predicted the same gains. And a fit replaced every depth's gain, also those of which no sample, and so no test, said anything. Cost
models had the second flaw too, by scorer.

**Fix.** The test runs both stored functions on the rows, and fits levels to each in the same way. A function records how many samples each output
rests on, and `learn/retention.h` moves an output that now has far fewer towards the fit only in proportion to them. Without the baseline's samples, only
differences between depths are learned. A fit with under half the samples needs four standard errors. Guidance has no exploration under a pin.

**Cost.** After a restart, a small change of the gains takes up to four times the outcomes to be taken up. What is kept is the old function's 24
largest terms, on 12 inputs. A model of 0.2.0 has no counts, so its samples count evenly for all depths.

**Test.** `Retaining.*` and `Pinning.NothingIsSaidToExplore` in `tests/learn/retention_test.cc`.
