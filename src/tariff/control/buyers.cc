#include "tariff/control/buyers.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "tariff/policy/planned_routes.h"

namespace tariff {
namespace {

// Going abroad costs a toll that grows with the round trip. These are shares of a request's stake.
constexpr double kToll = 0.02;
constexpr double kTollOfDeadline = 0.1;
// The softness is of at least this share of what its dearest offer takes. A scarce pool's demand would
// otherwise leap with a thousandth of its price, which Newton's method cannot follow.
constexpr double kOfDearest = 0.5;
// A seller is far cheaper than a product's mean from this many times.
constexpr double kFarCheaper = 4;
// A coarse segment is this much wider than a fine one, so its requests disagree that much more.
constexpr double kCoarser = 4;
// The weight of a region that the last plan did not use for a segment.
constexpr double kUnused = 0.03;
constexpr double kMillisPerSecond = 1000;

}  // namespace

Buyers::Buyers(const Snapshot& snapshot, std::span<const Seller> sellers, std::vector<Bid> bids,
               Offers::Pairing pairing, std::span<const double> prices)
    : snapshot_(snapshot),
      sellers_(sellers),
      bids_(std::move(bids)),
      offers_(snapshot, sellers, bids_, pairing),
      stakes_(bids_.size()),
      spreads_(bids_.size()),
      spends_(sellers.size()) {
  offers_.Rebuild(prices);
  leanings_.reserve(offers_.First(bids_.size()));
  std::vector<double> region_lanes(snapshot.policy().regions_size());
  const PlannedRoutes planned(snapshot);
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    const int home = bids_[bid].key.entry_region();
    const std::span<const uint32_t> before =
        SharesOf(planned.Of(snapshot.pipelines().all()[bids_[bid].product]->product()), bids_[bid].key);
    std::ranges::fill(region_lanes, 0);
    for (const Offers::Offer& offer : offers_.For(bid))
      region_lanes[sellers[offer.seller].region] += sellers[offer.seller].live_lanes / offer.siblings;
    for (const Offers::Offer& offer : offers_.For(bid)) {
      const Seller& seller = sellers[offer.seller];
      const double share =
          before.empty() ? static_cast<double>(seller.region == home) : before[seller.region] / kWholeShare;
      const double weight =
          (share + kUnused) * seller.live_lanes / region_lanes[seller.region] / offer.siblings;
      leanings_.push_back({std::log(static_cast<float>(weight)), static_cast<float>(Toll(bid, offer))});
    }
  }
}

double Buyers::Toll(size_t bid, const Offers::Offer& offer) const {
  const bool abroad = sellers_[offer.seller].region != bids_[bid].key.entry_region();
  return abroad ? kToll + kTollOfDeadline * offer.distance : 0;
}

void Buyers::AddTops(std::vector<Tops>& by_product) const {
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    double top = 0;
    for (const Offers::Offer& offer : offers_.For(bid)) top = std::max(top, offers_.TopPrice(offer));
    if (top > 0) by_product[bids_[bid].product].emplace_back(top, bids_[bid].rate);
  }
}

void Buyers::FindStakes(std::span<const double> prices, std::span<const double> usual) {
  offers_.Rebuild(prices);
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    const double price = usual[bids_[bid].product];
    double cost_ms = 0;
    spreads_[bid] = 0;
    for (const Offers::Offer& offer : offers_.For(bid)) {
      const Offers::Purchase purchase = offers_.Buy(offer, prices);
      // In the first seller's lane time.
      const double bought_ms =
          purchase.cost_ms +
          (offer.second < 0 ? 0 : purchase.second_cost_ms * prices[offer.second] / prices[offer.seller]);
      // The stake prices that at the product's mean, which would make it vast if the first seller is idle.
      const double second_ms = bought_ms - purchase.cost_ms;
      cost_ms += bought_ms - second_ms * std::max(0.0, 1 - kFarCheaper * prices[offer.seller] / price);
      spreads_[bid] = std::max(spreads_[bid], kOfDearest * prices[offer.seller] * bought_ms);
    }
    stakes_[bid] = price * cost_ms / static_cast<double>(std::max<size_t>(offers_.For(bid).size(), 1));
  }
}

void Buyers::AddStakes(double& paid, double& rate) const {
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    paid += bids_[bid].rate * stakes_[bid];
    rate += bids_[bid].rate;
  }
}

// A cheap request takes as much of the network as a dear one.
void Buyers::Smooth(double paid, double rate, double softness) {
  softness_ = softness;
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    stakes_[bid] = std::max(0.8 * stakes_[bid] + 0.2 * paid / rate, 1e-60);
    spreads_[bid] = std::max(spreads_[bid], stakes_[bid]) * (bids_[bid].coarse ? kCoarser : 1);
  }
}

double Buyers::Choose(size_t bid, std::span<const double> prices) {
  const std::span<const Offers::Offer> offers = offers_.For(bid);
  choices_.resize(offers.size());
  if (offers.empty()) return 0;
  double best = -std::numeric_limits<double>::infinity();
  for (size_t index = 0; index < offers.size(); ++index) {
    const Offers::Purchase purchase = offers_.Buy(offers[index], prices);
    const Leaning& leaning = leanings_[offers_.First(bid) + index];
    choices_[index] = {
        offers[index].seller,
        purchase.surplus + kSoftness * spreads_[bid] * leaning.prior - stakes_[bid] * leaning.toll, purchase,
        offers[index].second};
    best = std::max(best, choices_[index].share);
  }
  const double temperature = softness_ * spreads_[bid];
  double total = 0;
  for (Choice& choice : choices_) {
    const double exponent = (choice.share - best) / temperature;
    total += choice.share = exponent > -12 ? std::exp(exponent) : 0;
  }
  for (Choice& choice : choices_) choice.share /= total;
  return best + temperature * std::log(total);
}

void Buyers::AddTerms(std::span<const double> prices, Sums& sums) {
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    const double weight = bids_[bid].rate / kMillisPerSecond;
    sums.value += weight * Choose(bid, prices);
    const double sharpness = weight / (softness_ * spreads_[bid]);
    if (has_pairs()) {
      AddBySeller(weight, sharpness, sums);
    } else {
      std::erase_if(choices_, [](const Choice& choice) { return choice.share == 0; });
      AddSingles(weight, sharpness, sums);
    }
  }
}

void Buyers::AddSingles(double weight, double sharpness, Sums& sums) const {
  for (const Choice& choice : choices_) {
    const double spend = choice.share * choice.purchase.cost_ms;
    sums.gradient[choice.seller] -= weight * spend;
    sums.curvature(choice.seller, choice.seller) +=
        weight * choice.share * choice.purchase.give + sharpness * spend * choice.purchase.cost_ms;
    for (const Choice& other : choices_) {
      if (other.seller < choice.seller) continue;
      sums.curvature(other.seller, choice.seller) -= sharpness * spend * other.share * other.purchase.cost_ms;
    }
  }
}

// The curvature of a choice among offers is the covariance of their costs. Its square of the mean is taken
// over the sellers, of which there are a third as many as offers.
void Buyers::AddBySeller(double weight, double sharpness, Sums& sums) {
  const auto add = [&](int seller, double share, double cost_ms, double give) {
    const double spend = share * cost_ms;
    if (spends_[seller] == 0 && spend != 0) spent_at_.push_back(seller);
    spends_[seller] += spend;
    sums.curvature(seller, seller) += weight * share * give + sharpness * spend * cost_ms;
  };
  for (const auto& [seller, share, purchase, second] : choices_) {
    if (share == 0) continue;
    add(seller, share, purchase.cost_ms, purchase.give);
    if (second < 0) continue;
    add(second, share, purchase.second_cost_ms, purchase.second_give);
    sums.curvature(std::max(seller, second), std::min(seller, second)) +=
        share * (weight * purchase.cross_give + sharpness * purchase.cost_ms * purchase.second_cost_ms);
  }
  while (!spent_at_.empty()) {
    const int seller = spent_at_.back();
    spent_at_.pop_back();
    const double spend = std::exchange(spends_[seller], 0);
    sums.gradient[seller] -= weight * spend;
    sums.curvature(seller, seller) -= sharpness * spend * spend;
    for (const int other : spent_at_)
      sums.curvature(std::max(seller, other), std::min(seller, other)) -= sharpness * spend * spends_[other];
  }
}

std::vector<std::vector<Equilibrium::Trade>> Buyers::Describe(std::span<const double> prices,
                                                              Equilibrium& result) {
  std::vector<std::vector<Equilibrium::Trade>> all;
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    std::vector<Equilibrium::Trade>& trades = all.emplace_back(snapshot_.policy().regions_size());
    Choose(bid, prices);
    for (size_t index = 0; index < choices_.size(); ++index) {
      const Choice& choice = choices_[index];
      Equilibrium::Trade& trade = trades[sellers_[choice.seller].region];
      const double surplus = choice.purchase.surplus - stakes_[bid] * Toll(bid, offers_.For(bid)[index]);
      const auto buy = [&](int seller, double cost_ms) {
        const double lanes = bids_[bid].rate * choice.share * cost_ms / kMillisPerSecond;
        result.sold[seller] += lanes;
        result.bought[bids_[bid].product][seller] += lanes;
      };
      buy(choice.seller, choice.purchase.cost_ms);
      if (choice.second >= 0) buy(choice.second, choice.purchase.second_cost_ms);
      result.sales[bids_[bid].product][choice.seller] += bids_[bid].rate * choice.share;
      // A region that gets no share is described by its best offer.
      if (choice.share > 0) {
        trade.share += choice.share;
        trade.cost_ms = std::lerp(trade.cost_ms, choice.purchase.both_ms(), choice.share / trade.share);
      } else if (trade.share == 0 && (!trade.reachable || surplus > trade.surplus)) {
        trade.cost_ms = choice.purchase.both_ms();
      }
      trade.surplus = trade.reachable ? std::max(trade.surplus, surplus) : surplus;
      trade.reachable = true;
    }
  }
  return all;
}

}  // namespace tariff
