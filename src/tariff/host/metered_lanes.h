#pragma once

#include <memory>
#include <vector>

#include "tariff/economy/meter.h"
#include "tariff/host/job.h"
#include "tariff/host/lanes.h"

namespace tariff {

// A host's lanes behind their meters. Nothing runs but through here, so the allowance holds whatever the
// prices and estimates say. Each lane has an equal part of it, and the parts' limits add up to the host's.
class MeteredLanes {
 public:
  struct Running {
    std::shared_ptr<Job> job;
    Batch batch;
    bool optional = false;
    bool interrupted = false;
    Time started;
    Duration expected{};
    // The most lane time that it will take, but for one item's overrun.
    Duration most{};
  };

  explicit MeteredLanes(Lanes& lanes) : lanes_(lanes), planned_(lanes.planned()), states_(lanes.count()) {}

  // Nothing accrues before `opens_at`, by when the process's predecessor has paid for its work.
  void Open(Time opens_at);
  // A share of each lane's time. A lane that is running takes up a fall when its batch ends.
  void SetAllowance(Time now, double allowance);
  // The allowance will not be lent out before `lapse`. Only work that is paid for by then may run.
  void Lease(Time lapse) { lapse_ = std::max(lapse_, lapse); }
  // Whether work waits for a longer lease. TakeWish says how long, and forgets it.
  bool wishes() const { return wish_ > lapse_; }
  Time TakeWish() { return std::exchange(wish_, kLongAgo); }
  // Whether its lease has ended, so that its allowance may have been lent out.
  bool Lapsed(Time now) const { return now >= lapse_; }
  Time lapse() const { return lapse_; }
  void SetDeadline(Duration deadline);
  double allowance() const { return allowance_; }
  // When the first allowance leaves room.
  Time usable_from() const { return usable_from_; }
  // From then on, no lane accrues more than the allowance.
  Time SettledAt(Time now) const;
  int count() const { return static_cast<int>(states_.size()); }
  bool AnyIdle() const { return running_ < count(); }

  // Starts the job's next batch on an idle lane. Otherwise returns when to try again: kNever if that
  // depends on a batch ending. A baseline's batch stops after `longest_baseline`.
  Time TryRun(Time now, const std::shared_ptr<Job>& job, Duration longest_baseline);
  // Null if the lane was idle.
  std::optional<Running> Finish(Time now, int lane, const BatchResult& result);

  // Whether the lane follows a plan. The calls down to Begin are only for one that does.
  bool plans() const { return planned_ != nullptr; }
  // Null if it is idle.
  const Running* running() const { return states_[0].running ? &*states_[0].running : nullptr; }
  // Starts an empty plan behind the running batch. False if that batch is not expected to get to its end.
  bool Draft(Time now);
  // Adds a batch, if the meters allow it however long those before it take. False if none can follow it.
  bool Extend(const std::shared_ptr<Job>& job, PlannedBatch&& planned, bool optional,
              Duration longest_baseline);
  // When the lane is expected to run out of work.
  Time PlanEnds() const { return draft_.ends; }
  // Gives the plan to the lane. False if it is empty.
  bool Submit(Time now, Time recall_at);
  // Takes the plan back, as PlannedLane::Recall. Each batch that it names goes through Begin, and Finish.
  std::optional<Time> Recall(Time now, std::vector<BatchResult>& passed) {
    return planned_->Recall(now, passed);
  }
  // Makes the plan's next batch the running one, unless there is one. Returns the optional work that began.
  Compute Begin(Time started);

  // Makes sure that this many lanes are giving up optional work, or will be free by `soon` anyway.
  void Preempt(Time now, int wanted, Time soon);
  void Interrupt(Time now, const Job& job);

  // Lane time that running batches still need.
  Compute Committed(Time now, bool baselines_only = false) const;
  // What baselines could spend in the coming `span`: under the hard limit, or by the clock alone. The first
  // stops counting lanes once it has found more than `enough`.
  Compute ForBaselines(Time now, Duration span, Compute enough);
  Compute ByClock(Time now, Duration span) const;
  // The pacers' balance, and what it lacks of being full.
  Compute Balance(Time now) const;
  Compute Deficit(Time now) const;
  float Overdrawn(Time now) const;
  // How long until the hard limit lets a baseline of this length start, and run a little over.
  Duration Blocked(Time now, Duration length);

  // When every lane will be so far past its batch's limit that the ranker must have hung.
  Time HungAt(Duration patience) const;
  // Lanes that are not hung.
  int Working(Time now) const;

 private:
  struct State {
    WindowMeter window;
    Pacer pacer;
    std::optional<Running> running;
  };

  // The lane's plan, and where the lane is expected to stand at its end.
  struct Plan {
    std::vector<PlannedBatch> batches;
    std::vector<Running> runs;
    size_t begun = 0;
    Pacer pacer;
    Time from;
    Time ends;
    Duration most{};
  };

  // The lane time that the batch may have on this lane now, or when to ask again.
  std::pair<Duration, Time> Permit(Time now, State& state, const Batch& batch, bool optional);
  void Interrupt(Time now, int lane);

  Lanes& lanes_;
  PlannedLane* planned_;
  std::vector<State> states_;
  Plan draft_;
  double allowance_ = 0;
  Time changed_at_;
  Time lapse_ = kLongAgo;
  Time wish_ = kLongAgo;
  int running_ = 0;
  Time usable_from_ = kNever;
};

}  // namespace tariff
