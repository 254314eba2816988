// Who plans when coordinators are cut off.
#include "control/small_fleet.h"

namespace tariff {
namespace {

using Elections = SmallFleet;

TEST_F(Elections, OfTwoEqualSidesTheOneThatHearsTheRoutersPlans) {
  for (const size_t first : {0, 2}) {
    const auto away = [this, first](NodeId node) {
      return node == coordinators_[first] || node == coordinators_[first + 1];
    };
    Cut([this, away](NodeId a, NodeId b) { return away(a) && !away(b) && !Is(b, Kind::kStore); });
    RunFor(8s);
    for (int look = 0; look < 5; ++look) {
      RunFor(1s);
      const std::string planner = store().newest()->plan().planner();
      for (const NodeId node : coordinators_)
        EXPECT_FALSE(away(node) && run_.fleet().layout().nodes[node].name == planner) << planner;
    }
    Heal();
    RunFor(5s);
  }
}

}  // namespace
}  // namespace tariff
