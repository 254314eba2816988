# Hosts that restarted at a refill counted twice

**Found by** an independent, model-run check of suspected outages, on real processes.

**How it showed.** Two of four hosts restarted while the store was refilled. All four were heard, but `east/unknown` kept 3.6 of the cap's 4 lanes for good.

**Cause.** After a doubtful restore, only hosts that began before it are known not to be behind a lost matcher. A restarted host is a new process.

**Fix.** A host keeps its first version in its session's file. A process that resumes the session holds that file's lock, so its predecessors have ended, and it reports that version.

**Cost.** None. A host whose machine rebooted, or that has never been under a cap, has no such file. `tariff retire REGION/unknown` still ends that.

**Tests.** `Refill.DoubtsNoHost*` spent 1.2 lanes of 3 before.
