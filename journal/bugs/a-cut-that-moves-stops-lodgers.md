# A cut that moves stops lodgers (open)

**Found by** an independent, model-run check of caps, on real processes.

**How it showed.** Under a cap, one of two standbys was cut off with all hosts and the gateway, and they served on. The owner died. The cut then moved, so that the other standby was with them too.
Every request was refused from then on, and still 20 s later, in 5 of 5 runs. Nothing was overspent.

**Cause,** traced in the simulator, where it shows for one of three choices of the first standby. A matcher says that it takes hosts for 1.2 s after its last grant, so the standbys that have just crossed the cut still do.
`Attachment::Update` sends a lodger to such a matcher at once. All 12 lodgers left within 0.3 s, for two of them. To move there ends the host's session with the owner, and `Spender::Move` drops both its will and its heir's escrow.
The wills had ended about 3 s *before* the move, and only the heir that had taken the hosts in could still lend on them. The heir's escrows had over 4 s left, but a host shows those only to the owner.
So the hosts have new sessions, which only a planner can admit, and nothing with which to lodge again. That lasts until they reach a planner.

**Not tried.** A lodger could wait until the other matcher has shown that it still has a planner. That would only narrow the gap, and would slow every recovery.
To close it, a host would have to keep its lodging until its new session is admitted, or an heir would have to accept another heir's escrow. The first goes against rule 4, by which the end of the old session frees the budget for the new one.
The second lets a floor pass from heir to heir, which rules 14 and 15 and their model do not cover. Neither is plainly safe.

**Test,** expected to fail: `KnownBugOfHeirs.LodgersLoseTheirFloorIfTheCutMoves`.
