// A refusal names what was really scarce.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// Six hosts fit 1,800 baselines a second, and processors are free.
TEST(Reasons, FullLanesAreNotCalledAShortageOfProcessorTimeWhileHostsStall) {
  int overloaded = 0;
  sim::Options options;
  options.machines = sim::Machines::kFree;
  options.on_response = [&](const Request&, Duration, const v1::RankResponse& response) {
    overloaded += response.refusal().reason() == v1::Refusal::OVERLOADED ? 1 : 0;
  };
  Trial trial(Script(6s, "regions.east = { hosts = { gen2 = 6 }, rate = [[2, 300], [2.1, 3000]] }",
                     R"({ at_s = 1, do = "stall", length_ms = [20, 60], share = 0.1 })"),
              options);
  trial.run().Finish();
  EXPECT_LT(overloaded, trial.Unanswered() / 10);
}

TEST(Reasons, AnOverloadOfBaselinesIsReportedAsTheHardLimit) {
  for (const std::string settings : {"", "deadline_ms = 50", "host_budget = 1", "fleet_budget = 0.3"}) {
    Trial trial(
        Script(6s, settings + "\nregions.east = { hosts = { gen2 = 6 }, rate = [[2, 300], [2.1, 3000]] }"));
    trial.run().Finish();
    const auto named = std::ranges::count(trial.records(), v1::Refusal::OVER_HARD_LIMIT, &RecordRow::reason);
    EXPECT_GT(named, trial.Unanswered() * 8 / 10) << settings;
  }
}

// The region spends far less than its budget, since three of its four cells mostly stand still.
TEST(Reasons, StallingHostsAreNotReportedAsTheHardLimit) {
  Trial trial(Script(8s, "cell_hosts = 3\nregions.east = { hosts = { gen2 = 12 }, rate = 2400 }",
                     R"({ at_s = 1, do = "stall", fraction = 0.75, length_ms = [100, 300], share = 0.8 })"));
  trial.Finish();
  EXPECT_EQ(trial.Figure("hard_limit_falsely_named"), 0);
}

}  // namespace
}  // namespace tariff::lab
