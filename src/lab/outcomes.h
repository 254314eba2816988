#pragma once

#include <deque>
#include <optional>

#include "lab/traffic.h"

namespace tariff::lab {

// A caller's side of a scenario's `outcomes`: it keeps a share of its answers, and reports them later in
// batches.
class OutcomeReporter {
 public:
  // `scenario` outlives it.
  explicit OutcomeReporter(const Scenario& scenario) : scenario_(scenario) {}

  void OnResponse(Time now, const Request& request, const v1::RankResponse& response);
  // A report to send, if one is due.
  std::optional<v1::RankRequest> TakeDue(Time now);

 private:
  const Scenario& scenario_;
  std::deque<std::pair<Time, v1::Outcomes::Outcome>> waiting_;
};

}  // namespace tariff::lab
