# A region of 0.3.0 ranked a new product as `default`

- **Found by** our own reading of the upgrade. An independent, model-run check of the policy's history then showed it on real processes.
- **How it showed.** With the coordinators and one region upgraded, `ads` was added. The other region answered 104 of 104 requests for it at depths of `default`.
- **Cause.** 0.3.0 passes over a request's product, and takes no version from a later coordinator. The changelog only asked operators to wait.
- **Fix.** The census lists the old matchers from the migration on. A change that adds a product is rejected, with `--force` too, while one of them is neither heard nor retired.
- **Cost.** A matcher that an old policy lists, and that never runs again, must be retired before the first product is added.
- **What is left.** An old gateway answers a request for a product that does not exist, where a new one gives an error. Only its upgrade ends that.
- **A wrong guess.** We first took a census row without a version for an old one. But retiring one cell gives its region's row a version, which would have hidden the other cells.
- **Test.** `FormerMatchers.*`, `test_no_product_is_added_while_a_cell_would_rank_it_as_default`
