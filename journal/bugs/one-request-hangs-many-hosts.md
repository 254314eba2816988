# One request could hang many hosts, or crash them slowly

- **Found by** the maintainers, while bounding the hosts that one request can crash, and by an independent, model-run check.
- **How it showed.** One request whose baseline hangs the ranker held a lane on 15 of 30 hosts under a deadline of 500 ms (simulated), and on 8 of 30
  real ones. A crash that takes time, as for a core dump, killed 16 of 16 hosts.
- **Cause.** A host that hangs looks like one that is slow, so each hop hedged, up to four times. Only links that closed counted towards the bound of three.
- **Fix.** A host counts from when it is sent the request until it answers or hands it back unharmed. Matchers, gateways and the library state the count in each
  warning and refusal, and pass it on with each copy. A matcher that has warned leaves the last try to the gateway. A silent or dead host is excused by
  each other that fails without the request (`mesh/blame.h`), so a paused cell or a dying rack uses up nothing.
- **What is left.** A matcher that warns after one host may try a second while another cell tries two, which makes four. A router that goes silent cannot say what its copy
  has done. Two deadly requests in one cell at once can excuse each other.
- **Tried and undone.** In the failing test, the fourth and fifth copies come from the library's hedge, which no gateway has told of any casualty. Stricter matchers changed nothing.
  A gateway that reports its last try held the count to three, but three simulations of ordinary faults then refused sound requests. A paused host looks like one that the request has stopped.
- **Cost.** A request that three live hosts hold without answering gets no fourth.
- **Tests.** `Poison/OneRequest.*` (deadlines from 180 ms to 2 s, one cell and six), `Poison.NoRequestIsTakenForItWhenACellFails`.
  Expected to fail: `KnownBug.ARequestThatTwoCellsTryAtOnce*`. Two regions with cells of one or two hosts lost four or five (simulated), and with cells of five or more never over three.
