#include <gtest/gtest.h>

#include <array>

#include "tariff/cost/pace.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

// Three of four requests are warm, and then cost `warm_share` of twice their estimate.
Pace After(int calls, int requests_a_call, float warm_share) {
  wire::Policy policy;
  policy.add_scorers()->set_name("only");
  policy.mutable_scorers(0)->set_item_cost_us(10);
  policy.add_depths()->add_stages()->set_scorer("only");
  Pace pace(requests_a_call > 1);
  pace.Adopt({}, Catalog(policy), std::array{1.F});
  Random random(3);
  for (int call = 0; call < calls; ++call) {
    Pace::Observation seen{.took = FromMillis(requests_a_call > 1 ? 1 : 0), .requests = requests_a_call};
    for (int request = 0; request < requests_a_call; ++request) {
      const Compute estimate{static_cast<float>(1 + 4 * random.Uniform())};
      const bool warm = call > 20 && random.Uniform() < 0.75;
      seen.returned = seen.asked += estimate;
      if (warm) seen.warm += estimate;
      seen.took += FromMillis(2 * estimate.amount * (warm ? warm_share : 1) * (0.8 + 0.4 * random.Uniform()));
    }
    pace.Observe(Time(FromMillis(20) * call), 0, seen);
  }
  return pace;
}

TEST(WarmCost, IsMeasuredApartFromTheColdPaceAlsoInSharedCalls) {
  for (const int requests : {1, 4}) {
    for (const float share : {0.1F, 0.5F, 1.F}) {
      const Pace pace = After(2000, requests, share);
      EXPECT_NEAR(pace.Warm(0).share(), share, 0.05) << requests;
      EXPECT_NEAR(pace.Of(0), 2, 0.15) << requests << ' ' << share;
    }
  }
}

}  // namespace
}  // namespace tariff
