# `--wait` passed over a zone whose gateway was replaced

- **Found by** an independent, model-run check of clients' records. A pin was called in force while a zone that was cut off answered above it.
- **Cause.** Status took a silent matcher to be as new as the oldest gateway. Restarted coordinators did not know of the gateway that had gone with it.
- **Fix.** While hosts are silent, a counted matcher that the coordinator has never heard has only the last change that the census saw all matchers take.
- **Cost.** Beside a dead matcher and dead hosts, `--wait` exits with 6 once the coordinators have restarted, until that matcher is retired.
- **Test.** `UnconfirmedChange.*`.
