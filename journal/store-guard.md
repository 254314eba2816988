# Letting a store member vote only once it is current

## The problem

Raft assumes that a voter remembers its votes and its log. A member that restarts on an old or empty disk does not, and
nothing on that disk says so: a copy taken while it ran looks like a disk after a crash.
`WithoutGuard.AnOldDiskLosesAWriteAndItsVersionIsUsedAgain` shows the result on etcd 3.4.23. Two of three members
acknowledge version 2. One stays down, the other returns on an old disk, and with the third they serve version 1 and
accept a different version 2. So every restart has to be treated as amnesia.

## With a quorum among the others

| option | outcome |
| --- | --- |
| Keep the identity, after the others commit one more entry | Rejected on paper. It covers forgotten entries, but not a forgotten term: with five members, a deposed leader can still complete a majority with the restarted one. The leader's record of its progress must be reset too. |
| Remove, add as a learner, promote | Two of five doing this at once leave three voters, so a write is acknowledged on two disks. Put into the model (below), it fails "a write is not on a majority" at the fourth seed. |
| Retire the address, add as a learner, promote, then remove | Chosen. Each member has a voter's seat at all times. It took 3.4 to 4.0 s with round trips of 60 to 200 ms, and 0.2 s on loopback. |

The cost of the third is a window of a few round trips in which the member has two voting seats. If it dies then, it counts
twice. That cannot lose a write, but it stops a store of three until the member is back and a new generation is founded. We took the window for too short to matter,
until a region that was killed twice [hit it](failure-tests.md#other-scenarios-on-separate-machines).

### Removing first, where a seat can be spared

A majority of two voters is two, as of three, and a majority of four is three, as of five. So an odd number of members can spare one seat, though not two. etcd
cannot make a removal depend on the membership, and a removal may land long after it was sent. A lock would not help, since its holder may be paused.

Retiring is for good, and every guard sees retirements in the same order. So a retired seat may go once any roster shows it beside a voter of every other member,
none of them retired. Of two members that try, the later sees the other's mark, and goes the old way, which is [now rare](bugs/a-rejoining-member-counted-twice.md). A guard also clears any such seat before it retires its own.

We had thought that removing a learner is always safe. But its promotion may be on the way, and then a voter goes on which another removal has counted. So an abandoned learner
is now retired first. In the model, half of the changes of membership now land late. It notices a rule that spares two seats at seed 1. It does not reach the
learner's case, which has only a direct test.

We killed one real member of three again, 1.3 to 2.7 s after it had restarted, with round trips of 25 to 60 ms and a load of 90. A change was made 0.1 s later.

| eight kills each | the change was acknowledged in |
| --- | --- |
| before | 0.1 to 0.2 s seven times, and 9.3 s once |
| now | 0.1 to 0.2 s |

`Guard.AMemberKilledJustAsItGetsItsVoteLeavesAQuorum` aims at the window. It stored nothing for its two minutes before, and passes now. A change of membership that went to a dead leader
also held a rejoin up for 3 s. It is now repeated after two election timeouts.

## Without a quorum

All members must be heard, since any of them may be the last holder of a write. Then:

| option | outcome |
| --- | --- |
| Restart the best member and just enough others that any leader needs its vote | Rejected on paper. Identities would run twice, and old disks disagree about the membership. |
| `--force-new-cluster` on the best, then the rest join one by one | Rejected on paper. Writes would have to be held back while voters are few, and four joins in a row take some 15 s between regions. |
| Make one database from the best log, and restore all members from it as a new cluster | Chosen. First start, restart of all, recovery and restore become one path. The first write came 2.5 to 4.7 s after the restart, between regions. |

Three details carry the safety.

- **The log's tail.** etcd's source shows that `--force-new-cluster` discards entries past the member's own commit index.
  A follower can hold an acknowledged write there. So the guard reads the write-ahead log itself, and marks all of it
  committed in a private copy. This ties us to that file format, and a test covers several files with a torn end.
- **Reports are not simultaneous.** Each of three members can say "stopped" in turn while a quorum lives throughout. Each
  report carries a ticket that changes with the phase, and the founder reads all tickets twice.
- **A founding can fail halfway.** Its generation has the highest number but no writes, so until it has elected a leader
  it ranks where its source log ranked.

## Damaged disks

The first guard read a log up to its first bad record, as if that were a torn tail. One flipped bit in the middle made the last holder
of a write look stale. A stale member then founded the next generation, and the damaged copy was deleted as outdated.

| option | outcome |
| --- | --- |
| Wait for an operator at any damage | Rejected on paper. One bad bit on any of five disks would stop the store after a power cut. |
| Pass over a damaged member if a majority is intact | Not enough alone. An intact log may be an old disk, and here we can know better. It remains the rule where the log's end is lost. |
| Read on past the damage, and rank the log by its true end | Chosen. Two records whose checksums chain show where the log resumes. An intact log that is as good goes first; if there is none, the guards wait. |
| Mend the hole from the other members' logs | Not built. Their logs start at other snapshots, and the database beside the log already holds all but the last 0.1 s. |

A crash can also leave a hole, since sectors reach the disk in any order. etcd calls any blank sector a torn write. We do so only if no later record
says that an entry past the hole was committed. A blank sector in the very last write cannot be told from a crash by any rule.

The same trust was in four more places:

| what was trusted | what it could do | now |
| --- | --- | --- |
| the founder's database, which has no checksums | spread a flipped bit to every member, and delete the good copies | each stored version has a checksum, and a founder that fails it gives way for 5 s |
| a label's generation | let a stale member win | a checksum |
| a missing label, as the sign of a copy that never voted | delete a voter's copy | such copies are marked as drafts |
| generations across a restore, which start again at 1 | let a folder that was moved away, and came back, replace the restored store | each store has a lineage |

## Testing the rules

The decisions are one pure function. A model drives it for 300 seeds with stale reports, slow foundings, and crashes that
lose any disk while one copy of the acknowledged writes is left. We broke it in six ways to see what the model notices:

| change | noticed |
| --- | --- |
| ignore whose log is best | seed 0 |
| wait for a majority only | seed 0 |
| remove before adding | seed 3 |
| read the tickets once | seed 90 |
| rank a leaderless generation by its number | no; only a direct test of the function covers it |
| let a learner supersede a retired seat | no; the joiner's own rules never reach that case |

## Wrong guesses

- We took a learner to be caught up once it answered a status call. Some rejoins then took 7.1 s instead of 0.2 s, which
  is etcd's request timeout. A member serves only after a proposal of its own has been applied, and that proposal seems
  to be lost when the leader's snapshot arrives. The guard now reads the learner's log instead. The wait for clients was [mended later](bugs/a-far-member-served-nobody-after-a-rejoin.md).
- Upkeep waited up to 10 s for a compaction. When power failed during one, that guard went on reporting a quorum for 7 s.
  It now has a thread of its own.
- We trusted etcd's count of bytes in use to say when to defragment. It is refreshed only by writes, so a database that
  went quiet while large stayed large. The guard now also defragments one that is quiet at half its quota.
- The leader's guard removed former identities at once. etcd drops one of two concurrent membership changes, which cost
  a joiner 3.3 s. The leader now removes only those that linger.
- `store recover` sends its order to the guards one by one, and we let the first to take it found at once. Taking the
  order draws a new ticket, so a guard that took it 7 ms later held no invitation, and both waited for good. The
  recovery test showed it on a busy machine. A founder now waits until every participant has taken the order.

## Time to elect

A new generation had a fixed six election timeouts, 3 s, to find a leader, and we assumed that a second try would do what
the first had not. With three test fleets pinned to four busy cores, two stores never came up: for two minutes their guards
stopped etcd every 5 s. A stand-in for etcd that waits 4 s before it starts gives the same loop every time.

A longer fixed wait would slow every recovery in which an election really is stuck, and would only move the limit. So the wait
doubles with each fruitless start, up to 16 times, and a quorum resets it. Stopping later risks no data. With the slow
stand-in, a fleet that was not ready after 120 s now starts and stores a change in 22 s (`tests/e2e/test_slow_store.py`).

Doubling still threw away the first try. On three overloaded cores, guards stopped a generation that had elected a leader and begun to serve, which cost
7 s. But we know when an election can be stuck: only former identities can outvote a running majority, and a new generation has none. So the doubling is
gone. The short wait applies where a rejoin may be under way, and a long one everywhere else.

## The list of members that etcd 3.6 believes

etcd keeps its members twice: with its log, which 3.4 and 3.5 believe, and in its database, which 3.6 believes. The guard spoils the second in two ways. A restore by 3.4 keeps the seed's private member,
so a store of three lists four. And before 3.5.20 a promotion is not recorded, so each member that has rejoined stays a learner there. etcd's own notes name both as causes of a failed upgrade, and say that 3.5.26 mends the list.

| option | verdict |
| --- | --- |
| Refuse 3.6. | A store that was made on it is sound, and could no longer be opened. |
| Refuse 3.4 and early 3.5. | They never read that list, and are what Debian ships. |
| Rewrite the list in the seed. | It would not help existing stores, or the learners, and the way to 3.6 passes 3.5 anyway. |
| **Start no 3.6 on a database with such a list.** | The guard already reads every page. A member gets a database from its own disk or from the leader, so it checks both. |

This is tested with real databases of 3.4.23, and with that release playing the part of 3.6. No 3.5 or 3.6 was at hand.
