#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "tariff/economy/units.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// The lane time that one request has taken, and how much of it its tenant has been charged.
class JobSpend {
 public:
  explicit JobSpend(std::string_view tenant) {
    if (!tenant.empty()) tenant_ = tenant;
  }

  // `optional` is a part of `took`.
  void Add(Duration took, Duration optional) {
    spent_.all += took;
    spent_.baseline += took - optional;
  }
  bool has_tenant() const { return !tenant_.empty(); }
  Duration all() const { return spent_.all; }

  // What its matcher has yet to hear of, if it has a tenant.
  std::optional<wire::Overage> TakeOverage() {
    if (tenant_.empty() || spent_.all <= charged_.all) return std::nullopt;
    const Sums before = std::exchange(charged_, spent_);
    const Duration more = spent_.all - before.all;
    wire::Overage overage;
    overage.set_tenant(tenant_);
    overage.set_lane_us(more.count());
    overage.set_baseline_us(std::clamp(spent_.baseline - before.baseline, Duration::zero(), more).count());
    return overage;
  }

 private:
  struct Sums {
    Duration all{};
    Duration baseline{};
  };

  std::string tenant_;
  Sums spent_;
  Sums charged_;
};

}  // namespace tariff
