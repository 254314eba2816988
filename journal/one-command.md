# A fleet in one command

## The problem

A team that put Tariff in front of its service, on ten machines, started 32 processes, made 18 certificates and copied 63 files. Each role needed a list of the others' addresses, and growing meant editing those lists and restarting in the right order.

`tariff server` runs the same roles, from the daemons' own set-up code. All that is new is who writes their certificates and lists.

## Joining

| option | why it won or lost |
| --- | --- |
| The secret is a whole client certificate, with its key and the authority. | Lost. It needs no change to TLS, but is over 1,000 letters. |
| TLS with a pre-shared key. | Lost. The secret would be short, but a wrong one shows only as an alert, and each link's code would gain a second kind of handshake. |
| **The secret holds the authority's hash and a key.** The joiner fetches the authority, checks the hash, and sends the key over a second connection that it verifies. | Won. It is 141 letters, and TLS gains only a dialler without a certificate, and a port that asks for none. |

There are two secrets, since a server gets the authority's keys and a host must not. Both are derived from a key and a count, so neither the store nor a backup holds one. A revocation raises the count: otherwise the machine would just join again under another name.

A joiner saves a password of its own before it asks. A request that is repeated after a crash is then the same machine's, and a second machine with that name is not.

Every server has the authority's keys, so that machines can join while any one is down. So revoking a server cannot shut out a thief. An authority for each server would, but every host that it had admitted would then need a new certificate, and callers' trust files would change with each server.

## Where the list of machines lives

| option | why it won or lost |
| --- | --- |
| In the policy's versions. | Lost. A rollback or a restore would bring a revoked machine back, and every join would reach every host. |
| In the store alone. | Lost. The store stops while its members' lists differ, so a server that had not yet read the new list never could. |
| Only exchanged between servers. | Lost. Two could give out one name, or revoke each other. |
| **Changed by compare-and-swap in the store, and exchanged between servers.** Every field only grows. | Won. The store only orders changes. Copies merge in any order, so an old folder or a restored store undoes nothing. |

A replacement at the same name and address changes no list, so it may skip the store. That is the way back from a lost majority, and needs no command of its own.

A list that only grows needs room. With whole certificates in it, it would be full after about 650 joins. With only their serial numbers it takes 2,000, revocations included.

## From one voter to three

The store changes its members only with all of them present, and the coordinators one at a time, once a majority's lists [ask for it](majorities.md). Servers only drive those two mechanisms:

1. A server that joins has no vote, and only routes. So one that cannot run, or that the others cannot reach, stops nothing.
2. Once two such answer, and both mechanisms show the present voters, the two get votes together. Two voters would stop at the loss of either.
3. Each voter restarts its store member. When that has a quorum, the coordinators restart 3 s apart. Routers take the new list as they run.

Revoking a voter is the same, but the guards wait for `store recover` once a member is dropped. The first voter gives that order only when both others wait with sound logs, since those hold every acknowledged write.

The roles run on threads, but the store's member in a child process. It changes its working directory and its environment, and forks etcd.

A lone voter waits 1.5 s at each restart, to hear whether the fleet has grown since its folder was copied. If the others are out of reach then, only [a mark in its folder](check-of-servers.md#an-old-folder-of-the-only-voter) tells it.

## Measured

Real processes on one loaded 32-core machine, with two hosts, a deadline of 300 ms and about 120 requests a second. Three runs had a cap, and one none.

| what | result |
| --- | --- |
| from an empty folder to the deepest answer | 2.5 to 3.9 s |
| from the third server's start until all three vote | 6.3 to 7.1 s; none of 4,779 requests failed |
| each server killed in turn, and started again | none of 12,599 requests to the other two failed; it served again within 0.3 s |
| the same with SIGTERM | none of 20,066 |
| each paused in turn, in one run with 24 hosts and no cap | none of 2,174; a host joined within 2 s meanwhile |
| an idle server of three, without its store member | 43 MB, 13 threads, and 5 to 6% of a core |

Twelve more runs killed servers at random, three times while the fleet grew and three times after a voter was revoked. Each ended with the right voters and every acknowledged change.

## Wrong guesses

- We first ran every fault test under a cap. A server and a host that died together then cost two refusals, and the last of three servers gave no deepest answer in two runs of four. Separate roles have [the same limits](limits-of-floors.md), but
  there a matcher and the planner seldom die together, and in a server they do. The tests of double faults now have no cap.
- A revocation just after a server was killed was refused, since the store was electing. The command now keeps trying, as the others do.
- A host that is started right after its server can be ahead of the file with its secret. It now waits 5 s for that.
