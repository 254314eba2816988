# A hung thread kept its lane for good

- **Found by** the project's own measurements of real lanes.
- **How it showed.** A host whose in-process ranker hung on each lane took no work until it was restarted.
- **Cause.** A lane had one thread for life.
- **Fix.** A call that is past the deadline, and has used under 1% of a processor for 2 s, fails. Its lane gets a new thread, up to 16 for each lane. The old thread
  keeps its rankings until it returns, and the host then destroys them.
- **What is left.** A thread that spins keeps its lane. It is spending that time, so another beside it would overspend, and only ending the process stops it.
- **Test.** `ThreadLanesTest.ALaneWhoseThreadStandsStill*`
