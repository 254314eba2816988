# A short list was forecast by its first call

- **Found by** running the tests of model servers ten times on a busy machine.
- **How it showed.** Eight callers with lists of 3 items, in a stage of 5,000 and at a deadline of 2 s, met a refusal in four runs of ten.
- **Cause.** The host split the stage into calls of 200, 4,096 and 704 items. The first held the whole list, and its time was taken for that of every 200 items to come.
- **Fix.** A ranking may state its list's `Length`. The call that reaches the end takes the rest of the stage with it.
- **A wrong turn.** We also offered the scheduler only the items that exist, each at its share of the stage's cost, to fill shared calls better. It then began with one of the
  three, multiplied that one's time by 5,000, and refused in six runs of twelve.
- **What remains.** A request is still planned at the mean cost over lists of all lengths, since routers do not read its candidates. It also takes a full list's places in a shared call.
- **Test.** `SharedCalls.NoneIsSpentOnItemsPastAListOfKnownLength`, `test_lanes_take_turns_at_a_server`
