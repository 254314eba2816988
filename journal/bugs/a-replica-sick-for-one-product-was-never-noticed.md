# A replica that was sick for one product was never noticed

- **Found by** an independent, model-run check of many products.
- **How it showed.** One of four hosts gave empty lists or errors for a product with 2% of the traffic. A minute later, a ninth of that product's callers still got them, and status said `SERVING`.
- **Cause.** Faults were counted among a host's last 64 replies of all products, which never held the three that make a suspect.
- **Fix.** The matcher also keeps that record for each product on each host, from the product's first fault on. It counts replies and not time, so it works at any rate. Such an ejection keeps only that product from the host, and status names it.
- **What is left.** The first two or three faults reach callers, since nothing yet tells them from bad requests.
- **Test.** `BrokenModelOfARareProduct.*`
