# One broken model stopped a host's other products

- **Found by** an independent, model-run check of many products.
- **How it showed.** One product's model failed, or said that it was busy, on the only host of another product. 160 of 168 requests for the sound product went unanswered.
- **Cause.** Each failure that another host then served set the whole host aside, for up to a second. Under a cap it also lost its share to hosts that lacked the other product.
- **Fix.** A host that holds other products is set aside only for the one that failed, and is still that product's last way. A late host goes as a whole, unless another product has at most two usable hosts. It loses its share only if sound hosts hold all its products. [The decision](../sick-replicas.md#health-for-each-product) has the options.
- **A second try.** A tester broke one product on each host of a pool of two. The busier product's faults still ejected its host as a whole, which was the other product's only sound one. So that needs 10 s without a sound reply for any other product.
- **Test.** `BrokenModel.*`, `BrokenModelOfABusyProduct.*`
