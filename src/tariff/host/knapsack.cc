#include "tariff/host/knapsack.h"

#include <algorithm>

#include "tariff/economy/congestion.h"

namespace tariff {

using Fate = Ledger::Step::Fate;

void Knapsack::Clear() {
  steps_.clear();
  rooms_.clear();
  fixed_.clear();
  order_.clear();
}

void Knapsack::Add(std::span<const Step> steps, Compute room, bool fixed) {
  for (const Step& step : steps) {
    order_.emplace_back(-step.yield().amount, steps_.size());
    steps_.push_back({static_cast<int>(rooms_.size()), step.worth, step.cost, Fate::kKept});
  }
  rooms_.push_back(std::max(room, Compute{}));
  fixed_.push_back(fixed);
}

bool Knapsack::Fits(const Ledger::Step& step) const {
  return std::all_of(left_.begin() + step.job, left_.end(),
                     [&](double left) { return step.cost.amount <= left; });
}

void Knapsack::Solve(const Terms& terms) {
  std::ranges::sort(order_);
  choices_.assign(rooms_.size(), {});
  left_.resize(rooms_.size());
  std::ranges::transform(rooms_, left_.begin(), &Compute::amount);
  bought_ = {};
  const auto price_at = [&](Compute backlog) {
    return std::max(terms.floor, terms.price * Congestion((terms.committed + backlog) / terms.horizon));
  };
  // A backlog on no allowance would give a price that tells nothing, and swamps every mean.
  const Price highest = std::max(terms.floor, terms.price * Congestion(1 / kLeastHorizon));
  cleared_ = std::min(price_at({}), highest);
  bool priced_out = false;
  for (const auto& [negated_yield, index] : order_) {
    Ledger::Step& step = steps_[index];
    Choice& choice = choices_[step.job];
    if (choice.next == Fate::kKept && !Fits(step)) choice.next = Fate::kNoRoom;
    if (choice.next == Fate::kKept && !fixed_[step.job]) {
      const Price price = price_at(bought_ + step.cost / 2);
      priced_out = priced_out || Price{-negated_yield} < price;
      if (priced_out) {
        choice.next = Fate::kBelowPrice;
      } else {
        cleared_ = std::min(price, highest);
      }
    }
    step.fate = choice.next;
    if (step.fate != Fate::kKept) continue;
    ++choice.steps;
    bought_ += step.cost;
    for (size_t job = step.job; job < left_.size(); ++job) left_[job] -= step.cost.amount;
    if (fixed_[step.job]) continue;
    const Price yield{-negated_yield};
    choice.standing = {choice.standing ? choice.standing->best : yield, yield, left(step.job)};
  }
}

}  // namespace tariff
