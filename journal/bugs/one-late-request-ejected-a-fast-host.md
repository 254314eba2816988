# One late request in a thousand ejected a fast host

All figures are simulated, on processors that cost nothing.

- **Found by** `scenarios/fast/fast_cards_20ms.toml`, which got 0.60 of the optimum in one cell of two hosts and 0.89 in two cells of one.
- **How it showed.** A third of the budget lay idle while the price was 2.4 times the right one. A trace of the price loop showed one of the two hosts unusable for hundreds of milliseconds at a time.
- **Cause.** A matcher that hedged a request ejected its host, for twice as long each time within a second. That suits a host with 30 requests a second. One with 20,000 is late with a few of them every second.
- **Fix.** A hedge ejects no host that has answered eight other requests since it got the late one. Ejections count as in a row only with under 100 answers between them.
- **Gain.** 0.649 became 0.887, which is what no ejection at all gives.
- **Cost.** None measured. A fast host that has slowed and still answers is avoided by its backlog alone.
- **Tests.** `HostRule.AHedgeEjectsOnly*` and `HostRule.EjectionsGrowOnly*`.
