# The wait for a product's removal never ended

**Found by** an independent, model-run check on real processes. No release had it.

**How it showed.** `tariff product remove NAME --wait` stored the change, waited for 30 s and exited with 6.

**Cause.** It asked for the status of the product that it had just removed, which is an error.

**Fix.** Only a wait for a model names its product.

**Test.** `test_status_counts_each_product_and_names_one_that_no_host_holds`.
