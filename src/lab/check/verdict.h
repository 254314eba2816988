#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "lab/check/score.h"

namespace tariff::lab::check {

// README.md in this folder says what each figure means.
struct Verdict {
  struct Finding {
    std::string name;
    std::optional<double> figure;
    // An offender, if a promise is broken.
    std::string example;
  };

  // Nothing if the run gave no occasion to measure it.
  std::optional<double> Figure(std::string_view name) const;

  std::vector<Finding> findings;
  // The names of the figures that break a promise, and of those that only miss a target.
  std::vector<std::string> broken;
  std::vector<std::string> missed;
  // Each time that half of a region's users were refused, excused or not.
  std::vector<std::string> outages;
  std::vector<ScoredSecond> seconds;
};

// Fails if `summary` does not cover every machine of the run.
absl::StatusOr<Verdict> Judge(const Scenario& scenario, const Summary& summary);

// One line.
std::string ToJson(const Verdict& verdict);

// Whether the figure counts requests or seconds of outage, and so can be summed over runs.
bool AddsUp(std::string_view figure);

// Tables that say where worth was lost.
std::string Explain(const Scenario& scenario, const Summary& summary, const Verdict& verdict);

}  // namespace tariff::lab::check
