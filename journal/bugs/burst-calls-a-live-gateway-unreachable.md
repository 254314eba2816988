# In a burst, the library calls a live gateway unreachable

- **Found by** rerunning a burst of 50,000 requests on a busy machine.
- **How it showed.** In four runs of five, 3 to 24,776 refusals said `UNREACHABLE`. In one run, 10 calls also ended up to 14 ms late.
- **Cause.** A gateway that is behind counted as heard only if it spoke within the last patience. Under a flood it is quiet for up to 40 ms at a time.
- **Fix.** One that was heard within the last deadline is `OVERLOADED` if it has spoken since it was given up on, or has over 500 requests unread. Beside two busy loops on
  four cores, 8 bursts of 10 had such refusals before, and 1 of 15 after. The [late calls](library-burst-ended-late.md) have their own entry.
- **Cost.** A gateway that dies with so many unread is called `OVERLOADED` for one deadline.
- **Tests.** `OneLink.AGatewayThatIsBehind*`, `OneLink.AGatewayThatIsQuietUnderAFlood*`.
