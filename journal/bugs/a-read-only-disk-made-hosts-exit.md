# A server's read-only disk made every host exit

- **Found by** an independent, model-run check of servers.
- **How it showed.** All hosts exited with 7 within about 10 s, and their units left them down.
- **Cause.** The server returned a write's error as its answer. EROFS has the code of a revocation.
- **Fix.** Only the fleet's own refusals keep that code, in answers and in exit codes. A host also checks the words, since older servers still pass the error on. A sync no longer writes before it answers.
- **Cost.** None.
- **Tests.** `Refusal.NoFaultOfADiskPassesForOne`
