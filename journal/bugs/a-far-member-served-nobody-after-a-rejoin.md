# A far store member served no client for 7 s after a rejoin

**Found by** the developers, who took it for a race inside etcd that no test could bring about.

**How it showed.** Behind a proxy that delayed one member of three by 50 ms, each of five rejoins voted after 0.5 to 0.6 s and served after 6.6 to 6.7 s.

**Cause.** etcd serves once it has applied a proposal of its own. A learner sends that a round trip before the leader learns that it needs a snapshot. If the others commit it
within that trip, the snapshot swallows it, and etcd waits out its timeout.

**Fix.** A learner that has had its snapshot for half an election timeout and does not serve is restarted once, on the same files, and so proposes again. It has not yet asked for
a vote, so it has none to forget. The same rejoins now vote after 0.9 to 1.2 s, and serve after 1.1 to 1.5 s.

**Cost.** Such a member votes about 0.4 s later.

**Tests.** `tests/e2e/test_far_member.py`, `Rules.ALearnerThatDoesNotServe*`.
