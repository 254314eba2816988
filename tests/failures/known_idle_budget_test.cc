// A cost in the policy that is far off, which only the classes that get work can correct.
#include <gtest/gtest-spi.h>

#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoClasses = R"(
  cell_hosts = 4
  regions.east = { hosts = { gen1 = 4, gen2 = 4 }, rate = 250 }
)";

TEST(KnownBug, AnOverstatedCostOfTheBaselineLeavesTheSlowerClassIdle) {
  Reshaping trial(Script(26s, kTwoClasses));
  trial.Until(4s);
  trial.Edit([](wire::Policy& policy) {
    wire::Policy::Scorer& scorer = *policy.mutable_scorers(0);
    scorer.set_item_cost_us(100 * scorer.item_cost_us());
  });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(22s), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(trial.Lanes(22s, 26s), 0.8 * trial.Lanes(2s, 4s)), "Lanes");
}

TEST(KnownBug, AnUnderstatedCostKeepsPlansFromSettlingUnderADeepCut) {
  Reshaping trial(Script(20s, "regions.east = { hosts = { gen1 = 2, gen2 = 2 }, rate = 250 }"));
  trial.Until(3s);
  trial.Edit([](wire::Policy& policy) {
    policy.set_fleet_budget_lanes(0.2);
    policy.mutable_scorers(0)->set_item_cost_us(0.045);
    policy.add_drained("east/gen1/0");
  });
  trial.Until(10s);
  const uint64_t before = trial.newest().version();
  trial.run().Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(trial.newest().version() - before, 8), "version");
}

}  // namespace
}  // namespace tariff::lab
