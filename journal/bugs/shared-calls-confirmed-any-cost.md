# Shared calls confirmed any caller's cost

- **Found by** a model's reading of the hosts' fixes. It was not shown on real processes.
- **Cause.** A shared call does not show what each request's items cost, and the host reported the forecast as if it had been measured.
- **Fix.** It reports nothing. A request whose cost is in doubt begins with a call of its own, and so does one in 32 of a source that goes unmeasured.
- **Cost.** Those calls' fixed parts.
- **Tests.** `HostProbes.ARequestThatIsToRunAloneSharesNoCall`, `HostProbes.AFalseStatementCostsNoDepthEvenOnANewHost`
