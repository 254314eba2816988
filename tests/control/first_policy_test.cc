#include <gtest/gtest-spi.h>

#include "control/small_fleet.h"

namespace tariff {
namespace {

class EmptiedStore : public SmallFleet {
 public:
  // Whether it gets a version from a restarted coordinator while the others are paused.
  bool IsFilledByALoneCoordinator() {
    SetBudget(0.5);
    for (const NodeId node : std::span(coordinators_).subspan(1)) engine().Pause(node);
    store().Rewind(0);
    Restart({coordinators_[0]});
    RunFor(10s);
    return store().newest() != nullptr;
  }

 private:
  void TestBody() override {}
};

TEST(KnownBug, ARestartedCoordinatorStartsNoNewFleetBesideARunningOne) {
  const bool new_fleet = EmptiedStore().IsFilledByALoneCoordinator();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(new_fleet), "new_fleet");
}

}  // namespace
}  // namespace tariff
