# A hung call that named no version took both lanes

**How it showed.** `test_an_optional_model_whose_calls_hang*` failed with `NO_TIME` in 4 of 24 runs under load, and about as often on 0.5.0. An optional model's hang cost a baseline.

**Cause.** Now and then a host calls a model server without naming a version, to notice a new one. If such a call timed out, the model was not taken out of service, as it is after any other timeout. More calls then went to the hung server, and held the host's lanes.

**A wrong guess.** We first stopped only the repeat of that call after its due time. That made it worse, 23 of 48 runs, since the repeat's own timeout was what had taken the model out.

**Fix.** Every timeout takes the model out until it has passed a check. The test then passed 48 of 48 runs under load.
