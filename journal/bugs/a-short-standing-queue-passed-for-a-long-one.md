# A short standing queue passed for a long one

**Found by** timing each way in. A plain stream with 240 requests of 32 KiB open had a fifth of them refused as `OVERLOADED`, at a median latency of 13 ms.

**Cause.** A plain caller does not stamp its requests, so each was as old as the last moment at which its socket was empty. A socket that always holds a little is never empty.

**Fix.** When a read finds more waiting, the stream notes how many bytes the socket holds. Whatever comes after them was sent later.

**Limit.** That holds only while the socket has room, so it is not done above half of its buffer. With large payloads the sockets are often fuller: the same load then had 10 and 24%
refused, against 23 and 26% just after without the fix. The library stamps its requests, and had none refused.

**Test.** `GrpcTest.ARequestOnASocketThatIsNeverEmptyIsNoOlderThanItsQueue`.
