# Caps in watts

A cap counted a processor's lane and a card's alike. A processor's lane time is worth far less, so a cut rested the processors, which draw a fortieth as much.
On three regions of two cards and three processors, a cap of 0.6 on lanes draws over 1.2 times 60% of the power (`Watts.TheCheckerFindsThatACapOnLanesOverspends`).

## The unit

Leases are shares of a cap, and a matcher turns its share into hosts' lanes. The question was how much of `budget/` had to learn of watts, given that an operator may change them under a cap.

| design | what it needs | verdict |
| --- | --- | --- |
| A session's size is lanes times watts. | Sessions, wills and rolls outlive versions. A change of watts would have to resize them all at once, or begin a new cap with opening floors. | Not built. |
| Caps are in watts, and sessions stay in lanes. | Each bound in lanes, such as `per_lane` or the census, must be multiplied by the most watts. One that is forgotten overspends. | Not built. |
| Caps are in lanes of the class that draws the most. | No weight is above 1, so every bound in plain lanes is still a bound. One that is forgotten only idles budget. | Chosen. |

So the giver, the holder, the estate and the rolls keep their rules. The lender multiplies each host's part by its weight, and a sublease states the cap in lanes of that host's class.
A host that hears of new watts before its matcher therefore scales its sublease as it does for any cut. Without watts every weight is exactly 1, and simulated runs are the same bit for bit.

Two bounds in plain lanes were too loose to leave:

- **The census.** A silent region of 12 processor lanes and two cards would count as 14 cards, six times what it can draw, and the others would give up all depth for it.
  A row now has the lanes of each class. Silent lanes count as the heaviest that those allow, and lanes of no known class count in full. So rows of earlier releases stay valid.
- **A timed cap without the store.** Its equal shares would have been a sixth of what fits.

A matcher that misses a change of watts may spend its share on the class whose weight rose the most. The census takes the former cap times that ratio for the loosest figure, and makes up for it as for a missed cut.

An amount in lanes means nothing once caps count watts, and one in kilowatts nothing without them. Converting at the expected mix of hosts would let a cap in kilowatts draw far more as lanes,
and converting at the worst mix would cut it sixfold. So such a change is refused until the amount is restated.

## The planner

The planner divided a cap by comparing each pool's price with one threshold. It now compares the price for each watt. Matchers' prices stay per lane-millisecond, since each follows its pool's backlog on the allowance that it got.

These are single simulated runs. The first fleet has processors of 10 W a lane and cards of 400 and 250 W, which take a region's cap of 0.63, the fleet's of 0.45 and the loss of a card.

| | share of the optimum | points lost to the wrong class |
| --- | --- | --- |
| Reserves take a region's baselines to spread over its classes by their watts. | 0.989 | 0.46 |
| They take them to spread by plain lanes. | 0.994 | not split |
| The same, on `scenarios/platform/watts.toml` | 0.993 | not split |

The first row was the wrong guess. It put most baselines on the old cards, so the region that had those reserved 54% of its power where the optimum gave it 34%, and better cards rested elsewhere.

## Faults

`tests/failures/watts_test.cc` adds, corrects and removes watts under a cap: alone, with crashes of matchers and all coordinators, and with a region cut off.
Sixty seeds of random faults, pressure and churn ran on that fleet at a cap of 0.6. None overspent. Nine refused more than promised. The same nine do so without watts, and one more: 25,275 refusals against 26,936.

## What is left

Without a planner, a matcher's floor shrinks by the plain lanes that it loses (rule 12), and guests get an even part for each lane (rule 14). So losing a processor idles more than it drew, and a card that has just moved gets less than it could use.
That is safe, and it was not measured apart.
