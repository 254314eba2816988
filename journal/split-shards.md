# Split shards, and floors that lag

[Majorities](withheld-majorities.md) shift the timing of every simulated run, and seven tests of matchers and floors then failed. We traced their misses on other seeds, and mended the product.
No test's limits, timing or seed changed. [Four other tests](lucky-tests.md) have their own entry. All figures are simulated.

## Rates

Each figure counts the runs of a whole test that fail, with its seeds shifted. The mends went in as three batches, so no figure is for one mend alone.

| test | runs | before | batch 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- |
| `*LeavesEachCellThatStarts*` | 48 | 18 | 7 | 5 | 1 |
| `KnownBugOfSilentCells.NotEvenBaselines*` | 48 | 8 | 4 | 4 | 0 |
| `*ALaterCut*/BothForget` | 48 | 25 | 0 | 0 | 0 |
| `SilentLink.CostsNoAnswer*` | 48 | 20 | 8 | 1 | 1 |
| `Subleases.AMatcherThatDiesOrStops*` | 48 | 5 | 1 | 1 | 1 |
| `Subleases.HostsDoNotLeave*` | 48 | 22 | 13 | 2 | 3 |
| `Subleases.HostsThatGoBack*` | 48 | 9 | 8 | 5 | **10** |
| `SilentPart.AFleetThatRestartsWhole*` | 20 | 17 | | 20 | 0 |
| `Crowding.DepthRepays*` | 20 | 4 | | 3 | 0 |
| `KnownBugOfFloors.ASilentPartTakesMore*` | 20 | 4 | | 4 | 0 |

The last three failed on their own seeds only after batch 2.

## Causes

| batch | what went wrong | mend |
| --- | --- | --- |
| 1 | A starting fleet's hosts attached by a partial list, and moved 1 to 3 s later. The wrong matchers kept floors. | A new host follows the list at once, for a second or until it has work. |
| 1 | When both matchers die, some hosts move to the one whose link closes last. Both return, and each keeps its part. | Without a cap, a host that had no matcher moves at once for a second. |
| 1 | A matcher with a third of its shard waited a second for the rest, which worked at another. | It does not wait for those. |
| 1 | A failed matcher's resting hosts got slivers, and so joined the crew. The budget was spread over 48 hosts. | A sliver makes no member. |
| 1 | Floors were stored every 2.5 s. The planner died with one of 1.53 lanes, for baselines of 1.5. | One that leaves baselines no headroom is stored within 0.5 s. |
| 2 | A matcher that got its version from a neighbour registered only with its next report. | It reports on its first link to a coordinator. |
| 2 | A standby with one host of its own and two guests states more lanes than their owner, so gateways never went back. | Without a cap, the guests follow the work after 0.5 s. |
| 2 | Lodgers left their heir at their next beat, in two halves. An heir can lend nothing to half. | They wake when they may leave. |
| 2 | The first lodgers to be home got the whole floor, and the others' queues waited for it. | While hosts are on their way, none gets more than it had. |
| 3 | The first grant's spread was for the few hosts that had warmed up. It stays held for 5 s, and then strands too much. | Starting hosts count. |
| 3 | Hosts learned of a matcher's first grant up to 0.5 s late. | It tells those without a sublease. |
| 3 | After a blind restore, hosts waited for a dead matcher. No other had room until the planner heard of them. | After 5 s they wait at one that reaches a coordinator. |
| 3 | A paused matcher returned, and listed hosts that had left. The other's share fell to x / (1 + x) with each grant, to 0.04. | The aims leave those hosts out. The counts are as they were. |
| 3 | The first counts of demand skewed a division, and an overload kept it. | Until the counts settle, an overload's division starts from an even one. |

## An overspend

The new timing made `Amnesia.SpendsNothingThatWasLent*/0` pass its cap. The code at fault is as old as heirs.
An heir that was cut off from the planner had guests of two matchers, and lent the first one's floor to a host of the second. The first one's last host then moved on, so the planner granted that floor again.
With guests of several matchers, each now gets at most an even part of its own matcher's. `Guests.AreLentNoFloorOfAnotherOwner` tests it, and the models do not cover it.

## Wrong guesses

- That one cause was behind all seven. Split shards explain about half.
- That a fresh host should wait for its list to settle. That would delay every start, and the list's last entry came up to a second late for another reason.
- That a floor which shrinks with its hosts would end the fall to 0.04. Hosts that have left count as leaving for as long as their matcher lists them.

## Still open

`Subleases.HostsThatGoBack*` spends about 0.87 of the cap in its leanest second, and wants 0.85. Hosts idle as they move, and the last ones hold budget that they get no work for.

Five more tests failed after these mends. [Their causes](withheld-majorities.md) are with the story of the landing.
