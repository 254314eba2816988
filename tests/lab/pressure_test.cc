// Stalls and squeezes, as far as the simulator and real runs share them.
#include <gmock/gmock.h>

#include "lab/squeeze.h"
#include "lab/timeline.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

absl::StatusOr<Scenario> With(const std::string& events) {
  return ParseScenario(
      "seed = 1\nduration_s = 30\nregions.east = { hosts = { gen2 = 12 }, rate = 100 }\nevents = [" + events +
      "]");
}

TEST(Stalls, HaveTheirLengthsAndTheirShareOfTheTime) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    Duration stalled{};
    Duration last = 10s;
    for (Stalls stalls({5ms, 65ms, 0.25}, seed, 10s, 1010s); stalls.from() != Stalls::kNone; stalls.Next()) {
      ASSERT_GE(stalls.from(), last);
      last = stalls.until();
      ASSERT_LE(last - stalls.from(), 65ms);
      ASSERT_TRUE(last == 1010s || (last < 1010s && last - stalls.from() >= 5ms));
      stalled += last - stalls.from();
    }
    EXPECT_NEAR(Seconds(stalled), 250, 10);
  }
}

TEST(Pressure, StrikesWholeMachinesWhichStallTogether) {
  const Scenario scenario =
      With(R"({ at_s = 1, do = "stall", role = "machine", fraction = 0.5, length_ms = [5, 65], share = 0.25 },
              { at_s = 2, do = "squeeze", cores = 3 },
              { at_s = 3, do = "squeeze", cores = 0.5, fraction = 0.25, for_s = 1 })")
          .value();
  EXPECT_EQ(FormatScenario(ParseScenario(FormatScenario(scenario)).value()), FormatScenario(scenario));
  Layout layout(scenario);
  for (NodeId id = 0; id < layout.size(); ++id) layout.nodes[id].machine = id % 4;
  Faults faults(scenario, layout);
  const std::vector<Moment> moments = Timeline(scenario);
  for (int moment = 0; moment < 3; ++moment) faults.Apply(moments[moment], nullptr);
  for (NodeId id = 0; id < layout.size(); ++id) {
    EXPECT_EQ(std::ranges::count(faults.Victims(0), id), layout.nodes[id].IsProcess() && id % 4 < 2) << id;
  }
  EXPECT_EQ(faults.StallsOf(0, 0).from(), faults.StallsOf(0, 4).from());
  EXPECT_NE(faults.StallsOf(0, 0).from(), faults.StallsOf(0, 1).from());
  EXPECT_EQ(faults.Cores(0), 0.5);
  EXPECT_EQ(faults.Cores(1), 3);
  faults.Apply(moments[3], nullptr);
  EXPECT_EQ(faults.Cores(0), 3);
}

TEST(Pressure, MistakesAreNamed) {
  const auto error = [](const std::string& keys) {
    return std::string(With("{ at_s = 1, " + keys + " }").status().message());
  };
  EXPECT_THAT(error(R"(do = "stall", share = 0.1)"), HasSubstr("needs `length_ms`"));
  EXPECT_THAT(error(R"(do = "stall", length_ms = [30, 5], share = 0.1)"), HasSubstr("at least 30"));
  EXPECT_THAT(error(R"(do = "stall", length_ms = [5, 30], share = 1)"), HasSubstr("share must be"));
  EXPECT_THAT(error(R"(do = "squeeze", cores = 0)"), HasSubstr("cores must be"));
  EXPECT_THAT(error(R"(do = "squeeze", cores = 1, role = "host")"), HasSubstr("unknown key `role`"));
  EXPECT_THAT(error(R"(do = "kill", role = "machine")"), HasSubstr("role must be one of"));
}

TEST(SqueezeReport, GivesTheCoresUsedJustBefore) {
  const Scenario scenario = With(R"({ at_s = 10, do = "squeeze", cores = 2, for_s = 10 })").value();
  SqueezeReport report(scenario);
  for (int second = 0; second <= 30; ++second) report.Sample(second * 1s, 3s * std::clamp(second, 4, 10));
  EXPECT_THAT(report.Describe(Series(scenario)).value_or(""), HasSubstr("used 3.00 cores; with 2"));
}

}  // namespace
}  // namespace tariff::lab
