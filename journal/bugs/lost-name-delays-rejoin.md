# A member could not rejoin while another's name was gone

**Found by** an independent, model-run check of outside software, and one of the store.

**How it showed.** The rejoin took 37 s, or under etcd 3.4.16 never ended.

**Cause.** An etcd without a log checks the membership against its flags, and looks up every name for up to 30 s.

**Fix.** The guard writes the learner's first, empty log. etcd then starts as it would after a crash, and learns the membership from the leader's
snapshot. This has run under 3.4.16 and 3.4.23; later releases were not at hand.

**Tests.** `test_a_member_rejoins_while_the_name_of_another_is_gone`.
