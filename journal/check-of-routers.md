# A check of majorities and routers

An independent, model-run check took real processes at 5c42b376 through faults, after [majorities](majorities.md) and [routers](routers.md) came. The machine was loaded.
It judged what callers and operators got back against [the four promises](../docs/guarantees.md), with checkers that share no code with the project.

## Changes and versions

Two operators kept adding named caps, and every later read had to show each acknowledged one. In each round a minority of three or six coordinators missed some changes, by a kill, a pause or a cut.
Then the store, the other coordinators and the hosts restarted, usually with the routers, and some disks went back. Hosts' ledgers showed whether a version fell.

| what went back | rounds | outcome |
| --- | --- | --- |
| The store, or all folders. Or the store and most holders' folders, if those were empty or the last holder returned first. | 25 | None of 211 changes was lost, and no version fell. |
| Some or all holders' folders, while the store was only away. Hosts rebooted. | 17 | Nothing was lost or fell. No host served until the store returned. |
| The store and one of two holders' folders, with the other holder away. | 8 | **Five went on without acknowledged changes, and in two of those, hosts' versions fell:** from 29 to 11, and from 21 to 13. |

The last row is the case that majorities [leave open](majorities.md#what-is-left). The guarantees said that a change can be missed there, but not that a version can fall.
A host remembers its version only in its machine's memory. Hosts that kept that refused to serve, and rebooted ones took the older history. The fleet also acknowledged new changes under used numbers.
When the holder returned, changes stopped and status asked for a choice. We made that once, and changes went on 1.2 s later. The fall is now a known issue, and is not mended.

Our first rounds were too easy in two ways. The coordinator that missed changes was still newer than the old disks, which is probably why three of the eight lost nothing.
And under a cap, a rebooted host waits for a planner whatever its version. Only the last five of the 17 rounds used caps that had not begun.

## Random faults under load

Callers used the library, the proxy and stock gRPC, with payloads of up to 256 KiB, and every answer was verified. Of 237,000 requests through 234 faults, none was answered wrongly, and no process crashed.

| fleet | faults | outcome |
| --- | --- | --- |
| separate roles, three products | overlapping; single, under a cap | No rule was broken. |
| routers | overlapping, with three products; single, with one | No rule was broken. |
| routers of three threads beside separate roles, under a cap | overlapping | No rule was broken. |
| routers; one call in 200 takes 10 ms more | overlapping | **A host spent 1.060 of its budget in a second.** Baselines alone filled it, and calls of under 0.2 ms took 10, which [no design](../docs/guarantees.md#calls-that-cannot-be-stopped) can stop. |
| routers; freed memory is overwritten, with no thread cache | overlapping | **Two large requests were under 2 ms late, and a short one was refused,** on full cores with 1,016 stalls. |
| the same seed, with the usual allocator | overlapping | No rule was broken, with 30 stalls. |

## Scenarios

Each ran once on ten cores. None broke a promise, and only `deep_cut`, whose cut overloads it, refused requests.

| scenario | share of the optimum | with routers |
| --- | --- | --- |
| `steady` | 0.996 | |
| `region_loss` | 0.994; 0.964 in the worst 3 s | 0.992; 0.933 in the worst 3 s |
| `version_skew` | 0.996 | |
| `deep_cut` | 0.995 | 0.992 |

## A router as its operator sees it

| find | fix |
| --- | --- |
| A `[router]` table stopped every other daemon that read the same file. | It is now a known table. |
| A router printed `ready` and passed `/ready` while its matcher did not serve. A rolling restart could then stop the last matcher that did. | Both now wait for both roles. After that `/ready` follows the gateway, which can use other matchers. |
| The package had no unit for it, and the manual's example took the store's port. | Both are mended. |

Bad flags and taken ports gave clear errors. HTTP callers, products and three threads worked. `/metrics` had no duplicate series and passed `promtool check metrics`. By reading, the shipped alerts and charts still apply.
A revoked router stopped serving within about 4 s. The library and the proxy lost nothing then, while stock gRPC callers that stayed on it were refused.

We restarted two nodes in turn under load, and counted the refusals through the library and the proxy:

| nodes | the next one stops | refused |
| --- | --- | --- |
| routers, before the fix | at `ready` | 13 of 26,500 |
| routers, after it | at `ready` | 18 of 24,100 |
| separate gateways | at `ready` | 18 of 16,700 |
| routers | 1.5 s later | 0 of 12,100 |

We had guessed that the early `ready` caused these. It did not, since separate gateways lose as many. Probably callers have not yet dialled the restarted node again, but that is untraced.

In `net/near_links.cc` we found no way to re-enter a role or to use freed memory. One flag covers all links between the two roles, queues are emptied only between events, and a closed link lives until the end of the turn.
No sanitizer ran in this check.
