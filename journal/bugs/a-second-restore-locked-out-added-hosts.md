# A second restore or refill locked out hosts that were added after the first

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** While one matcher of another cell was down, hosts that were added between two refills were refused when they next linked.
- **Cause.** A matcher compared the version after the last break with the one before the first, so those hosts seemed to have been given back.
- **Fix.** It notes at each break which hosts that one gave back.
- **Test.** `Handover.AHostThatWasAddedBetweenTwoRestoresWaitsForNoOtherCell`.
