# An ended stage locked the policy for an earlier release

- **Found by** an independent, model-run check of upgrades. A fleet went back to 0.4.0 after one staged change had ended. `policy show`, `apply` and `rollback` then exited with 3, for good.
- **Cause.** The policy keeps a stage's last figures, and those now included the net worth. Commands of 0.4.0 refuse a policy that has any field which they do not know, and no command removes those figures.
- **Fix.** The net worth is not stored. If it ended the change, the stored cause still states it.
- **Cost.** `tariff stage status` shows that figure only while the change is under way.
- **The same elsewhere.** The policy has two other new fields. They stand for a kept drain and for a cap at or above the host budget, which an old file must not drop unseen.
- **Test.** `Commands.AnEndedStageStoresNoFigure*`
