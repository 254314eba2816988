# With small runs, a history was repeated for each item

- **Found by** an independent, model-run check of the models.
- **How it showed.** With `batch_items = 8`, a history of one id was summed eight times, and any longer one was malformed.
- **Cause.** The trials that find an input's own length took 13 items, and all failed. A model that limits its lists, or rejects made-up values, failed them too.
- **Fix.** They ignore `batch_items`, and take three items if the model takes no 13. If it takes none, the names of its dimensions decide.
- **Cost.** Up to four more runs at the load.
- **What is left.** A model that takes no made-up items and names no dimensions needed [a fix of its own](a-cold-model-had-its-history-repeated.md).
- **Tests.** `test_a_history_is_not_repeated*`, `TestAModelThatTakesNoMadeUpItems`
