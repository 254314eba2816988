#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "fmt/format.h"
#include "lab/whatif/study.h"

namespace tariff::lab::whatif {
namespace {

using namespace std::chrono_literals;

// 500 requests a second for 10 s, from second 1,000.
double RateWith(const std::string& more_rows) {
  std::string text = "time_s,value\n" + more_rows;
  for (int row = 0; row < 5000; ++row) text += fmt::format("{:.3f},1\n", 1000 + row * 0.002);
  const absl::StatusOr<RequestLog> log = ParseRequestLog(text, "log");
  EXPECT_TRUE(log.ok()) << log.status();
  return FromLog(log.value(), std::nullopt, 60s).value().scenario.regions[0].rate[0].rate;
}

TEST(WhatIf, StrayRowsLeaveALogsRateAsItIs) {
  for (const std::string strays : {"", "0,1\n", "980,1\n", "1015,1\n", "970,1\n990,1\n5000,1\n"}) {
    EXPECT_NEAR(RateWith(strays), 500, 1) << strays;
  }
  std::string earlier_burst;
  for (int row = 0; row < 200; ++row) absl::StrAppend(&earlier_burst, row * 0.01, ",1\n");
  EXPECT_NEAR(RateWith(earlier_burst), 500, 1);
}

TEST(WhatIf, MoreOfARareClassCountThoughALargeFleetIsScaledDown) {
  for (const int rare : {14, 16}) {
    const std::string text = absl::StrCat(
        "seed = 1\nduration_s = 3\nwarmup_s = 1\nregions.east = { rate = 3000, hosts = { gen1 = 3000, gen3 "
        "= ",
        rare, " } }");
    const Subject subject = FromScenario(ParseScenario(text, "fleet").value(), 60s);
    const Study study = Conduct(subject, {.hosts = {"gen3:10"}}, 1, true).value();
    const int gen3 = subject.scenario.FindClass("gen3").value_or(0);
    const auto hosts = [&](int index) { return study.cases[index].scenario.regions[0].hosts[gen3]; };
    EXPECT_NEAR(hosts(1) - hosts(0), 9 * rare / 30.0, 1);
  }
}

TEST(WhatIf, AClassIsTriedInEachRegionThatLacksIt) {
  for (const int in_quiet_region : {0, 1}) {
    const Scenario scenario =
        ParseScenario(absl::StrCat(R"(
      seed = 1
      duration_s = 8
      warmup_s = 3
      regions.calm = { hosts = { gen1 = 4, gen3 = )",
                                   in_quiet_region, R"( }, rate = 10, rtt_ms = { rush = 200 } }
      regions.rush = { hosts = { gen1 = 4 }, rate = 300 }
    )"),
                      "fleet")
            .value();
    const Study study = Conduct(FromScenario(scenario, 60s), {.hosts = {"0.5"}}, 1, true).value();
    EXPECT_EQ(study.purchases.front().hardware, "gen3");
    EXPECT_EQ(study.purchases.front().region, "rush");
  }
}

}  // namespace
}  // namespace tariff::lab::whatif
