# A burst of requests in a large unit was refused

- **Found by** an independent, model-run check of the hosts' fixes, before release.
- **How it showed.** A caller that stated nanoseconds lost up to 66 of a burst of 100 on a new surface, and 150 requests when the policy changed the baseline's scorer.
- **Cause.** A source was believed whole after 32 statements of an unmeasured baseline, whether or not answers had had time to come, or had come.
- **Fix.** Only requests since its last answer count, and they must span 0.7 s. Until then a statement of over 8 times the policy's figure is planned at that
  figure: at 8 times, the burst still seemed to fill the hosts.
- **Test.** `HostProbes.ATrulyDearBaseline*`, `SharedProbes.*`
