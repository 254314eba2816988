# A member whose disk hung kept its vote

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** One of three members' disks was frozen, and another member restarted 75 s later. The store waited for the hung one, and `store recover` said that no member was missing.
- **Cause.** Its guard went on answering, and only a guard that is silent loses its vote or can be left out.
- **Fix.** While anyone asks for its report, a guard touches and flushes its folder every 2 s. Once one such write has lasted 8 s, it answers only that its disk hangs. The rules for a silent member then apply unchanged.
  To time the guard's own turns lost on paper: it touches no disk while its etcd merely lacks a quorum, and may rightly spend minutes on one step.
- **Cost.** One flush every 2 s on each member that is watched. A member whose disk is that slow counts as silent meanwhile.
- **Test.** `DiskWatch.FindsAHangOnlyWhileOneWriteHasLastedTooLong`. No test in CI freezes a real disk.
