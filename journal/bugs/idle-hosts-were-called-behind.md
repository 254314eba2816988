# Idle hosts got no plans, and status called them behind

- **Found by** an independent, model-run check of clients' records.
- **How it showed.** With one matcher, while one product overloaded a cap, 26 of 31 statuses named four healthy hosts of other products as laggards. The routers of 0.4.0 do the same.
- **Cause.** A matcher sends a new plan to a host with its next work, or with the beat that a quiet link is due. Probes are beats too, and a quiet busy host has all the others probed. By reading, those kept an idle
  host's link from ever being quiet. It did not show with a standby matcher, whose own links are quiet.
- **Fix.** A sweep also offers a version that has waited for half a second, which is the longest that it waits on a quiet link.
- **Tried.** Offering it after any beat also cured the case. That changed the timing of healthy links too, and two seeded fault tests failed, so it was not kept. They were not traced.
- **Test.** `IdleHosts.GetPlansThoughTheirLinksAreNeverQuiet`.
