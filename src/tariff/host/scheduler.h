#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "tariff/cost/probes.h"
#include "tariff/economy/congestion.h"
#include "tariff/host/busy_ranker.h"
#include "tariff/host/dispatch.h"
#include "tariff/host/failing_scorers.h"
#include "tariff/host/job_queue.h"
#include "tariff/host/knapsack.h"
#include "tariff/host/ledger.h"

namespace tariff {

// A host's queue. It admits the baselines that fit, and solves the knapsack again over every waiting request
// as lanes come free, so a depth is fixed only when it is reached. dispatch.h has the order of work.
class Scheduler {
 public:
  // Each job gets at most one provisional answer, and then one final answer or refusal.
  class Listener {
   public:
    virtual ~Listener() = default;
    // The job has concluded. A provisional answer is the baseline.
    virtual void OnAnswer(Time now, Job& job, bool provisional) = 0;
    virtual void OnRefusal(Time now, const Job& job, v1::Refusal::Reason reason) = 0;
    virtual void OnMalformed(Time now, const Job::Origin& origin, std::string cause, Duration spent) = 0;
    // Of a call that does not score. It must send nothing.
    virtual void OnRankerError(Time now, const absl::Status& error) = 0;
  };
  struct Totals {
    Duration baseline_spend{};
    Duration optional_spend{};
    uint64_t calls = 0;
    uint64_t cuts = 0;
    uint64_t ranker_failures = 0;
    uint64_t busy_calls = 0;
  };

  // `ledger` may be null.
  Scheduler(Lanes& lanes, Listener& listener, Ledger* ledger)
      : lanes_(lanes),
        listener_(listener),
        ledger_(ledger),
        paces_(!lanes.interruptible(), ShortListsOn(lanes)),
        knows_places_(lanes.knows_places()) {}

  // The fleet's deadline, and the shortest among the host's products, for which all work must leave room.
  void SetTerms(Time now, Duration deadline, Duration shortest, Price floor);
  // A few times a second.
  void AgePace(Time now, Pace& pace);
  // As in Network.
  void SetBrevity(float brevity) { brevity_ = brevity; }
  void SetCellPrice(Price price, float horizon) {
    cell_price_ = price;
    horizon_ = horizon;
  }
  // With `may_bounce`, a baseline that the hard limit would hold up is handed back for another host.
  // A `trial` is a probe of the baseline, which is begun though its own forecast says that it would be late.
  void Admit(Time now, JobPtr owned, bool may_bounce, bool trial);
  // Starts the next calls. It leaves the listener alone: what there is to send brings NextWake forward.
  void OnCallDone(Time now, int lane, const CallResult& result);
  // The ranker has turned a call away.
  void OnRankerBusy(Time now);
  // Drops one request's remaining work. The listener hears no more of it.
  void Cancel(Time now, const Job::Origin& origin);
  // For when a baseline has run past its estimate, or the allowance has fallen.
  void HandBackLateBaselines(Time now);
  // Does whatever is possible now, and sends all that is ready.
  void Advance(Time now);
  Time NextWake() const;

  void Describe(Time now, frame::HostLoad& load);
  // Answers that are sent under one number have the same load, unless AgePace comes between them.
  uint64_t write() const { return write_; }
  // The lane time that tenants' jobs took, for the matcher that sent them. Each is given once.
  bool HasOverages() const { return HasOverages(0) || HasOverages(1); }
  bool HasOverages(uint32_t seat) const { return !overages_[seat].empty(); }
  void MoveOveragesTo(uint32_t seat, frame::Reply& reply);
  Compute Backlog(Time now) const { return jobs_.Left(lanes_.Committed(now)) + Owed(now); }
  Price cleared() const { return knapsack_.cleared(); }
  bool dense() const { return dense_; }
  bool hung() const { return hung_; }
  size_t size() const { return jobs_.size() + leaving_.size(); }
  const Totals& totals() const { return totals_; }
  MeteredLanes& lanes() { return lanes_; }
  const MeteredLanes& lanes() const { return lanes_; }
  const FailingScorers& failing() const { return failing_; }
  Pace& pace(const Pipeline& pipeline) { return paces_.For(pipeline.product()); }

 private:
  // Up to this many jobs, a host that is not busy solves and plans on every event.
  static constexpr size_t kLongQueue = 16;
  // Plans leave this much before a deadline, for wake-ups and for costs that are not yet measured.
  static constexpr float kSlackMs = 0.5F;

  // A job that has left the queue: refused, or else with its final answer or its error.
  struct Leaving {
    JobPtr job;
    std::optional<v1::Refusal::Reason> refusal{};
  };
  // What the lanes can be expected to do.
  struct Outlook {
    float working = 0;
    float width = 0;
    float allowance = 0;
    float duty = 0;
    float baseline_load = 0;
    Compute balance;

    // The work that can be planned within this time.
    Compute Room(Duration time_left) const;
  };

  static Pace::ShortLists ShortListsOn(const Lanes& lanes);
  bool SolvesOnEachEvent() const { return !busy_ && jobs_.size() <= kLongQueue; }
  const Pace& PaceOf(const Job& job) { return paces_.Of(job.costs().key(0)); }

  // admission.cc
  void WithdrawFailing(Time now, Job& job);
  // Why the baselines due by `by`, which cost `needed` with the `job`'s, cannot be done by then.
  // The meters are slow to ask, so a pass over the queue carries the `room` that they last gave. Lanes
  // are taken to get `duty` of the clock.
  std::optional<Ledger::Refusal> Shortfall(Time now, const Job& job, Time by, Compute needed, Compute& room,
                                           float duty);
  // Whether all baselines could be done by the first time that Misfit would ask about. It makes no pass.
  bool AllBaselinesFit(Time now, const Job& job, bool may_bounce, float duty) const;
  // Why the job's baseline does not fit beside the others.
  std::optional<Ledger::Refusal> Misfit(Time now, const Job& job, bool may_bounce);
  void Refuse(Time now, Job& job, Ledger::Refusal why);
  void Record(Time now, const Job& job, Ledger::Refusal why);
  // `load` is what has not faded of the earlier ones.
  void NoteBaseline(Time now, float load, Compute cost);

  // probing.cc
  bool HasRoomFor(Time now, Compute item, Duration wait);
  // Of those that the job's gateway sent. Returns whether its baseline may run.
  bool ProbePriors(Time now, Job& job);
  // Finds room for the first item of each such probe, at what its caller said. Without any, that is believed.
  void MeterStatements(Time now, Job& job);
  // For an item that may take `run`. Without room now, it saves up for the next request.
  RequestCosts::Room FindRoom(Time now, Job& job, int scorer, Duration run);
  void ProbeBaseline(Time now, Job& job);
  void ProbeStaleScorers(Time now, Job& job);
  void OnPriorBorneOut(Time now, Probes::Figure prior);
  void ChargeProbes(Time now, Job& job);

  // accounting.cc
  struct Evidence;
  void Account(Time now, const MeteredLanes::Running& call, const CallResult& result);
  // On lanes that can be interrupted, a call `stops`. The `first` call of a scorer may show its fixed part.
  static void Weigh(const MeteredLanes::Part& part, const BatchResult& result, const Pace& pace, bool stops,
                    bool first, Evidence& evidence);
  void OnFailedPart(Time now, const MeteredLanes::Running& call, const MeteredLanes::Part& part,
                    const BatchResult& result, bool overran);
  // If the call has taken the host past its hard limit, later ones allow for the same. Returns whether they
  // do.
  bool NoteWorstCase(Time now, const MeteredLanes::Running& call, std::span<const BatchResult> result);
  // Notes what a job that has left has spent, and how much of that in vain.
  void Settle(Time now, Job& job);

  void OnRankerError(Time now, const absl::Status& error);
  // Unless it `preempts`, what it last decided about interrupting calls stands.
  void Decide(Time now, bool preempts = true);
  void Expire(Time now);
  // The part of the backlog that is no job's: what is owed to the pacer, and what a busy ranker has besides.
  Compute Owed(Time now) const;
  Outlook OutlookAt(Time now) const;
  // What is left for the job's optional work, and that of the jobs before it, beside the `committed` work.
  Compute RoomFor(Time now, Job& job, Compute committed);
  Knapsack::Terms TermsAt(Time now, Compute committed) const;
  // Over the steps that yield `down_to` or more.
  void SolveKnapsack(Time now, Compute committed, const Knapsack::Terms& terms, Price down_to);
  void Solve(Time now);
  // Aims a new job by the standing solution, or else brings the next one forward.
  void Extend(Time now, Job& job);
  // Returns whether the job has lost depth.
  bool Aim(Job& job, const Knapsack::Choice& choice);
  void Retire(Time now);
  void Leave(Time now, Job& job, std::optional<v1::Refusal::Reason> refusal = {});
  void Send(Time now);
  // Unless the job has failed, or does so now.
  bool Conclude(Time now, Job& job, bool baseline);
  void SendFailure(Time now, const Job& job);

  MeteredLanes lanes_;
  Listener& listener_;
  Ledger* ledger_;
  Paces paces_;
  bool knows_places_;
  FailingScorers failing_;
  BusyRanker busy_ranker_;
  Probes probes_;
  Time saves_until_ = kLongAgo;
  Knapsack knapsack_;
  JobQueue jobs_;
  // Those that have a baseline to send, unless they are leaving by now.
  std::vector<Job*> unanswered_;
  std::vector<Leaving> leaving_;
  // It is empty between events, and keeps its memory.
  std::vector<Leaving> sending_;
  // By seat, one for each tenant.
  std::array<std::vector<wire::Overage>, 2> overages_;

  Duration deadline_{1};
  Duration shortest_{1};
  Price floor_;
  // The highest before it, while jobs that came under that may still run.
  Price former_floor_;
  Time former_until_ = kLongAgo;
  Price cell_price_;
  float horizon_ = 1;  // in deadlines
  // Lanes that baselines have lately kept busy.
  float baseline_load_ = 0;
  Time baseline_at_ = kLongAgo;
  Compute typical_baseline_;
  // Until then, the last solution has no room for another baseline.
  Time tight_until_ = kLongAgo;
  // As of the last solution.
  Outlook outlook_;
  // A busy host's solution, or a long queue's, stands until the first of these. A job that it leaves
  // `unsolved_` brings that forward to the second.
  Time stands_until_ = kLongAgo;
  Time upset_from_ = kLongAgo;
  bool unsolved_ = false;
  // When a request came that is to be planned for together with the others that were read with it.
  Time unplanned_at_ = kNever;
  Time retry_at_ = kNever;
  Time send_at_ = kNever;
  Time sent_at_ = kLongAgo;
  uint64_t write_ = 0;
  // Several requests come in each period of writes, so answers wait for each other.
  bool busy_ = false;
  float brevity_ = 1;
  // So many come that the host's own processor time counts.
  bool dense_ = false;
  bool hung_ = false;
  Time revived_at_ = kLongAgo;
  Totals totals_;
};

}  // namespace tariff
