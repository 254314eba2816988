# A call that waited through a change of depths was read past its end

**Found by** an independent, model-run check of the design.

**How it showed.** Under AddressSanitizer a gateway stopped in `SegmentOf`, when depths were added while calls waited for a cell.

**Cause.** The call was routed by the new catalog, with the lists of the old. Likewise pressure, counts of routes, the state of returning regions and
a call's own region kept their positions when regions were reordered.

**Fix.** A call is carried over by name before each attempt, and what is kept by region moves with its region (`gateway/region_moves.h`).

**Tests.** `OneGateway.ACallThatWaitsThrough*`, `OneGateway.PressureAndRefusalsKeepToTheirRegion*`.
