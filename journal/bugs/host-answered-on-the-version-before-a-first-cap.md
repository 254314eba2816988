# A host that had missed a first cap answered on its old version

- **Found by** random faults in the simulator.
- **How it showed.** Hosts that were isolated for 7 s over a first cut gave 5 answers on the version before it.
- **Cause.** Only a host's own matcher sends it a first cap, and a returning host has yet to say whose it is. The version then waited for the next beat, behind the first work.
- **Fix.** A matcher sends the last change on each beat of a host that lacks it, and keeps a host off its roster until it has.
- **Test.** `Membership.AHostThatWasCutOffOverAFirstCutAnswersNothingOnItsOldVersion`.
