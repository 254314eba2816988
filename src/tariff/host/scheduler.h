#pragma once

#include <memory>
#include <vector>

#include "tariff/host/failing_scorers.h"
#include "tariff/host/job.h"
#include "tariff/host/knapsack.h"
#include "tariff/host/ledger.h"
#include "tariff/host/metered_lanes.h"
#include "tariff/host/pace.h"
#include "tariff/mesh/link_clock.h"

namespace tariff {

// A host's queue. Baselines run first, by deadline, and interrupt optional work. Whenever a lane comes
// free the knapsack is solved again over every waiting request, so a depth is fixed only when it is reached.
class Scheduler {
 public:
  // Each job gets at most one provisional answer, and then one final answer or refusal.
  class Listener {
   public:
    virtual ~Listener() = default;
    // `first` is false if a provisional answer came before. A provisional answer is the baseline.
    virtual void OnAnswer(Time now, Job& job, bool first, bool provisional) = 0;
    virtual void OnRefusal(Time now, const Job& job, v1::Refusal::Reason reason) = 0;
    virtual void OnMalformed(Time now, const Job::Origin& origin, std::string cause) = 0;
  };
  struct Totals {
    Duration baseline_spend{};
    Duration optional_spend{};
    uint64_t cuts = 0;
    uint64_t ranker_failures = 0;
  };

  // `ledger` may be null.
  Scheduler(Lanes& lanes, Listener& listener, Ledger* ledger)
      : lanes_(lanes), listener_(listener), ledger_(ledger) {}

  void SetTerms(Duration deadline, Price floor);
  void SetCellPrice(Price price, float horizon) {
    cell_price_ = price;
    horizon_ = horizon;
  }
  // Takes back the lane's plan and notes what came of it. It comes before any call to the ranker or the
  // lanes, and before Describe.
  void CatchUp(Time now, std::optional<Time> running_since = std::nullopt);
  // With `may_bounce`, a baseline that the hard limit would hold up is handed back for another host.
  void Admit(Time now, std::shared_ptr<Job> job, bool may_bounce);
  void OnBatchDone(Time now, int lane, const BatchResult& result);
  // Forgets the jobs whose answers can no longer be sent.
  void Abandon(Time now, LinkId link);
  // For when a baseline has run past its estimate, or the allowance has fallen.
  void HandBackLateBaselines(Time now);
  // Does whatever is possible now.
  void Advance(Time now);
  Time NextWake() const;

  void Describe(Time now, wire::HostLoad& load);
  Compute Backlog(Time now) const;
  Price cleared() const { return knapsack_.cleared(); }
  bool hung() const { return hung_; }
  size_t size() const { return jobs_.size(); }
  const Totals& totals() const { return totals_; }
  MeteredLanes& lanes() { return lanes_; }
  const MeteredLanes& lanes() const { return lanes_; }
  const FailingScorers& failing() const { return failing_; }
  Pace& pace() { return pace_; }
  const Pace& pace() const { return pace_; }

 private:
  // Refuses the job if the baselines due by `by`, which cost `needed`, cannot be done by then.
  // The meters are slow to ask, so a pass over the queue carries the `room` that they last gave.
  bool RefuseIfLate(Time now, const Job& job, Time by, Compute needed, Compute* room = nullptr);
  // Records a batch's spend and result. Returns its job.
  std::shared_ptr<Job> Account(Time now, int lane, const BatchResult& result);
  void Decide(Time now);
  void Expire(Time now);
  void Solve(Time now);
  Compute RoomBy(Time now, Time due) const;
  // Whether a first answer is about to leave, whose write the final ones have time to share.
  bool FinalsMayWait(Time now) const;
  void Retire(Time now);
  void Dispatch(Time now);
  Time BaselinesWaitUntil(Time now) const;
  void PlanAhead(Time now);
  void Remove(Time now, const Job& job);
  // No answer waits past this.
  Time AnswerBy(const Job& job) const;
  // An answer is lost if its host or matcher fails while it waits, and a few have much of the worth.
  bool Precious(const Job& job) const;
  Compute BaselinesLeft() const;
  void NoteBaseline(Time now, Compute cost);

  MeteredLanes lanes_;
  Listener& listener_;
  Ledger* ledger_;
  Pace pace_;
  FailingScorers failing_;
  Knapsack knapsack_;
  // From the end of a batch until the host hears of it.
  Lateness waking_;
  std::vector<std::shared_ptr<Job>> jobs_;  // by deadline

  Duration deadline_{1};
  Price floor_;
  Price cell_price_;
  float horizon_ = 1;  // in deadlines
  // The optional work of the last solution that no lane has taken.
  Compute planned_;
  // Lanes that baselines have lately kept busy.
  float baseline_load_ = 0;
  Time baseline_at_ = kLongAgo;
  Compute typical_baseline_;
  // Until then, the last solution has no room for another baseline.
  Time tight_until_ = kLongAgo;
  // A long queue keeps its solution until then, and is `unsolved_` if anything has happened since.
  Time stands_until_ = kLongAgo;
  bool unsolved_ = false;
  Time retry_at_ = kNever;
  // When answers that the lane has gone on from must be sent, or it lacks a plan.
  Time recall_at_ = kNever;
  // When final answers stop waiting for a baseline.
  Time held_until_ = kNever;
  std::vector<BatchResult> passed_;
  bool hung_ = false;
  Totals totals_;
};

}  // namespace tariff
