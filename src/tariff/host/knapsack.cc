#include "tariff/host/knapsack.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "tariff/economy/congestion.h"

namespace tariff {
namespace {

using Fate = Ledger::Step::Fate;

// A solution stands while the price stays within this factor. That is less than the error of a cost.
constexpr float kPriceDrift = 1.05F;

size_t StepOf(uint64_t bid) { return ~static_cast<uint32_t>(bid); }

// Puts `bid` in the place of a heap's greatest.
void ReplaceTop(std::span<uint64_t> heap, uint64_t bid) {
  size_t hole = 0;
  for (size_t child = 1; child < heap.size(); child = 2 * hole + 1) {
    if (child + 1 < heap.size()) child += heap[child + 1] > heap[child] ? 1 : 0;
    if (heap[child] < bid) break;
    heap[std::exchange(hole, child)] = heap[child];
  }
  heap[hole] = bid;
}

}  // namespace

Price Knapsack::Terms::PriceAt(Compute bought) const {
  return std::max(floor, price * Congestion((committed + bought) / horizon));
}

void Knapsack::Clear() {
  steps_.clear();
  rooms_.clear();
  fixed_.clear();
  bids_.clear();
}

// Positive floats are ordered as their bits are.
Knapsack::Bid Knapsack::BidOf(size_t step) const {
  const Price yield = steps_[step].worth / steps_[step].cost;
  return Bid{std::bit_cast<uint32_t>(yield.amount)} << 32 | ~static_cast<uint32_t>(step);
}

void Knapsack::Add(std::span<const Step> steps, Compute room, bool fixed) {
  const auto job = static_cast<int>(rooms_.size());
  for (const Step& step : steps) steps_.push_back({job, step.worth, step.cost, Fate::kKept});
  if (!steps.empty()) bids_.push_back(BidOf(steps_.size() - steps.size()));
  rooms_.push_back(std::max(room, Compute{}));
  fixed_.push_back(fixed);
}

void Knapsack::Join(size_t node) {
  const Range& first = ranges_[2 * node];
  const Range& second = ranges_[2 * node + 1];
  ranges_[node] = {first.bought + second.bought,
                   std::min(first.least_left, second.least_left - first.bought)};
}

inline bool Knapsack::Fits(const Ledger::Step& step) {
  if (!tight_ && ranges_[1].bought + step.cost.amount < least_room_) return true;
  for (size_t node = ranges_.size() / 2 - 1; !tight_ && node > 0; --node) Join(node);
  tight_ = true;
  if (step.cost.amount <= ranges_[1].least_left) return true;
  size_t node = ranges_.size() / 2 + step.job;
  Range from_job = ranges_[node];
  double before = 0;
  for (; node > 1; node /= 2) {
    const Range& other = ranges_[node ^ 1];
    if (node % 2 == 1) {
      before += other.bought;
    } else {
      from_job = {from_job.bought + other.bought,
                  std::min(from_job.least_left, other.least_left - from_job.bought)};
    }
  }
  return step.cost.amount <= from_job.least_left - before;
}

inline Compute Knapsack::Buy(const Ledger::Step& step) {
  bought_ += step.cost;
  size_t node = ranges_.size() / 2 + step.job;
  ranges_[node].bought += step.cost.amount;
  double left = ranges_[node].least_left -= step.cost.amount;
  for (; node > 1; node /= 2) {
    left -= node % 2 == 1 ? ranges_[node - 1].bought : 0;
    if (tight_) {
      Join(node / 2);
    } else {
      ranges_[node / 2].bought += step.cost.amount;
    }
  }
  return {static_cast<float>(left)};
}

void Knapsack::Cut(size_t step, Fate fate) {
  const int job = steps_[step].job;
  choices_[job].next = fate;
  for (; step < steps_.size() && steps_[step].job == job; ++step) steps_[step].fate = fate;
}

void Knapsack::Solve(const Terms& terms) {
  choices_.assign(rooms_.size(), {});
  const size_t leaves = std::bit_ceil(rooms_.size());
  ranges_.assign(2 * leaves, {0, std::numeric_limits<double>::infinity()});
  least_room_ = std::numeric_limits<double>::infinity();
  for (size_t job = 0; job < rooms_.size(); ++job) {
    ranges_[leaves + job].least_left = rooms_[job].amount;
    least_room_ = std::min<double>(least_room_, rooms_[job].amount);
  }
  tight_ = false;
  bought_ = {};
  // A backlog on no allowance would give a price that tells nothing, and swamps every mean.
  const Price highest = std::max(terms.floor, terms.price * Congestion(1 / kLeastHorizon));
  cleared_ = std::min(terms.PriceAt({}), highest);
  const auto cut_unless_fixed = [&](Bid bid) {
    const Ledger::Step& step = steps_[StepOf(bid)];
    if (!fixed_[step.job]) Cut(StepOf(bid), Fits(step) ? Fate::kBelowPrice : Fate::kNoRoom);
    return !fixed_[step.job];
  };
  for (std::ranges::make_heap(bids_); !bids_.empty();) {
    const size_t index = StepOf(bids_.front());
    const Ledger::Step& step = steps_[index];
    const bool fits = Fits(step);
    const Price yield = step.worth / step.cost;
    const Price price = terms.PriceAt(bought_ + step.cost / 2);
    if (fits && !fixed_[step.job] && yield < price) {
      std::erase_if(bids_, cut_unless_fixed);
      std::ranges::make_heap(bids_);
      continue;
    }
    if (fits && index + 1 < steps_.size() && steps_[index + 1].job == step.job) {
      ReplaceTop(bids_, BidOf(index + 1));
    } else {
      const Bid last = bids_.back();
      bids_.pop_back();
      if (!bids_.empty()) ReplaceTop(bids_, last);
    }
    if (!fits) {
      Cut(index, Fate::kNoRoom);
      continue;
    }
    Choice& choice = choices_[step.job];
    ++choice.steps;
    const Compute left = Buy(step);
    if (!fixed_[step.job]) {
      cleared_ = std::min(price, highest);
      choice.standing = {choice.standing ? choice.standing->best : yield, yield, left};
    }
  }
  margin_ = terms.PriceAt(bought_);
  double before = 0;
  for (size_t job = 0; job < rooms_.size(); ++job) {
    choices_[job].spare = {static_cast<float>(ranges_[leaves + job].least_left - before)};
    before += ranges_[leaves + job].bought;
  }
}

std::optional<Knapsack::Choice> Knapsack::Extend(std::span<const Step> steps, Compute room, bool fixed,
                                                 const Terms& terms, Compute bought) const {
  const Price price = terms.PriceAt(bought);
  if (price > margin_ * kPriceDrift || margin_ > price * kPriceDrift) return std::nullopt;
  Choice choice;
  for (const Step& step : steps) {
    if (!fixed && step.yield() < margin_) {
      choice.next = Fate::kBelowPrice;
      break;
    }
    ++choice.steps;
    room -= step.cost;
    if (room < bought) return std::nullopt;
    if (!fixed) choice.standing = {steps.front().yield(), step.yield(), room};
  }
  choice.spare = room - bought;
  return choice;
}

}  // namespace tariff
