#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "tariff/stage/recent_ids.h"

namespace tariff {

// Keeps repeated and absurd outcomes out of the comparison of a rollout's arms.
class OutcomeSieve {
 public:
  struct Outcome {
    // Its answer's.
    uint64_t id = 0;
    uint32_t step = 0;
    bool candidate = false;
    uint32_t bucket = 0;
    float value = 0;
    float quality = 0;
    // The baseline's estimated quality.
    float expected = 0;
    // It came with a receipt, which a caller can send to other gateways too.
    bool reported = false;
  };

  void Add(const Outcome& outcome);
  // Those since the last call, which are judged together. `usual` is a difference in quality that is
  // credible.
  std::vector<Outcome> Take(float usual);

 private:
  std::vector<Outcome> waiting_;
  std::deque<float> latest_;
  RecentIds ids_;
};

}  // namespace tariff
