#pragma once

#include <future>
#include <span>
#include <vector>

#include "tariff/control/headcount.h"

namespace tariff {

// All of a plan that follows from supply and demand.
struct Draft {
  // The snapshot's regions with new prices, pools and routes; the products' routes; and the wanted models.
  wire::Plan plan;
  std::vector<double> allowances;  // by lot
  // It differs from the snapshot's plan by enough for a version.
  bool changed = false;
  // Of the dual. 0 if there was nothing to solve.
  int evaluations = 0;
  // As in `Equilibrium`. Empty until demand has been counted for long enough.
  std::vector<std::vector<double>> bought{};

  void MoveTo(wire::Plan& whole);
};

// `reluctance` multiplies what a difference must be to count. The snapshot's wanted models stand unless it
// `seeks_models`. This reads only its arguments, so any thread may call it.
Draft MakeDraft(const Snapshot& snapshot, const Headcount& count, std::span<const Bid> bids,
                double reluctance, bool seeks_models, std::launch launch = std::launch::deferred);

}  // namespace tariff
