# Hosts that were ahead of the store passed for current

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The store, a coordinator and the routers came back from older disks while the hosts ran on. A change that disabled two scorers was
called in force, and 97 to 99% of answers went on running them.

**Cause.** A host takes no version up to its own, and a matcher took any host with a higher number for up to date. Only routers could be named as
ahead.

**Fix.** A matcher that is in touch with most coordinators reports a host whose version has been above its own for a second, until that host has
another. Status names it, and `--wait` fails. A backup and a restore then raise the version, as for routers. The hosts cannot simply take the lower
version, since theirs must never fall.
A second check found that this named nobody while half of the coordinators were down, and a third that its remedy needed both matchers. So a matcher no longer guesses whether a newer version may be on its way.
It makes a read, which finds every version that was released, and names the host if that is still ahead.

**Tests.** `HostsAheadOfTheStore.*`.
