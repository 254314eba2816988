#pragma once

#include <array>
#include <optional>

namespace tariff {

// What a warm item of one scorer costs on one host, as a share of a cold one. It is c / b in a least-squares
// fit of `took = a + b * cold work + c * warm work` to the latest calls. The pace's figures are only a weak
// prior, since the pace is measured by this share, and each would confirm the other's error.
class WarmCost {
 public:
  struct Call {
    // Its items' estimated cost, which is positive, and the share of that which was warm.
    double work = 0;
    double warm = 0;
    double took = 0;
  };

  // `fixed` is absent if calls are known to cost nothing by themselves.
  void Observe(const Call& call, double pace, std::optional<double> fixed);

  bool ever_warm() const { return warm_calls_ > 0; }
  // 1 until then.
  float share() const { return share_; }
  // Whether it is known well enough to tell the cold pace by a warm call.
  bool measured() const { return warm_calls_ >= kCallsToMeasure; }

 private:
  // One request's cost is off by about 12%, so this leaves an error of 4%.
  static constexpr int kCallsToMeasure = 8;

  // The normal equations, for a, b and c. The last column is their right side.
  std::array<std::array<double, 4>, 3> sums_{};
  float share_ = 1;
  int warm_calls_ = 0;
};

}  // namespace tariff
