#pragma once

#include <array>
#include <optional>
#include <vector>

#include "tariff/economy/pipeline.h"
#include "tariff/learn/sample.h"

namespace tariff {

// One round of learning. It shares nothing that changes, so it can run on any thread.
struct Round {
  struct Result {
    // The incumbent with each part replaced that did better on held-out samples, if any did.
    std::optional<wire::Model> better;
    std::array<std::vector<size_t>, 2> changes;
    // As PlanExploration gives it.
    std::vector<float> exploration;
    // About the smallest gain that exploring could reveal.
    float least_gain = 0;
    std::vector<float> gain_ratios;
    std::optional<wire::LearningStatus::Holdout> holdout;
  };

  Result Run() const;

  PipelinePtr pipeline;
  wire::Model incumbent;
  // Each list is for requests without a supplied estimate, then for those with one. An empty one is not
  // fitted.
  std::array<std::vector<SamplePtr>, 2> outcomes;
  std::array<std::vector<size_t>, 2> changes;
  // As `Window::AwaitsOthers`.
  std::array<bool, 2> awaits_events{};
  std::array<std::vector<SamplePtr>, 2> costs;
};

}  // namespace tariff
