# What no lease can do

Several known bugs refuse baselines that would fit a cap. This entry shows, for each, two runs that the deciding node cannot tell apart, in one of which serving them overspends.
It is reasoning, and uses only that messages can be lost and that processes can forget.

## A lost region

Let the baselines of three equal regions take `n` of a cap, and let one region fall silent. In one run it is cut off with its users, and must serve them for ten minutes, so it holds at least `n / 3`.
In the other it is dead, and its users come to the others. New users can come in the first run too, so the others see the same in both, and may spend only `1 - n / 3`.
That is less than `n` once `n` passes 0.75. Baselines need 1.3 times their mean to fit in every second, which brings that limit to 0.58.
The run that refused 13 to 19% had about 0.7. Only an operator, with `retire`, knows which run it is.

The same holds for matchers that die with their hosts. In `*ASilentCellKeeps*`, three quarters of them do, and the baselines take two thirds: half of the cap must stay set aside, and half is left for two thirds.

Floors here are larger than that least size. Each also has room for half of a lost region's baselines, in case no planner outlives the loss. By the same arithmetic, that makes the limit 0.51 in place of 0.58.

## A region beside stranded budget

Baselines may take a host to 1.046 of its allowance, and are refused only beyond that. If they need all that is left of a cap, the ten-second mean can be kept under 1.01 only by refusing
baselines under the hard limit, or by leaving budget idle before they come (`*ARegionBesideStranded*`). This is a choice between promises, and no impossibility. [The first was tried](last-overspends.md#the-ten-second-mean).

## A raise, or a lift, while a region is silent

A raise must take effect without a planner, so a share follows the cap. A region that can hear but not be heard takes the raise, and looks like a dead one.
If the cap is lifted and put back, it may have heard only the lift. So the others must leave it its share of the loosest figure (`KnownBugOfFloors.*`).

## A restore that no coordinator outlives

A matcher that is cut off may have been granted the whole cap after the backup was made, by a planner that has since forgotten it. Its hosts can then spend up to their lanes.
Nobody in reach can tell that from a run in which it holds nothing. So under a cap that the silent hosts could fill, matchers keep what they hold, and one that has restarted can be granted nothing (`*HostsThatLeftASilentMatcher*`).
If the backup expects no hosts in a region, and nothing is heard from it, nothing bounds those lanes.

## All of a region's matchers stay down while nobody plans

The floor of hosts that die must move to other regions within 3 s. So hosts that have heard no matcher for longer may have lost theirs, and matchers that restart on their side of a partition have forgotten whether they have.
A longer escrow would lengthen both times alike (`*AMatcherThatIsDownForFiveSeconds*`, `*WithoutTheStoreAMatcher*`). One matcher that stays up is enough, since it knows whether it has revoked their wills.

A matcher could keep its holding in its machine's memory, as a host does. But its name can run on another machine in between, which that memory would not show. This was not built.

## A quarter of an hour without coordinators

Suppose that the planner gives a silent matcher's floor to others after some time `T`, with no operator. Take a capped fleet whose matchers, hosts and gateways all lose the coordinators at once.

In one run the coordinators are dead. In the other they are cut off, and new matchers, hosts and users start on their side. After `T` the planner gives those the whole cap, and they spend it.
The old nodes get the same messages in both runs, so they act alike. Whatever they spend after `T` in the first run is therefore overspend in the second. They must stop by `T`, which is 15 minutes (`KnownBugOfLongOutages.*`).

It does not help that the old matchers can all hear each other, since the floor goes to nodes that none of them knows. Nor does a refused connection prove that a coordinator is dead: it may run at another address, or behind a filter that rejects.
A longer `T` only moves the stop, and strands a lost region's floor for as long. So a fleet can serve without coordinators for ever only if nothing but an operator frees a floor.

## A host that loses every matcher that it knows

A host's successor may serve without a read if all the matchers that its predecessor named are no newer. So the predecessor cannot take a change from a stranger until it has told one of them, or no successor can rely on them any more.
Otherwise a successor on their side of a partition serves an older version. Until then it must either stop or serve on the old version, and a change must be in force within a second.
Only memory that every successor is sure to find avoids this, and a new pod has none.
