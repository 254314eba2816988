#pragma once

#include <span>
#include <vector>

#include "tariff/control/supply_and_demand.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// The share of its time at a host that a request can spend on the lanes. The rest is spent waiting.
inline constexpr double kUsableTime = 0.75;

// What each depth of the bid's mean request takes of a seller's lane time.
void CostsOf(const Catalog& catalog, const Bid& bid, const Wares& wares, std::span<Compute> costs);

// What each bid could buy from each live seller that has its product, within its reach: the baseline, and
// then the steps of the concave hull of the depths that the seller has, and that fit the time left there.
class Offers {
 public:
  struct Offer {
    int seller = 0;
    // The share of the deadline that the round trip takes, or nothing at home.
    double distance = 0;
    double baseline_ms = 0;
    int first_step = 0;
    int steps = 0;
  };
  // An offer at one price.
  struct Purchase {
    double surplus = 0;
    double cost_ms = 0;
    // How fast the cost falls as the price rises.
    double give = 0;
  };

  Offers(const Snapshot& snapshot, std::span<const Seller> sellers, std::span<const Bid> bids);

  std::span<const Offer> For(size_t bid) const {
    return std::span(offers_).subspan(first_offers_[bid], first_offers_[bid + 1] - first_offers_[bid]);
  }
  // The place of the bid's first offer among all.
  size_t First(size_t bid) const { return first_offers_[bid]; }
  Purchase Buy(const Offer& offer, double price) const;
  // The worth per cost of its best step, or 0.
  double TopPrice(const Offer& offer) const { return offer.steps > 0 ? steps_[offer.first_step].price : 0; }

 private:
  struct Step {
    float price = 0;
    float cost_ms = 0;
  };

  void Add(const Catalog& catalog, const Bid& bid, const Wares& wares, double longest_ms, Offer offer);
  void AddSteps(DepthSet depths, const Bid& bid, std::span<const Compute> costs, double longest_ms,
                Offer& offer);

  std::vector<Offer> offers_;
  std::vector<size_t> first_offers_;
  std::vector<Step> steps_;
};

}  // namespace tariff
