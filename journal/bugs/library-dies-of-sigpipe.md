# The library's own warning killed its program

**Found by** an independent, model-run check of the clients.

**How it showed.** When the reader of standard error had gone, the loss of a gateway ended the caller with SIGPIPE.

**Cause.** The log's thread did not block the signal. Daemons ignore it, but a library must not change its program's handlers.

**Fix.** That thread blocks SIGPIPE and SIGXFSZ. A lack of threads or descriptors no longer throws out of a warning or `Client::Make` either.

**Tests.** `LineWriter.AReaderThatHasGoneDoesNotEndTheProgram`.
