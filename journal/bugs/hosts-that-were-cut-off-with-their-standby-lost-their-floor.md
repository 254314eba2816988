# Hosts that were cut off with their standby lost their floor

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** The standby, all hosts and the gateway lost the working matcher and the coordinators. In 6 of 27 cuts, over half of the requests were still refused 15 s later. Nearly all cuts refused for 0.6 to 2.5 s.

**Cause.** The hosts lodged with the standby in good time, and checked out again a millisecond later. After a move, a host gives every matcher that it has heard within 0.8 s a new chance to answer. So the owner seemed to be back, and they set out for it.
The heir's leave took 1.2 s. By the time that they lodged again, some wills had ended, and each of those cost two even parts of the floor. An owner that is killed closes its links, and so never showed this.

**Fix.** A lodger moves only to a matcher that it has heard since it lost its own.

**Cost.** None that we found. In three simulated cuts, the requests refused fell from 1,835, 798 and 1,272 to 62, 102 and 100, all in the first half second.
On real processes, none of ten cuts lost any floor, and each refused at most 105 requests.

**Test.** `Heirs.HostsThatAreCutOffWithTheStandbyKeepTheirFloor`.
