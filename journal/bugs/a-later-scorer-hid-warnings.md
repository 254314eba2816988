# A deeper scorer's warning hid the others

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** If a request lacked a deeper scorer's feature, its answer did not say that 450 of its 500 candidates went unread, or that an earlier model had ranked it.
- **Cause.** Each warning overwrote the last. So did each stage's count of NaN scores.
- **Fix.** They are joined, by the function that a handoff already used (`mesh/warning.h`).
- **Cost.** None. The text is still cut at 512 bytes.
- **Test.** `test_no_warning_hides_another`
