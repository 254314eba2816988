#pragma once

#include <map>
#include <string>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/role.h"

namespace tariff {

// The lane time and worth of a gateway's answers, by product and caller.
class Usage {
 public:
  struct Sums {
    double answers = 0;
    double lane_seconds = 0;
    double worth = 0;
  };

  // It lasts as long as this does.
  Sums& Of(const Pipeline& pipeline, const std::string& caller) {
    const bool again = last_ != nullptr && last_product_ == pipeline.product() && last_->first == caller;
    return (again ? *last_ : Find(pipeline, caller)).second.total;
  }
  // Now and then, writes what has been added since the last time.
  void Flush(Time now, wire::GatewayReport& report);
  void Collect(MetricSink& sink) const;

 private:
  struct Account {
    Sums total;
    Sums reported;
  };
  struct Product {
    std::string name;
    std::map<std::string, Account> callers;
  };

  using Entry = std::pair<const std::string, Account>;

  Entry& Find(const Pipeline& pipeline, const std::string& caller);

  // The last that was looked up. Requests come in runs.
  ProductId last_product_{};
  Entry* last_ = nullptr;
  absl::flat_hash_map<ProductId, Product> products_;
  Time flush_at_ = kLongAgo;
};

}  // namespace tariff
