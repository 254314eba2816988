#include "tariff/control/offers.h"

#include <algorithm>
#include <bit>

#include "tariff/policy/callers_deadline.h"
#include "tariff/policy/reach.h"

namespace tariff {
namespace {

// The share of its time at a host that a request can spend on the lanes. The rest is spent waiting.
constexpr double kUsable = 0.75;
// A segment's requests differ, so a step's worth per cost is spread evenly this far around its mean.
constexpr double kSpread = 0.25;

}  // namespace

Offers::Offers(const Snapshot& snapshot, std::span<const Seller> sellers, std::span<const Bid> bids) {
  const Catalog& catalog = snapshot.catalog();
  const double deadline_ms = snapshot.policy().deadline_ms();
  const int regions = snapshot.policy().regions_size();
  std::vector<double> round_trips_ms;
  round_trips_ms.reserve(static_cast<size_t>(regions) * regions);
  for (int pair = 0; pair < regions * regions; ++pair) {
    round_trips_ms.push_back(Millis(snapshot.RoundTrip(pair / regions, pair % regions)));
  }
  std::array<Compute, kMaxScorers> item_costs{};
  std::array<Compute, kMaxDepths> costs{};
  for (const Bid& bid : bids) {
    first_offers_.push_back(offers_.size());
    const Duration left = FromMillis(bid.time_left_ms);
    const Duration deadline = CallersDeadline(snapshot.policy(), bid.key.entry_region(), left);
    const double reach_ms = Millis(PlannedReach(deadline, left));
    for (int index = 0; index < std::ssize(sellers); ++index) {
      const Seller& seller = sellers[index];
      const bool abroad = seller.region != bid.key.entry_region();
      const double round_trip_ms =
          abroad ? round_trips_ms[bid.key.entry_region() * regions + seller.region] : 0;
      const double left_ms = bid.time_left_ms - round_trip_ms;
      if (seller.live_lanes == 0 || (abroad && round_trip_ms > reach_ms)) continue;
      for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
        item_costs[scorer] = {bid.item_cost_us[scorer] * seller.pace[scorer] * 1e-3F};
      }
      catalog.Costs(item_costs, seller.call, costs);
      Offer offer{index, round_trip_ms / deadline_ms, costs[kBaseline].amount};
      AddSteps(catalog.enabled() & ~seller.lacking, bid, costs,
               kUsable * left_ms * snapshot.policy().classes(seller.hardware).lanes(), offer);
      offers_.push_back(offer);
    }
  }
  first_offers_.push_back(offers_.size());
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
