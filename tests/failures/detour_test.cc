// The route between the gateways and their only cell becomes longer, and still leaves ample time.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kQuiet = "regions.east = { hosts = { gen2 = 6 }, rate = 100 }";

void LengthenAt3s(Trial& trial, Duration each_way) {
  trial.run().RunUntil(3s);
  const Layout& layout = trial.run().fleet().layout();
  trial.engine().paths().SetDelay(
      [&layout, each_way](sim::MachineId from, sim::MachineId to, sim::Instant, const sim::Packet&) {
        const auto is = [&](sim::MachineId id, Kind kind) {
          return id < layout.size() && layout.nodes[id].kind == kind;
        };
        const bool slow = (is(from, Kind::kGateway) && is(to, Kind::kMatcher)) ||
                          (is(from, Kind::kMatcher) && is(to, Kind::kGateway));
        return slow ? each_way : Duration{};
      });
  trial.run().Finish();
}

TEST(LongerRoute, IsNotTakenForALackOfProcessorTime) {
  for (const Duration each_way : {40ms, 50ms}) {
    Trial trial(Script(12s, kQuiet));
    LengthenAt3s(trial, each_way);
    EXPECT_EQ(trial.Unanswered(6s), 0) << Millis(each_way);
    EXPECT_GT(trial.Lift(8s, 12s), 0.1 * trial.Lift(1s, 3s)) << Millis(each_way);
  }
}

TEST(LongerRoute, CostsNoAnswersWhileItIsBeingRecognised) {
  Trial trial(Script(6s, kQuiet));
  LengthenAt3s(trial, 50ms);
  EXPECT_EQ(trial.Unanswered(3500ms), 0);
}

}  // namespace
}  // namespace tariff::lab
