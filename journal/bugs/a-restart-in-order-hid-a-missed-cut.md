# A restart in order hid a missed cut

- **Found by** an independent, model-run check of clients' records. A matcher restarted while its zone was cut off. A later cap was called in force, and the fleet spent 1.36 of it.
- **Cause.** The census dropped a matcher that said that it was leaving, but its hosts' assurances let a successor serve without a read.
- **Fix.** A matcher that tells the coordinators that it leaves also voids its assurances.
- **Cost.** If all matchers of a region stop in order, and the coordinators are lost before they return, they wait for a read.
- **Test.** `UnconfirmedCut.IsNotMissedByAMatcherThatRestartsInOrder*`.
