#pragma once

#include <array>
#include <map>
#include <vector>

#include "absl/types/span.h"
#include "tariff/economy/catalog.h"

namespace tariff {

// The mean of the estimates of the last half minute or so. A request without an estimate competes with those
// that have one, so under a policy that states no qualities it borrows their gains, and with them their unit.
// A few estimates lend only their unit, and those far larger than most are left out. It serves one layout.
class MeanGains {
 public:
  // Adds `count` estimates of `gains`, which say something only of the `offered` depths.
  void Add(absl::Span<const float> gains, DepthSet offered, double count = 1);
  // Brings Mean up to date. It is cheap to call often.
  void Update(Time now, const Catalog& catalog);
  // Empty if no depth has been expected to gain for some minutes. One that too few estimates offer is
  // guessed, in the others' unit.
  const std::vector<float>& Mean() const { return mean_; }

 private:
  struct Sum {
    double gain = 0;
    double count = 0;
  };
  struct Bin {
    std::vector<Sum> depths;
    double count = 0;
  };
  struct Known {
    float gain = 0;
    Time at = kLongAgo;
  };

  void Fade(Duration elapsed);
  std::array<Sum, kMaxDepths> SumWithinFence() const;

  // By the binary exponent of an estimate's largest gain or loss.
  std::map<int, Bin> bins_;
  std::array<Known, kMaxDepths> known_;
  std::vector<float> mean_;
  Time updated_at_ = kLongAgo;
};

// Gains in no unit at all: each doubling of the cost adds the same. They may compete only with each other.
std::vector<float> GuessGains(const Catalog& catalog);

}  // namespace tariff
