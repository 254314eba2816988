# Dead gateways and coordinators left the laggards

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** After ten minutes, or a restart of any coordinator, status said "Laggards none", and `TariffLaggards` could never fire.

**Cause.** Only nodes that the process had lately heard were listed.

**Fix.** Status starts from the stored count of gateways, and from `peers`.

**Test.** `Unheard.DeadGatewaysAndCoordinatorsStayAmongTheLaggards`.
