# A limit on threads aborted running nodes

**Found by** an independent, model-run check, with a neighbour that used up its user's threads, as a model server can in a pod.

**How it showed.** When a standby matcher restarted, the gateway and both hosts looked its name up, and aborted.

**Cause.** Many places started a thread for each job, and most let the exception go. Two dropped the job, so that while the limit lasted a node
wrote no log and took up no revocation.

**Options.** Catching the exception keeps the node alive, but it can then never dial a name again. Looking up on the loop stops the node for as long as a name
server is silent. One standing thread lets one silent name hold up all others.

**Fix.** Such jobs are *errands* (`net/errands.h`). Two threads stay for good, more are started while all are busy, and without more the errands take turns.
Of the rest, a handshake runs on the loop if its side thread cannot start, and so does a guard's audit. A round of learning waits for
its next turn. A node that cannot start its lasting threads exits with code 8 and the cause.

The guard's gRPC server started and ended threads as calls came, and failed a call for which it got none. It now keeps a fixed number. gRPC also aborts if it is
refused one as it starts, so the guard first checks that there is room.

**Limit.** etcd is a Go program, and ends if its runtime is refused a thread. Its guard lives on, and starts it again once it can. With all three members under
one exhausted limit for about 20 s, the store lost its quorum in two runs of two before the server's threads were fixed, and kept it in the one run since.

**Tests.** `ThreadLimit.*`, `test_thread_limit.py`.
