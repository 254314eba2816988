#include "tariff/control/offers.h"

#include <algorithm>
#include <bit>

#include "tariff/control/distances.h"
#include "tariff/policy/planned_routes.h"
#include "tariff/policy/reach.h"

namespace tariff {
namespace {

// A coarse bid is offered only so many of the nearest regions that have its product.
constexpr int kNearestRegions = 4;

}  // namespace

std::array<Compute, kMaxScorers> ItemCosts(const Bid& bid, const Wares& wares) {
  std::array<Compute, kMaxScorers> costs{};
  for (int scorer = 0; scorer < kMaxScorers; ++scorer)
    costs[scorer] = {bid.item_cost_us[scorer] * wares.pace[scorer] * 1e-3F};
  return costs;
}

void CostsOf(const Catalog& catalog, const Bid& bid, const Wares& wares, std::span<Compute> costs) {
  catalog.Costs(ItemCosts(bid, wares), wares.call, costs);
}

Offers::Offers(const Snapshot& snapshot, std::span<const Seller> sellers, std::span<const Bid> bids,
               Pairing pairing)
    : pairing_(pairing) {
  const std::span<const PipelinePtr> pipelines = snapshot.pipelines().all();
  const Distances distances(snapshot);
  // By product and region.
  std::vector holders(pipelines.size(), std::vector<std::vector<Holder>>(snapshot.policy().regions_size()));
  std::vector seconds = holders;
  for (int index = 0; const Seller& seller : sellers) {
    const double lanes = snapshot.policy().classes(seller.hardware).lanes();
    for (const Wares& wares : seller.wares)
      holders[wares.product][seller.region].push_back({index, &wares, lanes});
    for (const auto* list : {&seller.wares, &seller.tails}) {
      for (const Wares& wares : *list) {
        if (wares.resumable != 0) seconds[wares.product][seller.region].push_back({index, &wares, lanes});
      }
    }
    ++index;
  }
  for (int product = 0; const Bid& bid : bids) {
    if (std::exchange(product, bid.product) != bid.product) paying_.clear();
    first_offers_.push_back(offers_.size());
    const Pipeline& pipeline = *pipelines[bid.product];
    const int home = bid.key.entry_region();
    const Duration left = FromMillis(bid.time_left_ms);
    const Duration reach = PlannedReach(distances.Deadline(home, left), left);
    int regions = 0;
    for (const auto& [region, round_trip] : distances.From(home)) {
      if (IsFar(snapshot, home, region)) continue;
      // Gateways go beyond the usual reach for the nearest region that has the product.
      const bool only_way = regions == 0 && pipelines.size() > 1 && round_trip < left;
      if ((region != home && round_trip > reach && !only_way) || (bid.coarse && regions == kNearestRegions))
        break;
      const double round_trip_ms = Millis(round_trip);
      for (const Holder& holder : holders[bid.product][region]) {
        Add(pipeline.catalog(), bid, *holder.wares,
            kUsableTime * (bid.time_left_ms - round_trip_ms) * holder.lanes_of_host,
            {holder.seller, round_trip_ms / Millis(pipeline.deadline())});
        if (holder.wares->resumable != 0) {
          AddPairs({0, &pipeline, &bid, holder, {}, kUsableTime * (bid.time_left_ms - round_trip_ms)},
                   seconds[bid.product][region]);
        }
      }
      regions += holders[bid.product][region].empty() ? 0 : 1;
    }
  }
  first_offers_.push_back(offers_.size());
}

void Offers::Add(const Catalog& catalog, const Bid& bid, const Wares& wares, double longest_ms, Offer offer) {
  std::array<Compute, kMaxDepths> costs;
  CostsOf(catalog, bid, wares, costs);
  offer.baseline_ms = costs[kBaseline].amount;
  AddSteps(wares.depths, bid, costs, longest_ms, offer);
  offers_.push_back(offer);
}

void Offers::AddSteps(DepthSet depths, const Bid& bid, std::span<const Compute> costs, double longest_ms,
                      Offer& offer) {
  offer.first_step = static_cast<int>(steps_.size());
  std::array<int, kMaxDepths> open{};
  int count = 0;
  for (int depth = 1; depth < static_cast<int>(std::bit_width(depths)); ++depth) {
    if (Has(depths, depth) && costs[depth].amount <= longest_ms) open[count++] = depth;
  }
  for (int at = kBaseline;; ++offer.steps) {
    int next = at;
    float best = 0;
    int kept = 0;
    for (const int depth : std::span(open).first(count)) {
      const float worth = bid.worth[depth] - bid.worth[at];
      const float cost = (costs[depth] - costs[at]).amount;
      if (worth <= 0 || cost <= 0) continue;
      open[kept++] = depth;
      if (worth > best * cost) {
        best = worth / cost;
        next = depth;
      }
    }
    if (best <= 0) return;
    steps_.push_back({best, (costs[next] - costs[at]).amount});
    at = next;
    count = kept;
  }
}

double Offers::TopPrice(const Offer& offer) const {
  if (offer.steps == 0) return 0;
  if (offer.second < 0) return steps_[offer.first_step].price;
  const PairStep& step = pair_steps_[offer.first_step];
  return step.worth / std::max(step.first_ms, step.second_ms);
}

Offers::Purchase Offers::Buy(const Offer& offer, double price) const {
  Purchase purchase{-price * offer.baseline_ms, offer.baseline_ms};
  for (const Step& step : std::span(steps_).subspan(offer.first_step, offer.steps)) {
    const double above = step.price * (1 + kSpread) - price;
    const double width = step.price * 2 * kSpread;
    if (above <= 0) break;
    if (above >= width) {
      purchase.surplus += (step.price - price) * step.cost_ms;
      purchase.cost_ms += step.cost_ms;
    } else {
      const double give = step.cost_ms / width;
      purchase.surplus += give * above * above / 2;
      purchase.cost_ms += give * above;
      purchase.give += give;
    }
  }
  return purchase;
}

}  // namespace tariff
