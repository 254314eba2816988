#pragma once

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/catalog.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Brings callers' costs into the policy's unit. A host has one pace for all its callers, so one that stated
// its costs on another scale would move everyone's forecasts.
//
// A source is a caller and a surface. Its statements say only how each request compares with its others.
// What its usual request costs against the policy's figure comes from the hosts' measurements. Until there
// are some, a source is believed if it says that it is somewhat dearer, and never that it is cheaper. If none
// come, it is believed whole.
class CostScales {
 public:
  void Adopt(const Catalog& catalog);
  // Corrects a request's costs, by scorer. Returns its `Study.cost_source`.
  uint64_t Correct(std::string_view caller, std::string_view surface, std::span<float> item_cost_us);
  void OnAnswer(const wire::Work& work, const v1::Measured& measured);

 private:
  // Of one scorer. Figures are logarithms of multiples of the policy's.
  struct Scale {
    // Returns how far the statement is from the usual one.
    float OnStated(float figure);

    // What the source usually states, how far it strays from that, and from how many statements.
    float stated = 0;
    float spread = 0;
    float statements = 0;
    // How many in a row have been far above it, or below if negative, by the spread before them.
    int strays = 0;
    float spread_before = 0;
    // What such a request costs, the weight of its measurements, and that of answers since the last.
    float dearness = 0;
    float measured = 0;
    float unmeasured = 0;
  };
  struct Source {
    std::array<Scale, kMaxScorers> scales;
    uint32_t requests = 0;
  };

  uint64_t layout_ = 0;
  std::vector<Scorer> scorers_;
  int baseline_scorer_ = 0;
  absl::flat_hash_map<uint32_t, Source> sources_;
};

}  // namespace tariff
