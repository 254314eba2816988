#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tariff/economy/catalog.h"

namespace tariff {

// All that a policy says about how requests are ranked: scorers, depths, baseline, deadline, pin and
// learning. It knows nothing of regions, hosts or budgets, and never changes, so a request can keep the one
// that it began under.
class Pipeline {
 public:
  // `policy` has passed validation.
  explicit Pipeline(const wire::Policy& policy);

  // What work, samples and reports carry to say whose positions their lists follow. A new deadline, pin or
  // disabled scorer moves no position, and so keeps it.
  uint64_t id() const { return catalog_.layout(); }
  const Catalog& catalog() const { return catalog_; }
  Duration deadline() const { return deadline_; }
  std::optional<int> pinned_depth() const { return pinned_depth_; }
  const wire::Policy::Learning& learning() const { return learning_; }

  // The stated speed of the policy's class at that position.
  float Speed(int hardware, int scorer) const { return speeds_[hardware * catalog_.scorer_count() + scorer]; }
  // The geometric mean over the scorers.
  float MeanSpeed(int hardware) const;

 private:
  Catalog catalog_;
  Duration deadline_;
  std::optional<int> pinned_depth_;
  wire::Policy::Learning learning_;
  std::vector<float> speeds_;
};

using PipelinePtr = std::shared_ptr<const Pipeline>;

}  // namespace tariff
