# Loading a large model stalls its host (open)

- **Found by** an independent, model-run check of clients. A file of 840 MB with a history of any length was loaded six times under 600 requests a second. Five runs had 22, 8, 0, 64 and 2 requests refused. With a fixed length, none was.
- **Cause.** The [trial of empty lists](an-empty-history-killed-hosts.md) forks the host, which copies its page tables. With both versions in memory, 1.7 GB, six forks took 35 to 69 ms each. 0.4.0 did not fork, and an empty list could crash it.
- **Tried.** With huge pages for the whole heap, the forks took 3 to 6 ms, memory grew by 3%, and no request was refused in one run. We did not keep that.
  On a machine with fragmented memory, any page fault of a lane could wait for compaction, and we could not measure that.
- **Not tried.** A fresh process that loads the file again needs no fork, but doubles the load's time and needs memory for a third copy.
- **Test.** `KnownBugOfChecks.AFile*` is expected to fail.
