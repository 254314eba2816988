# One request can hang many hosts (open)

- **Found by** the maintainers, while bounding the hosts that one request can crash.
- **How it showed.** One request whose baseline hangs the ranker held a lane on 15 of 30 hosts under a deadline of 500 ms (simulated), and on 8 of 30
  real ones.
  An independent, model-run check then killed 16 of 16 hosts with a crash that takes time, as for a core dump. Until it ends, that is a hang.
- **Cause.** A host that hangs looks like one that is slow, so each hop hedges, up to four times. Only links that close count towards the bound of
  three.
- **Fix.** None yet. Counting hedged attempts towards that bound is the next thing to try. It must not cost answers when several hosts stall.
- **Test.** `KnownBug.ARequestThatHangsRankersTakesEveryHostThatItIsTriedOn`
