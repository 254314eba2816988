# One request on which the value model threw killed every gateway

**Found by** an independent, model-run check of the design.

**How it showed.** A model called `std::stof` on a payload that was no number. Three of three gateways aborted, as the library sent the request to
each.

**Cause.** Nothing caught a throw from `Estimate` or `Adopt`.

**Fix.** A throw of any type counts as the model's failure, and the request gets mean figures. After a throw from `Adopt`, the model is not asked
until it has adopted a later version.

**Tests.** `OneGateway.AModelThatThrowsLeavesRequestsMeanFigures`.
