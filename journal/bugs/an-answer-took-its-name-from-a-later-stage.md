# An answer took its depth's name from a later staged change

- **Found by** an independent, model-run check of the record.
- **How it showed.** A staged change was aborted and another begun while requests ran. The second gave their stages another name. 13 to 18 of 40 answers ran 800 items, and named a depth that has 100 under the version that they stated.
- **Cause.** The host left a name unmarked if both sides shared it, and the gateway translated unmarked names by its own staged change.
- **Fix.** The host marks every name that it gives a staged user, and routers only take the mark off. They no longer need a policy for that. A host of 0.6.0 leaves a name unmarked only if it is the user's own already, so its answers are right too.
- **Test.** `ArmsAtAHost.ANameThatBothSidesShareIsMarkedToo`, and `StagedGateway.PassesOnTheName*`, which replaces a test of hosts that marked nothing
