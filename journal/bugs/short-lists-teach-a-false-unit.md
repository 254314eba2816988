# Short lists taught a false unit, and a dear full list overspent

- **Found by** an independent, model-run check of callers' costs.
- **How it showed.** 39 requests in 40 had 3 candidates. The other had a full list, 20 times dearer an item, and said so. It made calls of 0.8 s, hosts
  spent 2.68 times their budget, and 71 of 273 short requests were refused.
- **Cause.** A host reported a call's time over the items that it asked for, not those that exist. The gateway took that for an overstated unit.
- **Fix.** A host cannot tell a short list from dropped items, so a call that returns few only bounds an item's cost. A caller's cost moves to the nearer
  bound, and one within them is not reported, unless it was a guess. The same load then spent 0.33 of the budget, and no short request was refused.
- **Tried.** Without the exception for guesses, short lists in a unit of 1,000 got their depth 44 times in 80 (79 with it).
- **Cost.** A short list is planned as a full one, and an overstatement within the bounds stays. Short lists stated 5 times too high got their depth
  48 times in 80, against 77 before.
- **Tests.** `HostProbes.AShortList*`, `HostProbes.AScorerThatDropsMostItems*`
