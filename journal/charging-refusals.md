# What a squeeze may refuse, and who pays where events overlap

An independent, model-run check of 300 random seeds found the checker too lenient in two ways, and arbitrary in a third. No constant has changed.

## Stricter

| change | why | test |
| --- | --- | --- |
| Each machine owes its 1,000 answers a second for a core. A machine that is not squeezed owes its whole part. | The rule counted one machine, however many there were, and ignored `fraction`. So 18 machines owed 27 of 2,700 requests a second. | `Doctored.EachMachineOwes*` |
| A squeeze's limit holds for every stretch of it, and the fleet may fall behind by no more than it owes in a second and a deadline. | A mild squeeze of 12 s could excuse an outage of 6 s that had another cause. In a severe one, the margin paid for answering nothing for 5 s. | `Doctored.ALongSqueeze*`, `Doctored.ASevereSqueeze*` |
| A cut from other regions explains nothing in a fleet of one region. | It touches no link, yet it excused refusals for as long as it lasted. | `PacketLoss.OnLinksThat*` |
| One run in four leaves some faults in place until the traffic ends. | Every fault healed by 22.5 s, and ended any outage that would have lasted minutes. | `RandomFaults.AboutOneRunInFour*` |

A lasting fault is undone in the run's last millisecond. So the changes that it held up must still be acknowledged and read back, and the checker needs no new excuse.
It has a draw of its own, and no test's faults have changed. We did not lengthen the runs, since the limit for one fault is a share of the run's requests, and would have grown.
So these runs still do not reach anything that first goes wrong after minutes, such as the end of a floor.

Refusals that outlast all faults already failed a run, as `refused_without_cause`. The new figure `refused_at_the_end` tells them from those that stopped (`Doctored.RefusalsThatOutlast*`).

## Overlaps

Each refusal was charged to one event, and held to that event's limit alone. So a harmless event could fail a run that refused no more for it. These changes pass some runs that failed.
Each refusal is still charged once, and no event takes more than its limit.

| change | the promise that allows it | test |
| --- | --- | --- |
| What passes the likeliest event's limit goes to others that struck the same requests. | Each fault may cost 0.01%, so two may cost twice that. | `Doctored.OverlappingFaultsEach*` |
| Loss or pressure in another region is among those only if the refusal names that region. | Baselines may be refused where processor time is short. Without that evidence, its wide limit would hide a fault's refusals. | `Doctored.AShortageElsewhere*` |
| The limit for loss or pressure also counts users who can reach no other region. | The same. No design could send them elsewhere. Users who have another region in reach add nothing, even if it is full. | `Doctored.AShortageAlsoStrikes*` |
| What passes a brief overload's limit goes to pressure that struck the same requests. | That limit is worked out for hosts with all their processor time. `goodput` already allowed for this in whole seconds. | `Doctored.StallsKeepTheirLimit*` |

We considered the best assignment, by a maximum flow. Charging in order of time is simpler, and can only be stricter.
