# A host alone in its pool was a suspect

**Found by** `ModelTrial.ReportedOutcomesGiveItsQuality`. It missed its margin narrowly, which looked like chance: that margin is a 95% interval.

**How it showed.** Over 60 simulated seeds, 94.5% of a trial's answers had its model, against 99.6% in 0.5.0. The estimate was low by 0.086, where 0.5.0's was by 0.003.

**Cause.** A host without peers in its pool was compared with a share of no faults. So requests that are bad or find nothing everywhere made it a suspect, and were tried again elsewhere.
The model's only holder is such a host, and a simulation that skips scoring and asks for outcomes has only empty answers. Our first guess, the change that answers a fixed baseline once, moved nothing.

**Fix.** Such a host is compared with the hosts of the other pools. The figures are now 99.6% and 0.001. One that is alone with its matcher still has nobody to be compared with, or to ask.

**Tests.** That one, unchanged, and `SickReplica.IsNotWhatTheyMakeOfAHostThatIsAloneInItsPool`.
