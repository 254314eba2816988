# A very small `item_cost_us` in the policy ended all depth

**Found by** an independent, model-run check of the system under stress.

**How it showed.** An idle fleet served only baselines, even under a pin.

**Cause.** The policy allows costs that work may not carry. Matchers and hosts took such work for nonsense, and dropped its estimate and its fixed
depth.

**Fix.** They bring a positive cost within the bounds, and keep the rest.

**Tests.** `OneGateway.ACostBeyondTheBounds*`.
