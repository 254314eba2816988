# What lay behind a lost packet counted as a queue

**Found by** `PacketLoss.IsNotTakenForAShortageOfProcessorTime`, after a change of timing. Of 24 seeds, it failed on 2 before that change and on 2 after.

**How it showed.** At 3% loss, a gateway's pressure leapt to 0.73 for a moment, and that share of its requests got no depth.

**Cause.** A packet that is lost several times silences its link for about 200 ms. All the replies behind it then come at once, and later than the mean delay of loss allows for.
A few such bursts in a row, on different links, look like delay that stands.

**Fix.** On a lossy link, the time until such a gap has ended is no queueing. At most three times the mean delay of loss is excused, so a link without loss is judged as before.

**Tests.** The one that found it failed on 7 of 100 simulated seeds, and now on none. `Queueing.IsNotTheTimeForWhich*` holds the rule. It was not measured on real sockets.
