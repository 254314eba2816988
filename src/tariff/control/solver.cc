#include "tariff/control/solver.h"

#include <Eigen/Core>
#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/control/curvature.h"
#include "tariff/control/offers.h"
#include "tariff/control/sellers.h"
#include "tariff/policy/planned_routes.h"

namespace tariff {
namespace {

using Vector = Eigen::VectorXd;
using Matrix = Eigen::MatrixXd;

// These are shares of a request's stake, which is about what it pays. Sellers whose surpluses differ by
// less than the softness share it, and going abroad costs a toll that grows with the round trip.
constexpr double kSoftness = 0.02;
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
// In the median of the requests' best worths per cost.
constexpr double kNegligible = 0.01;
// The lowest price, in top prices.
constexpr double kLowest = 1e-5;
// Past the top price only baselines are bought. There a seller oversells by this share of its lanes for each
// further top price, so that overload has prices too.
constexpr double kOversold = 0.25;
constexpr double kMillisPerSecond = 1000;

std::span<const double> View(const Vector& vector) { return {vector.data(), vector.data() + vector.size()}; }

// Leaves it zero.
Eigen::SparseMatrix<double> TakeLowerTriangle(Matrix& matrix) {
  Eigen::SparseMatrix<double> sparse(matrix.rows(), matrix.cols());
  for (Eigen::Index column = 0; column < matrix.cols(); ++column) {
    sparse.startVec(column);
    for (Eigen::Index row = column; row < matrix.rows(); ++row) {
      if (matrix(row, column) != 0) sparse.insertBack(row, column) = std::exchange(matrix(row, column), 0);
    }
  }
  sparse.finalize();
  return sparse;
}

class Dual {
 public:
  // The dual at some prices, with its derivatives. The gradient is each seller's unsold lanes.
  struct Point {
    Vector prices;
    double value = 0;
    Vector gradient;
    Curvature curvature;
    Division division;
  };

  Dual(const Snapshot& snapshot, const Supply& supply, std::span<const Bid> bids);

  Vector FirstPrices() const;
  // Fixes the scale of the smoothing, so that the dual stays one function while it is minimised.
  void Calibrate(const Vector& prices, double softness);
  Point Minimise(const Vector& start, double tolerance);
  Equilibrium Describe(const Point& point);
  bool has_pairs() const { return offers_.has_pairs(); }
  double usual_price() const { return usual_price_; }
  // In an idle fleet, small differences between prices near 0 must move nothing.
  double MeanPrice(const Vector& prices) const {
    return std::max(prices.dot(lanes_) / lanes_.sum(), kNegligible * middle_price_);
  }

 private:
  // How one bid's requests divide among its offers.
  struct Choice {
    int seller = 0;
    double share = 0;
    Offers::Purchase purchase;
    int second = -1;
  };

  // What draws a bid to an offer beside its surplus.
  struct Leaning {
    // The log of its weight by the last plan's routes, and by the seller's size.
    float prior = 0;
    // In stakes.
    float toll = 0;
  };

  void FindTopPrice();
  double Toll(size_t bid, const Offers::Offer& offer) const;
  // Fills `choices_`, and returns a request's smoothed surplus.
  double Choose(size_t bid, const Vector& prices);
  Point Evaluate(const Vector& prices);
  // Adds what the second sellers of `choices_` bring to the derivatives.
  void AddSeconds(double weight, double sharpness, Vector& gradient);

  const Snapshot& snapshot_;
  const Supply& supply_;
  std::span<const Bid> bids_;
  Offers offers_;
  Vector lanes_;
  Vector lowest_;
  // The highest and the lowest of the products' top prices.
  double top_price_ = 1;
  double least_top_price_ = 1;
  double middle_price_ = 1;
  double usual_price_ = 1;
  double softness_ = kSoftness;
  std::vector<Leaning> leanings_;  // by offer
  std::vector<double> stakes_;
  // By bid: what the softness is a share of.
  std::vector<double> spreads_;
  std::vector<Choice> choices_;
  // Where an evaluation sums the sparse part of its curvature. Zero between them.
  Matrix sums_;
  int evaluations_ = 0;
};

Dual::Dual(const Snapshot& snapshot, const Supply& supply, std::span<const Bid> bids)
    : snapshot_(snapshot),
      supply_(supply),
      bids_(bids),
      offers_(snapshot, supply.sellers, bids),
      lanes_(supply.sellers.size()),
      lowest_(supply.sellers.size()),
      stakes_(bids.size()),
      spreads_(bids.size()),
      sums_(Matrix::Zero(lanes_.size(), lanes_.size())) {
  offers_.Rebuild(std::vector<double>(supply.sellers.size(), 1));
  FindTopPrice();
  std::vector<double> region_lanes(snapshot.policy().regions_size());
  for (int index = 0; index < lanes_.size(); ++index) {
    const Seller& seller = supply.sellers[index];
    lanes_[index] = std::max(seller.live_lanes * snapshot.policy().host_budget(), 1e-9);
    lowest_[index] = std::max(seller.floor, kLowest * least_top_price_);
  }
  const PlannedRoutes planned(snapshot);
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    const int home = bids[bid].key.entry_region();
    const std::span<const uint32_t> before =
        SharesOf(planned.Of(snapshot.pipelines().all()[bids[bid].product]->product()), bids[bid].key);
    std::ranges::fill(region_lanes, 0);
    for (const Offers::Offer& offer : offers_.For(bid))
      region_lanes[supply.sellers[offer.seller].region] +=
          supply.sellers[offer.seller].live_lanes / offer.siblings;
    for (const Offers::Offer& offer : offers_.For(bid)) {
      const Seller& seller = supply.sellers[offer.seller];
      const double share =
          before.empty() ? static_cast<double>(seller.region == home) : before[seller.region] / kWholeShare;
      const double weight =
          (share + kUnused) * seller.live_lanes / region_lanes[seller.region] / offer.siblings;
      leanings_.push_back({std::log(static_cast<float>(weight)), static_cast<float>(Toll(bid, offer))});
    }
  }
}

double Dual::Toll(size_t bid, const Offers::Offer& offer) const {
  const bool abroad = supply_.sellers[offer.seller].region != bids_[bid].key.entry_region();
  return abroad ? kToll + kTollOfDeadline * offer.distance : 0;
}

void Dual::FindTopPrice() {
  // Prices, each with a rate.
  using Tops = std::vector<std::pair<double, double>>;
  const auto quantile = [](Tops& tops, double share) {
    std::ranges::sort(tops);
    double left = 0;
    for (const auto& [top, rate] : tops) left += share * rate;
    for (const auto& [top, rate] : tops) {
      left -= rate;
      if (left < 0) return top;
    }
    return tops.back().first;
  };
  Tops all;
  std::vector<Tops> by_product(snapshot_.pipelines().all().size());
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    double top = 0;
    for (const Offers::Offer& offer : offers_.For(bid)) top = std::max(top, offers_.TopPrice(offer));
    if (top > 0) by_product[bids_[bid].product].push_back(all.emplace_back(top, bids_[bid].rate));
  }
  if (all.empty()) return;
  middle_price_ = quantile(all, 0.5);
  top_price_ = 0;
  least_top_price_ = all.back().first;
  for (Tops& tops : by_product) {
    if (tops.empty()) continue;
    const double top = quantile(tops, 0.995);
    top_price_ = std::max(top_price_, top);
    least_top_price_ = std::min(least_top_price_, top);
  }
}

Vector Dual::FirstPrices() const {
  Vector prices(lanes_.size());
  for (int index = 0; index < prices.size(); ++index) {
    const double published = PlannedPrice(snapshot_, supply_.sellers[index]);
    prices[index] =
        std::max(lowest_[index], std::min(published > 0 ? published : middle_price_ / 4, top_price_));
  }
  return prices;
}

void Dual::Calibrate(const Vector& prices, double softness) {
  softness_ = softness;
  offers_.Rebuild(View(prices));
  usual_price_ = MeanPrice(prices);
  // A product whose hosts are scarce has more at stake.
  std::vector<double> worth(snapshot_.pipelines().all().size());
  std::vector<double> lanes(worth.size(), 1e-18);
  for (int seller = 0; seller < prices.size(); ++seller) {
    for (const Wares& wares : supply_.sellers[seller].wares) {
      worth[wares.product] += prices[seller] * lanes_[seller];
      lanes[wares.product] += lanes_[seller];
    }
  }
  double paid = 0;
  double rate = 0;
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    const int product = bids_[bid].product;
    const double price = std::max(worth[product] / lanes[product], kNegligible * middle_price_);
    double cost_ms = 0;
    spreads_[bid] = 0;
    for (const Offers::Offer& offer : offers_.For(bid)) {
      const Offers::Purchase purchase = offers_.Buy(offer, View(prices));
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
    paid += bids_[bid].rate * stakes_[bid];
    rate += bids_[bid].rate;
  }
  // A cheap request takes as much of the network as a dear one.
  for (double& stake : stakes_) stake = std::max(0.8 * stake + 0.2 * paid / rate, 1e-60);
  for (size_t bid = 0; bid < bids_.size(); ++bid)
    spreads_[bid] = std::max(spreads_[bid], stakes_[bid]) * (bids_[bid].coarse ? kCoarser : 1);
}

double Dual::Choose(size_t bid, const Vector& prices) {
  const std::span<const Offers::Offer> offers = offers_.For(bid);
  choices_.resize(offers.size());
  if (offers.empty()) return 0;
  double best = -std::numeric_limits<double>::infinity();
  for (size_t index = 0; index < offers.size(); ++index) {
    const Offers::Purchase purchase = offers_.Buy(offers[index], View(prices));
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

Dual::Point Dual::Evaluate(const Vector& prices) {
  ++evaluations_;
  const Eigen::Index sellers = prices.size();
  Point point{prices, 0, Vector::Zero(sellers), {}, Divide(supply_, View(prices), usual_price_)};
  point.value = point.division.value;
  const Response response = ResponseOf(supply_, point.division, usual_price_);
  sums_.diagonal() = Vector::Map(response.own.data(), sellers);
  point.curvature.shared.resize(sellers, std::ssize(response.shared));
  for (int budget = 0; const std::vector<double>& pulls : response.shared)
    point.curvature.shared.col(budget++) = Vector::Map(pulls.data(), sellers);
  for (size_t lot = 0; lot < supply_.lots.size(); ++lot) {
    point.gradient[supply_.lots[lot].seller] += supply_.lots[lot].live_lanes * point.division.allowances[lot];
  }
  for (Eigen::Index seller = 0; seller < sellers; ++seller) {
    const double past = prices[seller] - top_price_;
    if (past <= 0) continue;
    const double give = kOversold * lanes_[seller] / top_price_;
    point.value += give * past * past / 2;
    point.gradient[seller] += give * past;
    sums_(seller, seller) += give;
  }
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    const double weight = bids_[bid].rate / kMillisPerSecond;
    point.value += weight * Choose(bid, prices);
    std::erase_if(choices_, [](const Choice& choice) { return choice.share == 0; });
    const double sharpness = weight / (softness_ * spreads_[bid]);
    for (const Choice& choice : choices_) {
      const double spend = choice.share * choice.purchase.cost_ms;
      point.gradient[choice.seller] -= weight * spend;
      sums_(choice.seller, choice.seller) +=
          weight * choice.share * choice.purchase.give + sharpness * spend * choice.purchase.cost_ms;
      for (const Choice& other : choices_) {
        if (other.seller < choice.seller) continue;
        sums_(other.seller, choice.seller) -= sharpness * spend * other.share * other.purchase.cost_ms;
      }
    }
    if (offers_.has_pairs()) AddSeconds(weight, sharpness, point.gradient);
  }
  point.curvature.sparse = TakeLowerTriangle(sums_);
  return point;
}

void Dual::AddSeconds(double weight, double sharpness, Vector& gradient) {
  // To an entry and to its mirror.
  const auto add = [&](int one, int other, double amount) {
    sums_(std::max(one, other), std::min(one, other)) += one == other ? 2 * amount : amount;
  };
  for (const Choice& choice : choices_) {
    if (choice.second < 0) continue;
    const Offers::Purchase& purchase = choice.purchase;
    const double spend = choice.share * purchase.second_cost_ms;
    gradient[choice.second] -= weight * spend;
    sums_(choice.second, choice.second) +=
        weight * choice.share * purchase.second_give + sharpness * spend * purchase.second_cost_ms;
    add(choice.seller, choice.second,
        weight * choice.share * purchase.cross_give + sharpness * spend * purchase.cost_ms);
    for (const Choice& other : choices_) {
      add(other.seller, choice.second, -sharpness * spend * other.share * other.purchase.cost_ms);
      if (other.second >= 0)
        add(other.second, choice.second,
            -sharpness * spend * other.share * other.purchase.second_cost_ms / 2);
    }
  }
}

Dual::Point Dual::Minimise(const Vector& start, double tolerance) {
  constexpr int kMaxSteps = 25;
  constexpr double kLargestFactor = 4;
  // Chance in a seller's demand goes by the root of its size, so a small one's need not be met as closely.
  constexpr double kLoosest = 0.03;
  const Vector slack =
      (tolerance * (lanes_.maxCoeff() * lanes_).cwiseSqrt()).cwiseMin(std::max(tolerance, kLoosest) * lanes_);
  Point point = Evaluate(start);
  double damping = 0.05;
  for (int step = 0; step < kMaxSteps; ++step) {
    const Vector free =
        (point.prices.array() > lowest_.array() || point.gradient.array() <= 0).cast<double>();
    if ((point.gradient.cwiseProduct(free).cwiseAbs() - slack).maxCoeff() <= 0) break;
    const Vector newton = point.prices - point.curvature.Step(point.gradient, free,
                                                              damping * lanes_.cwiseQuotient(point.prices));
    Point next = Evaluate(newton.cwiseMin(point.prices * kLargestFactor)
                              .cwiseMax(point.prices / kLargestFactor)
                              .cwiseMax(lowest_));
    const bool better = next.value < point.value;
    if (better) point = std::move(next);
    damping = better ? std::max(damping / 3, 1e-3) : std::max(damping * 8, 0.5);
  }
  return point;
}

Equilibrium Dual::Describe(const Point& point) {
  Equilibrium result{
      {point.prices.begin(), point.prices.end()},
      std::vector<double>(supply_.sellers.size()),
      std::vector(snapshot_.pipelines().all().size(), std::vector<double>(supply_.sellers.size())),
      point.division,
      {},
      kNegligible * middle_price_,
      MeanPrice(point.prices) * lanes_.sum(),
      evaluations_,
      std::vector<double>(snapshot_.policy().regions_size())};
  for (size_t lot = 0; lot < supply_.lots.size(); ++lot) {
    const Seller& seller = supply_.sellers[supply_.lots[lot].seller];
    result.capacities[seller.region] += supply_.lots[lot].live_lanes * point.division.allowances[lot] *
                                        snapshot_.pipelines().first().MeanSpeed(seller.hardware);
  }
  for (size_t bid = 0; bid < bids_.size(); ++bid) {
    std::vector<Equilibrium::Trade>& trades = result.trades.emplace_back(snapshot_.policy().regions_size());
    Choose(bid, point.prices);
    for (size_t index = 0; index < choices_.size(); ++index) {
      const Choice& choice = choices_[index];
      Equilibrium::Trade& trade = trades[supply_.sellers[choice.seller].region];
      const double surplus = choice.purchase.surplus - stakes_[bid] * Toll(bid, offers_.For(bid)[index]);
      result.sold[choice.seller] +=
          bids_[bid].rate * choice.share * choice.purchase.cost_ms / kMillisPerSecond;
      if (choice.second >= 0)
        result.sold[choice.second] +=
            bids_[bid].rate * choice.share * choice.purchase.second_cost_ms / kMillisPerSecond;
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
  return result;
}

}  // namespace

Equilibrium Solve(const Snapshot& snapshot, Supply supply, std::span<const Bid> bids) {
  Dual dual(snapshot, supply, bids);
  Vector prices = dual.FirstPrices();
  // A softer dual finds the level of prices from any start, and the sharp one finds their differences.
  for (int round = 0; round < 6; ++round) {
    dual.Calibrate(prices, 3 * kSoftness);
    const Vector before = std::exchange(prices, dual.Minimise(prices, 0.05).prices);
    // Handoffs' steps were chosen by the ratios of the prices before.
    const bool stale = dual.has_pairs() && prices.cwiseQuotient(before).array().log().abs().maxCoeff() > 0.5;
    if (!stale && std::abs(std::log(dual.MeanPrice(prices) / dual.usual_price())) < 0.5) break;
  }
  dual.Calibrate(prices, kSoftness);
  const Dual::Point relaxed = dual.Minimise(prices, 0.003);
  // The dual sees this through its reference.
  CloseOrOpen(relaxed.division, supply);
  return dual.Describe(dual.Minimise(relaxed.prices, 0.003));
}

}  // namespace tariff
