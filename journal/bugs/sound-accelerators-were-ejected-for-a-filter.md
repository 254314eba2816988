# Sound accelerators were ejected for a filter

- **Found by** an independent, model-run check of health for each product, before that was released.
- **How it showed.** A heavy scorer rightly dropped every item for one user in five. Its two accelerators were ejected for that product, and 83% of its users lost the deep depth.
- **Cause.** A product's records compared hosts of all pools, and processors that lacked the scorer never gave an empty list. Their shallower answers then passed for proof.
- **Fix.** A host is compared within its pool, where that has others. An empty list is disproved only by an answer that ran the same scorers.
- **Test.** `SoundModel.ThatFilters*`
