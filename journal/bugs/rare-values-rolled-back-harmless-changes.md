# Rare values rolled back harmless changes

- **Found by** an independent, model-run check of a fleet that teams share. With one request in 200 worth 200 times the others, most harmless changes were rolled back on an interval of zero width.
- **Cause.** The small side had met no rare request, so its covariate was constant and it was left unadjusted, while the large side was adjusted to the common mean.
- **Fix.** A side whose covariate varies under a quarter of what the other's suggests takes the other's slope for the rest, and the whole of that extrapolation counts as a standard error. Borrowing the slope alone would have promoted a change that harms only the rare requests.
- **Cost.** Such a change waits until its side has met some rare requests.
- **Test.** `StepBook.RareValuableRequests*`
