#include <gmock/gmock.h>

#include "lab/check/audit.h"
#include "lab/check/verdict.h"
#include "lab/rivals/allocators.h"
#include "lab/sim/simulation.h"
#include "sim/small_fleet.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;

// One checked run.
struct Trial {
  Trial(Scenario given, std::string_view allocator)
      : scenario(std::move(given)),
        audit(scenario, {.recompute_rankings = false}),
        run(scenario, OptionsFor(allocator, scenario), {&audit}) {
    run.Finish();
    verdict = check::Judge(scenario, audit.Finish()).value();
  }

  static sim::Options OptionsFor(std::string_view allocator, const Scenario& scenario) {
    sim::Options options;
    options.parts = MakeParts(allocator, &scenario).value();
    options.score = false;
    return options;
  }

  double Figure(std::string_view name) const { return verdict.Figure(name).value(); }
  double Unanswered(Duration from, Duration to) const {
    const Series::Point sum = run.series().Sum(from, to);
    return static_cast<double>(sum.refused + sum.late) / static_cast<double>(sum.offered);
  }

  Scenario scenario;
  check::Audit audit;
  sim::Simulation run;
  check::Verdict verdict;
};

// A public scenario on two fifths of its hosts and traffic.
Scenario Public(const std::string& name, Duration duration) {
  Scenario scenario = ReadScenario(TARIFF_SOURCE_DIR "/scenarios/" + name + ".toml").value();
  ScaleHosts(scenario, 0.4);
  ScaleTraffic(scenario, 0.4);
  SetDuration(scenario, duration);
  return scenario;
}

TEST(Rivals, KnowingValueBeatsIgnoringItAndEachTierAdds) {
  std::map<std::string, double> share;
  for (const char* name : {"tariff", "simple", "no-matching", "dcaf", "fixed", "brownout"}) {
    const Trial trial(SmallFleet(20s), name);
    EXPECT_THAT(trial.verdict.broken, ::testing::IsEmpty()) << name;
    share[name] = trial.Figure("share_of_optimum");
  }
  EXPECT_GT(share["tariff"], share["no-matching"] + 0.02);
  EXPECT_GT(share["tariff"], share["dcaf"] + 0.05);
  EXPECT_GT(share["simple"], share["dcaf"] + 0.03);
  EXPECT_GT(share["dcaf"], 0.8);
  for (const char* blind : {"fixed", "brownout"}) EXPECT_NEAR(share[blind], 0.55, 0.1) << blind;
}

TEST(Rivals, HashingUsersToHostsKeepsThemWarm) {
  Scenario scenario = ReadScenario(TARIFF_SOURCE_DIR "/scenarios/platform/warm.toml").value();
  SetDuration(scenario, 10s);
  const Trial plain(scenario, "simple");
  const Trial hashed(scenario, "simple-hashed");
  EXPECT_THAT(plain.verdict.broken, ::testing::IsEmpty());
  EXPECT_THAT(hashed.verdict.broken, ::testing::IsEmpty());
  EXPECT_GT(hashed.Figure("warm_models"), plain.Figure("warm_models") + 0.1);
  EXPECT_GT(hashed.Figure("share_of_optimum"), plain.Figure("share_of_optimum") + 0.01);
}

TEST(Rivals, AWrongNameOrSettingIsExplained) {
  EXPECT_THAT(std::string(MakeParts("best").status().message()), ::testing::HasSubstr("brownout"));
  for (const char* spec : {"", "fixed:nan", "fixed:0", "fixed:1:1", "tariff:1", "reference"})
    EXPECT_FALSE(MakeParts(spec).ok()) << spec;
}

TEST(StalePrices, DelayTheMoveToACheapRegionAndCauseNoHerd) {
  Scenario scenario = ReadScenario(TARIFF_SOURCE_DIR "/scenarios/herding.toml").value();
  SetDuration(scenario, 36s);
  const Trial trial(scenario, "stale-prices");
  const auto inflow = [&](Duration from, Duration span, int region) {
    return static_cast<double>(trial.run.series().Sum(from, from + span, region).inflow) / Seconds(span);
  };
  const int cheap = 1;
  EXPECT_LT(inflow(14s, 3s, cheap), 0.6 * inflow(26s, 10s, cheap));
  for (int region = 0; region < scenario.region_count(); ++region) {
    for (Duration from = region == cheap ? 13s : 21s; from <= 31s; from += 1s)
      EXPECT_LT(inflow(from, 5s, region), 1.05 * inflow(26s, 10s, region)) << region << " " << Seconds(from);
  }
}

TEST(StalePrices, DoNotKeepImportsComingWhenARegionsOwnUsersReturn) {
  Scenario scenario = ReadScenario(TARIFF_SOURCE_DIR "/scenarios/herding.toml").value();
  SetDuration(scenario, 58s);
  const Trial trial(scenario, "stale-prices");
  for (int region = 0; region < scenario.region_count(); ++region) {
    const auto inflow = [&](Duration from, Duration to) {
      return static_cast<double>(trial.run.series().Sum(from, to, region).inflow) / Seconds(to - from);
    };
    // They are back at 41 s, and the plan that knows is followed from 46 s.
    for (Duration from = 41s; from <= 46s; from += 1s)
      EXPECT_LT(inflow(from, from + 3s), 1.05 * inflow(48s, 58s)) << region << " " << Seconds(from);
  }
}

// A herd between cells leaves each region's inflow as it was, and shows in the worth.
TEST(StalePrices, CauseNoHerdBetweenTheCellsOfARegion) {
  Scenario scenario = ReadScenario(TARIFF_SOURCE_DIR "/scenarios/steady.toml").value();
  SetDuration(scenario, 40s);
  scenario.cell_hosts = 9;
  EXPECT_NEAR(Trial(scenario, "stale-prices").Figure("share_of_optimum"),
              Trial(scenario, "tariff").Figure("share_of_optimum"), 0.002);
}

TEST(Naive, IsSoundWhileNothingHappens) {
  const Trial trial(Public("steady", 25s), "naive");
  EXPECT_LT(trial.Unanswered(10s, 25s), 0.002);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.7);
}

TEST(Naive, HerdsIntoARegionThatLooksCheap) {
  EXPECT_GT(Trial(Public("herding", 60s), "naive").Unanswered(50s, 60s), 0.1);
  EXPECT_EQ(Trial(Public("herding", 60s), "tariff").Unanswered(50s, 60s), 0);
}

TEST(Naive, OverrunsTheDeadlineWhenARegionIsLost) {
  EXPECT_GT(Trial(Public("region_loss", 22s), "naive").Unanswered(17s, 22s), 0.05);
  EXPECT_EQ(Trial(Public("region_loss", 22s), "tariff").Unanswered(17s, 22s), 0);
}

TEST(Naive, OverspendsWhileHalfOfItsHostsAreBehind) {
  EXPECT_GT(Trial(Public("version_skew", 45s), "naive").Figure("fleet_spend_peak"), 1.1);
  EXPECT_LE(Trial(Public("version_skew", 45s), "tariff").Figure("fleet_spend_peak"), 1.05);
}

}  // namespace
}  // namespace tariff::lab
