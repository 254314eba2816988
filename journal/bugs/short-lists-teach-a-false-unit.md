# Short lists teach a false unit, and a dear full list overspends (open)

- **Found by** an independent, model-run check of callers' costs.
- **How it showed.** 39 requests in 40 had 3 candidates. The other had a full list, 20 times dearer an item, and said so. It made calls of 0.8 s, hosts
  spent 2.68 times their budget, and 71 of 273 short requests were refused.
- **Cause.** A host reports a call's time over the items that it asked for, not those that exist. By reading, the gateway takes that for an overstated unit.
- **Fix.** None, and none was built. To report by the items that exist would plan every short list as a full one, unless the gateway also learned lists' lengths.
- **Test.** `KnownBugOfFears.AShortList*`
