# A pin or an abort went by a policy that had been replaced

- **Found by** an independent, model-run check of operators' commands. In 6 of 10 races, `tariff pin` was stored after a new baseline and pinned the old one. As often, `stage abort` failed beside a `promote`, and left the change running.
- **Cause.** After a conflict, a command sends its first request again. That named the baseline or the step which it had read.
- **Fix.** A pin leaves it to the coordinator to name the baseline. An abort holds at any step of the same staged change, even one that began as a trial. It still fails once the change has been promoted for all.
  Drafting the abort anew would be wrong, since it could end someone else's later change.
- **Cost.** A coordinator of 0.3.0 rejects a `pin` that names no depth.
- **Test.** `test_a_pin_that_is_stored_after_a_new_baseline_pins_that`, `StageChange.AnAbortEnds*`
