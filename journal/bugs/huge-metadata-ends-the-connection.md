# A call with 200 KB of metadata ended the other calls of its connection

**Found by** an independent, model-run check of the gRPC front.

**How it showed.** An open stream beside it ended too.

**Cause.** libnghttp2 ends a connection after eight CONTINUATION frames.

**Fix.** It decodes up to 16 MiB of headers, keeps none past 64 KiB, and fails that call alone with `RESOURCE_EXHAUSTED`.
Its limit of 64 KiB on one name or value has no option, so `net/long_fields.cc` overwrites such a field with shorter ones before it is read.

**Tests.** `OddCaller.LosesOnlyTheCall*`.
