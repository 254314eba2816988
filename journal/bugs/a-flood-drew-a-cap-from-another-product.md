# A flood drew a cap from another product

- **Found by** an independent, model-run check of caps on real processes. Requests that the ranker rejected, that had no time, were over their share or were nearly worthless got 44 to 51% of another product refused. A rejected flood also took a far region from 6.9 lanes to 2.3.
- **Cause.** A product's need counted every arrival, and needs that did not fit were all scaled alike. A matcher's own need counted each baseline that it sent, whether or not that ran.
- **Fix.** The books, which already take such requests out of the planner's demand, now keep the needs too. Where the needs still do not fit, a cap goes to the requests above one level of value, whatever their product. A short request that merely met a queue stays counted, or a starved pool of a short product would stay starved.
- **Wrong guesses.** A second check broke our first version three times. A valuable flood over its share shut a modest product out; now a product that an equal part would serve keeps that. It went by needs' peaks, so at 87% of the cap a cheaper product had 74% refused; it now goes by their means. And it took only very short requests for hopeless, so valuable ones with 190 ms for a baseline of 200 shut another product out; now no request counts that an idle host could not serve in time.
- **Cost.** In such an overload the valuable product keeps its headroom, so up to 23% of its part is idle while the cheap one is refused.
- **Between matchers** the same flood was [a second bug](a-flood-shut-out-another-matchers-product.md).
- **Test.** `UnrunRequests.TakeNoOtherProductsBudget`, `*LeaveLittleOfACapIdle`, `CheapRequests.*` and `Crews.GoToTheMostValuable*`.
