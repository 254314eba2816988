# Why majorities were withheld

[Majorities](majorities.md) and [hosts' claims](host-claims.md) close four ways to lose a change or lower a version. They are whole at commit a51e49ce, with docs, an outside check and its fixes.
The commit after it took them out. They came back once the faults behind the twelve tests were traced, in [split shards](split-shards.md) and [lucky tests](lucky-tests.md). The rest of this entry is as of that withdrawal.

## What happened

A version now reaches routers a save and a round trip later, and each simulated fleet has one more coordinator. So every simulated run takes another course, as if it had another seed. Twelve fault tests then failed.

We ran each on many seeds of 0.5.0 too. Two causes were real, and were mended at that commit: a cut that went to a standby, and a new planner that waited a tick too long. After that, the rates were alike.

| test | runs that miss, on 0.5.0 | with majorities |
| --- | --- | --- |
| `SecondFault.ThatClosesTheNearestRegion*` | 67 of 96 | 62 |
| `FullRegion.SeldomRefusesAsItFills` | 27 of 40 blocks of seeds | 29 |
| `KnownBugOfHandOver.ABaselineWhose*` | 51 of 96 | 53 |
| `SilentAtARestore.ALaterCut*/BothForget` | 45 of 96 | 44 |
| `WarmHosts.*RegainTheirLiftOverSeeds` | 28 of 64 seeds | 28 |
| `KnownBugOfSilentCells.LeavesEachCell*` | 23 of 96 | 27 |
| `KnownBugOfSilentCells.NotEvenBaselines*` | 57 of 288 | 48 |
| `Subleases.HostsDoNotLeave*` | 118 of 900 | 95 |
| `Subleases.HostsThatGoBack*` | 33 of 200 | 39 |
| `SilentLink.*` | 225 of 1,500 short cuts | 239 |
| `ShortCallers.PassAQueue*` | 3 of 24 groups of seeds | 3 |
| `Subleases.AMatcherThatDies*` | 7 of 1,000 | 11 |

So these tests pass by the luck of their seeds. We replaced them by tests over many seeds, with limits taken from 0.5.0's rates, and all 1,674 simulations passed.
But a wrong fault test may only be replaced by one as strict, and [the review](review-of-replaced-tests.md) found ten of the twelve weaker: they let real faults pass that the old ones forbade on their seed.

## Options

| option | outcome |
| --- | --- |
| Keep the weaker tests. | Against that rule. |
| Limits with no room for chance. | As strict, and as likely to fail by chance. The table makes it very unlikely that all would pass, short of trying variants until they do. |
| Mend the faults that the other seeds show. | Right, and too long for the time that was left. |
| **Take majorities out.** | Chosen. Without them every one of the twelve passes as it was, but for `ShortCallers.*`, whose successor was found as strict and stays. |

The price is that the losses stay open, as in 0.5.0.

## What must come next

**Any change of timing meets these tests again, and the new request path will.** Either the faults are mended, or it is decided that limits on rates over many seeds count as strict. The replacements are at a51e49ce.

- One cause is behind several: a shard's hosts split between two matchers. At a fleet's start they attach by a partial list, and under a cap they are still moving at 3.3 s. A silence of 100 ms splits them too.
  We saw that in `LeavesEachCell*`, `NotEvenBaselines*`, `ALaterCut*` and `SilentLink.*`. A fresh host could wait for its list to settle, which we have not tried.
- `ThatClosesTheNearestRegion*` takes a baseline to be back within 5 ms of the round trip, which is false of any request that queues.
- `FullRegion.Seldom*` allows 2 refusals in 50 seeds, where the mean is 4.7.

Majorities have open bugs of their own: a version that falls after one name ran on two machines at once, hosts that wait while most folders are full, and a restore under new names while routers run.
The fields that they added to the protocol stay, unused.
