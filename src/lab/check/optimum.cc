#include "lab/check/optimum.h"

#include <Eigen/Cholesky>
#include <algorithm>
#include <cmath>
#include <limits>

namespace tariff::lab::check {
namespace {

using Eigen::MatrixXd;
using Eigen::VectorXd;

constexpr double kFirstTemperature = 0.05;
constexpr double kCooling = 0.2;
constexpr int kMostSteps = 40;
constexpr int kMostHalvings = 30;
// An offer this many temperatures behind the best has no weight that matters.
constexpr double kReach = 14;
// The barrier's weight, against the temperature times the number of requests.
constexpr double kBarrier = 0.02;
// At each temperature, offers are added until they lift the bound by less than this many of it for each
// request.
constexpr double kSettledGap = 0.2;
constexpr int kMostRounds = 30;

// The dual has a kink wherever a buyer is indifferent, and like pools leave nearly all of them so. With
// each buyer's best offer softened to a log-sum-exp, and a logarithmic barrier that keeps the prices
// positive, it is smooth and strictly convex. Newton's method follows its minimum as both are cooled.
class SmoothDual {
 public:
  struct Point {
    VectorXd prices;
    double value = 0;  // softened, with the barrier
    double bound = 0;  // the true dual
    VectorXd slack;    // by limit
    MatrixXd curvature;
  };

  explicit SmoothDual(const Market& market)
      : market_(market),
        uses_(MatrixXd::Zero(std::ssize(market.limits), market.pools)),
        capacity_(market.limits.size()) {
    for (int limit = 0; limit < capacity_.size(); ++limit) {
      capacity_[limit] = market.limits[limit].capacity;
      const std::vector<double>& weights = market.limits[limit].weights;
      for (const int pool : market.limits[limit].pools)
        uses_(limit, pool) = weights.empty() ? 1 : weights[pool];
    }
    for (const Market::Buyer& buyer : market.buyers) requests_ += buyer.weight;
  }

  VectorXd FirstPrices(double worth_scale) const {
    return VectorXd::Constant(capacity_.size(), 0.03 * worth_scale * requests_ / capacity_.maxCoeff());
  }
  double requests() const { return requests_; }
  VectorXd PoolPrices(const VectorXd& prices) const { return uses_.transpose() * prices; }

  VectorXd Minimize(const VectorXd& start, double temperature) {
    temperature_ = temperature;
    Point point = At(start);
    for (int step = 0; step < kMostSteps && Improve(point); ++step) {
    }
    return point.prices;
  }

  Point At(const VectorXd& prices, std::vector<float>* taken = nullptr) {
    const VectorXd pool_prices = PoolPrices(prices);
    spend_ = VectorXd::Zero(market_.pools);
    covariance_ = MatrixXd::Zero(market_.pools, market_.pools);
    double softening = 0;
    double bound = prices.dot(capacity_);
    for (const Market::Buyer& buyer : market_.buyers) {
      const double best = Contend(buyer, pool_prices);
      bound += buyer.weight * best;
      softening += buyer.weight * Share(buyer, best);
      if (taken == nullptr) continue;
      for (const Contender& c : contenders_) {
        (*taken)[c.offer - market_.offers.data()] = static_cast<float>(buyer.weight * c.share);
      }
    }
    return {.prices = prices,
            .value = bound + temperature_ * softening - Barrier() * prices.array().log().sum(),
            .bound = bound,
            .slack = capacity_ - uses_ * spend_,
            .curvature = uses_ * covariance_ * uses_.transpose() / temperature_};
  }

 private:
  struct Contender {
    const Market::Offer* offer;
    double surplus;
    double share;
  };

  double Barrier() const { return kBarrier * temperature_ * requests_; }

  // Finds the offers within reach of the best, and returns the best's surplus.
  double Contend(const Market::Buyer& buyer, const VectorXd& pool_prices) {
    const double reach = kReach * temperature_;
    double best = -std::numeric_limits<double>::infinity();
    contenders_.clear();
    for (const Market::Offer& offer : market_.OffersOf(buyer)) {
      const double surplus = offer.Surplus(pool_prices);
      if (surplus < best - reach) continue;
      best = std::max(best, surplus);
      contenders_.push_back({&offer, surplus, 1});
    }
    std::erase_if(contenders_, [&](const Contender& c) { return c.surplus < best - reach; });
    return best;
  }

  // Divides the buyer among the contenders, and returns the logarithm of their summed weights.
  double Share(const Market::Buyer& buyer, double best) {
    if (contenders_.size() == 1) {
      spend_[contenders_[0].offer->pool] += buyer.weight * contenders_[0].offer->cost;
      spend_[contenders_[0].offer->first_pool] += buyer.weight * contenders_[0].offer->first_cost;
      return 0;
    }
    double total = 0;
    for (Contender& c : contenders_) total += c.share = std::exp((c.surplus - best) / temperature_);
    means_.clear();
    for (Contender& c : contenders_) {
      c.share /= total;
      const int pool = c.offer->pool;
      const double cost = c.offer->cost;
      covariance_(pool, pool) += buyer.weight * c.share * cost * cost;
      if (means_.empty() || means_.back().first != pool) means_.emplace_back(pool, 0);
      means_.back().second += c.share * cost;
      const int first = c.offer->first_pool;
      const double first_cost = c.offer->first_cost;
      if (first_cost == 0) continue;
      covariance_(first, first) += buyer.weight * c.share * first_cost * first_cost;
      covariance_(first, pool) += buyer.weight * c.share * first_cost * cost;
      covariance_(pool, first) += buyer.weight * c.share * first_cost * cost;
      means_.emplace_back(first, c.share * first_cost);
    }
    for (const auto& [pool, mean] : means_) {
      spend_[pool] += buyer.weight * mean;
      for (const auto& [other, its] : means_) covariance_(other, pool) -= buyer.weight * mean * its;
    }
    return std::log(total);
  }

  // One damped Newton step. False once there is nothing worth gaining.
  bool Improve(Point& point) {
    const VectorXd pull = Barrier() / point.prices.array();
    const VectorXd gradient = point.slack - pull;
    // Using the slack where it is larger takes an unused limit's price to its end in one step.
    MatrixXd hessian = point.curvature;
    hessian.diagonal() += point.slack.cwiseMax(pull).cwiseQuotient(point.prices);
    const VectorXd step = -hessian.ldlt().solve(gradient);
    const double gain = -gradient.dot(step);
    if (!(gain > 0.005 * Barrier())) return false;

    double length = 1 / std::max(1.0, (-step.cwiseQuotient(point.prices)).maxCoeff() / 0.95);
    for (int halving = 0; halving < kMostHalvings; ++halving, length /= 2) {
      Point next = At(point.prices + length * step);
      if (next.value > point.value - 0.05 * length * gain) continue;
      point = std::move(next);
      return true;
    }
    return false;
  }

  const Market& market_;
  MatrixXd uses_;  // limits by pools
  VectorXd capacity_;
  double requests_ = 0;
  double temperature_ = 1;

  VectorXd spend_;
  MatrixXd covariance_;
  std::vector<Contender> contenders_;
  std::vector<std::pair<int, double>> means_;  // of one buyer's cost, by pool
};

// Adds the offers that beat their buyer's best, and returns by how much that lifts the bound at these prices.
double Widen(Market& market, const MoreOffers& more, const VectorXd& pool_prices) {
  const auto best_of = [&](std::span<const Market::Offer> offers) {
    double best = -std::numeric_limits<double>::infinity();
    for (const Market::Offer& offer : offers) best = std::max(best, offer.Surplus(pool_prices));
    return best;
  };
  std::vector<Market::Offer> offers;
  offers.reserve(market.offers.size() + market.offers.size() / 8);
  double gap = 0;
  for (int index = 0; Market::Buyer & buyer : market.buyers) {
    const auto begin = static_cast<uint32_t>(offers.size());
    const std::span<const Market::Offer> listed = market.OffersOf(buyer);
    const double bar = best_of(listed);
    offers.insert(offers.end(), listed.begin(), listed.end());
    more(index++, {pool_prices.data(), static_cast<size_t>(pool_prices.size())}, bar, offers);
    gap += buyer.weight * std::max(0.0, best_of(std::span(offers).subspan(begin + listed.size())) - bar);
    buyer = {buyer.weight, begin, static_cast<uint32_t>(offers.size())};
  }
  market.offers = std::move(offers);
  return gap;
}

// `widen` is the last thing to see the final prices, so the bound holds over all offers.
Optimum Cool(const Market& market, const std::function<double(const VectorXd&)>& widen, double worth_scale,
             double precision) {
  SmoothDual dual(market);
  VectorXd prices = dual.FirstPrices(worth_scale);
  widen(dual.PoolPrices(prices));
  for (double temperature = kFirstTemperature;; temperature *= kCooling) {
    const double scaled = worth_scale * std::max(temperature, precision);
    for (int round = 0; round < kMostRounds; ++round) {
      prices = dual.Minimize(prices, scaled);
      if (widen(dual.PoolPrices(prices)) <= kSettledGap * scaled * dual.requests()) break;
    }
    if (temperature <= precision) break;
  }
  Optimum optimum;
  optimum.taken.resize(market.offers.size());
  optimum.bound = dual.At(prices, &optimum.taken).bound;
  optimum.limit_prices.assign(prices.begin(), prices.end());
  const VectorXd pool_prices = dual.PoolPrices(prices);
  optimum.pool_prices.assign(pool_prices.begin(), pool_prices.end());
  return optimum;
}

}  // namespace

Optimum Solve(const Market& market, double worth_scale, double precision) {
  return Cool(
      market, [](const VectorXd& /*prices*/) { return 0.0; }, worth_scale, precision);
}

Optimum Solve(Market& market, const MoreOffers& more, double worth_scale, double precision) {
  return Cool(
      market, [&](const VectorXd& prices) { return Widen(market, more, prices); }, worth_scale, precision);
}

}  // namespace tariff::lab::check
