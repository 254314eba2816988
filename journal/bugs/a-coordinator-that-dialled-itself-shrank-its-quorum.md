# A coordinator that had once dialled itself acknowledged changes without its quorum

**Found by** an independent, model-run check with containers' habits: names, reused addresses and a slow name server.

**How it showed.** Of three coordinators, one restarted at the former address of another, whose name still led there for 4 s. Long afterwards the other
two were killed, and `budget --wait` succeeded. A poll of those two would not have found that version.

**Cause.** So that all could be given one list, a coordinator that met its own name took one off the fleet's size, for good.

**Options.**

| rule | fault |
| --- | --- |
| Count one less only while the link to itself lasts. | It is wrong for as long as the name is, which is when colleagues restart. |
| Never count less. | A new fleet with one list for all would wait for ever for a coordinator that does not exist. |
| Go by the coordinators that the stored version names. | A new fleet has none, and a fleet that shrinks keeps too many. |
| **Count one less once a colleague shows the same list.** | One that restarts beside no colleague asks for one more than it need. |

A colleague's list names this coordinator. If the lists are the same, then so does its own, wherever the names lead.

**A wrong guess.** That fault was thought harmless. An independent, model-run check then killed one of two coordinators with a shared list, and restarted the other. It counted three,
took no change, and gave restarted matchers no version, so all requests were refused. A self-dial now also counts if the stored version names as many coordinators as the list
has, and every one that has been met. While a fleet grows by one, that can give its former size, which its colleagues that have yet to restart use too.

**Two names that lead to one colleague** never gave it two votes, since words and polls go by name. But the planner took that for having met everyone,
and stored too few members. It now counts names.

**Test.** `PeerLists.*`.
