// A product that nobody calls changes nothing for the others, however long its deadline is.
#include <gtest/gtest-spi.h>

#include "failures/trial.h"
#include "tariff/policy/named.h"

namespace tariff::lab {
namespace {

struct Outcome {
  double refused = 0;
  double lift = 0;
};

Outcome Play(std::string_view events, bool slow) {
  sim::Options options;
  options.edit_policy = [slow](wire::Policy& policy) {
    if (!slow) return;
    Named(*policy.mutable_products(), "feed")->set_deadline_ms(policy.deadline_ms());
    policy.set_deadline_ms(60'000);
  };
  Trial trial(Script(8s,
                     R"(products.feed = { salt = 1 }
                            products.idle = { salt = 2 }
                            surfaces.home = { product = "feed", share = 1, value_median = 1, value_sigma = 0.9 })" +
                         std::string(kThreeRegions),
                     events),
              options);
  trial.run().Finish();
  return {static_cast<double>(trial.Unanswered()) / static_cast<double>(trial.records().size()),
          trial.Lift(3s, 8s)};
}

class IdleSlowProduct : public testing::TestWithParam<const char*> {};

TEST_P(IdleSlowProduct, CostsTheOthersNoAnswers) {
  EXPECT_LE(Play(GetParam(), true).refused, 1.1 * Play(GetParam(), false).refused + 0.001);
}

INSTANTIATE_TEST_SUITE_P(Faults, IdleSlowProduct,
                         testing::Values("", R"({ at_s = 4, do = "pause", role = "all", region = "east" })",
                                         R"({ at_s = 4, do = "pause", role = "host", fraction = 0.3 })",
                                         R"({ at_s = 3, do = "budget", value = 0.4 })",
                                         R"({ at_s = 3, do = "slow", factor = 0.14 })"));

TEST(KnownBugOfSlowProducts, AnIdleOneCostsTheOthersDepthAfterACut) {
  constexpr std::string_view kCut = R"({ at_s = 3, do = "budget", value = 0.4 })";
  const double kept = Play(kCut, true).lift / Play(kCut, false).lift;
  EXPECT_GT(kept, 0.75);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(kept, 0.99), "kept");
}

}  // namespace
}  // namespace tariff::lab
