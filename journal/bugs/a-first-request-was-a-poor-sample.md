# A first request was a poor sample

- **Found by** an independent, model-run check of the models. No release had it.
- **How it showed.** In four ways, for a model that takes no made-up items and has no `sample`:
  1. With a bare squeeze or a top k, every request was malformed.
  2. With a table of 50 positions, a first history of 20 made all later ranks wrong.
  3. With seven inputs from the context, the first request kept its host busy, and others were refused.
  4. With a user of `[batch, 3]` that the model flattens, every request was malformed.
- **Cause.** The first item had to run alone, and then in lists of three and two. A trial's history was the sample three times over, and failed for its length.
  Each set of inputs was tried, though the names said that all have the items' dimension. And no trial ran unless one with a repeated context had passed.
- **Fix.** The item runs alone only to explain a failure, and trials also use 13 items and the request's own number. A sample of three entries or more is not repeated.
  Names settle the lengths if the output has no open second dimension. They also stand if a repeated context fails, and one row of it runs.
- **Cost.** A model that does not name its dimensions alike still has its first request wait for up to 255 sets of inputs. A `sample` moves that to the load.
  With eight such inputs, one run on a busy machine had 33 of 200 requests refused. `KnownBugOfLayouts.AFirstRequest*` shows the trials.
- **Tests.** `test_may_take_no_short_list`, `test_may_limit_the_length_of_its_history`, `test_gets_a_named_user_once*`, `Layouts.NoRequestWaits*`
