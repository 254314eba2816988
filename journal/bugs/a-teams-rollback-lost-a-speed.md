# A team's rollback did not bring back a class's speed

- **Found by** a model-run reading of the code.
- **How it showed.** After a team dropped a scorer and rolled that back, every class was taken to run it at speed 1.
- **Cause.** Classes lose their speeds for a scorer that no product has, and a team may not edit classes.
- **Fix.** The rollback states those speeds in the scorer's own `speed`.
- **Cost.** The table differs in form from the earlier one.
- **Test.** `Commands.ATeamsRollbackBringsBack*`
