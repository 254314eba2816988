# The live page misled in five ways

**Found by** an independent, model-run check in a browser.

**How it showed.** A selected headline said "Serving" through an outage. A budget cut was charted as an overspend of up to 270%. A pin of another product than `default` had no banner,
and its shadow mode read "pinned". The headline named only one of two regions that had lost nodes. Long names and the last column were cut off.

**Cause.** Selected text was never updated. The chart guessed that three samples cover a cut, where `tariff status` reads a flag. The banner read the pin of `default` alone.
Health stopped at the first region. Tables did not wrap, and labels had a fixed margin.

**Fix.** Only the figures of a selection stand still, and only for 5 s. The chart and the tile share the rule of `tariff status`. The banner goes through all products, and health through all regions. Names wrap.
The check also saw "Model ?" in shadow mode, which did not repeat. The page wrote that for a fleet without `default`, and while the planner was not heard. It now says which.

**Cost.** The chart has a gap where spend from before a change exceeds the new budget.

**Tests.** The last five of `test_live_page.py`, from `test_a_selected_headline_still_tells_of_an_outage` on, in Chromium.
