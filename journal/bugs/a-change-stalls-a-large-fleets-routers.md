# An operator's change stalls each router of a large fleet

- **Found by** the project's own runs at [ten times Fennel](../tenfold.md). **Open.**
- **How it showed.** At 3,000 cells, unpacking a version took 7.5 ms of processor time if the policy had changed, and 0.4 ms if not.
- **Cause.** A version borrows the policy only as a whole. After any change, the cells are decoded, checked and indexed again, on the router's only thread.
- **Fix.** None was tried. The cells would have to be borrowed apart from the rest, or the version unpacked aside while its link's later messages wait.
- **Test.** `KnownBugOfPacking.*`, expected to fail.
