# Trying the other layout repeated a history

- **Found by** an independent, model-run check of the fix for lists of one, before any release had that fix.
- **How it showed.** A two-tower model of `[batch, items]` and `[batch, length]` answered 13 of 400 requests. With a wide history, every request was malformed. A model that flattens its history ranked 60 of 60 wrongly.
- **Cause.** The other layout gave each item a row, and so a copy of the history. That multiplied the work, and a sum over all rows passed for an effect of the list.
- **Fix.** That layout is not tried for a request whose list of its own length it would repeat. All three cases are right again.
- **Cost.** Such requests cannot show that a model's items come first.
- **Test.** `test_a_history_is_not_repeated_to_try_the_other_layout`
