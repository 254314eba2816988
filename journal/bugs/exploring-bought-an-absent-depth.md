# Exploring bought a depth that the estimate left out

- **Found by** an independent, model-run check of the clients.
- **How it showed.** 84 of 4,500 requests were answered at a depth that they had not offered.
- **Cause.** Steering towards a deep depth gave a gain to each depth on the way.
- **Fix.** Only offered depths get one.
- **Test.** `Experiments.ExploringGivesNoGainToADepthOnTheWayThatWasLeftOut`
