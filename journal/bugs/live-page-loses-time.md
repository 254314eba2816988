# The live page lost time, and looked well while stale

**Found by** a model-run check of the live page in a browser.

**How it showed.** After a pause of the coordinator, a change from 27 s ago was drawn 6 s ago. During it, "in force everywhere" stayed green and
the notice of a pin went.

**Cause.** Samples carried no time, and a failed poll replaced the notices and left the header.

**Fix.** Samples are placed by the coordinator's clock, with gaps. A stale page keeps its notices, and gives its age in the header.

**Test.** `test_the_live_page_keeps_time_through_a_pause_of_its_coordinator`.
