# A handoff ran an excluded scorer, and lost warnings

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** A request without a feature got only its baseline. Requests that lost a second host's model, or an item, had no warning.
- **Cause.** Sold heads were added after the exclusions. A warning travelled only with a concluded ranking.
- **Fix.** No head is sold that leads only to excluded depths. A ranking is asked for its warning at each reply, and a second host's refusal carries it.
- **Cost.** One more field in a reply.
- **Test.** `FirstLeg.SellsNoHeadThatNeeds*`, `test_the_second_hosts_warning_comes_with_the_first_hosts_answer`
