# Floods that were cancelled, failed or too brief counted as demand

**Found by** looking for the mistake of [rejected requests](requests-that-never-ran-counted-as-demand.md) elsewhere. An independent, model-run check had noted the brief ones.

| flood | how it showed, simulated | now |
| --- | --- | --- |
| cancelled at once | A far region refused 1,001 requests in 8 s. With valuable ones, the cell spent 0.17 of its allowance. | none, and 0.98 |
| valuable, and cancelled once the baseline came | The cell spent 0.68 of its allowance. | 0.90 |
| given 4 to 10 ms | The far region refused 737 to 1,008. | none at 5 and 8 ms |
| failed by the ranker at once | The flooded region refused 627 of its 2,400 sound requests. With valuable ones, the cell spent 0.16. | at most 1 on 16 seeds, and 0.95 |

On real processes, a far region refused over 80% of its users beside a flood that was cancelled or given 4 ms, and now none. A valuable one that was cancelled or failed
left its cell spending 0.4 of 1.6 lanes, and now over 1.4.

## Causes and fixes

1. **Only rejections were taken back** from the planner's demand and the price's prediction. Now these are too, by [rules](../../docs/planning.md#from-reports-to-a-plan) that keep any request which waited for a lane or took lane time.
   One that is taken back after a report comes off the next.
2. **A host says nothing of a cancel,** so its matcher went on seeing a queue. The matcher now takes an early cancel's forecast off its picture of the host. Nor does it charge for work that two rankers have failed.
3. **A retry moved the prices as if the hosts that it may still try were the whole cell.** One step raised them up to ninefold. Only first attempts move them now.
4. **Four failures in a row benched a host,** which a flood brings about on sound hosts. A failure now counts if another host has answered what this one failed, or if no host has answered since its last.
   A standby may see only what has failed before, so in the second case it waits for the owner to say that the host is out.

## Tried and dropped

- Taking back cancels without mending 2: the flooded region's own refusals rose from 87 to 383.
- Taking back failed requests only at their end: the cell spent 0.27.
- Taking back only the brief requests that no idle host could finish: at 8 and 10 ms, the far region still refused 799 and 1,019.
- Benching a host only once another has answered what it failed: resting hosts then never took over from dead rankers, on 8 seeds of 8.
- Leaving gateways' retries out of a host's record: a trickle of first tries still misled the standby, on 4 to 5 seeds in 12 to 16.
- Letting only the owner bench without proof: dead rankers refused for up to 2 s longer, as the standby went on using them.

We feared that leaving out refusals for a share would keep a poor region poor. In a simulated surge it drew budget within 4 s, as it did without a share.

**Cost.** A first copy that loses to its duplicate within a pulse is not counted in full, which can happen for one deadline after a fault.

**Still open.** In a cell that answers nothing else, a flood that fails or just lacks the time still counts: the far region refused 172 and 531 requests in 8 s.
Leaving it out would hide the demand of a cell whose own rankers are broken. A flood also counts if more allowance would serve it, which is a real overload: from 11 ms in the simulator. On real processes, hosts answered a third of a flood of 8 ms,
and the far region still refused a quarter to a half of its users (83% before).

**Tests.** `UnrunRequests.*`, `MatchersBooks.ARejectionAfterAReport*`. Against leaving out too much: `MatchersBooks.ARequestThatWaited*`, `ASurge.DrawsBudget*`, `AbleHosts.RestingHostsTakeOver*`.
Expected to fail: `KnownBug.AFloodThatNeverRuns*`.
