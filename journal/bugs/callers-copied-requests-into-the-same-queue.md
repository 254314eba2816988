# Callers copied requests into the queue that they already waited in

All figures are simulated.

- **Found by** a fault test, and a log of what preceded each overflow.
- **How it showed.** Bursts that the only cell's queue could absorb refused 1.8% of the short requests, and its matcher answered about an eighth more orders than it does now.
- **Cause.** A crowded matcher warns of a request that it cannot hedge. The gateway made no copy, since no cell had room, but passed the warning on. The caller's copy then reached the same queue through another gateway.
- **Fix.** A gateway keeps that warning while the request's one attempt is in a queue of under half the deadline, no cell has room, and it hears every region. Under 1% are now refused, with little to spare.
- **Tests.** `ShortCallers.PassAQueueOfOthersThatABurstHasBuilt`.
