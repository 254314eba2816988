# `explain` blamed the deadline for a budget cut, and the pin for a deadline

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** On an idle fleet at a budget of 0.02, a step of 9 ms "did not fit before the deadline", with 171 ms left. Pinned to `800_large` with 28 ms,
  "It stopped at 800_none because the policy pins the depth".
- **Cause.** A job's room is the lesser of the clock's and the allowance's, and any lack of it was called `DEADLINE`. A job whose depth was fixed kept that cause wherever it stopped.
- **Fix.** No existing cause was true of an allowance, so `BUDGET` is new. It is given if the next step would have fitted beside the same work at an allowance of 1, or if no window holds one of its items.
  `PINNED` is given only at the pinned depth. Below it, the cause is found as for any other request.
- **Cost.** A new value of `Explanation.Stop`, which older programs show as a cause that the host did not state.
- **Test.** `Explanations.*`
