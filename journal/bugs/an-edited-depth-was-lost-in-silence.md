# With `--depth-values`, an edited depth was lost in silence

**Found by** an independent, model-run check that followed the manual as a newcomer.

**How it showed.** After 1000 became 1200, every request got the baseline, and nothing said why. A new number for the baseline was taken, and all requests were refused.

**Cause.** Only the host knew its list, and applied it to each request.

**Fix.** The list is part of the host's inventory, as `*=ITEMS` beside `*`, which an older node reads as a scorer that no policy has. So matchers and the planner know which depths a host serves, the host logs what it lacks, and a baseline that no host lists is rejected.

**Tests.** `test_the_depth_goes_in_a_json_field_*`.
