# One request could hang many hosts, or crash them slowly

- **Found by** the maintainers, while bounding the hosts that one request can crash, and by an independent, model-run check.
- **How it showed.** One request whose baseline hangs the ranker held a lane on 15 of 30 hosts under a deadline of 500 ms (simulated), and on 8 of 30
  real ones. A crash that takes time, as for a core dump, killed 16 of 16 hosts.
- **Cause.** A host that hangs looks like one that is slow, so each hop hedged, up to four times. Only links that closed counted towards the bound of three.
- **Fix.** A host counts from when it is sent the request until it answers or hands it back unharmed. Matchers, gateways and the library state the count in each
  warning and refusal, and pass it on with each copy. A matcher that has warned leaves the last try to the gateway. A silent or dead host is excused by
  each other that fails without the request (`mesh/blame.h`), so a paused cell or a dying rack uses up nothing.
- **A later fix.** The library hedges when a gateway's pulse is a little late, and knew nothing of that gateway's tries. One request then stopped up to seven hosts, in 6 of 72 simulated runs.
  A gateway now states its count as it makes the last try, and all 72 stop at three. An earlier attempt at this refused sound requests in three simulations.
  The count now goes in a plain pulse, which makes the library neither resend nor stop waiting.
- **What is left.** A router that goes silent cannot say what its copy has done, and to assume the worst would refuse all of its requests. Two deadly requests in one cell at once can excuse each other.
- **Cost.** A request that three live hosts hold without answering gets no fourth.
- **Tests.** `Poison/OneRequest.*` (deadlines from 180 ms to 2 s, one cell and six), `Poison.NoRequestIsTakenForItWhenACellFails`, `Poison.ARequestThatTwoCellsTryAtOnce*`.
