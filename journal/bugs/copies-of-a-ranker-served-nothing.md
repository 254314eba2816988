# Copies of a Python ranker behind a proxy served nothing

- **Found by** an independent, model-run review of the fix for [mixed models](a-new-ranker-mixed-two-models.md), before its release.
- **How it showed.** With two copies behind nginx, 300 of 300 requests failed.
- **Cause.** Each process drew a random identity. A lane's `Describe` and its stream reached different copies, so the host dropped every response.
- **Fix.** The identity is [a digest](../which-ranker.md) of the scorers' code and weights, or of a `version` that the user states.
- **Cost.** A ranker hashes its weights at its start. Copies of a model that the digest cannot see into need a `version`.
- **Tests.** `test_only_copies_of_a_ranker_share_an_identity`, `test_a_ranker_whose_weights_may_be_out_of_sight*`, `test_copies_of_a_module_in_other_processes*`
