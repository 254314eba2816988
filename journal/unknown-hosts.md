# The census bounds matchers whose hosts are unknown

**The problem.** The planner frees a silent matcher's share as its hosts turn up elsewhere, which takes a list of those hosts. An opening floor has none, and neither has any floor once most coordinators have restarted.
One fault beside a first cap therefore [stopped a fleet](bugs/a-fault-beside-a-first-cap-stopped-all-service.md) for 15 minutes.

**The choice.** The census already bounds a region's lanes. Those that are not in session with a live matcher are all that a silent one can feed ([rule 18](../src/tariff/budget/README.md#the-rules)).
A host that was found cannot go back unseen: it begins a session only at a matcher that a planner answers. The bound is worked out at each step and never stored, so it rises again if hosts fall silent.

The census can lack hosts that joined in the last 3 s, or while the store was down. Stored floors lack nothing. So the bound is used as far as it adds no new kind of risk:

| state | what is freed | why |
| --- | --- | --- |
| A first cut is unconfirmed. | All beyond the bound. | A matcher that has missed the cap is bounded by the census alone. |
| A restore left the census in doubt. | Nothing. | Any number of hosts may be behind a silent matcher. |
| Otherwise | What the others' baselines need, after the 6 s of a lease. | A missed cut may be passed by baselines too. |

| option | why it lost |
| --- | --- |
| Store a roll with the opening floors. | A standby must take hosts without a planner, so no list can bind it. Ids would also go to every router. |
| Give no matcher the whole cap at first. | The others would keep a fixed part, however many hosts they have, and every first cap would lose depth. |
| Always free all beyond the bound. | Hosts that the census lacks could then be overspent by a whole floor, where today they cannot be at all. |
| Lower the stored floor too. | A matcher that returns takes its stored opening floor unasked, and a later planner could not take the bound back. |

None of those was built.

**What it leaves.** After a restore that nobody recalls, silent hosts count in full, and they can take all of a tight cap. In `KnownBugOfFloors.HostsThatLeft*` four of them could spend 3.6 lanes of 3.
The planner hears the same whether they do or not, so serving there can overspend. `SilentCell.NorDoThey*` is that other case.

**Wrong guesses.** The first real run still served nothing. The stored row counted hosts that had caught up only with the version that stored it, so the next planner counted each twice. An idle fleet made no plan that would have mended the row, which is now stored again within 3 s.
The first seed of `RandomCaps` to stop all service, one of 56, was the test's own fault: it drew the same cap twice, and waited for a change while all hosts were down.
