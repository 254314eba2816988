# The test of many gateways failed for another reason than it gave

- **Found by** a model's reading of that test's processor time.
- **How it showed.** 500 gateways for one cell refused 86% in the simulator, which was put down to the matcher's thread.
- **Cause.** Simulated machines were sized by traffic alone, so 500 idle gateways, which need three cores, shared four with all else. Each matcher
  used under a third of one.
- **Fix.** A simulated machine has a core for each 25 gateways. 1,000 gateways for one cell then refuse nothing. The real limit stays open: at 2,000,
  beats fill the matcher's thread and 54% are refused. The manual allows 100.
- **Test.** `ManyGateways.HundredsForOneCellCostNoAnswer`, and `KnownBug.ThousandsOfGatewaysForOneCellCollapseIt`, which is expected to fail.
