# The library ignored `time_left_us` and the policy's deadline

**Found by** an independent, model-run check of the clients.

**How it showed.** With 40 ms stated and a timeout of 180 ms, a tenth of the callbacks came after 50 ms.

**Cause.** It took only the timeout, and overwrote the field.

**Fix.** A request has the least of the three. Reports are not held to the policy's deadline.

**Tests.** `OneLink.ARequestHasTheLeastOf*`.
