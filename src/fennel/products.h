#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "absl/status/statusor.h"
#include "fennel/world.h"

namespace fennel {

// A ranking pipeline with four scorers of its own.
struct Product {
  // No two products have the same. No estimator may read it.
  uint64_t salt = 0;
  // Multiplies the time of each scorer's items; 0 for a scorer that the product lacks.
  ByScorer cost = kAllOnes;

  // What a request's Candidates are drawn from.
  uint64_t Seed(uint64_t request_id) const { return request_id ^ salt; }
  bool Has(const Depth& depth) const;
};

// The products whose models a host holds, by name. Without any, it holds `default`, the plain Product{}.
using Products = std::map<std::string, Product>;

// Unimplemented if the host does not hold the request's product.
absl::StatusOr<Product> ProductOf(const Products& held, const tariff::v1::RankRequest& request);

// What a request's work costs, and what a cache knows it by.
struct Subject {
  uint64_t request_id = 0;
  uint64_t user_id = 0;
  double history = 1;
  Product product{};

  // When cold and at speed 1; 0 for a scorer that the product lacks. No estimator may call this.
  double ItemUs(ScorerId scorer, double cost_jitter) const {
    return TrueItemUs(request_id, history, scorer, cost_jitter) * product.cost[scorer];
  }
};

}  // namespace fennel
