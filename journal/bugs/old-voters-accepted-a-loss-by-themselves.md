# Old voters accepted a loss by themselves

- **Found by** a model that read the code.
- **How it showed.** Only in a model. Two voters go back to before the third was revoked, hear of the revocation, and order the recovery that an operator never gave for those folders.
- **Cause.** Two undamaged logs were taken for two current ones.
- **Fix.** A restarted voter that is told of a change of voters marks its folder old. The recovery needs a folder that is confirmed, or vouched for by another voter, and neither may be a copy.
- **Cost.** If a voter is revoked through a server without a vote, and both others lose power within about a second, they wait for an operator.
- **Tests.** `Voters.TwoSnapshotsThatHearOfARevocation*`, `Voters.ACopyIsNoGround*`
