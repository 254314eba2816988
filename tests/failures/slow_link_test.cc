// One machine's link is slow, or short of bandwidth, and never silent. The machine has a cell's hosts and
// owner, the next cell's standby, and a gateway.
#include "failures/slow_link.h"

#include "absl/strings/str_format.h"

namespace tariff::lab {
namespace {

// West is lost, and its users reach east from `round_trip_ms` away.
int64_t Unanswered(const SlowLink& link, int round_trip_ms, Duration from) {
  Scenario scenario = Script(6s,
                             absl::StrFormat(R"(
      cell_hosts = 6
      min_entry_routers = 4
      regions.east = { hosts = { gen2 = 24 }, rate = 1200, rtt_ms = { west = %d, north = 40 } }
      regions.west = { hosts = { gen2 = 1 }, rate = 1200, rtt_ms = { north = %d } }
      regions.north = { hosts = { gen2 = 24 }, rate = 1200 })",
                                             round_trip_ms, round_trip_ms + 35),
                             R"({ at_s = 0.5, do = "kill", role = "all", region = "west" })");
  Trial trial(scenario, {{.noise = {.stalls_per_second = 0}}});
  const std::vector<Cell>& cells = trial.run().fleet().layout().cells;
  std::vector<NodeId> machine = cells[0].hosts;
  machine.insert(machine.end(), {cells[0].matchers[0], cells[1].matchers[1], trial.Find(Kind::kGateway)});
  trial.run().RunUntil(2s);
  trial.engine().paths().SetDelay(RuleFor(link, machine));
  trial.run().Finish();
  return trial.Unanswered(from);
}

TEST(SlowLinks, CostNoAnswerThatHasTimeForAnotherWay) {
  EXPECT_EQ(Unanswered({.per_message = 1700us}, 25, 1500ms), 0);
  EXPECT_EQ(Unanswered({.outward = false, .delay = 100ms}, 25, 1500ms), 0);
  EXPECT_EQ(Unanswered({.delay = 20ms, .jitter = 30ms}, 25, 1500ms), 0);
}

TEST(SlowLinks, GetNothingThatCannotWaitOnceTheirDelayIsKnown) {
  for (const bool outward : {true, false}) {
    for (const Duration delay : {25ms, 100ms}) {
      EXPECT_EQ(Unanswered({.outward = outward, .delay = delay}, 120, 2500ms), 0) << outward << Millis(delay);
    }
  }
}

}  // namespace
}  // namespace tariff::lab
