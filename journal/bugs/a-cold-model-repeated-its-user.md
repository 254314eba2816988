# A cold model repeated its user

- **Found by** an independent, model-run check of the latest fixes. No release had it in this form.
- **How it showed.** A model that takes no made-up items, with a user of `[batch, 4]` and a history of `[batch, length]`, failed every request or gave wrong ranks.
- **Cause.** The first request's trials found that both come once, but only the history was refitted. And they found it only for a first history of one or three entries,
  since a trial lays the history sideways beside three rows of the user.
- **Fix.** An input whose batch comes first is refitted too. In a trial, a user has as many rows as such a history.
- **Cost.** None was measured.
- **Test.** `test_gets_a_user_once_beside_its_history`
