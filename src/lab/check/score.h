// Scores each second of a run against the optimum.
#pragma once

#include <array>
#include <vector>

#include "lab/check/outages.h"
#include "lab/check/settings.h"

namespace tariff::lab::check {

// Everything that a verdict is drawn from.
struct Evidence {
  // The arguments outlive it.
  Evidence(const Scenario& of, const Summary& merged)
      : scenario(of), summary(merged), fleet(of), outages(fleet), settings(fleet, merged) {}
  Evidence(const Evidence&) = delete;
  Evidence& operator=(const Evidence&) = delete;

  const Scenario& scenario;
  const Summary& summary;
  Fleet fleet;
  Outages outages;
  Settings settings;
};

// The distance to the optimum, split at the optimum's prices. The parts sum to it.
enum Loss { kUnanswered, kTooShallow, kTooDeep, kWrongClass, kWrongRegion, kWasted, kIdle, kLossCount };

struct ScoredSecond {
  struct Pool {
    double best_spend = 0;  // lane-microseconds
    double price = 0;       // worth per lane-millisecond
    // Whether more lane time would be worth anything there, and whether so even with fleet budget to spare.
    bool wanted = false;
    bool scarce = false;
  };

  // By crowd: whether its users can reach no live host in time. They are left out of the rest.
  std::vector<bool> stranded;
  double on_time = 0;
  // Whether a budget is changing. The looser may then be spent, but earns nothing.
  bool changing = false;
  // If its baselines would not fit with a tenth more traffic, only `baselines_that_fit` follows.
  bool overloaded = false;
  double baselines_that_fit = 0;

  // Worth above the baselines'.
  double lift = 0;
  double best_lift = 0;
  // The optimum's, if what silent regions last spent stays out of the fleet's budget, and that amount.
  double best_lift_unstranded = 0;
  double stranded_budget = 0;

  std::vector<Pool> pools;
  double fleet_price = 0;
  std::array<double, kLossCount> losses{};
  // Requests by depth.
  std::array<double, fennel::kDepthCount> depths{};
  std::array<double, fennel::kDepthCount> best_depths{};
};

std::vector<ScoredSecond> ScoreSeconds(const Evidence& evidence);

}  // namespace tariff::lab::check
