# Only a page view's first request was compared

- **Found by** an independent, model-run check of a fleet that teams share. Each view asked for a banner and then a feed. A change that took two thirds of the feed's worth was promoted.
- **Cause.** A gateway counted each user's first request in 10 s.
- **Fix.** Each request is counted with a chance of one in that user's requests of the 10 s before, so its place in a view does not matter. We rejected a reservoir for each user, which delays every verdict by 10 s, and running corrections of a user's mean, which leave a window of 5 s with totals but no weights.
- **Cost.** A user who suddenly turns busy counts up to 32 times in the first period. Past the 16th request of a new user's view, later ones count less.
- **Test.** `StagedGateway.CountsTheLastRequest*`, `StagedGateway.ABusyUser*`
