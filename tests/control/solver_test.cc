#include "tariff/control/solver.h"

#include <gtest/gtest.h>

#include <cmath>

#include "absl/strings/str_cat.h"
#include "control/paper_fleet.h"

namespace tariff {
namespace {

// One to seven regions whose baselines fit, with any hardware, budgets, deadline and scale of values.
std::string RandomFleet(uint64_t seed) {
  Random random(seed);
  const auto between = [&](double low, double high) { return std::lerp(low, high, random.Uniform()); };
  std::string text = absl::StrCat("seed = ", seed, "\nduration_s = 20\n");
  absl::StrAppend(&text, "deadline_ms = ", between(60, 400), "\n");
  absl::StrAppend(&text, "fleet_budget = ", between(0.4, 1), "\n");
  absl::StrAppend(&text, "surfaces.all = { share = 1, value_sigma = 1, value_median = ",
                  std::pow(10, between(-6, 6)), " }\n");
  const uint64_t regions = 1 + seed % 7;
  for (uint64_t region = 0; region < regions; ++region) {
    absl::StrAppend(&text, "[regions.r", region, "]\nbudget = ", between(0.4, 0.9), "\n");
    absl::StrAppend(&text, "rate = ", between(0, 700), "\n");
    absl::StrAppend(&text, "hosts.gen", 1 + random.Next() % 2, " = 12\n");
    absl::StrAppend(&text, "hosts.gen3 = ", 1 + region * 2, "\n");
    for (uint64_t other = 0; other < region; ++other) {
      absl::StrAppend(&text, "rtt_ms.r", other, " = ", between(5, 150), "\n");
    }
  }
  return text;
}

TEST(Solver, SellsEveryRegionsLanesOrPricesThemAtNothing) {
  int sold_out = 0;
  for (uint64_t seed = 0; seed < 28; ++seed) {
    PaperFleet fleet(RandomFleet(seed));
    fleet.RunUntil(2);
    const Headcount census = fleet.Count();
    const std::vector<Bid> bids = fleet.Bids();
    const Equilibrium equilibrium = Solve(fleet.snapshot(), census.supply, bids);
    const std::vector<double> capacities = census.Capacities(equilibrium.division.allowances);
    for (int region = 0; region < std::ssize(capacities); ++region) {
      double sold = 0;
      for (size_t bid = 0; bid < bids.size(); ++bid) {
        const Equilibrium::Trade& trade = equilibrium.trades[bid][region];
        sold += bids[bid].rate * trade.share * trade.cost_ms / 1000;
      }
      EXPECT_LE(sold, 1.02 * capacities[region]) << "seed " << seed << ", region " << region;
      bool priced = true;
      for (size_t seller = 0; seller < equilibrium.prices.size(); ++seller) {
        priced = priced && (census.supply.sellers[seller].region != region ||
                            equilibrium.prices[seller] > equilibrium.negligible_price);
      }
      if (!priced) continue;
      EXPECT_GE(sold, 0.98 * capacities[region]) << "seed " << seed << ", region " << region;
      ++sold_out;
    }
  }
  EXPECT_GT(sold_out, 50);
}

TEST(Solver, RequestsWorthNothingStayAtHome) {
  const std::string rate = "rate = 500";
  PaperFleet fleet(FourRegions({"rate = 1500", rate, rate, rate},
                               R"(events = [{ at_s = 0, do = "value_scale", factor = 1e-300 }])"));
  fleet.RunUntil(4);
  EXPECT_GT(fleet.Flow(0, 0, 0, 4), 0.95 * 1500);
}

}  // namespace
}  // namespace tariff
