// Compares the owners that a floor could have. journal/leased-budgets.md has the figures.

#include <gtest/gtest.h>

#include <cstdio>

#include "budget/faults.h"

namespace tariff::budget {
namespace {

using namespace std::chrono_literals;
using enum Fleet::Kind;
using enum Fleet::FloorOwner;

struct Trial {
  const char* name;
  Fleet::Options options;
  std::function<Fleet::Figures(Fleet&)> run;
  uint64_t seeds = 20;
};

const Fleet::Options kRegion{.matchers = 6, .hosts = 48, .region_cap = 24, .need = 8};
const Fleet::Options kTight{.matchers = 6, .hosts = 48, .region_cap = 24, .need = 19};
const Fleet::Options kThree{.regions = 3, .fleet_cap = 36};

Fleet::Figures LoseMatchers(Fleet& fleet) {
  fleet.Kill(fleet.Pick(fleet.All(kMatcher), 0.66));
  return fleet.Run(30s);
}

Fleet::Figures LoseMachines(Fleet& fleet) {
  for (const Fleet::Kind kind : {kMatcher, kHost}) fleet.Kill(fleet.Pick(fleet.All(kind), 0.16));
  return fleet.Run(30s);
}

std::vector<Trial> Trials() {
  return {
      {"half of the hosts fail every 2 s",
       {.matchers = 2, .hosts = 16, .region_cap = 3.2, .need = 3.5},
       Churn},
      {"the same, under one matcher", {.matchers = 1, .hosts = 16, .region_cap = 3.2, .need = 3.5}, Churn},
      {"two thirds of the matchers die", kRegion, LoseMatchers},
      {"the same, tight", kTight, LoseMatchers},
      {"a sixth of matchers and hosts die", kRegion, LoseMachines},
      {"the same, tight", kTight, LoseMachines},
      {"the planner dies", kThree,
       [](Fleet& fleet) {
         fleet.Kill({fleet.planner()});
         return fleet.Run(30s);
       }},
      {"the planner and a matcher die", kRegion,
       [](Fleet& fleet) {
         fleet.Kill({fleet.planner(), fleet.All(kMatcher).front()});
         return fleet.Run(30s);
       }},
      {"half of the matchers lose control", kRegion,
       [](Fleet& fleet) {
         fleet.Cut(fleet.Pick(fleet.All(kMatcher), 0.5), fleet.All(kCoordinator));
         return fleet.Run(30s);
       }},
      {"the planner's region is cut off", kThree,
       [](Fleet& fleet) {
         fleet.Isolate(fleet.Region(0));
         return fleet.Run(30s);
       }},
      {"a cut to a quarter", kThree,
       [](Fleet& fleet) {
         fleet.SetCap(-1, 9);
         return fleet.Run(30s);
       }},
      {"twice the hosts", kRegion,
       [](Fleet& fleet) {
         for (int i = 0; i < 48; ++i) fleet.Add(kHost, 0);
         return fleet.Run(30s);
       }},
      {"ten dark minutes", {.hosts = 24, .region_cap = 12, .need = 4}, Darkness, 10},
      {"dark, and half of the hosts die", kRegion,
       [](Fleet& fleet) {
         fleet.Kill(fleet.All(kCoordinator));
         fleet.Kill(fleet.Pick(fleet.All(kHost), 0.5));
         return fleet.Run(30s);
       }},
      {"dark, and half of the matchers die", kRegion,
       [](Fleet& fleet) {
         fleet.Kill(fleet.All(kCoordinator));
         fleet.Kill(fleet.Pick(fleet.All(kMatcher), 0.5));
         return fleet.Run(30s);
       }},
  };
}

// It takes a minute.
TEST(FloorOwners, DISABLED_Compare) {
  for (const Trial& trial : Trials()) {
    std::printf("%-36s", trial.name);
    for (const auto owner : {kEachHost, kMatcherAlone, kMatcherWithSessions}) {
      Fleet::Figures sum;
      double worst = 1;
      double peak = 0;
      for (uint64_t seed = 0; seed < trial.seeds; ++seed) {
        Fleet::Options options = trial.options;
        options.owner = owner;
        options.seed = seed;
        Fleet fleet(options);
        fleet.Run(15s);
        const Fleet::Figures figures = trial.run(fleet);
        sum = {sum.leased + figures.leased, sum.baselines + figures.baselines};
        worst = std::min(worst, figures.baselines);
        peak = std::max(peak, fleet.peak_spend());
      }
      const auto seeds = static_cast<double>(trial.seeds);
      std::printf(" | leased %.3f baselines %.3f (%.3f) peak %.3f", sum.leased / seeds, sum.baselines / seeds,
                  worst, peak);
      EXPECT_TRUE(owner != kMatcherWithSessions || peak <= 1.05) << trial.name;
    }
    std::printf("\n");
  }
}

TEST(FloorOwners, DISABLED_CompareUnderRandomFaults) {
  constexpr uint64_t kSeeds = 300;
  for (const auto owner : {kEachHost, kMatcherAlone, kMatcherWithSessions}) {
    Fleet::Figures sum;
    int overspent = 0;
    for (uint64_t seed = 1000; seed < 1000 + kSeeds; ++seed) {
      Fleet::Options options = RandomOptions(seed);
      options.owner = owner;
      options.bursty = false;
      Fleet fleet(options);
      const Fleet::Figures figures = RandomFaults(fleet, seed);
      sum = {sum.leased + figures.leased, sum.baselines + figures.baselines};
      overspent += fleet.peak_spend() > 1.05 ? 1 : 0;
    }
    std::printf("leased %.3f baselines %.3f overspent %d\n", sum.leased / kSeeds, sum.baselines / kSeeds,
                overspent);
    EXPECT_TRUE(owner != kMatcherWithSessions || overspent == 0);
  }
}

}  // namespace
}  // namespace tariff::budget
