#pragma once

#include <map>
#include <string>

#include "absl/container/btree_map.h"
#include "tariff/economy/inventory.h"
#include "tariff/economy/pipelines.h"
#include "tariff/wire/report.pb.h"

namespace tariff {

// Products take turns in reports, so the latest report of a router does not say all. This keeps the latest
// turn that each product had at each router, and what each pool holds.
class ProductBook {
 public:
  template <class Report>
  struct Turn {
    Report report;
    Time at;
  };
  // By the router's name.
  struct Turns {
    absl::btree_map<std::string, Turn<wire::ProductReport>> matchers;
    absl::btree_map<std::string, Turn<wire::ProductTraffic>> gateways;
  };

  void Add(Time now, const std::string& matcher, const wire::CellReport& report);
  void Add(Time now, const wire::GatewayReport& report);
  void Prune(Time now);

  // Null if no router has reported on it lately.
  const Turns* TurnsOf(ProductId product) const;
  // The positions of the pipelines whose baseline the pool has. Null if its inventory is not known.
  const std::vector<int>* ServedBy(PoolKey pool, const Pipelines& pipelines) const;

 private:
  struct Pool {
    Inventory inventory;
    Time at;
    // Worked out again only when a layout changes, since that takes each product's names.
    mutable std::vector<uint64_t> layouts;
    mutable std::vector<int> served;
  };

  std::map<ProductId, Turns> products_;
  std::map<PoolKey, Pool> pools_;
  Time pruned_at_ = kLongAgo;
};

}  // namespace tariff
