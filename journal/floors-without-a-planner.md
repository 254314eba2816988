# Floors without a planner: a design that is not built

Under a cap and with no planner, a restarted host is not admitted, and a dead matcher's floor does not follow its hosts. Both are still bugs, and
`KnownBugOfTakeovers.*` shows them. This entry is reasoning alone. Nothing in it was built, model-checked or measured.

## Designs that overspend

| design | how it overspends |
| --- | --- |
| A matcher admits any new host, within its floor. | It is cut off, its hosts move, and the planner frees its floor. New hosts on its side then spend that floor again. |
| A standby takes up the escrows that hosts bring. | The standby and the hosts are cut off. The old matcher forgets them, and the planner gives the floor to others. |
| Both of those, whenever no planner answers. | The old matcher with new hosts, and the old hosts with the standby, each take the other side for dead. |

A floor of its own for each standby is safe, but it leaves a third of the cap idle, and a tight cap has no room for it.

## A design that seems safe

**Seats.** A new process takes the session of the one that had its name. So hosts' names must have one process at a time, as matchers' do: nothing else
tells the two sides of the third row apart. A host that hears of no planner promises not to report the end of its session for 5 s, and its matcher passes
the seat on only within that time. The new process spends only once the old one no longer counts as present anywhere.

**Bequests.** An escrow names the matchers that were live at its grant, and the lanes of all its sessions. An heir may lend the part of the floor that the
old matcher cannot spend without the hosts that are now with the heir, by rules 4 and 12. The old matcher goes on listing hosts that vanish, and withholds
that part, until the planner has heard from every heir. An heir keeps a bequest until a floor of its own is stored, which also carries a floor through the
loss of the store.

The cost is in a triple fault. If a matcher's hosts all crash while its standby is silent, the floor is stranded until that returns or is retired.
