# In a burst, the library calls a live gateway unreachable (open)

- **Found by** rerunning a burst of 50,000 requests on a busy machine.
- **How it showed.** In four runs of five, 3 to 24,776 refusals said `UNREACHABLE`. In one run, 10 calls also ended up to 14 ms late.
- **Cause.** By reading: a gateway that is behind counts as heard only if it spoke within the last patience. The late calls were not traced.
- **Fix.** None yet.
- **Test.** `KnownBugOfOneLink.AGatewayThatIsBehind*`, for the reason only.
