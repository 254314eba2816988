// Offers in which one seller runs a head, and another the tail.
#include <algorithm>
#include <utility>

#include "tariff/control/offers.h"
#include "tariff/economy/hull.h"

namespace tariff {
namespace {

// A seller offers one bid no more second sellers than this. Bids take them in turn, so each has buyers.
constexpr size_t kMostSeconds = 2;
constexpr double kRatioMoved = 1.1;

}  // namespace

void Offers::AddPairs(Pair pair, std::span<const Holder> seconds) {
  const size_t own = offers_.size() - 1;
  for (size_t turn = 0; turn < seconds.size() && offers_.size() <= own + kMostSeconds; ++turn) {
    pair.second = seconds[(first_offers_.size() + pair.first.seller + turn) % seconds.size()];
    if (pair.second.seller == pair.first.seller || (pairing_ == Pairing::kSparing && !CanPay(pair))) continue;
    Offer offer = offers_[own];
    offer.steps = offer.first_step = 0;
    offer.second = pair.second.seller;
    pair.offer = offers_.size();
    offers_.push_back(offer);
    pairs_.push_back(pair);
  }
  for (Offer& offer : std::span(offers_).subspan(own))
    offer.siblings = static_cast<int>(offers_.size() - own);
}

void Offers::Rebuild(std::span<const double> prices) {
  const std::vector<PairStep> before = std::exchange(pair_steps_, {});
  pair_steps_.reserve(before.size() + before.size() / 8);
  for (Pair& pair : pairs_) {
    const double ratio = prices[pair.second.seller] / prices[pair.first.seller];
    if (pairing_ == Pairing::kSparing && ratio < kRatioMoved * pair.ratio &&
        pair.ratio < kRatioMoved * ratio) {
      Offer& offer = offers_[pair.offer];
      const auto kept =
          before.begin() + std::exchange(offer.first_step, static_cast<int>(pair_steps_.size()));
      pair_steps_.insert(pair_steps_.end(), kept, kept + offer.steps);
    } else {
      pair.ratio = ratio;
      AddSteps(pair, prices);
    }
  }
}

// If either could run the whole request, the second must have a comparative advantage in some tail. Otherwise
// any prices at which it is the cheaper for the tail make it the cheaper for the head too. A product's bids
// differ little in that, so the first one decides.
bool Offers::CanPay(const Pair& pair) {
  const Wares& first = *pair.first.wares;
  const Wares& second = *pair.second.wares;
  if (first.depths != second.depths) return true;
  const auto [known, added] = paying_.try_emplace({pair.first.seller, pair.second.seller}, false);
  if (!added) return known->second;
  const auto first_items = ItemCosts(*pair.bid, first);
  const auto second_items = ItemCosts(*pair.bid, second);
  const auto slower = [&](std::span<const Stage> stages) {
    return CostOf(stages, second_items, second.call).amount / CostOf(stages, first_items, first.call).amount;
  };
  const Splits& splits = pair.pipeline->splits();
  for (const Splits::Head& head : splits.heads()) {
    for (const Splits::Split& split : head.onward)
      known->second |= kHandoffToll * slower(splits.tails()[split.tail].stages) < slower(head.stages);
  }
  return known->second;
}

// Each depth that can be split is. Whether that pays is then a smooth choice, between this offer and the
// first seller's own.
void Offers::AddSteps(const Pair& pair, std::span<const double> prices) {
  const Catalog& catalog = pair.pipeline->catalog();
  const Splits& splits = pair.pipeline->splits();
  const Wares& first = *pair.first.wares;
  const Wares& second = *pair.second.wares;
  const auto rate = kHandoffToll * static_cast<float>(prices[pair.second.seller] / prices[pair.first.seller]);
  // By depth: each seller's lane time, and both in the first one's.
  std::array<Compute, kMaxDepths> own{};
  std::array<Compute, kMaxDepths> other{};
  CostsOf(catalog, *pair.bid, first, own);
  std::array<Compute, kMaxDepths> costs = own;
  DepthSet whole = 0;
  for (int depth = 1; depth < catalog.depth_count(); ++depth) {
    if (own[depth].amount <= pair.usable_ms * pair.first.lanes_of_host) whole |= DepthSet{1} << depth;
  }
  DepthSet split_depths = 0;
  const auto first_items = ItemCosts(*pair.bid, first);
  const auto second_items = ItemCosts(*pair.bid, second);
  for (const Splits::Head& head : splits.heads()) {
    if (!Holds(first.resumable, head.scorers)) continue;
    const Compute before = CostOf(head.stages, first_items, first.call);
    for (const auto& [depth, tail] : head.onward) {
      if (!Holds(second.resumable, splits.tails()[tail].scorers)) continue;
      const Compute after = CostOf(splits.tails()[tail].stages, second_items, second.call);
      const double ms = before.amount / pair.first.lanes_of_host + after.amount / pair.second.lanes_of_host;
      if (ms > pair.usable_ms || (Has(split_depths, depth) && before + after * rate >= costs[depth]))
        continue;
      own[depth] = before;
      other[depth] = after;
      costs[depth] = before + after * rate;
      split_depths |= DepthSet{1} << depth;
    }
  }
  for (Compute& cost : costs) cost -= own[kBaseline];
  std::array<Worth, kMaxDepths> worth{};
  std::ranges::transform(pair.bid->worth, worth.begin(), [](float amount) { return Worth{amount}; });
  const Hull hull = ConcaveHull(worth, costs, (whole & first.depths) | (split_depths & catalog.enabled()),
                                worth[kBaseline]);
  offers_[pair.offer].first_step = static_cast<int>(pair_steps_.size());
  offers_[pair.offer].steps = static_cast<int>(hull.size());
  for (int at = kBaseline; const tariff::Step& step : hull) {
    pair_steps_.push_back(
        {step.worth.amount, (own[step.depth] - own[at]).amount, (other[step.depth] - other[at]).amount});
    at = step.depth;
  }
}

Offers::Purchase Offers::BuyPair(const Offer& offer, double first_price, double second_price) const {
  Purchase purchase{-first_price * offer.baseline_ms, offer.baseline_ms};
  for (const PairStep& step : std::span(pair_steps_).subspan(offer.first_step, offer.steps)) {
    const double charge = first_price * step.first_ms + second_price * step.second_ms;
    const double width = step.worth * 2 * kSpread;
    const double above = step.worth * (1 + kSpread) - charge;
    if (above <= 0) continue;
    if (above >= width) {
      purchase.surplus += step.worth - charge;
      purchase.cost_ms += step.first_ms;
      purchase.second_cost_ms += step.second_ms;
      continue;
    }
    const double per_width = 1 / width;
    const double bought = above * per_width;
    purchase.surplus += above * bought / 2;
    purchase.cost_ms += bought * step.first_ms;
    purchase.second_cost_ms += bought * step.second_ms;
    purchase.give += step.first_ms * step.first_ms * per_width;
    purchase.second_give += step.second_ms * step.second_ms * per_width;
    purchase.cross_give += step.first_ms * step.second_ms * per_width;
  }
  return purchase;
}

}  // namespace tariff
