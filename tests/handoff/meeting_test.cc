// The two hosts of a handoff find each other in a region with many matchers.
#include "absl/strings/substitute.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// Only three hosts have the heavy models of `clips`. The name of their class decides which shard they rank
// first.
double ShareWith(const char* hosts, const char* classes, const char* rare) {
  const std::string fleet = absl::Substitute(R"(
      handoffs = true
      cell_hosts = 20
      products.feed = { salt = 1, without = ["large", "rerank"] }
      products.clips = { salt = 2 }
      surfaces.feed = { product = "feed", share = 0.8, value_median = 0.2, value_sigma = 0.9 }
      surfaces.clips = { product = "clips", share = 0.2, value_median = 2, value_sigma = 0.9 }
      $1
      classes.$2 = { speed = { light = 0, medium = 3, large = 4, rerank = 4 }, products = ["clips"] }
      regions.east = { hosts = { $0, $2 = 3 }, rate = 1000 })",
                                             hosts, classes, rare);
  Scenario scenario = Script(10s, fleet);
  scenario.warmup = 7s;
  Trial trial(scenario);
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  return trial.Figure("share_of_optimum");
}

class SmallPools : public ::testing::TestWithParam<const char*> {};

TEST_P(SmallPools, MeetAtOneMatcher) {
  constexpr const char* kClasses = R"(
      classes.common = { speed = { light = 1, medium = 1, large = 0, rerank = 0 }, products = ["feed"] }
      classes.front = { speed = { light = 1, medium = 1, large = 0, rerank = 0 }, products = ["clips"] })";
  EXPECT_GT(ShareWith("common = 90, front = 4", kClasses, GetParam()), 0.97) << "apart, they get 0.76";
}

TEST_P(SmallPools, DrawTheirProductsRequestsToTheirMatcher) {
  constexpr const char* kClasses =
      "classes.common = { speed = { light = 1, medium = 1, large = 0, rerank = 0 } }";
  EXPECT_GT(ShareWith("common = 94", kClasses, GetParam()), 0.97) << "requests that are spread get 0.83";
}

INSTANTIATE_TEST_SUITE_P(, SmallPools, ::testing::Values("gpu", "card"));

// Eight products have six accelerators each, and share the processors of a region with six matchers.
Scenario EightProducts(Duration duration, const char* events) {
  std::string fleet = R"(
      handoffs = true
      zipf = 0
      cell_hosts = 48
      classes.common = { lanes = 2, speed = { light = 0.7, medium = 0.7, large = 0, rerank = 0 } }
      regions.east.rate = 2400
      regions.east.hosts.common = 96)";
  for (int product = 0; product < 8; ++product) {
    absl::SubstituteAndAppend(&fleet, R"(
        products.p$0 = { salt = $0, cost = { medium = 2, large = 6, rerank = 6 } }
        surfaces.p$0 = { product = "p$0", share = $1, value_median = 1, value_sigma = 0.9 }
        classes.gpu$0 = { lanes = 1, speed = { light = $2, medium = 8, large = 14, rerank = 16 }, products = ["p$0"] }
        regions.east.hosts.gpu$0 = 6)",
                              product, 1 + product % 3, product % 2);
  }
  Scenario scenario = Script(duration, fleet, events);
  scenario.warmup = duration - 3s;
  return scenario;
}

TEST(GroupsOfProducts, MeetTheirOwnAcceleratorsAfterTheLossOfAMatcherAndThePlanner) {
  Trial trial(EightProducts(12s, R"(
      { at_s = 4, for_s = 2, do = "kill", role = "router", only_matchers = true, fraction = 0.3 },
      { at_s = 5, do = "kill", role = "control", fraction = 0.5 })"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.97);
}

}  // namespace
}  // namespace tariff::lab
