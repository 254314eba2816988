# Lending a silent host's allowance

## The problem

Under a cap, baselines were refused while the cap had room. In fleets whose baselines overfill the cap, and where a quarter or half
of the hosts fail every 1 to 4 s, goodput was 0.91 on average and under 0.9 in 10 runs of 24. We printed each plan beside each
quarter-second's spend, and found four causes.

| cause | cure |
| --- | --- |
| Lending waited for a deadline plus 0.4 s after a host's last work: 2.5 s under a deadline of 2 s. | Work buys a lease of 0.4 s. A host that needs longer asks, so only a live host ever has a long one. |
| A paused host counted as silent after 0.6 s, when the standby missed its beat. | 0.2 s without an answer is enough, and the owner has the standby call the roll. |
| For 0.2 s a killed host was neither live nor silent. The planner took its pool for half as useful, and cut the survivors. A restarted one was given room before it could serve. | A closed link is silence at once, and silence ends only when the host serves. |
| Taking hosts back cost as much as losing them: up to a dozen steps, each with a quarter of the budget idle. | While baselines take 0.7 of the budget, returned hosts wait unless their pool needs them. In overload a move is one step. |

Silent hosts were also excluded when nobody could use their part, and then needed the planner to get back in. They now keep it.

## What each cure gave

Mean goodput of 24 such fleets, simulated. When the same hosts fail every time, leaving them out is worth far more than when the
victims are drawn afresh, so we ran both. Each row adds to the one above.

| | same victims | random victims |
| --- | --- | --- |
| before | 0.919 | 0.900 |
| quicker silence, slower return | 0.923 | 0.903 |
| returned hosts wait | 0.972 | 0.907 |
| leases, and one step in overload (b3f4bfd) | 0.980 | 0.935 |

Wrong guess: that noticing silence was the slow part. It was hidden behind the wait for the last work. Steps twice as large outside
overload refused more with random victims (1,440 against 1,000 in 20 runs), and were dropped.

On new fleets and seeds, from 1726b70 to c1fd7ec, which includes other changes:

| simulated | before | after |
| --- | --- | --- |
| goodput, same victims: mean, lowest, runs of 24 under 0.9 | 0.909, 0.839, 10 | 0.978, 0.927, 0 |
| random victims | 0.886, 0.784, 13 | 0.927, 0.890, 3 |
| hosts killed for up to 1.2 s under a cap with room, 12 runs: share of optimum, refusals | 0.763, 763 | 0.797, 589 |
| the highest second of any region or fleet, in budgets | 1.046 | 1.046 |

What is left is the lease itself: half of the hosts lost every 2.5 s idle a tenth of the budget. It is as long as the lead that a host
on a tiny allowance needs to run one baseline.

## A cause that the simulator could not show

One fleet with a deadline of 2 s had a goodput of 1.05 simulated, and 0.71 to 0.87 on real processes. We blamed the 2.5 s wait, and
leases changed nothing: 0.85 and 0.84. The ledger showed hosts with four lanes and a full queue running nothing, and `perf` showed
47% of the hosts' time in the meter. To admit a request that was due early, a host walked each lane's window once for every request
behind it, and there were 700. Room only grows with time, so the pass now asks again only when it has used what it was last told.
Three real runs then refused nothing (c3a2ad5).

## What cannot be lent

Of 27 random-fault seeds that failed for lack of room, 5 now pass. By their faults, 13 of the others have a matcher that is silent
along with its partner or with some of its hosts: 30329, 30353, 30425, 30555, 30619, 30629, 30638, 30696, 30697, 30867, 30871, 30881
and 30929. In the last nine, we did not see that a cap mattered.

Take a matcher M and hosts H that go silent. In one world they are paused. In another they are cut off, with users of their own, and
in a third everyone *else* is dead. The rest of the fleet cannot tell the first from the second, and M cannot tell the second from the
third. If the rest lend H's allowance, then either the second world overspends, or M stops in the second and so also in the third.
So each case in which a system lends is a case in which its last survivors refuse. The same holds for a silent region, and for
a fleet without the store.

| design | why not |
| --- | --- |
| A matcher needs a lease from its partner or the planner while a cap is divided. | With the coordinators down, losing one matcher would stop the whole cell. Today that costs nothing. |
| The same, with the hosts as witnesses. | It lends only where two thirds of the hosts remain, or else stops a cell that has lost half. Few of the failing runs lose so few. |
| Only optional work needs the lease. | It frees what baselines do not need, which is nothing in the runs that refuse. A region that is cut off would lose its depth. |
| A reset link and a refused dial prove a process dead. | A firewall that rejects packets gives both while the process serves, so the ceiling would rest on the network's manners. A machine that dies gives neither. |
| A cell's two matchers lend within a pool, without the planner. | Safe, and it would work with the store down. But it is a second protocol beside holds, which moves between classes would still need. Not built. |

A cut has such a pair of worlds too. Hosts cannot tell dead coordinators, under which the old budget still counts, from routers that
are cut off from live ones, under which the cut is due. They obey the cut, and so refuse baselines early in the first world rather than
spend a multiple of the budget in the second. `DividedBudget.ACutStops*` plays both.

## How often to plan

With some routers paused for 40 to 150 ms four times a second, the planner wrote four or five versions a second. Callers move to other
regions meanwhile, so the swings in demand are real, and over before a plan arrives. Simulated, `uneven` at three times its size for
20 s, one seed; versions and share of optimum:

| | no cap | fleet budget 0.3 |
| --- | --- | --- |
| before | 75, 0.935 | 102, 0.830 |
| with the quicker reports of [herding](herding.md#when-a-regions-own-users-return) | 113, 0.932 | 133, 0.830 |
| each recent plan past three adds to the margins (chosen) | 59, 0.933 | 62, 0.827 |
| and the size of the noise is learned | 51, 0.934 | 55, 0.825 |
| each recent plan doubles the margins instead | 41, 0.930 | 43, 0.821 |

Learning the noise slowed the answer to a real surge, and doubling seemed to cost share. On two new seeds the chosen rule took 74 and
73 versions to 60 and 57, and under the cap 112 and 84 to 63 and 65, with the share within 0.006. Without such stalls, the public
scenarios take under one version a second.

## Lending within the cell

The design that the table above calls "not built" replaced lending by the planner. Each failure had cost two versions for the whole fleet
and half a second of idle allowance, and nothing moved without the store. `docs/protocol.md` has the rules.

| design | why not |
| --- | --- |
| The matchers' agreement lasts until they change it. | A restarted matcher with a silent partner cannot learn it. Asking hosts brings witnesses back. |
| The plan holds one even allowance a pool, and crews exist only as loans. | Every crew would dissolve half a second after any matcher stops, as in each rolling restart. Even shares scored 0.74 where a crew scores 0.93, and under a tiny budget fit no baseline. Not built. |
| Resting hosts lend their own shares, so that crews outlast a matcher. | A second kind of promise, renewed by every resting host. The plan's crew does the same for nothing. |
| Both matchers choose shares, and compare. | They can conflict, and then both wait. The owner chooses, from what the feeding matcher sees. |

So the planner still picks a crew's size from the budget, and no longer knows who is silent or slow.

Loans cross pools, or a dead host of a class that is already at the host budget would have needed a version.

The lease is the roofline: a silent host may spend until it ends, so nobody else can. It was 0.4 s so that a tiny allowance could run one
baseline. Such a host can ask, so it is now 0.12 s under a divided budget. That is what lets a crew of eight lose half of its hosts
without a refusal, and so made the rule of 41b5b7f needless.

Spin found one fault before the code had run. The owner lowered a share, raised it again, and then took the standby's
answer to the first order as its whole claim, while the second was under way. It now counts what it last ordered too.

Giving a returned host its share in one step refused a request at a load of 0.56. At most 0.15 of a cell's allowance now moves at once.

Simulated, on 24 generated fleets whose baselines take 0.95 to 1.3 of a cap of 0.1 to 0.3, and of whose hosts a quarter or half are killed,
paused or cut off every 1 to 4 s.

| | mean goodput | lowest | runs under 0.95 | highest second, in budgets |
| --- | --- | --- | --- | --- |
| lending by the planner (3c13f52) | 0.970 | 0.750 | 5 | 1.046 |
| within the cell | 1.003 | 0.913 | 2 | 1.046 |
| the same, on the new request path and scheduler (d086cda) | 1.005 | 0.911 | 1 | 1.046 |
| that, with a lease of 0.07 s | 1.010 | 0.925 | 1 | 1.046 |

The fleet that stays under 0.95 loses a random half of its hosts every second. Each loss refuses about 0.095 s of its traffic, which is
half of its budget for a lease and the time to notice. It scores the same without coordinators, so the planner is not the cause. Even
the shorter lease leaves it short, and makes more work wait for a matcher's word, so the lease stayed at 0.12 s.

The workload that 41b5b7f had taken out of the crew's test went from 0.845 to 0.977 of the optimum, and is a test again.
It now scores 0.956 there, and 0.947 and 0.954 on two other seeds. With free processors each is 0.006 to 0.009 higher.

## The standby renewed the leases

We had put the fleet that stayed under 0.95 down to the lease. Its spend, averaged over its faults, showed half of the budget idle for 0.25 s, where the lease and the time to notice come to 0.15.
Wrong guess: that busy hosts had asked for longer leases. The owner found the hosts silent after 30 ms and handed their work back. Gateways took it to the standby, which sent it to the same hosts for another 90 ms.
Its timeout was that long because it feeds hosts only in trouble, and had learned their usual silence then.

The owner now tells the standby at once, which ejects those hosts until they answer a probe. We did not have it order their shares to zero: a standby that can still reach them would then feed nobody for a lease.

| 24 new fleets, drawn as above | lowest goodput | next two | highest second, in budgets |
| --- | --- | --- | --- |
| before | 0.923 | 0.951, 0.969 | 1.046 |
| after | 0.966 | 0.986, 0.993 | 1.046 |
| after, on 24 more | 0.973 | 0.989, 0.993 | 1.046 |

A few commits later, none of them to lending, the lowest of the 48 was 0.949 and the next 0.966. That one is the fleet of 0.973 above: it has a deadline of 2 s, and half of its hosts are cut off every 1.5 s. We did not trace the change.
