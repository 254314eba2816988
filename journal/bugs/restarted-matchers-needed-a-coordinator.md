# Restarted matchers served nothing without a read, though their hosts ran on (partly open)

**Found by** the developers' random faults, and shown on real processes by an independent, model-run check of clients' records.

**How it showed.** Both matchers of a cell restarted while no coordinator ran, or after one of two regions was lost with the store's majority. The cell refused everything until the control plane was back.

**Cause.** Their predecessors might only have been cut off from the hosts, have taken a cut, and have told the planner that the hosts' allowance was free. Only a read could rule that out.

**Fix.** While no budget is divided, a seat *pledges* to each host that for 10 s it will settle no version which most hosts lack. A successor that is as new as most
hosts, each with a running pledge, has every settled version, and serves. No version falls, since restarted hosts still need a read or both matchers' word.
A pledge is a few bytes in a beat.

**Cost.** The first cut that divides a budget waits up to 10 s for the allowance of a cell that has just lost most of its hosts. So does any allowance in a cell with a silent host,
just after a matcher's restart, if no host recalls a pledge of the present policy.

**What stays open.**

| case | why |
| --- | --- |
| A budget is divided. | Hosts that were cut off see just what they would if their matchers had died. So either dead hosts' allowance waits out a pledge, or restarted matchers wait for a read. [Witnesses](../witnesses.md#what-lost) tried the first at 2.5 s, and one run's refusals rose from 1,139 to 2,718. Dead hosts are the commoner fault. |
| The same, if successors needed the word of *every* host. | Only a cell that lost all its hosts would then wait out a pledge. But that is one ordinary fault, after which its allowance now moves within a second, and the outage takes three. Not built. |
| Both matchers are away for over 10 s, or half of the hosts are. | A longer pledge is a longer wait for a cut. |
| Every gateway restarts too, and no coordinator runs. | No router has a version, and a host has only its own cell's part. Routers would need the store's credentials. |

**Tests.** `Pledges.*` and `model/pledge.pml`. Expected to fail: `KnownBug.MatchersThatRestartWithoutARead*` and `KnownBug.AllRoutersThatRestart*`.
