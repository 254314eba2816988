# A new surface for each too dear request took the others' depth

- **Found by** an independent, model-run check of callers' costs, which also saw hosts at 1.08 times their budget.
- **How it showed.** On two real hosts at 0.3, 20 such requests a second took 70% of the allowance as tests, and held hosts at their hard limit. The other caller's mean depth fell from 13.4 to 3.6 ms.
- **Cause.** A gateway stops hoping for a source that gets no answers, but each of these was a new source. And a matcher counted a request as demand again for each host that handed it back.
- **Fix.** A host bounds its own wasted tests (`host/wasted_tests.h`), and beyond that plans by what the caller said. A source that stays outranks those that come and go, so they cannot lock it out.
  A matcher counts a request once. The same load then spent 2.4% on tests, hosts peaked at 1.01, and the other caller kept 10.3 ms. With the host's bound alone it kept 5.6.
- **Cost.** While tests are being wasted, a new caller in a large unit loses its requests until its gateway insists.
- **Tests.** `HostProbes.ThatAreInVainAgainAndAgain*`, `HostProbes.SourcesThatComeAndGo*`, `PricedMarket.TakesARequestThatHostsHandBack*`
