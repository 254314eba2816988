# A burst within the library's limit ended late

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** Of 50,000 requests handed to `Client` in one loop, tens of thousands ended up to 80 ms late, most as `UNREACHABLE` though the
gateway was well.

**Cause.** All fell due within the same few milliseconds. And the loop ran its posted tasks to their end without reading a socket, so gateways seemed
silent.

**Fix.** Posted tasks take turns with the sockets. Each request of a burst is due earlier by the time that those before it took to begin. What could
not be ended in time is refused unsent, as `OVERLOADED`.

**Tests.** `ClientTest.AFloodOfTasksLeavesTheSocketsTheirTurn`, `ClientTest.ABurstThatCouldNotBeEndedInTimeIsRefusedUnsent`.
