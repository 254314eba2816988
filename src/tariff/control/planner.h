#pragma once

#include <optional>
#include <vector>

#include "tariff/control/census.h"
#include "tariff/control/demand_tracker.h"
#include "tariff/control/pace_memory.h"
#include "tariff/control/solver.h"
#include "tariff/control/withholding.h"

namespace tariff {

// Turns reports into plans, and decides when one is worth a version. All that it must remember is in the
// state, so any coordinator can take over.
class Planner {
 public:
  // A plan is published at least this often.
  static constexpr Duration kPeriod = std::chrono::minutes(2);

  // The version after `snapshot`, if the plan should change or one is `due`. Called a few times a second;
  // it solves only when its inputs have moved.
  std::optional<wire::State> Replan(Time now, const Snapshot& snapshot, const ReportBook& reports,
                                    DemandTracker& demand, bool due);

  uint64_t solves() const { return solves_; }

 private:
  bool HasMoved(const std::vector<double>& inputs) const;
  double RecentPlans(Time now) const;

  PaceMemory paces_;
  Withholding withholding_;
  // As of the last solve.
  std::vector<double> inputs_;
  Version version_{};
  int released_ = 0;
  Time solved_at_ = kLongAgo;
  Time counted_at_ = kLongAgo;
  Time busy_since_ = kNever;
  // A fading count, as of the last plan.
  double recent_plans_ = 0;
  Time planned_at_ = kLongAgo;
  uint64_t solves_ = 0;
};

}  // namespace tariff
