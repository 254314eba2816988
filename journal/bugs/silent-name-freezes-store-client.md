# One member's silent name froze every client of the store

**Found by** an independent, model-run check of outside software, and one of the store.

**How it showed.** Changes took 7 s or failed, while two of three members were well.

**Cause.** libcurl waits for its look-up when a call is given up, on the one thread that serves all members.

**Fix.** Names are looked up on threads of their own, and libcurl is given addresses. The last ones stay in use while look-ups fail.

**Tests.** `test_a_name_that_gets_no_reply_holds_up_no_change`.
