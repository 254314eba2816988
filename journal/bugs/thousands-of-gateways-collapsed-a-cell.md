# Thousands of gateways collapsed a cell

- **Found by** the simulator, with 2,000 gateways for one cell.
- **How it showed.** Requests were refused though the hosts were idle enough.
- **Cause.** A matcher wrote a beat to every gateway in one turn, four times a second and at each piece of news. That took longer than a patience, so gateways
  gave it up, and its lag was more news.
- **Fix.** Beats go out a few at a time, and a matcher with many gateways agrees on fewer with each. See [fixed costs](../fixed-costs.md).
- **Test.** `FixedCosts.ThousandsOfGatewaysForOneCellAreServed`
