# A harmless redefinition was rolled back

- **Found by** an independent, model-run check of staged changes. A stage went from 20 items to 19, with the same outcomes. It was rolled back for its worth if the model was frozen, or outcomes came 15 s late. Release 0.4.0 does the same.
- **Cause.** The staged definition started from its stated quality, while the one in force had a learned gain. So the verdict compared the policy's guess with the model.
- **Fix.** If only the numbers of items differ, it starts from the learned gain of the one in force, plus the difference of their stated qualities. An `apply` of the same change also keeps the learned gain.
- **Cost.** Fewer items at the same stated quality now look as good until outcomes say otherwise, as they do with no learned model.
- **Not changed.** A definition with other scorers starts from its stated quality, since [nothing learned applies to it](a-depth-kept-the-gain-of-its-name.md).
- **Test.** `StagedDefinition.StartsFromWhatWasLearned*`
