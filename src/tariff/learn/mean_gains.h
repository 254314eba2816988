#pragma once

#include <vector>

#include "absl/types/span.h"
#include "tariff/economy/catalog.h"

namespace tariff {

// The mean of the estimates of the last half minute or so. A request without an estimate competes with those
// that have one, so under a policy that states no qualities it borrows their gains, and with them their unit.
class MeanGains {
 public:
  // `sums` are by depth, over `count` estimates. A list of another length than the last starts afresh.
  void Add(absl::Span<const float> sums, double count);
  void Fade(Duration elapsed);
  // Empty if no estimate has been seen for some minutes.
  std::vector<float> Mean() const;

 private:
  std::vector<double> sums_;
  double count_ = 0;
};

// Gains in no unit at all: each doubling of the cost adds the same. They may compete only with each other.
std::vector<float> GuessGains(const Catalog& catalog);

}  // namespace tariff
