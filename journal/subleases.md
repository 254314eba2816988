# Subleases in the host and the matcher

[Leased budgets](leased-budgets.md) has the rules. This entry says what changed when `host/sublease` and `matcher/leased_budget` met real requests, and what is still open.
All figures are simulated.

| three new seeds | cells | leases |
| --- | --- | --- |
| `capped_churn`, goodput | 1.005, 1.001, 1.000 | 1.001, 0.992, 0.997 |
| `dark_restarts`, share of optimum | 0.908, 0.914, 0.916 | 0.917, 0.921, 0.919 |
| the same, in the worst 3 s | 0.42, 0.42, 0.45 | 0.31, 0.30, 0.32 |
| `deep_cut`, share of optimum | 0.995, 0.997, 0.995 | 0.994, 0.996, 0.992 |

An earlier build had a goodput of 0.983 on its worst of four other seeds. `dark_restarts` misses the target for a region's lowest spend on all three seeds, and with cells on one.
Hosts that go back to a restarted matcher are idle while they move.

## Choices

| choice | instead of | why, and its own gain |
| --- | --- | --- |
| A host has a session without a cap too, and gets its sublease just before the first cut. | opening one at the cut | On paper: it would have no allowance for a round trip, and hand its whole queue back. |
| A sublease states the caps that it was cut from. A host with a later cut scales it. | trusting the matcher's version | On paper: a host can move to a matcher that is behind, and a cut must bind it as it arrives. |
| A host names the deposit that it keeps, so a floor falls once all have the lower one. | waiting out the escrows, 5 s | A cut of one region refused baselines in the other, with no host or matcher failing. It now refuses none. `escrow.pml` already allowed it. |
| A matcher without hosts stands by under a cap too. It goes by the lanes that each host states, and gives no sublease. | waiting for admission | On paper: a move takes a sublease and a trip to the planner, which is most of a deadline. |
| Work from the standby makes a host ask its own matcher at once. The standby also alerts those that rest. | each host's own vigil | The share moves only with the last host. Three seeds of a pause refused 25, 107 and 87 requests, and then none. |
| The matcher sizes the crew from its pool and its baselines' lanes. The plan gives only each pool's weight. | crews in the plan | It needs no version. The load must be known after 1 s: with 2 s, an early cut of a sparse fleet got 0.928, where its test asks for 0.95. |
| A drained host's share moves in steps, as with cells. | at once | The tightest drain's test refused up to 48 requests on each of its 40 seeds. Two still refuse, 1 and 11, and with cells none does. |
| A lease that runs out falls to the floor over a second. | at once | Weak evidence: one test and one of 16 seeds refused 2 requests at the fall, and then none did. |

## Wrong guesses

- **That hosts which went back to their matcher idled because it waited for the rest.** It did wait, but the cause was that the planner admitted nobody to a young matcher.
- **That a host which woke from a pause believed a beat that had lain unread.** Its links had closed, and the standby won the new handshake by a millisecond.
- **That "a planner has answered within 1.2 s" was enough to invite hosts.** To leave is for good, so [it takes a grant after the question](bugs/hosts-left-a-matcher-that-no-planner-could-replace.md).

## What remains open

Each is worse than with cells.

| fault, under a cap | cost | why |
| --- | --- | --- |
| A matcher dies while no planner runs. | Its hosts serve nothing until it or a planner is back. | See below. |
| A host restarts while no planner runs. | It is not admitted. | Its predecessor may have moved, and reported its session's end, before it died. The planner has then given that share away. |
| A matcher dies within 5 s after some of its hosts. | What those could spend is stranded: the lease for 6 s, and then the floor. Three of ten hosts stranded 3 of 4 lanes. | A session counts for whole lanes, since a crew may put the share on any host. |
| All of a region's hosts die. | Its floor takes 5 s to move. Where baselines took two thirds of the fleet's cap, 320 to 400 requests were refused after the third second. | The time that a floor takes to leave silent hosts is the time that a matcher may take to restart without a planner. |

### A floor that follows its hosts

The standby cannot tell a dead matcher from one that runs, has seen its hosts fall silent and has had new ones admitted. So either the matcher or the standby must need the other's word.

| design | verdict |
| --- | --- |
| The standby has a floor of its own, for any host. | On paper. It lies idle, or a dead standby strands it for 15 minutes. That is a single fault. |
| The same, but it begins only when the standby's lease ends. | On paper. It costs nothing while all is well, but serves only after 6 s, and a dead standby strands it too. |
| An heir takes the floor, less what the hosts that have not come could spend. | On paper. When a zone takes the planner, the matcher and a third of the hosts, a floor of 0.45 of the lanes leaves 0.12. |
| Whoever has most of the hosts has the floor. | On paper. The matcher needs a running promise from resting hosts too, so either they all answer eight times a second or failover waits. |
| **Each host carries a piece of the floor to a stored heir.** | Modelled, and not built. A third of the hosts lost costs a third of the floor. |

The last needs no promise while all is well, and leaves leases as they are. 65e4f59 has it as `model/heir.pml`. Spin finds no overspend in 2,847 states, and finds one without any of these rules:

1. A deposit gives the host a piece, no more than its part, and names the heir. The matcher counts the piece until the host shows a later deposit, or the heir voids it.
2. The heir may sublease a piece once the host's last sublease has ended. Meanwhile it does not report that session's end.
3. The heir voids only pieces on which nothing runs, up to a deposit's number, and never takes those up. After a start it takes none until earlier escrows have ended.
4. The heir's name is stored before any piece is out, and for as long as one may be. A restarted matcher counts its whole floor as out until it has the heir's word.

The model has one unit, one moving host and one cap. It leaves out `retire`, restores, a change of heir, and an heir's subleases that outlive it. The design has a price too:
if the heir dies together with some hosts, their pieces are stranded, and if it stays dead while the matcher restarts without escrows, the whole floor is. Today a planner frees both.
It does nothing for hosts that restart.
