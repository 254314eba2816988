# Callers with far less time than the policy gives failed over too late

**Found by** an independent, model-run check of the core on real processes.

**How it showed.** The policy allowed 1,000 ms, callers gave 180, and another region was 20 ms away. One pause or cut of their region refused up to 27 of 9,565 requests.

**Cause.** Every hop took its timeouts from the policy. A peer was given up on after 150 ms, so the first resend went to a neighbour that was as silent, and there was no time for a second.
Gateways and the planner also took 270 ms off each request's time before asking which regions it could reach, so none was in reach.

**Fix.** Each request carries the time that its caller gave it. If that is under three quarters of the policy's deadline, failover and the choice of a cell go by it.

- A sender cannot give up on a peer sooner than its pulses come. So it asks for the missing pulses with probes, which every release answers. Hosts need no change.
- A gateway sees only what the way has left of a timeout. The library states its least timeout in its pings, so a far or second attempt with the whole deadline is treated as before.
- The gateway hands a short request's timeout to the matcher in the request's `time_left_us`, which was unused there.
- The planner knows only the time left, and takes that for a short timeout only if no way from another region explains it.

**Rejected, by reading.** One rhythm for a node, from its usual callers, leaves a minority unhelped, and lets a flood of very short requests hurry everyone's timeouts.
Faster pulses from the peers would have a new matcher eject sound hosts that were linked with an older library.

**Tried.** With the gateways' reach mended and not the planner's, a busy region exported only in bursts, which crowded its neighbour: 3 refusals in 8 simulated runs. With both, none.

**Regressions of this fix.** Short requests resend sooner, and drew on the node's one budget for resends. A model-run check found that callers of 30 ms emptied it at small stalls, so a pause refused
other callers' requests. And its burst went by the policy's deadline, so under one of 60 s, copies took a fifth of the lanes in a simulated overload. Short requests now have budgets of their own, sized by their own time.

The same check found that short requests could eject all of a cell's hosts in a stall of 55 ms. With one host down, the cell then waited 400 ms for it. It now serves at once if its hosts are back within the policy's patience.

**Cost.** While a short request has no answer, its peer gets up to one probe a pulse, whatever the number of requests. A short request can eject a peer that stalls for its own
patience, until that peer has caught up. Callers need the new library or proxy.

**Tests.** `ShortCallers.FailOver*`, `ShortCallers.WasteNoLanes*`, `ShortCallers.MakeNoOutage*`, `Rule.*Short*`, `Rule.APulseThatWasAskedForLateIsWaitedFor`.
