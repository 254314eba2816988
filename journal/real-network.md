# Delay and cuts between real processes

## The problem

A real run needs round trips of 25 to 135 ms between regions, and packets that vanish between any two sets of
processes. Neither may live inside the product, or the test would exercise a branch that production never takes.
Runs must need no root, share a machine, and reach a thousand processes. The test machine's kernel has no netem.

## Delay

| option | outcome |
| --- | --- |
| netem | Not in this kernel. |
| A TCP proxy for each link | Not built. It ends TCP at the proxy, so the sender sees instant acknowledgements and handshakes, and a cut looks like a full buffer, not like loss. |
| A TUN device | Not built. `/dev/net/tun` is open only to root on this machine, and every byte would be copied out and back. |
| nftables' `queue` statement | Tried; the kernel lacks it. |
| The same queue through iptables' `NFQUEUE` target | Chosen. |

There is one queue for each distinct delay, so each is first in, first out. The lab asks for packets' numbers only,
and one batch verdict releases everything that is due. On a 32-core AMD EPYC virtual machine with other work on it,
`steady`-sized traffic (100 hosts, 5,000 requests a second) gave 58,950 packets within 0.1 ms of their time, 11,644
within 1 ms, 1,371 within 10 ms and none later, for 0.16 of a core. At 1,000 hosts and 50,000 requests a second the
thread took 0.10 of a core: most packets between regions are heartbeats, and a busy thread wakes less often.

We suspected that the netlink socket overflowed when the thread stalled. The kernel's counters showed no drop with a
4 MB buffer. A stock system allows a twentieth of that, so the lab now counts gaps in the numbers and says so.

### On busy cores

With 16,000 requests a second between regions on 8 cores, the one thread fell behind. It read 64 numbers and then slept, and on busy cores a short sleep
lasts milliseconds. It also shared one session's processor time with the load's threads, though releasing a packet does the receiver's TCP work.
Now there is a process for each core, each with its own session and socket, and each reads all that waits. The fleet was saturated in all of these runs.

| two alternate runs each, of 226,000 requests | one thread | a process for each core |
| --- | --- | --- |
| packets lost, with a stock `net.core.rmem_max` (3 to 16% stolen) | 19,411 and 20,244 | 0 (one run was read) |
| with 4 MB (0.4 to 7% stolen) | 0 | 0 |
| released over 10 ms late, with 4 MB | 21% and 27%, not counting the time unread | 13% and 17% |
| requests answered, with 4 MB | 115,000 and 64,000 | 174,000 and 151,000 |

Reading all that waits, on one thread, raised the answers from 60,000 and 70,000 to 90,000 and 104,000 in a fleet a quarter larger. Half of its packets were still over 10 ms late.

## Telling processes apart

A namespace for each process would cost a veth pair each, and a forwarding hop for every packet. All of Tariff's roles
can bind their source address, so they share one namespace in which 10.0.0.0/9 is local. etcd cannot, so each store
member alone gets a namespace. Marking its packets by user, group or cgroup would need root.

On several machines, nodes share their machine's address, and an outbound port says nothing about its owner. But
every connection has a listener, known everywhere by its port, and a dialler, known on its own machine by its group.
So the dialler's machine cuts both directions, by a connection mark. That needs root, which is why one machine does
not use it too. The table is owned by the lab's netlink socket, so it goes when the lab does.

## What went wrong

- The first full cut failed 70 s into a run: nftables rejects `numgen random mod N < N` as out of range.
- A request that fell due during a long stall of the sender was recorded as lost, because the client library calls a
  past deadline an error. It is now a refusal with its stall, which the checker weighs like any other.
