# Restarting a store member beside one that is gone

## The problem

With one of three members gone for good, a gentle restart of a second stopped the store until an operator ran `recover --accept-loss`. Both disks were sound. But
[every restart counts as amnesia](store-guard.md), so the guards waited for the third. For the same reason the two could not restart to take up a new authority.

## What cannot be done

Call the member that keeps running A, the one that restarts B, and the silent one C. Compare two runs in which all three have seats.

1. C is dead. B restarts with its disk.
2. A is cut off. B and C acknowledge a change. C is then cut off, and B restarts from a copy of its disk that was taken before the change.

A and B see the same in both. If they go on in the first, they go on in the second, and lose an acknowledged change whose holder has kept its disk. So no rule that is
applied only after the restart is safe. If A restarts too, the same argument holds whatever was agreed before, since both may have let C back in and forgotten it.

## Options

| option | verdict |
| --- | --- |
| Trust a mark of a clean stop on B's disk. | Unsafe. A copy of a stopped member has the mark too. |
| B tells A where its log ends as it stops. | Safe on paper, if the farewell binds B to found only with A. It does nothing for a crash. |
| **A and B take C's seat while they have a quorum.** | Chosen. It makes the second run impossible, and covers crashes and old disks. |

Three members can already [spare a seat](store-guard.md#removing-first-where-a-seat-can-be-spared), since a majority of two is a majority of three. Once it is gone, every write and every change of
membership needs A. A guard that has run all along knows that its own disk is current, so it *holds all*. Three details carry the safety.

- **etcd counts votes by the membership that it has applied.** If B lagged, it could still go on with C. So each guard reports how far its etcd had applied when it showed two seats, and A takes the lesser.
- **A's etcd may let C back in while its guard is paused.** So after stopping etcd, the guard reads its log, and holds all only if no later entry changes the membership.
  Without that check, `Guard.OneOfAPairThatMissedTheThirdsReturnWaitsForIt` goes on without an acknowledged write.
- **A founding may count on A without A learning of it,** if its invitation is lost. So while A holds all, only the pair founds. A gives that up, with a new ticket, as soon as it hears all three.

## What it costs

A member without a seat needs both others to rejoin. If C was only cut off, and B is cut off just as C returns, the store now stops where it used to go on. So a silent member keeps
its seat for a minute. One whose port refuses connections has lost its identity anyway, and keeps it for half a second, in which a quick restart clears the seat itself.

We wanted A and C to be able to found if neither had restarted. That is safe alone, but not beside this rule: B and C could do so, and B could then forget it and found with A.

A recovery by B and C has the same effect, if A is paused or cut off meanwhile. We first asked only that B's disk be of A's generation, and put the rest in the manual. An independent, model-run check then lost an
acknowledged change that way, by putting B's disk back to before the recovery. So A now holds all only while B answers it at least every 5 s, and a recovery
shows itself in B's reports for 7 s before it founds. This is the guard's one rule whose safety needs clocks. The gap is timed by both members' clocks, since A's stands still while its machine is suspended.

Our second wrong guess was to take a refused connection for proof that B was stopped, which let B stay down for any time. A firewall that rejects gives A the same refusals while B runs.
The guards alone cannot make a longer absence safe: whatever A sees, B may have spent that time in a recovery with C, and then have had its disk put back. So a reboot beside a lost member needs [the coordinators' word](bugs/a-reboot-beside-a-lost-member-stopped-the-store.md).

Guards of three members now ask each other for a report every 0.4 s, where a calm one asked nothing. Five members need none of this: one gone and one restarting leave a quorum.

## Checks

On real processes, a change succeeded 2 s after the restart, where it never did before. The model of the rules now also cuts members off. It found a member that took an invitation after its seat had gone, and then waited for good; a guard now stops when
its sponsor names another partner. The model did not notice when we removed the second or third detail above, so each has a direct test. The first has none.

**We guessed wrong** that any later change of membership in the log should count. B can be back before A's guard has noticed that the quorum is gone, and then proposes to retire its old seat. That entry stopped the store
when the test was repeated. A retirement moves no vote, so it is now passed over.
