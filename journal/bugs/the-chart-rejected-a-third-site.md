# The chart rejected the manual's third site

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** Helm refused `matcher.replicas: 0`, which the manual gives for the site that two regions need.
- **Cause.** The schema asked for at least one matcher, and no test rendered such a release.
- **Fix.** A release needs a matcher only if it has gateways or hosts.
- **Tests.** `test_a_third_site_runs_no_routers`, `test_bad_values_are_named`
