#pragma once

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "tariff/cost/unit_costs.h"

namespace tariff {

// After a call has run over, a host's pace takes many calls to learn how much of that is the items' and how
// much the fixed part's. Meanwhile this bounds a call without either figure:
//
//     took(n items) <= took(m items) x n / m,  for n >= m
//
// A scorer that has not run since is taken to have slowed as much as the one that ran over.
class SlowSpell {
 public:
  struct Call {
    ScorerKey scorer{};
    int items = 0;
    // Without the fixed part.
    Duration expected{};
    Duration took{};
    bool overran = false;
  };

  void OnCall(const Call& call) {
    if (call.items == 0 || (calls_left_ == 0 && !call.overran)) return;
    if (call.overran) {
      times_ =
          std::max(calls_left_ > 0 ? times_ : 1, Micros(call.took) / Micros(call.expected + Duration(1)));
      if (calls_left_ == 0) shown_.clear();
      calls_left_ = kCalls;
    }
    --calls_left_;
    const double item_us = Micros(call.took) / call.items;
    auto* shown = std::ranges::find(shown_, call.scorer, &Shown::scorer);
    if (shown == shown_.end()) return shown_.push_back({call.scorer, item_us});
    shown->item_us = call.overran ? item_us : std::min(shown->item_us, item_us);
  }

  // How many times its `mean` an item may take. It is 1 outside a spell.
  double Times(ScorerKey scorer, Compute mean) const {
    if (calls_left_ == 0) return 1;
    const auto* shown = std::ranges::find(shown_, scorer, &Shown::scorer);
    return shown == shown_.end() ? times_ : shown->item_us / (mean.amount * 1e3);
  }

 private:
  // A pace has settled after so many calls without an overrun.
  static constexpr int kCalls = 32;

  struct Shown {
    ScorerKey scorer{};
    double item_us = 0;
  };

  int calls_left_ = 0;
  double times_ = 1;
  absl::InlinedVector<Shown, 4> shown_;
};

}  // namespace tariff
