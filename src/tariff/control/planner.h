#pragma once

#include <future>
#include <memory>
#include <optional>
#include <vector>

#include "tariff/control/demand_tracker.h"
#include "tariff/control/draft.h"
#include "tariff/control/grouper.h"
#include "tariff/control/pace_memory.h"
#include "tariff/control/solver.h"

namespace tariff {

// Turns reports into plans, and decides when one is worth a version. All that it must remember is in the
// state, so any coordinator can take over.
class Planner {
 public:
  // A plan is published at least this often.
  static constexpr Duration kPeriod = std::chrono::minutes(2);

  // `launch` says how large solutions run. On a thread, one is returned by a later call.
  explicit Planner(std::launch launch = std::launch::deferred) : launch_(launch) {}

  // The one after `version`, if the plan should change or one is `due`. Called a few times a second;
  // it solves only when its inputs have moved. `stranded` is what silent matchers hold of the caps.
  std::optional<wire::State> Replan(Time now, const SnapshotPtr& version, const ReportBook& reports,
                                    DemandTracker& demand, bool due, const LaneTotals& stranded = {});

  uint64_t solves() const { return solves_; }

 private:
  // While there is one, `count_` is the count that it is for.
  struct Drafting {
    std::future<Draft> draft;
    // Null once it is too old to use.
    SnapshotPtr basis;
    Time asked_at;
  };

  std::optional<wire::State> Collect(Time now, const Snapshot& snapshot, bool due);
  std::optional<wire::State> Conclude(Time now, const Snapshot& snapshot, Draft draft, bool due);
  double Reluctance(Time now) const;
  bool HasMoved(const std::vector<double>& inputs) const;
  double RecentPlans(Time now) const;

  std::launch launch_;
  std::optional<Drafting> drafting_;
  PaceMemory paces_;
  // Only the one draft that is being made uses it, which may be on another thread.
  std::shared_ptr<Grouper> grouper_ = std::make_shared<Grouper>();
  Headcount count_;
  // As of the last solve.
  std::vector<double> inputs_;
  Version version_{};
  Time solved_at_ = kLongAgo;
  Duration rest_{};
  Time counted_at_ = kLongAgo;
  Time sought_models_at_ = kLongAgo;
  Time busy_since_ = kNever;
  // The last plan's division rests on the first counts of demand, or on none. Chance skews those.
  bool first_counts_ = false;
  // A fading count, as of the last plan.
  double recent_plans_ = 0;
  Time planned_at_ = kLongAgo;
  uint64_t solves_ = 0;
};

}  // namespace tariff
