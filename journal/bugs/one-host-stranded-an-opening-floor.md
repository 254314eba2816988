# One host stranded a whole opening floor

- **Found by:** An independent, model-run check of random faults.
- **How it showed:** A matcher and one of 12 hosts died within 5 s of a first cap. Up to 5.5 of its 6 lanes stayed stranded.
- **Cause:** An opening floor let one lane stand for the whole cap, so hosts that moved freed nothing.
- **Fix:** It lets a lane stand for one lane, as a grant does.
- **Cost:** None is known.
- **Test:** `LeaseRules.AnOpeningFloorIsShown*`.
