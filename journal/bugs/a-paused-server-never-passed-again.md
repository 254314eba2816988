# A model server that had paused never passed its checks again

- **Found by** an independent, model-run check of the models. No release had it.
- **How it showed.** After a pause of 1 s, all requests were still refused 70 s later.
- **Cause.** After a timeout, a check's call got twice the longest answer so far. A later check could need a longer run than the first had made.
- **Fix.** A call also gets 16 times the longest that this check has had answered, since each run has up to eight times the items. A server that answers nothing still gets little time.
- **Cost.** A server that hangs in the middle of a check is waited for longer, up to 20 s.
- **Test.** `test_a_server_that_is_slower_after_a_stall*`
