# Building, packaging and CI

## Installing what is missing

`make` must work on a bare Debian 12, and without root afterwards. `tools/install-packages` asks dpkg what is
missing, and only then calls sudo. Debian starts and enables etcd when it is installed, which someone trying the
demo does not want. A temporary `policy-rc.d` stops the start, but not the enabling, so the script also disables
the services of the packages that it added, and of no others. In a root made by `debootstrap --variant=minbase`,
`make everything` went from nothing to all programs and tests in 25 processor-minutes, and left etcd disabled.

For the same reason the package only suggests etcd-server. As a dependency, or even a recommendation, it would
start an etcd on each of 30,000 hosts.

## CPack or debhelper

debhelper gives a source package and tidy maintainer scripts, but builds the tree again with its own flags, which
is one more full build in CI. CPack packs the programs that were just tested, in seconds, and still derives the
dependencies from them. The cost is that lintian misses a Debian changelog and manual pages.

## Keys and users

One `tariff` user that can read `/etc/tariff/certs` would let a host's ranker process read a coordinator's key on
a shared machine. Each unit has `DynamicUser` instead, and `LoadCredential` for exactly its own files. That needs
no user to be created, and the keys stay root's.

A store member may make an empty store only once. A setting in a file would be forgotten there, so the unit takes
the flag from systemd's own environment, which does not survive a reboot.

The install test has no systemd. It does what systemd would with each unit's command and credentials, and leaves the
sandboxing options to `systemd-analyze`. So we also followed `docs/deployment.md` by hand, at 05a6ae1, in three `systemd-nspawn`
containers of Debian 12. All five units served inside their sandboxes, came back from a restart and from SIGKILL, and were
stopped by a purge. Nothing needed changing.

## Sanitizers

Debian's gRPC, Protocol Buffers and Abseil are not instrumented. Building them would take longer than the rest of
CI, so the sanitizers are told to ignore container annotations and accesses inside those libraries. A race that
lies wholly within one of them would go unseen. Stages run one after another, because tests of real processes
fail when a build takes their cores.

## A failure that left no name

CI once failed in the end-to-end tests, and only the end of its log was kept. `.ci/run` now repeats a failed stage's cause there. About a hundred reruns, many on busy cores, found three faults that could have done it.
The demo wrote its description a few milliseconds before its settings. A test read the live page before the gateways had reported. And a [ranker that stalled](sluggish-regions.md#rankers-that-stall) cost answers.
We do not know which it was.
