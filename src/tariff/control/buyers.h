#pragma once

#include <Eigen/Core>
#include <span>
#include <utility>
#include <vector>

#include "tariff/control/offers.h"
#include "tariff/control/solver.h"

namespace tariff {

// A share of a request's stake, which is about what it pays. Sellers whose surpluses differ by less share it.
inline constexpr double kSoftness = 0.02;

// Some bids, and how their requests divide among their offers at given prices: the demand side of the
// solver's dual. Two of these share nothing that changes, so each can work on a thread of its own.
class Buyers {
 public:
  // A sum of terms of the dual, with its derivatives by the sellers' prices.
  struct Sums {
    explicit Sums(Eigen::Index sellers)
        : gradient(Eigen::VectorXd::Zero(sellers)), curvature(Eigen::MatrixXd::Zero(sellers, sellers)) {}

    double value = 0;
    Eigen::VectorXd gradient;
    // Only the lower triangle.
    Eigen::MatrixXd curvature;
  };
  // Prices, each with a rate.
  using Tops = std::vector<std::pair<double, double>>;

  // The references outlive it. `prices` choose the first steps of handoffs.
  Buyers(const Snapshot& snapshot, std::span<const Seller> sellers, std::vector<Bid> bids,
         Offers::Pairing pairing, std::span<const double> prices);

  // Its offers point into its bids.
  Buyers(const Buyers&) = delete;
  Buyers& operator=(const Buyers&) = delete;

  bool has_pairs() const { return offers_.has_pairs(); }
  // Adds each bid's best worth per cost to its product's.
  void AddTops(std::vector<Tops>& by_product) const;

  // These three fix the scale of the smoothing, in this order. `usual` is each product's mean price.
  void FindStakes(std::span<const double> prices, std::span<const double> usual);
  void AddStakes(double& paid, double& rate) const;
  void Smooth(double paid, double rate, double softness);

  void AddTerms(std::span<const double> prices, Sums& sums);
  // Adds to the sales, and returns the trades by bid and region.
  std::vector<std::vector<Equilibrium::Trade>> Describe(std::span<const double> prices, Equilibrium& result);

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

  double Toll(size_t bid, const Offers::Offer& offer) const;
  // Fills `choices_`, and returns a request's smoothed surplus.
  double Choose(size_t bid, std::span<const double> prices);
  // Each adds the derivatives of `choices_`. The first needs every choice to have one seller, of its own.
  void AddSingles(double weight, double sharpness, Sums& sums) const;
  void AddBySeller(double weight, double sharpness, Sums& sums);

  const Snapshot& snapshot_;
  std::span<const Seller> sellers_;
  const std::vector<Bid> bids_;
  Offers offers_;
  double softness_ = kSoftness;
  std::vector<Leaning> leanings_;  // by offer
  std::vector<double> stakes_;
  // By bid: what the softness is a share of.
  std::vector<double> spreads_;
  std::vector<Choice> choices_;
  // By seller: what one request of the bid at hand takes of it on average. Zero between bids.
  std::vector<double> spends_;
  std::vector<int> spent_at_;
};

}  // namespace tariff
