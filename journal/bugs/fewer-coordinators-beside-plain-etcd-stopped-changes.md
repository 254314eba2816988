# Fewer coordinators beside plain etcd stopped all changes

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** With `store.prefix`, an upgrade from 5 coordinators to 3, or from 3 to 2, left none with a vote. Changes exited with 4, and new hosts never served.
- **Cause.** Kubernetes deletes the surplus pods at once, and then restarts the rest for the new `--peers`. Beside plain etcd one that restarts needs a majority of the *others*, which was gone.
- **Fix.** If only a bare majority would stay, the chart rolls out the new list but keeps every pod. The same upgrade deletes the surplus ones once that rollout has ended.
  To refuse the step lost, since no smaller one leads from 4 to 3. The manual's advice for machines had the same mistake.
- **Cost.** A second upgrade, which Helm's notes ask for. Until then the surplus pods run without a vote.
- **What is left.** The chart cannot see the votes, so it gives the last pod 10 s to hear the others. The notes say to wait for the logs.
- **Test.** `test_beside_plain_etcd_coordinators_go_only_once_the_rest_can_restart_without_them`
