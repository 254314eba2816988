#pragma once

#include <algorithm>
#include <compare>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "tariff/cost/request_costs.h"
#include "tariff/host/counted.h"
#include "tariff/host/failing_scorers.h"
#include "tariff/host/job_spend.h"
#include "tariff/host/knapsack.h"
#include "tariff/host/lanes.h"
#include "tariff/host/progress.h"
#include "tariff/host/steps.h"
#include "tariff/host/write_times.h"
#include "tariff/mesh/one_call.h"
#include "tariff/mesh/pooled.h"
#include "tariff/mesh/role.h"

namespace tariff {

class Job;
using JobPtr = Counted<Job>;

// One request on a host: the depth that it aims for, and its ranking. It joins its `RequestCosts` to its
// `Progress`, which gives its `Steps` and the items that are ready.
class Job final : public Pooled {
 public:
  // Its place in its queue: by deadline, and then by arrival.
  struct Rank {
    Time due;
    uint64_t number = 0;

    auto operator<=>(const Rank&) const = default;
    bool operator<(const Rank& other) const {
      return due != other.due ? due < other.due : number < other.number;
    }
  };
  // What the jobs of a queue keep up to date: their sums, and which of them have changed.
  struct Tally {
    double baseline_left = 0;
    double left = 0;
    // The first of a list, in no order.
    Job* changed = nullptr;
  };
  struct Origin {
    uint64_t id = 0;
    uint64_t request_id = 0;
    // Of the matcher that sent it, and charges its tenant.
    uint32_t seat = 0;
    // Its number in the host's `Runs`.
    uint64_t run = 0;
  };
  // What a lane could take now: items of one stage on the way to the baseline, or after it to the target.
  struct Ready {
    ScorerKey scorer{};
    int items = 0;
    // The mean to size calls by, whatever was planned.
    Compute item_cost;
    // The most that one may take, which is no less.
    Compute item_bound;
    // The same in the worst case, which yields to baselines that would be late.
    Compute item_worst;
    // Of the whole stage, and how many stages follow.
    int stage_items = 0;
    int later_stages = 0;
    // The target's further items of this stage, which a shared call may take along: see Onward.
    int onward_items = 0;
    // None of the request's items has come back from this scorer.
    bool untried = false;
    // They were planned at a lower cost than that.
    bool optimistic = false;
    // Their call is to be shared with no other request.
    bool alone = false;

    // Makes a listwise stage of so many items one long item, which nothing splits or shares.
    void AsOneItem(int count) {
      item_cost = item_cost * static_cast<float>(count);
      item_bound = item_bound * static_cast<float>(count);
      item_worst = item_worst * static_cast<float>(count);
      items = stage_items = 1;
      alone = true;
    }
    Compute cost() const { return item_cost * static_cast<float>(items); }
  };

  // `work` and `pace` follow the `pipeline`, which is one of the snapshot's. `allowed` are the depths that
  // this host may aim for, which for a handoff are those of host/handoff.h.
  Job(Origin origin, Time due, SnapshotPtr snapshot, const Pipeline& pipeline,
      std::unique_ptr<Ranking> ranking, const frame::Work& work, DepthSet allowed, const Pace& pace);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job();

  const Origin& origin() const { return origin_; }
  // When it is to leave. A baseline may go on into the time that is kept for a handoff.
  Time due() const { return due_; }
  Time baseline_due() const { return due_ + reserved(); }
  // When its work is planned to end.
  Time plan_by() const { return std::min(due_, plan_by_); }
  const Rank& rank() const { return listing_.rank; }
  JobPtr Share() { return JobPtr(this); }
  bool queued() const { return listing_.tally != nullptr; }
  // A `busy` host has several requests in each period of writes.
  void Arrive(Time now, bool busy, bool dense, float brevity) {
    arrived_ = now;
    if (one_call()) plan_by_ = now + OneCallWithin(due_ - now, catalog().second_calls());
    write_times_ = {now, baseline_due(), pipeline_.deadline(), busy, dense, brevity};
  }
  const WriteTimes& write_times() const { return write_times_; }
  Time arrived() const { return arrived_; }
  std::optional<Duration> hold_after() const { return hold_after_; }
  // The hosts that its other copies may have crashed or hung.
  uint32_t casualties() const { return casualties_; }
  bool fixed() const { return fixed_; }
  const RequestCosts& costs() const { return costs_; }
  // The version that it is ranked under, whatever comes meanwhile.
  const Snapshot& snapshot() const { return *snapshot_; }
  const Pipeline& pipeline() const { return pipeline_; }
  const Catalog& catalog() const { return *catalog_; }

  // Requests of one kind are likely to fail alike.
  RequestKind kind() const { return kind_; }
  // Gives up these depths, since their scorers fail. Comes before it is aimed.
  void Withdraw(DepthSet depths);
  // Whether the best of its other depths lies on the way to each of these, so that their failure loses it
  // nothing.
  bool CanRisk(DepthSet depths) const;
  // Gives up its target, for want of allowance, and aims at the depth that this continues.
  void AimLower();
  // For lanes that do not know items' places.
  void SplitAtDepths();
  // For lanes whose calls hold this many items at most.
  void LimitCalls(int batch_items, const Pace& pace);
  // Takes up a new pace, for the scorers that it has not tried itself.
  void Reprice(const Pace& pace);
  // Takes up the ranker's timings of listwise scorers. A stage is hard to run if it is over `longest`.
  void UseTrials(Time now, Compute longest, Pace& pace);
  bool any_listwise() const { return any_listwise_; }
  // These five are for probes, and number scorers as the job's own catalog does.
  void Trust(int scorer, bool timed);
  void Forgo(DepthSet depths);
  // Comes after each call too, since the first scorer shows the unit of the others.
  void MeterStatements(const Pace& pace, RequestCosts::FindRoom find_room);
  // Plans as if the baseline cost at most `room`, until its own items show what they cost.
  void PlanBaselineAt(Compute room, const Pace& pace);
  // The same for a scorer's cheapest depth.
  void PlanScorerAt(int scorer, Compute room, const Pace& pace);

  bool has_baseline() const { return has_baseline_; }
  bool CanAnswer() const { return has_baseline_ && (call_ != OneCall::kDeep || done()); }
  bool NextIsOptional() const { return has_baseline_ || (call_ == OneCall::kOpen && target_ != kBaseline); }
  bool aimed() const { return aimed_; }
  bool on_a_lane() const { return progress_.OnALane(); }
  // The ranker died under one of its calls, or never ended one.
  // Whether a call may have reached the ranker.
  bool called() const { return calls_ > 0; }
  bool lost_a_call() const { return lost_a_call_; }
  // What no lane has taken: of the baseline, and of all the way to the target.
  Compute BaselineLeft() const { return baseline_left_; }
  Compute Left() const { return left_; }
  // What the rest of that way adds, for its cost.
  Price YieldLeft() const { return (worth(target_) - worth(best_)) / std::max(left_, Compute{1e-6F}); }
  // The steps beyond the best depth so far.
  const Hull& StepsWithin(Steps::Limits limits) {
    if (fixed_) limits.down_to = {};
    if (!steps_.HoldsFor(limits)) BuildSteps(limits);
    return steps_.hull();
  }
  // Aims for those of them that were chosen. Returns whether that gives up worth that was planned before.
  bool Aim(const Knapsack::Choice& choice, Price price) {
    // The aim of a call that a lane has taken is final.
    if (call_ > OneCall::kOpen) return false;
    aimed_ = true;
    spare_ = choice.spare;
    standing_ = choice.standing;
    // The queue lists neither of these before the baseline is done.
    if (has_baseline_) NoteChange();
    if (choice.steps > 0 || best_ == kBaseline) cleared_ = price;
    const int planned = std::exchange(target_, steps_.DepthAfter(choice.steps, best_));
    targets_ |= DepthSet{1} << target_;
    return (target_ != planned || reasons_) && Reaim(planned, choice.next);
  }
  // The lane time that its aim leaves before it is due.
  Compute spare() const { return spare_; }
  // What its allowance takes from that.
  void set_withheld(Compute withheld) {
    if (reasons_) reasons_->withheld = withheld;
  }
  // As of the last solution.
  const std::optional<Knapsack::Standing>& standing() const { return standing_; }
  // The price that its last step cleared; without steps, the one that they failed to.
  Price cleared() const { return cleared_; }
  // A job that has not been aimed yet may still go deeper.
  bool done() const { return has_baseline_ && aimed_ && target_ == best_; }
  // Gives up the optional work that is left.
  void Stop(v1::Explanation::Stop stop);
  // A call that it shared has failed as a whole. Its other calls of that scorer are its own.
  void Isolate(int scorer);
  // The ranker has given this `result` from this item of the open stage on. Only depths that end before it
  // are left.
  void FailFrom(int item, const BatchResult& result);
  // Not OK once it can have no answer. InvalidArgument if the fault is the request's, and ResourceExhausted
  // if the ranker was busy.
  const absl::Status& status() const { return status_; }

  // Nothing if it is done, or lanes must first finish what they hold.
  const std::optional<Ready>& ready() const { return ready_; }
  // Whether it has items for a lane. A scorer's first call runs alone, so a request that hangs it holds one
  // lane.
  bool MayRun() const { return ready_ && !(ready_->untried && on_a_lane()); }
  // On the way to its target, after the stage of the `ready` items.
  int StagesAfter(const Ready& ready) const {
    const size_t stages = catalog().depths()[target_].stages.size();
    return has_baseline_ ? ready.later_stages : static_cast<int>(stages) - 1;
  }
  // Comes before Take. An error is the ranker's, and ends the job's work.
  absl::Status Open();
  // More items of the stage that was just taken, on the way to the target. They pass the baseline, or a
  // split.
  std::optional<Ready> Onward() const;
  // Hands a lane the first `items` that are ready, or onward. Only the baseline's are not `optional`.
  Batch Take(int items, bool optional);
  void set_candidates(int count) { candidates_ = count; }
  // How many of its items are among the request's candidates. A ranker may drop any before a later stage.
  int CandidatesIn(const Batch& batch) const {
    return batch.stage == 0 ? std::clamp(candidates_ - batch.begin, 0, batch.size()) : 0;
  }
  // Asks the ranking whether a scorer's first items were warm. Comes before their Return.
  void NoteWarmth(int scorer, const Pace& pace);
  void IgnoreWarmth() { notes_warmth_ = false; }
  // Has its answers name the depths that its ranking excluded, for the learner.
  void ReportExcluded(DepthSet depths) { excluded_ = depths; }
  // Notes what a lane did, and learns this request's cost from `timing`, if that is known.
  // Returns whether that has borne out its gateway's prior.
  bool Return(const Batch& batch, const BatchResult& result,
              const std::optional<RequestCosts::Timing>& timing);
  // Its call has run this long, and it must leave without it.
  void OnOverdue(Duration ran) { costs_.OnOverdue(ran); }

  Duration spent() const { return spend_.all(); }
  // It has left the host.
  void Close() { closed_ = true; }
  // Whether either of the next two may give anything.
  bool MayOwe() const { return closed_ && (costs_.probes() || spend_.has_tenant()); }
  // Once it has left: the lane time that its matcher has yet to hear of, if it has a tenant.
  std::optional<wire::Overage> TakeOverage() { return closed_ ? spend_.TakeOverage() : std::nullopt; }
  // Once it has left: what its probes have wasted since this was last asked.
  void TakeWaste(absl::FunctionRef<void(Probes::Figure, Duration)> charge);

  // job_answer.cc
  // Has the ranking conclude at the baseline, or else at the best depth so far. An error is the first that
  // came of it. The job then has a shallower answer, unless its status says that it has none.
  absl::Status Conclude(bool baseline);
  // Fills in that ranking, and the explanation if the request asked for one. Returns its depth.
  // The answer views the job.
  int Answer(frame::Answer& answer);
  // After its final Answer: the owner of that answer's payload, which stays where it is unless it is short.
  frame::Bulk ReleasePayload();
  // What the ranking has passed over, whichever depth it is answered at.
  std::string Warning() const;
  // Whether its ranker has called the request bad, in the answer itself.
  bool rejected() const {
    return deeper_ ? deeper_->ranked.rejected : baseline_ && baseline_->ranked.rejected;
  }
  bool answered() const { return baseline_ || resumed(); }
  v1::Explanation* explanation() { return reasons_ ? &reasons_->explanation : nullptr; }

  // job_handoff.cc
  // Another host has run its first stages, and answered.
  bool resumed() const { return leg_ && leg_->resumes; }
  // It has concluded, and has no deeper answer than that host's.
  bool AddsNothing() const { return resumed() && !deeper_; }
  // The time after it is due that is a second host's.
  Duration reserved() const { return leg_ ? leg_->reserved : Duration{}; }
  // Gives that time to its baseline, and does no more here. It must be in no queue.
  void ReclaimReserved();
  // Adds to its final answer what a second host needs, if one is to go on.
  void HandOff(frame::Reply& reply) const;

  // job_joined.cc
  // How many items the target's first stage has, if one call may score them all, the baseline's first. Else
  // 0.
  int JoinedItems() const {
    const bool fresh = ready_ && !has_baseline_ && claim_.opens && ready_->items == claim_.items.end;
    return fresh && ready_->onward_items > 0 && MayJoin() ? ready_->items + ready_->onward_items : 0;
  }
  // Hands those to a lane, in place of Take.
  Batch TakeJoined();
  // The part of its last call's lane time that came after the baseline's items, if that call was joined.
  Duration JoinedPart(const BatchResult& result) const { return joined_ ? PastBaseline(result) : Duration{}; }
  bool joined() const { return joined_; }

  // job_one_call.cc
  bool one_call() const { return call_ != OneCall::kNo; }
  // Gives up the depths whose call would no longer end in time, on lanes that get on for the share `duty` of
  // the time. Returns when its aim would be among those: kNever for the baseline, or once a lane has it.
  Time KeepToTime(Time now, float duty);

 private:
  friend class JobQueue;
  friend JobPtr;
  // Whether its depth is one call, and which one a lane has taken.
  enum class OneCall : uint8_t { kNo, kOpen, kShallow, kDeep };
  struct Listing {
    // Null unless it is in a queue.
    Tally* tally = nullptr;
    Rank rank{};
    // The queue's share of it.
    JobPtr self{};
    Job* next_changed = nullptr;
    // The lists that it is in.
    bool changed = false;
    bool baseline = false;
    bool startable = false;
    bool optional = false;
    bool progressed = false;
  };

  // Its part in a handoff.
  struct Leg {
    bool resumes = false;
    // Where the first host stopped, once it has, and what it kept there.
    std::optional<int> head;
    std::vector<uint64_t> kept;
    // The rest is the first host's. These heads count for what a second host would make of them, until it
    // concludes and every depth has its `own_worths` back.
    DepthSet sold = 0;
    std::vector<Worth> own_worths;
    Duration reserved{};
  };

  // What only an explanation needs.
  struct Reasons {
    v1::Explanation explanation;
    v1::Explanation::Stop stop = v1::Explanation::DEEPEST;
    // The experiment that chose its depth, by making up the worths.
    std::optional<v1::Explanation::Stop> steered;
    int fixed_depth = kBaseline;
    DepthSet withdrawn = 0;
    Compute withheld;
  };

  // What its ranking gave at one depth.
  struct Conclusion final : Pooled {
    Ranked ranked;
  };
  using ConclusionPtr = std::unique_ptr<Conclusion>;

  // The parts of the work that few requests have.
  void ReadRareTerms(const frame::Work& work);
  void NoteStop(v1::Explanation::Stop stop) {
    if (reasons_) reasons_->stop = stop;
  }
  // The rest of Aim, which most solutions leave nothing for.
  bool Reaim(int planned, Ledger::Step::Fate next);
  bool MayJoin() const;
  Duration PastBaseline(const BatchResult& result) const;
  // The rest of both kinds of Take.
  Batch Hand(const Depth& depth, const Progress::Claim& claim, Compute cost, Time due);
  void BeginAsOneCall();
  void CommitToOneCall();
  void FallBack();
  void FailDeepCall(const BatchResult& result, const absl::Status& error);
  void BeginLeg(const frame::Work& work);
  // Has the ranking name what it keeps, if it has stopped at a head that is sold.
  absl::Status EndFirstLeg();
  absl::Status OpenStage(int stage);
  const Depth& aim() const { return catalog().depths()[NextIsOptional() ? target_ : kBaseline]; }
  void FixAt(int depth, v1::Explanation::Stop why);
  void KeepToArm(bool candidate);
  void DropLeftOut(const frame::Work& work);
  void AddJudge(const frame::Work& work);
  bool Judged() const { return with_judge_ && best_ == with_judge_->depth_count() - 1; }
  // The best of these depths that can be answered at, or else the baseline.
  int BestOf(DepthSet depths) const;
  Compute CostOf(int depth) const;
  absl::Status ConcludeAt(int depth, ConclusionPtr& conclusion) const;
  Worth worth(int depth) const { return steps_.worth(depth); }
  // After any change of progress or aim.
  void Refresh();
  void NoteChange() {
    if (queued() && !std::exchange(listing_.changed, true))
      listing_.next_changed = std::exchange(listing_.tally->changed, this);
  }
  void BuildSteps(Steps::Limits limits);
  Ready ReadyFor(const Depth& depth, const Progress::Claim& claim, bool optional) const;
  // Nothing if lanes must first finish what they hold.
  std::optional<Progress::Claim> NextClaim(const Depth& depth) const;
  void AddRareFields(frame::Answer& answer);
  void MeasureQuality(v1::Measured& measured) const;
  void Explain(const Reasons& reasons, v1::Explanation& explanation) const;

  // Members are in the order of how often they are used. Each solution reads or writes those up to `steps_`.
  Listing listing_;
  Time due_;
  Time plan_by_ = kNever;
  // Null unless the request asks for an explanation.
  std::unique_ptr<Reasons> reasons_;
  // Every depth that it has aimed for.
  DepthSet targets_ = 0;
  // Of the depths that it has reached on its way, the one that is worth most.
  int best_ = kBaseline;
  int target_ = kBaseline;
  Compute baseline_left_;
  Compute left_;
  Price cleared_;
  Compute spare_;
  std::optional<Knapsack::Standing> standing_;
  absl::Status status_;
  int owners_ = 0;
  bool fixed_ = false;
  bool has_baseline_ = false;
  bool aimed_ = false;
  bool closed_ = false;
  OneCall call_ = OneCall::kNo;
  Steps steps_;

  // Each call uses these.
  std::optional<Ready> ready_;
  // The items that `ready_` is of.
  Progress::Claim claim_;
  // The pipeline's, which in a handoff has its heads, or else `with_judge_`.
  const Catalog* catalog_;
  // Lanes share it, since a call that hangs may outlast the host. It keeps the snapshot alive.
  std::shared_ptr<Ranking> ranking_;
  DepthSet allowed_;
  DepthSet completed_ = 0;
  // The scorers whose calls it shares with no other request, since one that it shared has failed.
  ScorerSet isolated_ = 0;
  bool lost_a_call_ = false;
  int calls_ = 0;
  bool notes_warmth_ = true;
  bool any_listwise_ = false;
  bool joined_ = false;
  // Another host may have this request too.
  bool is_copy_;
  Time arrived_;
  WriteTimes write_times_;
  std::optional<Duration> hold_after_;
  std::unique_ptr<Leg> leg_;
  // Kept because deeper work may overwrite what the ranking would need to give it again.
  ConclusionPtr baseline_;
  Progress progress_;

  // These are used when it comes and when it leaves.
  Origin origin_;
  const Snapshot* snapshot_;
  const Pipeline& pipeline_;
  DepthSet servable_;
  RequestKind kind_;
  uint32_t casualties_;
  int candidates_ = 0;
  uint32_t answer_items_;
  int concluded_ = kBaseline;
  // Its side of any staged change.
  bool candidate_ = false;
  bool sampled_ = false;
  DepthSet excluded_ = 0;
  // Its final answer, if that is deeper than the baseline.
  ConclusionPtr deeper_;
  // The baseline, taken before it was asked for, because a longer list was about to replace its last stage.
  ConclusionPtr kept_baseline_;
  // For a request that is to be judged: the catalog with the judge's stage as a last depth.
  std::unique_ptr<const Catalog> with_judge_;
  // The name of its last answer's depth, where a candidate has its own.
  std::unique_ptr<std::string> own_name_;
  JobSpend spend_;
  // It comes last, since its end is unused.
  RequestCosts costs_;
};

template <class... Arguments>
JobPtr MakeJob(Arguments&&... arguments) {
  return JobPtr(new Job(std::forward<Arguments>(arguments)...));
}

}  // namespace tariff
