# A promoted depth took the old definition's gain

**Found by** an independent, model-run check of staged changes.

**How it showed.** The fleet had learned that `deep` harms, and a staged change gave it a good scorer. After the promotion about 1% of requests got it for 10 s, or none for good if the model was frozen.

**Cause.** A model follows depths by name. The staged `deep~new` became `deep`, and so took what was learned of the old one.

**Fix.** A model names a staged redefinition with its stages, and a depth takes such an output before one of its bare name. That needs no record of how the change ended, which the next staged change would overwrite.

**Cost.** During an upgrade, gateways of the earlier release use the stated gain for a staged redefinition. A redefinition that no fit has seen, as under a model that was frozen beforehand, still takes the gain of its name.

**Tests.** `StagedDefinition.KeepsItsOwnGainIfPromotedAndLeavesItToNoOther`.
