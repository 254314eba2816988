#pragma once

#include <array>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/economy/pipelines.h"

namespace tariff::lab::whatif {

// A fleet's demand and abilities, as its matchers' decision logs show them. All places follow the policy.
struct Decisions {
  struct Request {
    int region = 0;
    // Weighted as the policy says.
    float value = 0;
    // By depth: the estimate that it was traded on, corrected by the log's qualities.
    std::vector<float> gain;
    // By scorer: its own if that ran, else the log's mean, else the policy's.
    std::vector<float> item_cost_us;
  };
  struct Handoff {
    int depth = 0;
    int first_stages = 0;
    int first_class = 0;
    int second_class = 0;

    auto operator<=>(const Handoff&) const = default;
  };
  // What one class's hosts measured of a scorer, or else what the policy says.
  struct Hardware {
    // Lane time for each unit of an item's cost.
    double pace = 1;
    double call_ms = 0;
  };
  struct Product {
    PipelinePtr pipeline;
    std::vector<Request> requests{};
    // The requests a second that these together stand for.
    double rate = 0;
    // By class: the scorers that it was seen to run.
    std::vector<ScorerSet> held{};
    // By class and scorer.
    std::vector<std::array<Hardware, kMaxScorers>> hardware{};
    std::set<Handoff> handoffs{};
  };

  wire::Policy policy;
  std::vector<Product> products{};
  std::vector<std::string> assumptions{};
};

// An error starts with SOURCE:LINE.
absl::StatusOr<Decisions> ParseDecisions(std::string_view text, const std::string& source,
                                         const wire::Policy& policy);

}  // namespace tariff::lab::whatif
