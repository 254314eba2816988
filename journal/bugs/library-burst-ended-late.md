# A burst within the library's limit ended late

**Found by** an independent, model-run check of clients and rankers.

**How it showed.** Of 50,000 requests handed to `Client` in one loop, tens of thousands ended up to 80 ms late, most as `UNREACHABLE` though the
gateway was well.

**Cause.** All fell due within the same few milliseconds. And the loop ran its posted tasks to their end without reading a socket, so gateways seemed
silent.

**Fix.** Posted tasks take turns with the sockets. Each request of a burst is due earlier by the time that those before it took to begin. What could
not be ended in time is refused unsent, as `OVERLOADED`.

**On a busy machine** calls still ended late, since a thread that a burst keeps busy loses its processor for longer than the margin. A burst now ends up to a quarter of
its timeout early, which its requests lose. With 50,000 requests beside two busy loops on four shared cores, 11 of 20 bursts had late calls before, and 6 of 38 after.
Those runs did not alternate. With builds on the same cores too, alternating runs had 8 of 12 either way: a thread that gets so little is a
[stalled caller](../../docs/guarantees.md#1-a-response-before-the-deadline), and that stays open.

**Tests.** `ClientTest.AFloodOfTasksLeavesTheSocketsTheirTurn`, `ClientTest.ABurstThatCouldNotBeEndedInTimeIsRefusedUnsent`,
`ClientTest.EvenTheFirstOfABurstEndsWithTimeToSpare`. Expected to fail: `KnownBug.ACallerThatFreezes*`.
