# Reaching the store while members fail

## The problem

A change must be acknowledged within 3 s, and a paused or cut-off member gives no error. Coordinators must also be able to
choose their source address, so that faults can be applied by address.

## Transport

| option | outcome |
| --- | --- |
| grpc++ | Its public API cannot bind a source address. |
| etcd's JSON gateway | Not built. It adds base64 and a second hop inside etcd to every version. |
| gRPC on libcurl | Chosen: a five-byte prefix and two trailers. 5.5 ms for a 100 KB write to three local members. |

We assumed that libcurl's poll wakes whenever there is data. With release 7.88, about one founding in ten stalled for
exactly our 10 s timeout and then succeeded, which fits data waiting in libcurl's own HTTP/2 buffer. Looking again soon
after any bytes ended it: 30 starts of 30 then took 0.7 to 1.3 s.

## Failing over

Nothing waits to learn that a member is gone. The client watches all members at once, which costs five copies of each
version. Each watch starts from the present and is followed by a read, so compaction cannot leave a gap. A call goes to
the next member after 300 ms. A write can thus arrive twice, so it leaves a receipt with a random token, and a copy that
fails its comparison can tell "mine won" from "another won" even after later writes.

Which member goes first was a wrong guess. The first design (0dab035) ranked members by their last call. An election
fails a call on every member, the first to succeed afterwards was then best for good, and it could be an ocean away.
The second probes each member twice a second. From `bench/store/faults.toml`, one run each:

| changes submitted after a cut-off member returned (20 to 26 s) | acknowledged in |
| --- | --- |
| ranked by the last call | 0.7 to 1.5 s |
| ranked by probes | 0.04 to 0.2 s |

Later runs took up to 0.8 s there, when the leader happened to be the farthest member. Moving the leader is untried.

The same scenario showed a collapse above the store. After 6 s without a quorum, versions were written again at once, but
almost no change was acknowledged for 20 s more: coordinators served first the changes whose callers had given up, and
aborted each other's. Once they dropped those, the backlog cleared within 6.2 s.

## A store that is behind

If every disk that held a version is lost, the store is behind the fleet. The first client wrote its own newest version
back (0dab035). That is wrong when some node has seen a later one, whose number is then used again. The client now just
shows what is stored, and the coordinator refills the store far above any version that can have been lost.

A restore has no such witness, and a fixed jump would repeat if one backup were restored twice. So it takes the clock in
milliseconds, which the store's writes cannot outrun.

## Slack when the leader fails

A change made as the leader was paused came too close to its 3 s. Real members, round trips of 25 to 135 ms, one
region's members paused 50 ms before each change, three runs of twelve changes each:

| election timeout | later hedges | changes over 1.5 s | over 2 s | slowest |
| --- | --- | --- | --- | --- |
| 1,000 ms | 300 ms | 17 | 5 | 3.31 s |
| 600 ms | 300 ms | 7 | 2 | 3.09 s |
| 600 ms (chosen) | 120 ms | 7 | 3 | 2.90 s |

The usual case gained over half a second, and the tail little. The quicker hedge is within the noise. We suspect split
votes in the tail, and did not confirm it. A shorter timeout would come too close to three round trips.
