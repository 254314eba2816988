# A timed cap missed hosts that no coordinator heard

- **Found by** the author of the ceilings for overdue caps, and an independent, model-run check of clients' records.
- **How it showed.** A region that heard no coordinator ignored a cap's start. While the store was down, the fleet spent 1.3 to 1.4 times a cap after a zone was cut off, and up to 1.27 times when hosts started.
- **Cause.** Only coordinators worked out the ceiling, and only from the hosts that they heard.
- **Fix.** Beats carry the fleet's time while a cap waits. A router that hears no coordinator counts on from that, or from a gateway's after a restart, by its steady clock, and works out its ceiling from the census. That can be stale, so it keeps below the coordinators' last ceiling until a cap ends; a check of the first fix found that. Coordinators count unheard hosts too. A host that joins under a ceiling gets no work for 1.5 s.
- **Cost.** A region that is cut off obeys a cap that was called off meanwhile. Dead hosts cost depth until the start is stored.
- **Test.** `OverdueCap.*`
