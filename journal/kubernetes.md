# Kubernetes

**The problem.** Nothing in 0.3.0 could be probed without a certificate, a node that was process 1 ignored `SIGTERM` until it had started, and the store had to be Tariff's own.

## Choices

All but the tests' were made on paper.

| choice | instead of | why |
| --- | --- | --- |
| Probes have a port of their own. | two open paths on `--http` | A kubelet has no certificate, so the whole port would have to take strangers, and each page would need its own check. |
| A node's `/live` is answered by its event loop. | a thread | A stuck loop is the fault that a restart mends. A store member uses a thread, since founding from a large database rightly blocks its loop. |
| Matchers are a Deployment, known by address. | a StatefulSet, known by name | A name server caches a missing name for seconds, so a matcher would be ready while nobody could reach it, and a roll could take all of them out. The cost is that a successor does not inherit a floor by name. |
| `store.new` is off unless it is set. | `.Release.IsInstall` | That is always true under `helm template`, so tools that render charts would leave it on for good. |
| Hosts scale on the price of their class. | processor use, or queues | Both are held constant by the prices. Under a cap the price is high and new hosts add nothing, so the series is then absent. |
| A shared etcd is polled twice a second. | a watch | Our client takes 1.5 s of silence on a watch for a dead member. Our own members report progress twice a second, and stock etcd every ten minutes. |
| The prefix is added in the member pool. | in the schema | The schema is shared with the guards, which read etcd's files and never see a prefix. |
| The test runs the real controller manager. | starting what `helm template` prints | Only then do readiness, surge and termination drive a roll as they would in a cluster. It takes about a minute. |

## Wrong guesses

- **That pods could have loopback addresses in the test.** The chart passed there, and would have failed on any cluster: listeners refuse plaintext beyond loopback, so no probe port could have opened.
  A second test that listened on 0.0.0.0 showed it. Pods now get other addresses.
- **That a shared etcd needed only a prefix.** Guards also trim the history, which coordinators now do when there are none.

## What remains

- The kernel drops a `SIGTERM` that reaches process 1 before `main`, while libraries load. Any program has that gap.
- The image has never been built, and no container has run.
- The autoscaler's steps of 20% up and 10% down are guesses. Its loop has not been run.
