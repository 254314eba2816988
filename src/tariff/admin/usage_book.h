#pragma once

#include <map>
#include <optional>
#include <string>

#include "tariff/economy/units.h"
#include "tariff/wire/status.pb.h"

namespace tariff {

// The fleet's usage by product and caller, as a running mean of about a minute.
class UsageBook {
 public:
  void Add(Time now, const wire::GatewayReport& report);
  // The largest first.
  void Describe(Time now, wire::FleetStatus& status) const;

 private:
  struct Entry {
    wire::Usage sums;
    Time at;
  };

  std::map<std::pair<std::string, std::string>, Entry> entries_;
  Time since_ = kNever;
  Time swept_at_ = kLongAgo;
};

// `lane_cost` is that of an hour.
std::string FormatUsage(const wire::FleetStatus& status, std::optional<double> lane_cost);

}  // namespace tariff
