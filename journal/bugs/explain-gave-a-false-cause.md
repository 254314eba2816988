# `explain` blamed the pin for a deadline

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** Pinned to `800_large` with 28 ms, "It stopped at 800_none because the policy pins the depth".
- **Cause.** A job took its cause when its depth was fixed, and kept it wherever it stopped.
- **Fix.** `PINNED` is given only at the pinned depth. Below it, the cause is found as for any other request.
- **Cost.** None.
- **Test.** `Explanations.NameThePinOnlyAtThePinnedDepth`
