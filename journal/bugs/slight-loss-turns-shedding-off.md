# Slight packet loss turned shedding off

- **Found by** an independent, model-run check of the fixes of links.
- **How it showed.** With starved matchers and 0.2% loss, 42 to 51% of requests got depth while 8 to 13% of the most valuable were refused. Without
  the loss it was 0.4% at most.
- **Cause.** Since [loss is no longer taken for a shortage](packet-loss-refused-most-requests.md), one lost packet marked a link as lossy. Only its least
  delay then counted, its resends were free, and its waits did not lengthen the timeout. So each of the three guards against overload was off.
- **Fix.** A link states the share of its latest packets that were lost, and each percent explains 20 ms. Delay beyond that counts as on any link.
  Resends are free only while the loss explains more than the delay that all peers show.

Simulated, with 60 hosts on 0.45 cores, over four seeds. The simulator's kernel waits 200 ms for a packet that is lost twice.

| loss | refused: before, after | of the most valuable quarter |
| --- | --- | --- |
| none | 2.7%, 2.7% | 0.6%, 0.6% |
| 0.2% | 80%, 16% | 66%, 5% |
| 1% | 82%, 69% | 70%, 41% |
| 3% | 85%, 74% | 74%, 57% |
| 3%, and ample cores | 3.6%, 3.5% | 3.4%, 3.4% |

- **What is left.** From 1% on, depth stops (0.3% of requests get any), but most requests are still refused. That was not traced.
- **Tried.** Taking only the mean's 20 ms off the timeout's samples, and not three times that, refused 59% at 1%. But 3% loss on ample cores then refused 7%.
- **Test.** `SqueezeAndLoss.*`.
