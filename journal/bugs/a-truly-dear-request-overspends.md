# A request that was as dear as it said overspent its host

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** One request in 2 s that cost 200 times the usual, and said so, took a host at 0.3 to 2.7 times its budget. 0.2.0 refused it
  unrun.
- **Cause.** Bringing callers' costs into the policy's unit cuts a statement to 8 times the policy's figure, or 32 once measured. The call is sized
  by that.
- **Fix.** The gateway now learns a source's unit, and cuts nothing off a statement in it. Where it has to guess, the request carries the feared cost
  too. The host sizes and meters that scorer's calls by the fear until one shows the truth, and keeps them out of its pace and out of shared calls. The
  bound of 32 moved to the demand that the planner sees, which is what needed it. The same load now peaks at 0.37 of the budget, on real processes.
- **What is left.** "One item takes 10 s" is either true, and to run it overspends, or in another unit, and never to run it shuts the caller out. No
  host can tell without running one. It does so after three requests in a row without an answer, and then ever more seldom, [within its budget](a-test-of-a-unit-overspent.md).
- **Cost.** A new source in a large unit makes a few more calls until its first answer. If its items seem longer than the deadline, its first two
  requests are refused, and those sent before the third is answered.
- **Tests.** `Statements.ARequestThatIsTrulyFarDearerIsMeteredAtItsCost`, `HostProbes.*`, `Demand.OneCallersWildCostCountsForLittle`
