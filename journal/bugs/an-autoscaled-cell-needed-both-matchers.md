# An autoscaled cell needed both of its matchers

**Found by** two independent, model-run checks, of budgets and of the operator's tools.

**How it showed.** A cell listed 40 hosts and ran 4. Once its idle standby matcher was killed, it refused every request.

**Cause.** The planner chose a pool's crew among all listed numbers. The hosts that ran lived on loans, which end with either matcher.

**Fix.** Matchers report the hosts that have been silent for 10 s, or never came. A crew takes in no host that is silent, and is no larger
than the hosts that can work, unless they could not spend its allowance. Members that are gone give way one at a time.

**What remains.** A member's share is idle while it is replaced, so that waits until the baselines can spare it. A matcher that fails
before then still takes those loans with it.

**Tests.** `AbleHosts.ACellThatListsFarMoreHostsThanRunOutlivesEitherMatcher`, `AbleHosts.ThoseThatRestReplaceMembersOfTheCrewThatAreLongGone`.
