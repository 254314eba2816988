#include "tariff/control/solver.h"

#include <Eigen/Core>
#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

#include "tariff/control/buyers.h"
#include "tariff/control/curvature.h"
#include "tariff/control/sellers.h"

namespace tariff {
namespace {

using Vector = Eigen::VectorXd;
using Matrix = Eigen::MatrixXd;

// In the median of the requests' best worths per cost.
constexpr double kNegligible = 0.01;
// The lowest price, in top prices.
constexpr double kLowest = 1e-5;
// Past the top price only baselines are bought. There a seller oversells by this share of its lanes for each
// further top price, so that overload has prices too.
constexpr double kOversold = 0.25;
// Of a seller's lanes: how closely the sharp dual's demand must meet them.
constexpr double kTolerance = 0.003;
// The bids of a large solution are dealt out to this many threads. It is the same on any machine, so that
// sums round alike.
constexpr size_t kParts = 4;
// Among many sellers, most of Newton's steps would go on the last few small ones. So this share of them, with
// this share of the lanes, may be left off. The next plan starts from where they got to.
constexpr double kStragglers = 0.05;
constexpr double kStragglersLanes = 0.01;
// Such a solution starts sharp if the last plan's prices leave at most this share of the lanes unsold or
// oversold. A soft start would first lead it away from those prices, and double its steps.
constexpr double kNearlySolved = 0.25;
// Of Newton's first step. The sharp dual's curvature holds only close by.
constexpr double kFirstDamping = 0.05;
constexpr double kSharpDamping = 0.5;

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

  Dual(const Snapshot& snapshot, const Supply& supply, std::span<const Bid> bids, std::launch launch);

  Vector FirstPrices() const;
  // Fixes the scale of the smoothing, so that the dual stays one function while it is minimised.
  void Calibrate(const Vector& prices, double softness);
  Point Evaluate(const Vector& prices);
  Point Minimise(Point point, double tolerance, double damping = kFirstDamping);
  Point Minimise(const Vector& start, double tolerance) { return Minimise(Evaluate(start), tolerance); }
  bool IsNearlySolved(const Point& point) const {
    return point.gradient.cwiseProduct(Free(point)).lpNorm<1>() <= kNearlySolved * lanes_.sum();
  }
  Equilibrium Describe(const Point& point);
  bool has_pairs() const {
    return std::ranges::any_of(parts_, [](const auto& part) { return part->buyers.has_pairs(); });
  }
  // `off` is 1 for each seller whose price is not good enough, and otherwise 0.
  bool AreStragglers(const Vector& off) const {
    return off.sum() == 0 || (HasManySellers(supply_) && off.mean() <= kStragglers &&
                              off.dot(lanes_) <= kStragglersLanes * lanes_.sum());
  }
  // Whether it was calibrated at about the level of these prices.
  bool HasLevel(const Vector& prices) const {
    return std::abs(std::log(MeanPrice(prices) / usual_price_)) < 0.5;
  }
  // In an idle fleet, small differences between prices near 0 must move nothing.
  double MeanPrice(const Vector& prices) const {
    return std::max(prices.dot(lanes_) / lanes_.sum(), kNegligible * middle_price_);
  }

 private:
  struct Part {
    Part(const Snapshot& snapshot, std::span<const Seller> sellers, std::vector<Bid> bids,
         Offers::Pairing pairing, std::span<const double> prices)
        : buyers(snapshot, sellers, std::move(bids), pairing, prices), sums(std::ssize(sellers)) {}

    Buyers buyers;
    // Zero between evaluations.
    Buyers::Sums sums;
  };

  // Calls `work` with each part's number, all at once if threads may be used.
  void InParts(const auto& work) const;
  void FindTopPrice();
  // 0 for each seller that has lanes to spare at its lowest price, and otherwise 1.
  Vector Free(const Point& point) const {
    return (point.prices.array() > lowest_.array() || point.gradient.array() <= 0).cast<double>();
  }

  const Snapshot& snapshot_;
  const Supply& supply_;
  size_t bid_count_;
  std::launch launch_;
  // Bid `b` is in part `b % parts_.size()`.
  std::vector<std::unique_ptr<Part>> parts_;
  Vector lanes_;
  Vector lowest_;
  // The highest and the lowest of the products' top prices.
  double top_price_ = 1;
  double least_top_price_ = 1;
  double middle_price_ = 1;
  double usual_price_ = 1;
  int evaluations_ = 0;
};

void Dual::InParts(const auto& work) const {
  std::vector<std::future<void>> others;
  // One for which no thread can be had runs here.
  for (size_t part = 1; part < parts_.size(); ++part)
    others.push_back(std::async(launch_ | std::launch::deferred, work, part));
  work(0);
  for (std::future<void>& other : others) other.get();
}

Dual::Dual(const Snapshot& snapshot, const Supply& supply, std::span<const Bid> bids, std::launch launch)
    : snapshot_(snapshot),
      supply_(supply),
      bid_count_(bids.size()),
      launch_(launch),
      parts_(IsLarge(bids) ? kParts : 1),
      lanes_(supply.sellers.size()),
      lowest_(supply.sellers.size()) {
  // Steps that are chosen at the last plan's prices can mostly stay.
  std::vector<double> prices;
  prices.reserve(supply.sellers.size());
  for (const Seller& seller : supply.sellers) prices.push_back(PlannedPrice(snapshot, seller));
  if (!IsLarge(bids) || std::ranges::count(prices, 0) > 0) std::ranges::fill(prices, 1);
  const Offers::Pairing pairing = IsLarge(bids) ? Offers::Pairing::kSparing : Offers::Pairing::kThorough;
  InParts([&](size_t part) {
    std::vector<Bid> own;
    own.reserve(bids.size() / parts_.size() + 1);
    for (size_t bid = part; bid < bids.size(); bid += parts_.size()) own.push_back(bids[bid]);
    parts_[part] = std::make_unique<Part>(snapshot, supply.sellers, std::move(own), pairing, prices);
  });
  FindTopPrice();
  for (int index = 0; index < lanes_.size(); ++index) {
    const Seller& seller = supply.sellers[index];
    lanes_[index] = std::max(seller.live_lanes * snapshot.policy().host_budget(), 1e-9);
    lowest_[index] = std::max(seller.floor, kLowest * least_top_price_);
  }
}

void Dual::FindTopPrice() {
  using Tops = Buyers::Tops;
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
  for (const auto& part : parts_) part->buyers.AddTops(by_product);
  for (const Tops& tops : by_product) all.insert(all.end(), tops.begin(), tops.end());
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
  std::vector<double> usual(worth.size());
  for (size_t product = 0; product < usual.size(); ++product)
    usual[product] = std::max(worth[product] / lanes[product], kNegligible * middle_price_);
  InParts([&](size_t part) { parts_[part]->buyers.FindStakes(View(prices), usual); });
  double paid = 0;
  double rate = 0;
  for (const auto& part : parts_) part->buyers.AddStakes(paid, rate);
  for (const auto& part : parts_) part->buyers.Smooth(paid, rate, softness);
}

Dual::Point Dual::Evaluate(const Vector& prices) {
  ++evaluations_;
  const Eigen::Index sellers = prices.size();
  Point point{prices, 0, {}, {}, Divide(supply_, View(prices), usual_price_)};
  Buyers::Sums& sums = parts_.front()->sums;
  sums.value = point.division.value;
  const Response response = ResponseOf(supply_, point.division, usual_price_);
  sums.curvature.diagonal() = Vector::Map(response.own.data(), sellers);
  point.curvature.shared.resize(sellers, std::ssize(response.shared));
  for (int budget = 0; const std::vector<double>& pulls : response.shared)
    point.curvature.shared.col(budget++) = Vector::Map(pulls.data(), sellers);
  for (size_t lot = 0; lot < supply_.lots.size(); ++lot)
    sums.gradient[supply_.lots[lot].seller] += supply_.lots[lot].live_lanes * point.division.allowances[lot];
  for (Eigen::Index seller = 0; seller < sellers; ++seller) {
    const double past = prices[seller] - top_price_;
    if (past <= 0) continue;
    const double give = kOversold * lanes_[seller] / top_price_;
    sums.value += give * past * past / 2;
    sums.gradient[seller] += give * past;
    sums.curvature(seller, seller) += give;
  }
  std::vector<Eigen::SparseMatrix<double>> curvatures(parts_.size());
  InParts([&](size_t part) {
    parts_[part]->buyers.AddTerms(View(prices), parts_[part]->sums);
    curvatures[part] = TakeLowerTriangle(parts_[part]->sums.curvature);
  });
  point.gradient = Vector::Zero(sellers);
  for (const auto& part : parts_) {
    point.value += std::exchange(part->sums.value, 0);
    point.gradient += part->sums.gradient;
    part->sums.gradient.setZero();
  }
  point.curvature.sparse.swap(curvatures.front());
  for (size_t part = 1; part < parts_.size(); ++part) point.curvature.sparse += curvatures[part];
  return point;
}

Dual::Point Dual::Minimise(Point point, double tolerance, double damping) {
  constexpr int kMaxSteps = 25;
  constexpr double kLargestFactor = 4;
  // Chance in a seller's demand goes by the root of its size, so a small one's need not be met as closely.
  constexpr double kLoosest = 0.03;
  const Vector slack =
      (tolerance * (lanes_.maxCoeff() * lanes_).cwiseSqrt()).cwiseMin(std::max(tolerance, kLoosest) * lanes_);
  for (int step = 0; step < kMaxSteps; ++step) {
    const Vector free = Free(point);
    if (AreStragglers((point.gradient.cwiseProduct(free).array().abs() > slack.array()).cast<double>()))
      break;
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
  result.bought = result.sales;
  result.trades.resize(bid_count_);
  for (size_t part = 0; part < parts_.size(); ++part) {
    size_t bid = part;
    for (std::vector<Equilibrium::Trade>& trades : parts_[part]->buyers.Describe(View(point.prices), result))
      result.trades[std::exchange(bid, bid + parts_.size())] = std::move(trades);
  }
  return result;
}

// A softer dual finds the level of prices from any start, and the sharp one finds their differences.
Dual::Point SolveRelaxed(Dual& dual, bool may_start_sharp) {
  Vector prices = dual.FirstPrices();
  if (may_start_sharp) {
    dual.Calibrate(prices, kSoftness);
    if (Dual::Point start = dual.Evaluate(prices); dual.IsNearlySolved(start)) {
      Dual::Point end = dual.Minimise(std::move(start), kTolerance, kSharpDamping);
      if (dual.HasLevel(end.prices)) return end;
      prices = end.prices;
    }
  }
  for (int round = 0; round < 6; ++round) {
    dual.Calibrate(prices, 3 * kSoftness);
    const Vector before = std::exchange(prices, dual.Minimise(prices, 0.05).prices);
    // Handoffs' steps were chosen by the ratios of the prices before.
    const bool stale =
        dual.has_pairs() &&
        !dual.AreStragglers((prices.cwiseQuotient(before).array().log().abs() > 0.5).cast<double>());
    if (!stale && dual.HasLevel(prices)) break;
  }
  dual.Calibrate(prices, kSoftness);
  return dual.Minimise(prices, kTolerance);
}

}  // namespace

Equilibrium Solve(const Snapshot& snapshot, Supply supply, std::span<const Bid> bids, std::launch launch) {
  Dual dual(snapshot, supply, bids, launch);
  const Dual::Point relaxed = SolveRelaxed(dual, HasManySellers(supply));
  // The dual sees this through its reference.
  CloseOrOpen(relaxed.division, supply);
  return dual.Describe(dual.Minimise(relaxed.prices, kTolerance));
}

}  // namespace tariff
