# Keeping the lab out of its own results

All figures are from a 32-core AMD EPYC virtual machine that was also compiling.

## Scheduler groups

The first `churn` run refused 5,212 of 550,000 requests, at moments unrelated to its faults. The sender had stalled
for up to 236 ms, and 4% of delayed packets were over 10 ms late, although all the other work had idle priority.

The first guess was the hypervisor, but stolen time was nil. The cause was automatic scheduler groups: priority counts
only within a session, and the whole fleet, in one session, had the weight of one compiler's shell. We ran 100 hosts
for 14 s, alternating:

| each process gets | packets over 10 ms late | over 1 ms | host's µs a request |
| --- | --- | --- | --- |
| a process group (`88871c1`) | 20, 238, 893 | 8,198, 9,256, 15,575 | 390, 356, 355 |
| a session | 0, 0, 0 | 4,611, 4,660, 3,695 | 396, 409, 390 |

Sessions won. They cost up to a seventh more processor time, probably because a process that runs promptly finds less
to batch, and they are how a service manager would run the nodes. A later `churn` run, with sessions and with the
compilers' own groups turned down, refused nothing.

## What counts as the client's stall

A stall excuses lateness, so it must not be generous. A timer's lateness would also count the time that the sender was
simply busy. The scheduler's own wait figure misses time lost to page faults and the hypervisor. The lab takes the
time by which the loop overslept, less all the processor time that the thread used since it was last seen, and only
the part that overlaps the request. That errs low.

For the same reason the lab starts processes with `vfork`, which copies no page tables under the sending threads,
writes rows from another thread, and keeps the hosts' ledgers in memory. These three were precautions, not measured.

## How many gateways a sender calls

At full size a region has dozens of gateways. One sender of 15,000 requests a second to 300 hosts, three runs each:

| gateways | client's µs a request | gateway's | matcher's |
| --- | --- | --- | --- |
| 38 | 41, 42, 44 | 168, 186, 180 | 99, 107, 107 |
| 4 | 27, 28, 29 | 46, 49, 49 | 77, 81, 79 |

Calling all of them (as in `88871c1`) would keep the sender's one thread two thirds busy, with little room for a burst.
Each sender now calls as few as leave every gateway two senders: two at least, and four in the full fleet. The gateway's column overstates the gain, since in a full fleet other
senders would fill those 38 gateways too.

## Several machines

A central driver would need an agent on every machine, and a central record would take 1.5 million rows a second.
Instead the placement is a pure function of the scenario and the list of machines, and the only shared state is a
start time. The price is that no machine knows whether the others came up: a missing one shows only when the
summaries are merged. Each machine also asks for itself who leads, so two can disagree about a victim if the leader
changes in the moment before a fault.
