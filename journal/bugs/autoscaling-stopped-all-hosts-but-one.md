# Turning on autoscaling stopped all hosts but one

**Found by** an independent, model-run check of Tariff beside other software.

**How it showed.** A class of six fell to one host for about 15 s, and about 460 requests were refused.

**Cause.** The Deployment no longer stated `replicas`, and Kubernetes sets a field that is dropped to its default.

**Fix.** Such a Deployment goes on stating the count that it has in the cluster. Under server-side apply it stops once the autoscaler owns the field. Stating `minReplicas` would have
taken hosts away at every later upgrade. The same case now keeps six hosts, and answered 1,767 of 1,767 requests. The chart also wrote a million in `args` as `1e+06`, and now writes it out.

**Cost.** None under `helm upgrade`. `helm template` cannot read the count, and `helm rollback` goes back to the count that its revision stated.

**Tests.** `test_no_upgrade_takes_hosts_from_an_autoscaled_class`, `test_large_numbers_reach_the_command_line_whole`.
