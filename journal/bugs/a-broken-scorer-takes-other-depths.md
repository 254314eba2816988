# A scorer that fails for everyone takes the other depths too (open)

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** With eight surfaces, 481 of 800 requests got only the baseline, against 59 in 0.2.0.
- **Cause.** A scorer is now withdrawn only from a kind of request, for at most 1 s, so rare kinds always try it.
- **Fix.** None yet. A scorer with no success in any kind should be withdrawn from all.
- **Test.** `KnownBug.AScorerThatFailsForEveryoneIsStillTriedByVariedRequests`
