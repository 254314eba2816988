# A dead first name server hid a healthy store

**Found by** an independent, model-run check of outside software.

**How it showed.** `store status` showed no quorum, backups failed and a restarted member did not rejoin.

**Cause.** A look-up took 5 s, which counted against a call's 2 s. etcd allows its peers' names less still.

**Fix.** A call's time starts once the name is known. etcd runs with a resolver timeout of 1 s, which holds where it uses the C library's resolver, as
Debian's does.

**Tests.** `test_a_dead_first_name_server_hides_no_member_and_stops_no_rejoin`.
