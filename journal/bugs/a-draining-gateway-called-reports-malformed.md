# A draining gateway called reports malformed

- **Found by** an independent, model-run check of clients and connectors. In a fleet without a product `default`, 101 of 101 sound reports got an error, so their caller dropped them.
- **Cause.** A report that came too late for the gateway to take fell through to the lookup of a request's product.
- **Fix.** It is refused with `DRAINING`, which tells its caller to send it elsewhere.
- **Cost.** None.
- **Test.** `OneGateway.ThatDrainsRefusesAReport*`.
