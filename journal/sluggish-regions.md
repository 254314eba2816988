# Regions that are short of processor time

## The problem

A fleet on too few cores [collapsed](slow-links.md#what-it-costs-a-starved-fleet), and we had blamed the way that standing delay is counted. Counters at each hop showed more.
We ran 240 real hosts at 12,000 requests a second for 16 s, with the load and the lab on cores of their own. That fleet needs about 4.5 cores.

On six cores it had two states. In one, each request ran once and the share of optimum was 0.99. In the other, hosts were given 1.5 times the work and the share was 0.7.
On five cores, these were the thousands of events for 192,000 requests:

| requests that a gateway took back from a silent matcher | that a matcher took from a slow host | that it took from a silent host | that went through a standby |
| --- | --- | --- | --- |
| 119 to 133 | 47 to 50 | 3 | 133 to 142 |

Every one of those moves is right when one machine is slow. When all are, the next is no quicker, and the move takes processor time.

## The most that could be gained

We turned each reaction off for good. Five cores, three runs each, two at a time on a shared machine.

| turned off | refused, thousands | work at hosts, thousands |
| --- | --- | --- |
| nothing | 30 to 36 | 409 to 417 |
| standing delay, our first guess | 19 to 31 | 403 to 433 |
| takeovers by standbys that look prompter | 25 to 43 | 409 to 439 |
| moves from a slow host | 13 to 34 | 328 to 369 |
| a gateway's patience, doubled instead | 14 to 17 | 288 to 290 |
| tripled | 5 to 15 | 239 to 270 |
| doubled, with no takeovers and no moves | 3 to 13 | 222 to 263 |

No one reaction is at fault, and none can go, since [each saves requests](silence.md) from a single slow machine.

## Telling one slow machine from many

Only a gateway sees several cells, so it decides, and tells the matcher with each request.

| option | outcome |
| --- | --- |
| More patience for any peer whose silences prove needless. | [Tried before](silence.md). One slow cell then cost 187 to 914 refusals. |
| For a region where most cells have had such a silence. | About half the gain. It comes late, after the retries have begun. |
| Where most cells lag, with either matcher; with the owner; or with both (chosen). | All alike within the noise. Only the last lets sound standbys take over from slow owners. |
| Both signs together. | No better than lag alone. |

The longer wait has a price when a peer then really fails. We simulated matchers that run a tenth of the time, and summed the refusals over ten seeds of each fault.

| patiences | half of the routers cut off | a cell's hosts cut off | a region paused |
| --- | --- | --- | --- |
| 1, as before | 6 | 2 | 15 |
| 3 | 35 | 22 | 12 |
| 3, and a matcher hands back after one silent host | 35 | 10 | 12 |
| **2.5**, the same | 7 | 6 | 13 |
| 2, the same | 3 | 9 | 9 |

With no further fault (`Sluggish.RequestsRunOnce*`), a request ran 1.01 times against 1.48, and the share was 0.98 against 0.76.

## What it gave

6cdb483 against the change, on that real fleet, in thousands refused of 192,000. The first three columns are pairs run side by side on a busy machine, whose cores were slower than above.
The last is of alternate runs on another machine, where a third run of the newer code did not finish.

| cores | 6 | 5 | 4 | 3 |
| --- | --- | --- | --- | --- |
| before | 20, 45, 49 | 73, 77, 83 | 73, 111, 116 | 91, 102, 112 |
| after | 8, 12, 28 | 45, 51, 63 | 72, 98, 107 | 68, 80 |

The gain is largest where the shortage is small. Far short of its cores, a fleet still refuses a third of its requests or more.

## Shedding depth

Depth should go before a baseline is refused, so we also had hosts serve only baselines in a sluggish region. A baseline costs nearly as many wake-ups as deep work does.

| five cores, three runs each; baselines only | refused, thousands | share of optimum |
| --- | --- | --- |
| never (chosen) | 6 to 25 | 0.42 to 0.82 |
| if the request lay unread for 15 ms | 5 to 11 | 0.49 to 0.77 |
| for 5 ms | 3 to 10 | 0.43 to 0.87 |
| always | 0.1 to 0.7 | 0.02 to 0.04 |

Only the last ends the refusals. It would also give up all depth wherever machines lag for a reason that shedding cannot cure, such as busy neighbours. We built none of them.

## Machines that stand still

Whole machines that stall for 5 to 65 ms every 2 s take the simulated share from 0.995 to 0.95, and none of this changes that. Nor does planning with no margin for late replies. Our guess
is that the dearest requests are planned nearest to the deadline, so that a stall anywhere on their way costs their depth.

## A wrong turn

A budget change reaches a cell's two matchers' beats at different times. For up to a quarter of a second the standby seems to have more capacity, and takes over. Comparing
capacity only under one version (0618601) raised the share by 0.001 in a scenario with four changes. But each new plan then gave a cell back to an owner that had lost most of its
hosts: 5,164 refusals in 60 runs, against none. We took it out, and `Takeover.*` now covers that case.

## Rankers that stall

A Python ranker on a busy machine showed a like fault in a small fleet. A host whose ranker stood still for a patience said that it had failed, and with no other host the request was refused
with most of its time left. Such a host now says that it has no time, for which the library asks again, and a gateway does so for a plain caller. A ranker's own error is still final,
since a request that breaks rankers would otherwise bench four times as many hosts.
