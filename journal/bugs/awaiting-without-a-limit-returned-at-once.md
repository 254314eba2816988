# `AwaitServing(Duration::max())` returned false at once

- **Found by** an independent, model-run check of the clients.
- **Cause.** The time plus the timeout overflowed.
- **Fix.** It compares the time that has passed with the timeout.
- **Test.** `ClientTest.MayAwaitServingWithoutALimit`
