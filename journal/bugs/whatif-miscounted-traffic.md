# `whatif` miscounted traffic

**Found by** an independent, model-run check of Tariff beside other software, and one of a fleet that several teams share.

**How it showed.** For a fleet that refused 44% of 300 requests a second, it said 10% of 166. With half of a cheap product in its holdout, today was worth 8,600 a second where at most 5,200 was possible.
A log that was empty or cut drew an error about the policy.

**Cause.** It skipped refusals, since one request can leave several. It spread steered requests over all products. It told a decision log by its first character.

**Fix.** The log marks each `retry`, and a request counts at its first attempt, whatever came of it. Each product has its own rate. A policy after `--fleet` says that the input is a decision log.

That alone gave 451 requests a second. Matchers logged each warning of a late answer as a refusal, and then the answer too: 487 of 502 answers had such a line.
A refusal is now logged and counted only once no answer can follow.

**Cost.** A line is 14 bytes longer. Refusals in logs of earlier releases are still left out, as are requests that never reach a matcher, and the output says so.

**Tests.** `LoggedDecisions.*`, `test_a_refused_request_counts_once_however_often_it_was_tried`, `test_a_products_holdout_adds_to_no_other_products_traffic`, `test_bad_input_is_named`.
