# A whole stage whose cost was overstated never ran

- **Found by** the developers, by a sweep over guesses just after whole stages became the default.
- **How it showed.** With a guess of 100 µs for a linear model, a host at a tenth of its time refused 75 of 75 requests. With 5,000 µs, so did one at nine tenths.
- **Cause.** A probe begins with one item, which a whole stage does not have. And below an allowance of 0.2, a long optional call waited for more headroom than the meter ever gives.
- **Fix.** The warm-up's timing lowers a guess or a stale figure that makes the stage too long, and bounds its calls. A model that requests fit and do not run is timed again every 4 s. Headroom asks for no more than an idle lane has.
- **Cost.** Two unmetered runs every 4 s for such a model, each of about 1 ms at most or of one item.
- **Test.** `Listwise.TheRankersOwnTiming*`, `Listwise.AStageThatASlowSpell*`
