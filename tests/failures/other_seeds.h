#pragma once

#include "absl/functional/function_ref.h"
#include "failures/trial.h"

namespace tariff::lab {

// For a known bug that shows by chance: the first figure above `limit` on so many seeds, or else the last.
// Which seed shows it moves with any change of timing.
inline double FirstAbove(double limit, Scenario scenario, int seeds,
                         absl::FunctionRef<double(const Scenario&)> figure) {
  double last = limit;
  for (int tried = 0; tried < seeds && last <= limit; ++tried, scenario.seed += 100) {
    SCOPED_TRACE(scenario.seed);
    last = figure(scenario);
  }
  return last;
}

// What the first of 30 other seeds to refuse anything refuses.
inline double RefusedOnOtherSeeds(Scenario scenario, const sim::Options& options = {}) {
  scenario.seed += 100;
  return FirstAbove(0, scenario, 30, [&](const Scenario& drawn) {
    Trial trial(drawn, options);
    trial.Finish();
    EXPECT_EQ(trial.Figure("late"), 0);
    return static_cast<double>(trial.Unanswered());
  });
}

}  // namespace tariff::lab
