# A store member that died as it rejoined counted twice (nearly closed)

**Found by** the developers, who recorded it as a limit.

**How it showed.** In the guards' model, two of five members that rejoin at once gave etcd six voters. A quorum was then four, so if the member with two seats died,
the three others stored nothing until it returned. No write was at risk: the quorum was too large, never too small.

**Cause.** A retired seat may go before its successor votes only if it is the only retired one. Two guards could retire theirs together.

**Fix.** etcd has no conditional change of membership, but gives no address to two seats. So a seat that retires also takes one address that is the same for all, and the
second of two fails. Its guard then removes the first one's seat, and tries again. The rule for removals, on which safety rests, is unchanged.

An even number of members never had the bug: a majority of five seats is three, as of four. The model now checks that too.

**What stays open.** Two seats still retire together in two cases, and a member then has two votes for a few round trips.

- With seven members or more, three are out at once, and one of those holds the address. The third retires without it, or a dead member would keep it out.
- A learner is given up while its promotion is on the way.

We tried on paper to choose one of several retired seats: by that address, by a number, and by the one learner that etcd allows. Each time a request that lands late, a
removal or a repeated retirement, lets two seats go. That could lose a write, which is worse.

**Cost.** A guard of 0.2.0 does not see a seat with two addresses, and leaves it to the others.

**Tests.** `Rules.LoseNoAcknowledgedWrite*` and `Rules.AQuorumOfAnEvenNumber*` now bound the quorum from above. `Guard.TwoMembersThatRejoinAtOnce*` uses real members.
Expected to fail: `KnownBug.AMemberWhoseSeatRetiredBesideAnother*`.
