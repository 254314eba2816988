# A space at the end of a metadata value or a status message reset the call

**Found by** an independent, model-run check of outside software.

**How it showed.** A stock client that sent `x-trace: "abc "` got `INTERNAL`, and a ranker's rejection that ended in a space counted as its failure.

**Cause.** libnghttp2 applies a rule of RFC 9113 that gRPC does not follow.

**Fix.** That check is turned off, at both ends.

**Tests.** `OddCaller.MayPutASpaceAtEitherEndOfAValue`.
