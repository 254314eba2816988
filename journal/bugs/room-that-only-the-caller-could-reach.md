# Room that only the caller could reach went unused

**Found by** the project's own random faults.

**How it showed.** With a deadline of 60 ms, a lost region's users overfilled the next one, 8 ms away. A third region, 45 ms from them, bought depth meanwhile.
In 4 simulated seconds, 2,137 to 2,432 requests were refused, on eight seeds.

**Cause.** Through the next region's gateways the room was 58 ms away. The library did not know that they were crowded, and a refusal came too late for the direct way.

**Fix.** A gateway whose nearest cells are crowded states `room_ms`. A request that has less goes straight to another region whose room has lasted a second. Some keep
going there afterwards, a share that falls by a tenth each second: without it, the cells stayed at the edge and overflowed at each burst. A gateway also sends a request to a
cell that is only just in reach, once the nearer queues are a third of the deadline long.

**Still open.** The same seeds refuse 0 or 1 without stalls, and 74 to 139 with them. The way leaves 4 ms to spare, and a stall lasts up to 20: `KnownBug.RoomThatTakesMost*`.
[Sending such requests twice](../silence.md#requests-with-one-chance) was tried before, and cost more.

**Tests.** `FarRoom.ThatOnlyTheCallerCanReachIsUsed`, `FarRoom.IsLeftOnce*`.
