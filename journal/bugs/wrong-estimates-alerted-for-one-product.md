# TariffEstimatesOff covered only the product `default`

- **Found by** a model-run reading of the code.
- **How it showed.** With several products, another one's wrong costs or gains raised no alert.
- **Cause.** The gauge came from the part of the status that describes one product.
- **Fix.** `tariff_product_estimate_ratio` has every product's figures, and the alert names the product.
- **Cost.** Two more series for each scorer of each product.
- **Test.** `deploy/alerts_test.yml`
