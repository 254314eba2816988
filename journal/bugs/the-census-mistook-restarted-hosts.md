# The census mistook restarted hosts

- **Found by** an independent, model-run check of [the census](../census.md). Restarts of hosts of 0.4.0 ended the making up for a missed cut, at 1.6 times the cap. Beside a dead matcher, restarts in order stranded 4.5 lanes for 0.9.
- **Cause.** A host that stated no first version passed for one of the stored, silent ones. A host's leaving was reported for 5 s, after which the dead matcher's last report added it again.
- **Fix.** Such a host stands for none of them. A leaving is remembered while any report names that host.
- **Cost.** Until hosts are upgraded, a new planner counts them twice while a matcher is silent.
- **Test.** `Census.RestartedHosts*`, `Census.AHostThatHasLeft*`
