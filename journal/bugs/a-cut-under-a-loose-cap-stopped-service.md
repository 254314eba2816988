# A cut under a far looser cap stopped service

- **Found by:** An independent, model-run check of leases.
- **How it showed:** With a budget of 500 lanes and 8 hosts, each cut to 4 lanes refused about half a second of traffic.
- **Cause:** Leases were shares of the loose figure, and the cut scaled them to 0.06 lanes until the next grant.
- **Fix:** `Giver::Stretch` enlarges shares until the live hosts' lanes stand for 80% of what is free. Shares that summed to 1 would let one dead matcher strand a loose cap whole.
- **Cost:** A silent matcher counts for a larger share of a loose cap.
- **Test:** `Apportioned.ACutFromAFarLooserCap*`.
