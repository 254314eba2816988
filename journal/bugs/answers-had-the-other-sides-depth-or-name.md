# Answers had the other side's depth or name

- **Found by** an independent, model-run check of clients and connectors. Pinned users outside a staged change fell back to its depth. Answers in flight at its end named a depth that was not run. After a gateway's pause, a request without a user stated one side and held the other's ranking.
- **Cause.** Only gateways knew of sides. They kept a request to its side by its gains, which a pin ignores. They renamed a depth by their own version, and not the host's. Each drew anew for a copy, though copies share a run.
- **Fix.** The host keeps a job to its side's depths, and names the depth itself. A request without a user is drawn by its `copy_key`, and copies on different sides share no run.
- **Cost.** A copy that changes region during the second step can run twice.
- **Test.** `ArmsAtAHost.*`, `StagedGateway.PublishesItsDraw*`
