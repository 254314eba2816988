#pragma once

#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/control/supply_and_demand.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// The share of its time at a host that a request can spend on the lanes. The rest is spent waiting.
inline constexpr double kUsableTime = 0.75;

// By scorer: what an item of the bid's mean request takes of a seller's lane time.
std::array<Compute, kMaxScorers> ItemCosts(const Bid& bid, const Wares& wares);
// What each depth of the bid's mean request takes of a seller's lane time.
void CostsOf(const Catalog& catalog, const Bid& bid, const Wares& wares, std::span<Compute> costs);

// What each bid could buy from each live seller that has its product, within its reach: the baseline, and
// then the steps of the concave hull of the depths that the seller has, and that fit the time left there.
// A seller that can hand off has further offers, each with a second seller of its region. Two costs have no
// hull by themselves, so those steps are the hull at the prices that were last given to Rebuild.
class Offers {
 public:
  struct Offer {
    int seller = 0;
    // The share of the deadline that the round trip takes, or nothing at home.
    double distance = 0;
    double baseline_ms = 0;
    int first_step = 0;
    int steps = 0;
    // Who runs the later stages, or -1.
    int second = -1;
    // How many offers its seller makes the bid.
    int siblings = 1;
  };
  // An offer at some prices.
  struct Purchase {
    double surplus = 0;
    double cost_ms = 0;
    // How fast the cost falls as the price rises.
    double give = 0;
    // The same of the second seller, and how fast either's cost falls as the other's price rises.
    double second_cost_ms = 0;
    double second_give = 0;
    double cross_give = 0;

    double both_ms() const { return cost_ms + second_cost_ms; }
  };

  enum class Pairing {
    kThorough,
    // Sellers that have the same depths are paired only where a handoff can beat both alone, and a pair keeps
    // its steps until the ratio of its prices has moved by a tenth. That halves a plan's time.
    // Small plans have time to spare, and go without. See journal/planning-in-a-second.md.
    kSparing,
  };

  Offers(const Snapshot& snapshot, std::span<const Seller> sellers, std::span<const Bid> bids,
         Pairing pairing);

  std::span<const Offer> For(size_t bid) const {
    return std::span(offers_).subspan(first_offers_[bid], first_offers_[bid + 1] - first_offers_[bid]);
  }
  // The place of the bid's first offer among all.
  size_t First(size_t bid) const { return first_offers_[bid]; }
  // For an offer without a second seller.
  Purchase Buy(const Offer& offer, double price) const;
  // `prices` are by seller.
  Purchase Buy(const Offer& offer, std::span<const double> prices) const {
    return offer.second < 0 ? Buy(offer, prices[offer.seller])
                            : BuyPair(offer, prices[offer.seller], prices[offer.second]);
  }
  bool has_pairs() const { return !pairs_.empty(); }
  // Until the first call, offers with a second seller have no steps. The constructor's arguments must still
  // exist.
  void Rebuild(std::span<const double> prices);
  // The worth per cost of its best step, or 0.
  double TopPrice(const Offer& offer) const;

 private:
  // A segment's requests differ, so a step's worth per cost is spread evenly this far around its mean.
  static constexpr double kSpread = 0.25;

  struct Step {
    float price = 0;
    float cost_ms = 0;
  };

  // It may take lane time off one of the sellers.
  struct PairStep {
    float worth = 0;
    float first_ms = 0;
    float second_ms = 0;
  };
  struct Holder {
    int seller = 0;
    const Wares* wares = nullptr;
    double lanes_of_host = 0;
  };
  struct Pair {
    size_t offer = 0;
    const Pipeline* pipeline = nullptr;
    const Bid* bid = nullptr;
    Holder first;
    Holder second;
    double usable_ms = 0;
    // The second price over the first, when its steps were chosen.
    double ratio = 0;
  };

  // offer_pairs.cc
  // Follows the `pair`'s first seller's own offer.
  void AddPairs(Pair pair, std::span<const Holder> seconds);
  bool CanPay(const Pair& pair);
  void AddSteps(const Pair& pair, std::span<const double> prices);
  Purchase BuyPair(const Offer& offer, double first_price, double second_price) const;

  void Add(const Catalog& catalog, const Bid& bid, const Wares& wares, double longest_ms, Offer offer);
  void AddSteps(DepthSet depths, const Bid& bid, std::span<const Compute> costs, double longest_ms,
                Offer& offer);

  Pairing pairing_;
  // What CanPay has found for the product at hand, by the two sellers.
  absl::flat_hash_map<std::pair<int, int>, bool> paying_;
  std::vector<Offer> offers_;
  std::vector<size_t> first_offers_;
  std::vector<Step> steps_;
  std::vector<Pair> pairs_;
  std::vector<PairStep> pair_steps_;
};

}  // namespace tariff
