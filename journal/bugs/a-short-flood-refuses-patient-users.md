# A cheap flood with short timeouts gets patient users refused

**Found by** an independent, model-run check of the fixes for short callers and floods.

**How it showed.** Under a policy of 1 s, users who gave all of it needed 0.8 of a cell. A flood of a thousandth of their value gave 70 ms. 14% of
the users were refused on real processes, and 8% in the simulator. b57db19 refused none.

**Cause.** The flood's own requests shorten the deadline that the cell's queue is measured against, so users are outbid at a queue that
they could wait out. It came with the rule that refuses by value whatever timeouts callers give.

**Fix.** A request is refused only to make room for better ones. So it is held to the harmonic mean of the timeouts of those that are about as valuable, or more, if that is longer than the whole queue's.
The flood is held to the whole queue's, as before. The rule that refuses by value stays: without it, an overload of short callers refuses 27% of the most valuable quarter, and worthless patient
requests displace 12% of valuable short ones.

**Tests.** `ShortCallers.InACheapFloodGetNoPatientUsersRefused`.
