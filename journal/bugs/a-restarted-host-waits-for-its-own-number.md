# A restarted host waits for its own number

**Found by** an independent, model-run check of hosts and rankers.

**How it showed.** A host of `--number any` restarted itself after a hang, and served nothing for 10 s, since its cell had no other vacant number.

**Cause.** A matcher cannot tell a host that has ended from one that is cut off, and such a host keeps its number for 10 s. The origin does not
settle it: two live hosts can have the same one.

**Fix.** None was tried. A host that ends in good order could give its number up, which needs a new message. One that is killed would still wait.

**Tests.** `KnownBugOfNumbers.*` is expected to fail.
