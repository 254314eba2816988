# A restarted matcher admitted nobody

**Found by** `dark_restarts` without cells, in the simulator.

**How it showed.** While hosts went back to a matcher that had restarted, their region's spend fell to a quarter of its cap.

**Cause.** A young matcher frees no floor, since its predecessor's escrows may run. But the stored floor had been lowered when its hosts left, and nobody is admitted to a floor that is not stored.

**Fix.** Only a session that the planner counts can have an escrow. With none, a young matcher's word is taken.

**Still open.** If a dead host's session is still counted, admissions wait for the next write of the floors, or for 5 s.

**Tests.** `Subleases.HostsThatGoBack*`, `LeaseRules.ASuccessorWhoseHostsHaveAllLeft*`.
