#include "tariff/host/feared_costs.h"

#include <algorithm>
#include <cmath>

#include "tariff/economy/estimate.h"

namespace tariff {
namespace {

constexpr Compute kShortCall{3};
constexpr float kFixedParts = 8;
// The meters leave room for items that take this many times their forecast.
constexpr float kTolerated = 1.5F;

}  // namespace

FearedCosts::FearedCosts(const wire::Work& work) : insistent_(work.study().insist()) {
  if (work.study().feared_cost_us_size() != work.item_cost_us_size()) return;
  for (int scorer = 0; scorer < work.item_cost_us_size(); ++scorer) {
    const float feared_us = std::min(work.study().feared_cost_us(scorer), kMaxItemCostUs);
    alone_[scorer] = feared_us > 0;
    doubted_[scorer] = feared_us > kTolerated * work.item_cost_us(scorer);
    if (!doubted_[scorer]) continue;
    claimed_[scorer] = stated_[scorer] = items_[scorer] = {feared_us * 1e-3F};
    if (scorer >= work.study().cost_shift_size()) continue;
    const float claimed_us = work.item_cost_us(scorer) * std::exp(work.study().cost_shift(scorer));
    claimed_[scorer] = {std::min(feared_us, claimed_us) * 1e-3F};
  }
}

Compute FearedCosts::ShortCall(Compute fixed) { return kShortCall + fixed * kFixedParts; }

void FearedCosts::BoundByUnit(int scorer, int shown, Compute at_most) {
  items_[scorer] =
      std::min(items_[scorer], std::max(stated_[scorer] * (at_most / claimed_[shown]), kShortCall));
}

bool FearedCosts::OnCall(int scorer, Compute planned, Compute each, Compute at_most) {
  Compute& feared = items_[scorer];
  const bool shown = each * 2 >= feared || at_most <= planned * kTolerated;
  feared = shown ? Compute{} : at_most;
  alone_[scorer] = !shown;
  return shown;
}

}  // namespace tariff
