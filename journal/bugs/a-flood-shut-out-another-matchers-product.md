# A flood shut out a product of another matcher

- **Found by** an independent, model-run check of callers' records under a cap. With no fault, a nearly worthless flood got 60 to 70% of a small product refused, whose requests were worth 1,000 times as much.
- **Cause.** The planner divided a region's short budget among its matchers by their needs. So a flood at one of them scaled down the other.
- **Fix.** Half of a short budget goes in equal parts, as far as needs and their headroom reach, and the rest by need. In five simulated floods the small product's refusals fell from between 0 and 307 of 1,800 to between 0 and 16.
- **Cost.** The fleet answered from 3% fewer to 2% more requests in those floods.
- **What lost.** With all of it in equal parts, the small product had none refused, but the fleet answered 10 to 19% fewer. A second check then found the reverse case on real processes:
  a valuable product that needed 2.8 of 4 lanes had 33% refused beside a worthless one, for 10 to 16% before. It now has 5% (one run).
- **What is left.** The planner does not know the requests' values here. So products at different matchers are refused alike, whatever their worth.
- **A wrong guess.** Our first tests passed without the fix, since a region with under 32 hosts has one shard, and larger pools spread over both.
- **Test.** `CheapRequests.TakeNoBudgetFromAProductAtAnotherMatcher`, `KnownBugOfCheapRequests.*`
