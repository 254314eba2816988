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

## A majority restarts beside busy hosts

Three of five members restart while twelve hosts keep three cores busy (`bench/store/busy_restart.toml`). No change was stored for 17 to 28 s.
We expected the founding to be slow. But etcd's log showed each new generation electing a leader, losing it the moment that it began to serve,
and being stopped by its guards as a false start.

A connection carried one call, so that a dead one could hold up no other. Every repeat of a slow call was therefore a TLS handshake, which cost a
coordinator and etcd several milliseconds each. That made calls slow, which made more repeats: about 100 handshakes a second, and 3,000 refused
connections a second while members were down. It went on even after the hosts had stopped.

Each row adds to those above it, but for the second, which was dropped. They are single runs on a shared machine.

| change | seconds from the restart to an acknowledged change |
| --- | --- |
| before | 17.3, 27.6 |
| one call at a time to a member that does not serve | 8.8, 10.8, 15.2; the storm then began once it served |
| calls share one connection; the guard skips the log's reserved 64 MB, and a survivor stops without a pause | 5.5 |
| only members that serve are asked, which cuts refused connections to 500 a second | 7.4 |
| a periodic read is repeated once; guards poll half as often; upkeep has its own thread | 4.8, 5.3 |
| `GOGC=100` for etcd, not kept | 4.7, 4.8 |

Timed alternately with release 0.1.0, three runs each, that gave 4.1 to 4.7 s against 17.2 to 19.0 s. The old runs ended only because the load did, after 14 s.
With 156 emulated hosts on the same cores it still took 14.3 and 14.4 s, until the guards [stopped giving up on a slow election](store-guard.md#time-to-elect).

Upkeep had blocked the guard for 3 s on a call that the lost quorum never answered, and the guard went on reporting a quorum meanwhile.

What is left is mostly etcd's own: 0.8 s for the private etcd that makes the seed, 0.6 s to restore it and start, and 1.5 s to connect, elect and serve,
each with a fifteenth of three cores. The two survivors need about 1 s to hear the others and stop.

## A store that is behind

If every disk that held a version is lost, the store is behind the fleet. The first client wrote its own newest version
back (0dab035). That is wrong when some node has seen a later one, whose number is then used again. The client now just
shows what is stored, and the coordinator refills the store far above any version that can have been lost.

That refill trusted whatever state the coordinator held, and coordinators took newer states from routers. So one gateway that
listed two fleets' coordinators carried the higher version across, and a fleet's stored policy was replaced with no entry in its history.

| option | outcome |
| --- | --- |
| Name the fleet in the policy | Rejected on paper. The likeliest second fleet is a copy of the first one's files. |
| Sign versions, so that routers may still carry them to coordinators | Rejected on paper. It needs a key that every coordinator shares and every node knows, to save only the case in which all disks and all coordinators are lost at once. |
| A random identity in the state, and no states from routers to coordinators | Chosen. None of the 191 failure tests needed that path. |

Two stores can be at the same version, so compare-and-swap alone does not keep a coordinator out of the wrong one: it writes only
after a read has shown its own identity. A store from before identities gets one in a version of its own before any node learns
from it. Treating 0 as "any fleet" would have left the hole open for the length of an upgrade.

A restore has no such witness, and a fixed jump would repeat if one backup were restored twice. So it takes the clock in
milliseconds, which the store's writes cannot outrun.

## Stale reads from a paused leader

`EtcdStore.IsLinearizableWhileMembersArePausedAndKilled` had failed once at a load of 80, and its output was not kept. We looked for ways in which it
could. Its bounds on time are a minute each, and 72 runs at loads of 40 to 180 passed. Three more failed because we relinked the program that they were about to
start. But etcd has a [known fault](https://github.com/etcd-io/etcd/issues/20418) that fits, and 3.4.23 lacks its [mending](https://github.com/etcd-io/etcd/pull/21399).

A leader proves that it still leads by a round of heartbeats that carry the read's id. A member that hears nothing for 0.5 s asks again under the same id, so
old answers can pass for new ones, and they release every read that is queued ahead. We put a proxy between three bare members, and only held messages back:

1. A follower asks for a read. The leader sends its heartbeats and is paused. The answers wait, and so does the repeated question.
2. The other two elect a leader and acknowledge a write.
3. The old leader wakes. It gets the first answers, a client's read, the repeated question, and then the other answers.

That client got the old value in three tries of three. A host that restarts on such a read could lower its version. We do not know that this is what the test saw.

| option | outcome |
| --- | --- |
| Require a later etcd | Debian 12 has none, and the guard reads this release's log. |
| Read twice | Not built. More old answers may be waiting. |
| Every read as a write that changes nothing | Not built. Eight coordinators would have an idle store flush 16 times a second, and a slow disk would hold up its heartbeats. |
| The same, but for periodic probes (chosen) | Behind the same proxy, the read timed out rather than answer. A stale probe can only date a cut too late, at a coordinator that hears of it from nobody else. |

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

## What an idle store costs

On `steady.toml` the five members took a whole core between them, and woke 11,000 times a second.
Half of that time was in the kernel, on futexes and sleeps. There were three causes:

- Eight coordinators each probed five members twice a second, and a linearizable read makes the leader ask every member. Probes
  now slow to one in 10 s while nothing goes wrong. Any failed or slow call, or lost watch, makes them eager again, and an
  election should cause one, since coordinators read twice a second. Progress notices went from four a second to two, with the same
  1.5 s of patience.
- With four threads, Go woke a second one for nearly every message. It now has one.
- Go's monitor thread polls every few tens of microseconds while any goroutine runs. A timer slack of 1 ms, which etcd inherits
  from the guard, lets it look about once for each message.

| three members, 2,500 requests a second, side by side on a busy machine | etcd, µs a request | wake-ups |
| --- | --- | --- |
| before, and with rarer probes on one thread | 90, 43 | 1.93, 0.87 |
| the latter, and with the timer slack | 61, 45 | 0.92, 0.41 |

Looking again at a quiet call ten times later, not twice, took the coordinator's store thread from 15 µs to 5.

One thread has a price: back-to-back writes of 100 KB fell from 166 to 111 a second, in one run each. A planner writes three.
Failing over is no slower. Of 36 changes made 50 ms after a region's members were paused, 3 took over 1.5 s before and 2 after,
and the slowest took 2.59 and 1.96 s.

## A member's memory

Over the soak a member grew from 41 to 59 MB. We blamed the raft log, of which etcd 3.4 keeps 5,000 entries in memory whatever
`--snapshot-count` says. But with the same faults in a third of the time, it grew just as far in a third of the time, in
steps at the faults. Go's collector reported 20 to 22 MB in use throughout, and let the heap reach twice that. Much of what is
in use is untouched at first, and so not resident. It is probably etcd's fixed queues to each peer, which fill when a peer is cut off.

With `GOGC=25` a member starts at 23 MB, reaches 38 MB by minute 13, and stays at 41 MB from minute 20 on. So it
is bounded, but it does not level off before faults have come. Touching the pages at the start would only hide that. Where the log does
dominate, a version of 100 KB now takes about 145 KB of memory, not 205.

We then looked for a setting that ends the growth, with the soak's faults in 8 minutes, one run each. The collector found 20 or 21 MB in use from the first seconds to the
last, but for moments after a fault. etcd keeps several queues of 4,096 messages for each peer, and makes a new one whenever a stream breaks. No flag sizes them. That fits the steps: Go need
not touch fresh pages to clear them, but must clear pages that it uses again.

| largest member with its guard, MB | minute 1 | minute 4 | minute 8 | seconds of processor time, three members |
| --- | --- | --- | --- | --- |
| `GOGC=25`: **chosen** | 22.5 | 35.9 | 40.7 | 49 |
| without transparent huge pages | 22.0 | 36.8 | 38.4 | 49 |
| and `GOGC=5` | 19.2 | 33.8 | 34.9 | 57 |
| `GOMEMLIMIT=32MiB` | 17.0 | 31.4 | 32.0 | 560 |

Each grows by 15 MB or more. A limit so near to what is in use makes the collector run without end, and a larger fleet's versions would not fit under it.

### What bounds it

Half an hour is too short to show a bound, so we drove each suspected cause alone, on three members and in one run each. The heap's target is Go's `next_gc`. Resident memory includes mapped files here.

| the member that ends as leader, MB | heap's target | resident |
| --- | --- | --- |
| at the start | 26 | 27 to 30 |
| after 5, 25 and 150 rejoins of another member | 27, 29, 30 | 43, 45, 46 |
| after 7,000, 20,000 and 37,000 versions of 2 KB | 45, 47, 46 | 62, 64, 68 |

So the queues are all resident after five broken links, and the heap stops growing once the log has its 5,000 entries. We did not find where the last row's further 6 MB went; the database is mapped.
One thing has no bound: the leader gains 20 lines of metrics for each identity, and never drops them. That fits the 3 MB that the last 145 rejoins added.

### Leaving it more of the cores

The aim was 5 s and no refusal. Twelve lanes want nearly four times the cores, so every process waits for one, and most refusals come in the seconds in which etcd starts. We tried two ways to make room, on two virtual
machines with nothing stolen. A run has 7,200 requests. Each machine ran two fleets at a time, on three cores each, which slows both.

| | seconds, on the slower machine; the faster | refused | share of optimum |
| --- | --- | --- | --- |
| as it is | 8.3, 7.2; 6.7, 5.7 | 121, 83; 10, 16 | 0.22, 0.25; 0.26, 0.31 |
| pressure takes depth from a transit of 0.02 of the deadline, not 0.11 | 8.8; 5.4 | 90; 2 | 0.22; 0.34 |
| all hosts share one scheduler group, as under a low CPU weight | 4.4; 3.8 | 976; 488 | -0.09; 0.14 |

The first change does little. The second meets the time, but starves baselines along with depth. We kept neither. Only optional work should yield, and a thread's priority counts only within its group.

With one fleet on a machine it took 6.6, 5.7; 4.6, 4.5 s, and refused 145, 94; 24, 24. eafd064 took 5.7, 6.2; 3.6, 4.8 s in between, and refused 135, 95; 1, 21. Work run twice was 2.3 to 3.6%.
