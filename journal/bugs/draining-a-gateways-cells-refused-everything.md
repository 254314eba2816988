# Draining all of a gateway's cells refused everything

**Found by** an independent, model-run check of clients' records.

**How it showed.** Draining six of twelve cells made one gateway refuse every request for 1.3 s, in a nearly idle region.

**Cause.** A drained cell was replaced as a silent one is, after 1.2 s. The spare might be drained too.

**Fix.** A cell that the policy drains, whole or host by host, is replaced with that very version, and is nobody's spare. A gateway with no cell left
also gives up at once those that say they take no work.

**Test.** `IdleHosts.DrainingAllOfAGatewaysCellsRefusesNothing`.
