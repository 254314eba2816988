# A flood shut out a product of another matcher

- **Found by** an independent, model-run check of callers' records under a cap. With no fault, a nearly worthless flood got 60 to 70% of a small product refused, whose requests were worth 1,000 times as much.
- **Cause.** The planner divided a region's short budget among its matchers by their needs. So a flood at one of them scaled down the other.
- **Fix.** Needs that do not fit get equal parts, as they do within a matcher. A modest matcher's headroom grows with the shortage, so a need that only just fails to fit moves no budget at once.
- **Cost.** That headroom is partly idle. In five simulated floods the small product's refusals fell from between 0 and 307 of 1,800 to none, and the fleet answered 10 to 19% fewer requests.
- **What is left.** The planner does not know the requests' values here. If both matchers need more than an equal part, the dearer product gets no more than the cheaper.
- **A wrong guess.** Our first tests passed without the fix, since a region with under 32 hosts has one shard, and larger pools spread over both.
- **Test.** `CheapRequests.TakeNoBudgetFromAProductAtAnotherMatcher`
