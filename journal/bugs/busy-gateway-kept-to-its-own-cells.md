# A busy gateway kept to its own cells

**Found by** an independent, model-run check of clients' records.

**How it showed.** In a region of 12 cells whose callers all used one of two gateways, 23% were refused at the hard limit while six cells got nothing.

**Cause.** Each gateway fed a fixed arc of the cells, which suits only gateways that are equally busy. Spares replaced lost cells, never crowded ones.

**Fix.** A gateway whose cells are mostly crowded links to more, and sends them its overflow. It doubles their number while it finds room. In a region
that is full it adds one ever less often, and none where processor time is short.

**Cost.** More links during overload, until ten seconds after it. A sudden surge is still refused for the few tenths of a second that linking takes.

**Test.** `IdleHosts.AGatewayWithAllTheCallersUsesTheOtherGatewaysCells`.
