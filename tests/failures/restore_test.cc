// What a restore of the store costs a running fleet whose budget is divided.
#include "failures/trial.h"
#include "tariff/policy/succession.h"

namespace tariff::lab {
namespace {

// The refusals, in seconds of the whole fleet's traffic.
double RefusedAfterARestore(const std::string& other_events) {
  Trial trial(Script(14s, "fleet_budget = 0.5" + std::string(kThreeRegions),
                     R"({ at_s = 6, for_s = 2, do = "kill", role = "store" },)" + other_events));
  sim::StoreCluster& store = trial.run().fleet().store();
  trial.run().RunUntil(3s);
  const SnapshotPtr backup = store.newest();
  trial.run().RunUntil(7s);
  store.Restore(Snapshot::Make(RestoredState(backup->state(), Version{1000})).value());
  trial.Finish();
  EXPECT_LE(trial.Figure("fleet_spend_peak"), 1.05);
  return static_cast<double>(trial.Unanswered()) / 900;
}

TEST(AfterARestore, NobodyWaitsForTheFormerPlanner) { EXPECT_LT(RefusedAfterARestore(""), 0.4); }

TEST(AfterARestore, ANewCoordinatorPlansOnceItHearsEveryCell) {
  EXPECT_LT(RefusedAfterARestore(R"({ at_s = 6, for_s = 4, do = "kill", role = "control" })"), 0.8);
}

}  // namespace
}  // namespace tariff::lab
