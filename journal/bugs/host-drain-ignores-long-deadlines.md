# A host's drain did not wait for deadlines over 10 s

- **Found by** reading the code.
- **How it showed.** It was not seen in a run. A host on real lanes would give up its drain after 10 s, whatever the deadline.
- **Cause.** `GuardedHost` did not pass on `LongestRequest`.
- **Fix.** It does.
- **Test.** `GuardedHost.SaysHowLong*`.
