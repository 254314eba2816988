# Restarts without the store

## The problem

In 16 of 1,008 random-fault runs, cells or the whole fleet stood idle for seconds while nearly every process ran
([the seeds](failure-tests.md#a-third-thousand-seeds)). A restarted matcher waited for its partner or the store. So did a restarted host, if either
matcher had restarted since the store went down, however long before. All figures here are simulated.

We had [argued](failure-tests.md#a-restarted-matcher-without-its-partner-or-the-store) that the matcher must wait: its neighbours have the same memories
whether its predecessor was dead, or was behind a cut and let their allowance be lent. That is so only if the predecessor may confirm without
them. Make it wait for them, and the two histories differ.

## The rules

| who | rule |
| --- | --- |
| a restarted matcher | may feed hosts once it is as new as a coordinator and a quarter of the hosts whose *memo* names that coordinator (group 1), or as three quarters of the hosts that were *in touch* (group 2) |
| a matcher | confirms a version for silent hosts only when every such group has a member that holds it |
| the planner | takes two matchers' word together only if each names the other's *life* as its partner |
| a matcher | vouches to a restarted host if it has read the store, or has heard that host vouch for a version no newer than its own |

The memo lists the coordinators that a matcher waits for. It drops one that is down, once over three quarters of the hosts have the new memo, so
that a dead coordinator holds up no lending. A host is in touch if its link came up within 2.5 s of the last beat that a trusted matcher sent from that seat.

## Why it is safe

It assumes that a seat has one process at a time, that an address names one coordinator, and that clocks drift by under 2%. No disk is used. A node
*vouches* only if its version is as new as any that it had in an earlier life; a coordinator does once it has read the store.

**No host's version falls.** A host gets versions only from its two seats, so it needs from each a version as new as any that the seat passed it. A matcher
that has read the store has one. So does a matcher that heard the host vouch, and is no older: the host had closed its link to the predecessor by then, and
whatever came later came from this matcher.

**Nothing lent is spent.** Say that the planner ended a hold at version V on the word of lives A and B. A link carries the version before any work, so it
is enough that every later life that feeds hosts has V. It became trusted in one of four ways.

1. By a read. That began after its predecessor had V, so V was stored.
2. By group 1. When its predecessor confirmed, either over three quarters of the hosts had V, and one of them is in the group, or every coordinator that a
   quarter's memos could name had V. A coordinator is named anew only when it is as new as a matcher that has read the store.
3. By group 2. When its predecessor confirmed, each three quarters included a host that had V, or one that had been sent no beat for 2.5 s. Any later trusted
   beat comes behind V. The host times a beat by its echo, so one that lay in a buffer does not count as fresh.
4. By its partner. If that is a later life too, it has V by induction. If it is B, then B named A as its partner when it confirmed, so it met A's successor only
   afterwards, holding V.

A successor on an old version counts the hosts that the cell had then. So after a change of the cell's hosts, or a change that the matcher missed, it confirms
nothing until all of its coordinators have that change and 2.5 s have passed.

Step 4 was missing before, and that was a fault. The owner confirms a cut and restarts; the standby, which lacks the cut, vouches for the new owner; then the standby
learns of the cut and confirms it too. The planner had both seats' word while the new owner fed hosts on the old allowance. No random run had found it. `ConfirmingInTurn` plays it.

`Amnesia` puts nodes on an island while allowance is lent or cut, and restarts others there. It counts each answer from a host whose allowance the store no longer covers, which
is far stricter than the 1.05. `WeakenedRule` has one kind of node lie, and expects harm on the same seeds.
