# A staged change that gave errors was promoted

- **Found by** an independent, model-run check of a fleet that teams share. A new name for the baseline gave half of its users' requests an error, and the change was promoted with 0% of refusals shown.
- **Cause.** A request was enrolled at the end of its estimate, so any that failed or was shed before that counted for neither side.
- **Fix.** The side and the enrolment are drawn as the request arrives, and every final response counts. The rule on both sides' refusals leaves errors out, since callers' standing errors otherwise rolled harmless changes back. The library now knows a staged deadline and can refuse by it, so it reports whose requests those were.
- **Cost.** A ping can carry up to 1,000 such users.
- **Test.** `StagedGateway.CountsAnError*`, `StagedGateway.PublishesItsDraw*`
