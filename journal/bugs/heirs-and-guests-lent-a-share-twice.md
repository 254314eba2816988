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

**Left.** After these fixes, one of 20,000 new seeds of the variant had subleases of 1.03 for a moment, and no second over 1.043. It was not traced, and neither the seed nor the variant was kept. After the namesakes' and the planner's later changes, 9,153 new seeds of `RandomSplits` itself showed none.

**Mended later.** One of 9,000 further seeds had 1.02 for 20 ms. A restarted matcher left its floor unspent for a silent heir, which held that floor in its own name.
The revocation of the wills freed the first before the second had lowered its subleases. While live matchers count for more than the cap, the planner now reports a revocation 1.2 s later.
The test is `LentFloors.*`, and 3,000 new seeds then passed. Waiting until the counts fit was rejected on paper: each of the two floors stays counted until its own wills are revoked, so neither would ever fall.

`model/heirs.pml` still has neither guests nor subleases.
