# Heirs and guests lent a share twice

**Found by** the fleet of `tests/budget`, on 6,000 new seeds of `RandomSplits`, and on a variant with more islands, one-way cuts, delays and changes of cap. All figures are simulated.

| subleases, over the cap | cause | fix | test |
| --- | --- | --- | --- |
| 1.07, for seconds | A matcher with guests lent its floor and theirs, though its own heir was lending a part of the first. | What its heirs may lend comes off that sum. | Seed 101447 of `*NoHeirLends*` |
| 1.12, for seconds | A new planner took a floor for lent, and stored it for a silent matcher. That one had missed the cap, and took the stored figure as its opening floor. | The region's stored floors stay as they are until all counts fit. | `LeaseRules.SuchAFloor*` |
| 1.02 | A matcher forgot a host, and the planner freed its spread at once. The others' parts and subleases still rested on it. | Parts are worked out after hosts are forgotten, and a holding's spread covers the running subleases. | `LeaseRules.AHostThatLeavesFrees*` |
| 1.05 | An heir forgot the sessions of silent guests, so the planner freed what they had brought. They returned, and were lent it. | A guest's session stays until the guest is dismissed. | `Guests.AreShown*` |
| 1.06, for a sublease | A lodger became a guest, and was lent its part while the other lodgers still had that. | The guests' part waits for those subleases. | `Guests.Wait*` |

**Cost.** A matcher that has both guests and silent hosts lends less until a planner answers.

**Left.** After these fixes, one of 20,000 new seeds of the variant had subleases of 1.03 for a moment, and no second over 1.043. It was not traced.
One of 9,000 further seeds, which failed before too, has 1.02 (`KnownBugOfLentFloors.*`). A restarted matcher leaves its floor unspent for a silent heir, which holds that floor in its own name.
The revocation of the wills frees the first before the second has lowered its subleases.

`model/heirs.pml` still has neither guests nor subleases.
