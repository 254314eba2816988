# After a stall, requests on a socket that was never empty seemed ever older

- **Found by** `GrpcTest.ARequestOnASocketThatIsNeverEmpty*`, which failed 10 of 24 runs on a busy machine.
- **Cause.** The kernel joins small packets, and frees them only together. So a steady queue of 45 KB took between 45 and 127 KB of a buffer of 128, and counted as full for most of the time. If one such spell lasted 50 ms, its sender was taken to be held back until the socket was empty.
- **Fix.** That also ends if the socket has room after a whole buffer's worth has been read with no pause and no other such spell. Asking that it never be full meanwhile did not help.
- **Cost.** One more system call for each turn of a full socket. The effect on a lasting overload was not measured.
- **Tests.** `ArrivalMarks.AStallLeaves*` has the same queue and bound, on a made-up clock, with a stall at each phase. The test on a real socket no longer judges the 400 requests after a spell in which the machine took 50 ms over one buffer, since that is a long backlog by design.
