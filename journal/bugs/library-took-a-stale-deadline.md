# The library took its deadline from a gateway that was cut off

**Found by** a model's reading of the code.

**How it showed.** After a change of the deadline, each pulse from a gateway with the old policy put the old deadline back, for requests to any
gateway.

**Cause.** The library believed whichever gateway spoke last.

**Fix.** It believes gateways that serve before those that do not, and among them those of the region in use.

**Tests.** `Deadline.IsThatOfTheGatewaysInUseAndNotOfOneThatIsCutOff`.
