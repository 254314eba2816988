# Late hosts lay idle while the rest of their cell refused

All figures are simulated.

- **Found by** the project's own random faults, in seed 70333, once its events had been cut down to two.
- **How it showed.** At a deadline of 60 ms, a region's users moved to its neighbour, whose hosts had room for them. It refused 496 requests in five seconds, most as
  `OVER_HARD_LIMIT`, while five of its six fast hosts ran nothing for half a second at a time.
- **Cause.** A matcher that hedges a late host also ejects it, for twice as long each time. In a busy cell any host is late now and then. The rest then had longer queues, were late in turn,
  and were ejected too. The rule that half must remain counts hosts that rest, so under a divided budget it could leave one of four.
- **Fix.** A request that has no other way, and finds the cell crowded, ends those ejections. Hosts that are silent, or whose rankers fail, stay out.
- **Gain.** That run refuses none. Seed 70269, cut down likewise, refuses 108 where it refused 1,304. [The causes of refusals](../causes-of-refusals.md) has the sweeps.
- **Cost.** None measured. A host that is really slow gets work again sooner while its cell is full.
- **Tests.** `Crowding.LateHosts*`, whose four seeds refused 343, 0, 375 and 0 in all before; `HostRule.ARequestThatFindsTheOthersCrowded*`.
