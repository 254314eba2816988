#pragma once

#include "failures/trial.h"

namespace tariff::lab {

// What the first of so many other seeds to refuse anything refuses. Which seed that is moves with any change
// of timing.
inline int64_t RefusedOnOtherSeeds(Scenario scenario, const sim::Options& options = {}, int seeds = 30) {
  for (int tried = 0; tried < seeds; ++tried) {
    scenario.seed += 100;
    Trial trial(scenario, options);
    trial.Finish();
    EXPECT_EQ(trial.Figure("late"), 0);
    if (trial.Unanswered() > 0) return trial.Unanswered();
  }
  return 0;
}

}  // namespace tariff::lab
