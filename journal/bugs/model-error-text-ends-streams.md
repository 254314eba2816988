# A value model's error that quoted the payload ended the library's streams

**Found by** an independent, model-run check of the design.

**How it showed.** Five such requests a second got about half of the sound ones refused.

**Cause.** Text that is not UTF-8 went into a string field, so the library could not parse the response and ended the stream.

**Fix.** Gateways and hosts share `AsCause`, which cuts a cause to 512 bytes, and escapes it unless it is UTF-8.

**Tests.** `OneGateway.AModelsErrorIsAlwaysText`.
