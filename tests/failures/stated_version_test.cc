// An answer is ranked under the version that it states.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(StatedVersion, NoAnswerUnderAPinIsDeeperThanIt) {
  Trial trial(Script(6s, kOneRegion));
  trial.run().RunUntil(3s);
  wire::AdminRequest request;
  request.mutable_change()->mutable_pin()->set_depth("200_none");
  uint64_t pinned_from = 0;
  trial.run().Ask(request, [&](Time, const wire::AdminResponse& response) {
    pinned_from = response.changed().version();
  });
  trial.run().Finish();
  ASSERT_GT(pinned_from, 0U);
  int under_it = 0;
  for (const RecordRow& row : trial.records()) {
    if (row.version < pinned_from) continue;
    ++under_it;
    EXPECT_EQ(std::pair(row.candidates, row.model), std::pair(200, 0)) << Seconds(row.request.due);
  }
  EXPECT_GT(under_it, 600);
}

TEST(Lanes, AHostSpendsItsShareThoughThePolicyGivesItsClassMoreLanes) {
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) {
    for (auto& hardware : *policy.mutable_classes()) hardware.set_lanes(4);
  };
  // A tenth of 24 stated lanes is 2.4, of which baselines take about half.
  Trial trial(Script(8s, "fleet_budget = 0.1\nregions.east = { hosts = { gen2 = 6 }, rate = 200 }"), options);
  trial.run().Finish();
  EXPECT_LT(trial.Unanswered(3s, 8s), 10);
}

}  // namespace
}  // namespace tariff::lab
