# A returning region's first host was swamped before the lists of matchers came

- **Found by** the simulated fault tests, without cells.
- **How it showed.** It gave 89 answers in a fifth of a second, where its share was 10.
- **Cause.** A restarted coordinator hears of its own region's matchers first. Its gateways took the other regions for empty, and so did not count themselves as cut off.
- **Fix.** A region counts if the policy expects hosts there.
- **Test.** `Return.AGatewayThatHasYetToLinkAbroadDrawsNoCallersToTheFirstHosts`, with `TARIFF_NO_CELLS=1`.
