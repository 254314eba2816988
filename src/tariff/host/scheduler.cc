#include "tariff/host/scheduler.h"

#include <algorithm>
#include <cmath>

#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

using Fate = Ledger::Step::Fate;

// Plans leave this much before a deadline, for wake-ups and for costs that are not yet measured.
constexpr float kSlackMs = 0.5F;
constexpr float kPlannedShare = 0.99F;
// Baselines yet to come will run first. A matcher sends a busy host fewer than its mean.
constexpr float kComingBaselines = 0.1F;
// A plan with room for fewer baselines than this is tight, and the matcher sends the next one elsewhere.
constexpr float kTightBaselines = 2;
constexpr float kBaselineMemorySeconds = 0.3F;
// The baselines ahead of one may run this far over. One that is begun and not finished wastes its lane time.
constexpr float kQueueOverrun = 0.4F;
constexpr Compute kMostQueueOverrun{4};
constexpr size_t kMaxJobs = 4096;
// Solving takes time with the square of the queue, and one batch changes little in a long one. So its
// solution stands for a while: this long for each job, and at most this part of the deadline.
constexpr size_t kLongQueue = 64;
constexpr Duration kStandsForEachJob{25};
constexpr int kSolutionsADeadline = 50;

v1::Explanation::Stop StopFor(Fate fate) {
  if (fate == Fate::kKept) return v1::Explanation::DEEPEST;
  return fate == Fate::kBelowPrice ? v1::Explanation::PRICE : v1::Explanation::DEADLINE;
}

}  // namespace

void Scheduler::SetTerms(Duration deadline, Price floor) {
  deadline_ = deadline;
  lanes_.SetDeadline(deadline);
  floor_ = floor;
}

Compute Scheduler::BaselinesLeft() const {
  Compute left;
  for (const auto& job : jobs_) left += job->BaselineLeft();
  return left;
}

void Scheduler::NoteBaseline(Time now, Compute cost) {
  const auto idle = static_cast<float>(Seconds(now - baseline_at_));
  baseline_load_ = baseline_load_ * std::exp(-idle / kBaselineMemorySeconds) +
                   cost.amount * 1e-3F / kBaselineMemorySeconds;
  baseline_at_ = now;
  typical_baseline_ += (cost - typical_baseline_) * 0.1F;
}

bool Scheduler::RefuseIfLate(Time now, const Job& job, Time by, Compute needed, Compute* room) {
  if (room != nullptr && needed + kMostQueueOverrun <= *room) return false;
  const Duration span = std::max(by - now, Duration::zero());
  const Compute overrun = std::min((needed - job.BaselineLeft()) * kQueueOverrun, kMostQueueOverrun);
  const Compute by_meter =
      std::max(lanes_.ForBaselines(now, span, (needed + overrun) * 2) - overrun, Compute{});
  if (room != nullptr) *room = by_meter;
  if (needed <= by_meter && by > now) return false;
  const Compute by_clock = lanes_.ByClock(now, span);
  // It is the limit that refuses, unless this baseline would be late even alone on a lane without one.
  const bool limited = job.BaselineLeft() < lanes_.ByClock(now, job.due() - now);
  const auto reason = limited ? v1::Refusal::OVER_HARD_LIMIT : v1::Refusal::NO_TIME;
  if (ledger_ != nullptr) {
    ledger_->OnRefusal(now, {job.origin().request_id, reason, span, needed, limited ? by_meter : by_clock});
  }
  listener_.OnRefusal(now, job, reason);
  return true;
}

void Scheduler::Admit(Time now, std::shared_ptr<Job> job, bool may_bounce) {
  // The ranker may only have stalled, so the request is worth sending again.
  if (hung_) return listener_.OnRefusal(now, *job, v1::Refusal::NO_TIME);
  if (jobs_.size() >= kMaxJobs) return listener_.OnRefusal(now, *job, v1::Refusal::TOO_MANY_REQUESTS);
  // It must fit behind the baselines due before it, and leave those due after it their time.
  const auto place = std::ranges::upper_bound(jobs_, job->due(), {}, &Job::due);
  Compute needed = job->BaselineLeft() + lanes_.Committed(now, true);
  for (auto earlier = jobs_.begin(); earlier != place; ++earlier) needed += (*earlier)->BaselineLeft();
  Compute room;
  if (RefuseIfLate(now, *job, job->due(), needed, &room)) return;
  const Duration prompt = Rhythm::For(deadline_).patience + FromMillis(needed.amount);
  if (may_bounce && RefuseIfLate(now, *job, std::min(job->due(), now + prompt), needed)) return;
  for (auto later = place; later != jobs_.end(); ++later) {
    if ((*later)->has_baseline()) continue;
    needed += (*later)->BaselineLeft();
    if (RefuseIfLate(now, *job, (*later)->due(), needed, &room)) return;
  }
  NoteBaseline(now, job->BaselineLeft());
  jobs_.insert(place, std::move(job));
  Dispatch(now);
  if (lanes_.plans()) Decide(now);
}

void Scheduler::HandBackLateBaselines(Time now) {
  Compute ahead = lanes_.Committed(now, true);
  Compute room;
  for (const auto& job : std::vector(jobs_)) {
    const Compute left = job->BaselineLeft();
    if (left <= Compute{}) continue;
    if (RefuseIfLate(now, *job, job->due(), ahead + left, &room)) {
      Remove(now, *job);
    } else {
      ahead += left;
    }
  }
}

void Scheduler::CatchUp(Time now, std::optional<Time> running_since) {
  if (!lanes_.plans()) return;
  passed_.clear();
  if (const std::optional<Time> since = lanes_.Recall(now, passed_)) running_since = since;
  const auto begin = [&](Time started) { planned_ = std::max(Compute{}, planned_ - lanes_.Begin(started)); };
  for (const BatchResult& result : passed_) {
    begin(result.started);
    Account(now, 0, result);
  }
  if (running_since) begin(*running_since);
  recall_at_ = now;
}

std::shared_ptr<Job> Scheduler::Account(Time now, int lane, const BatchResult& result) {
  const std::optional<MeteredLanes::Running> run = lanes_.Finish(now, lane, result);
  if (!run) return nullptr;
  hung_ = false;
  Job& job = *run->job;
  (run->optional ? totals_.optional_spend : totals_.baseline_spend) += result.took;
  if (ledger_ != nullptr && result.took > Duration::zero()) {
    ledger_->OnGrant({job.origin().request_id, result.started, result.took, run->optional});
  }
  if (const std::optional<float> ratio = job.Return(run->batch, result)) {
    pace_.Observe(now, run->batch.scorer, *ratio, result.took);
  }
  if (run->optional && result.malformed.empty()) failing_.OnBatch(now, run->batch.scorer, result.failed);
  return run->job;
}

void Scheduler::OnBatchDone(Time now, int lane, const BatchResult& result) {
  CatchUp(now, result.started);
  const std::shared_ptr<Job> owner = Account(now, lane, result);
  if (!owner) return;
  waking_.Add(now - (result.started + result.took));
  Job& job = *owner;
  const bool queued = std::ranges::count(jobs_, owner) > 0;
  if (result.failed) {
    totals_.ranker_failures += result.malformed.empty() ? 1 : 0;
    job.Stop(v1::Explanation::FAILURE);
    if (queued && !job.has_baseline()) {
      Remove(now, job);
      if (result.malformed.empty()) {
        listener_.OnRefusal(now, job, v1::Refusal::RANKER_FAILED);
      } else {
        listener_.OnMalformed(now, job.origin(), result.malformed);
      }
    }
  } else if (queued && !job.has_baseline() && job.BaselineLeft() > Compute{}) {
    HandBackLateBaselines(now);
  }
  Decide(now);
}

void Scheduler::Advance(Time now) {
  CatchUp(now);
  hung_ = now >= lanes_.HungAt(Rhythm::For(deadline_).patience);
  Decide(now);
}

void Scheduler::Decide(Time now) {
  Expire(now);
  unsolved_ = jobs_.size() > kLongQueue && now < stands_until_;
  if (!unsolved_) Solve(now);
  Retire(now);
  Dispatch(now);
  if (lanes_.plans()) PlanAhead(now);
}

void Scheduler::Expire(Time now) {
  while (!jobs_.empty() && (hung_ || jobs_.front()->due() <= now)) {
    const std::shared_ptr<Job> job = jobs_.front();
    Remove(now, *job);
    if (job->has_baseline()) {
      if (!job->done()) job->Stop(hung_ ? v1::Explanation::FAILURE : v1::Explanation::DEADLINE);
      listener_.OnAnswer(now, *job, !job->answered(), false);
    } else if (hung_) {
      listener_.OnRefusal(now, *job, v1::Refusal::NO_TIME);
    } else {
      RefuseIfLate(now, *job, now, job->BaselineLeft() + lanes_.Committed(now));
    }
  }
}

Compute Scheduler::RoomBy(Time now, Time due) const {
  const float span_ms = Millis(due - now) - kSlackMs - Millis(std::min(waking_.get(), deadline_ / 8));
  const auto lanes = static_cast<float>(lanes_.Working(now));
  const Compute paced =
      Compute{span_ms * lanes * static_cast<float>(lanes_.allowance())} + lanes_.Balance(now);
  return std::min(Compute{span_ms * lanes}, paced) * kPlannedShare -
         Compute{span_ms * baseline_load_ * kComingBaselines};
}

void Scheduler::Solve(Time now) {
  stands_until_ = now + std::min(kStandsForEachJob * std::ssize(jobs_), deadline_ / kSolutionsADeadline);
  const Compute committed = BaselinesLeft() + lanes_.Committed(now);
  knapsack_.Clear();
  for (const auto& job : jobs_) {
    // The little that is always left lets a job wait for its last items, which are on a lane already.
    const Compute room = std::max(RoomBy(now, job->due()) - committed, Compute{0.01F});
    knapsack_.Add(job->StepsWithin(room), room, job->fixed());
  }
  const Compute horizon{
      horizon_ * Millis(deadline_) * static_cast<float>(lanes_.allowance() * lanes_.count()) + 1e-3F};
  knapsack_.Solve({cell_price_, floor_, committed + lanes_.Deficit(now), horizon});
  planned_ = knapsack_.bought();

  bool cut = false;
  tight_until_ = kLongAgo;
  for (size_t index = 0; index < jobs_.size(); ++index) {
    const Knapsack::Choice& choice = knapsack_.choice(index);
    const bool lost = jobs_[index]->Aim(choice.steps, StopFor(choice.next), knapsack_.cleared());
    totals_.cuts += lost ? 1 : 0;
    cut = cut || lost;
    const Compute spare = knapsack_.left(index);
    if (!jobs_[index]->done() && spare < typical_baseline_ * kTightBaselines) {
      tight_until_ = jobs_[index]->due() - FromMillis(spare.amount) / lanes_.count();
    }
  }
  if (cut && ledger_ != nullptr) ledger_->OnCut(now, knapsack_.rooms(), knapsack_.steps());
}

bool Scheduler::FinalsMayWait(Time now) const {
  bool baseline_coming = false;
  for (const auto& job : jobs_) {
    if (job->has_baseline() && !job->answered()) return false;
    if (job->done() && (Precious(*job) || now + Rhythm::For(deadline_).pulse > AnswerBy(*job))) return false;
    baseline_coming = baseline_coming || !job->has_baseline();
  }
  return baseline_coming;
}

// Answers the jobs that have reached their baseline or their target.
void Scheduler::Retire(Time now) {
  const bool wait = FinalsMayWait(now);
  held_until_ = kNever;
  for (size_t index = 0; index < jobs_.size();) {
    Job& job = *jobs_[index];
    // Even right before a deeper answer, since matchers learn from the difference.
    const bool goes_deeper = !job.done() || job.best() != kBaseline;
    if (job.has_baseline() && !job.answered() && goes_deeper) listener_.OnAnswer(now, job, true, true);
    if (job.done() && !wait) {
      const std::shared_ptr<Job> owner = jobs_[index];
      Remove(now, job);
      listener_.OnAnswer(now, job, !job.answered(), false);
      continue;
    }
    if (job.done()) {
      lanes_.Interrupt(now, job);
      held_until_ = std::min(held_until_, AnswerBy(job));
    }
    ++index;
  }
}

void Scheduler::Dispatch(Time now) {
  retry_at_ = kNever;
  // A slow baseline shows what it costs while there is still time to serve it elsewhere.
  const Duration longest_baseline = Rhythm::For(deadline_).patience;
  int waiting = 0;
  for (const bool optional : {false, true}) {
    for (const auto& job : jobs_) {
      if (job->has_baseline() != optional) continue;
      Time ready = now;
      const Compute before = lanes_.Committed(now);
      while (ready == now && lanes_.AnyIdle()) ready = lanes_.TryRun(now, job, longest_baseline);
      if (optional) planned_ = std::max(Compute{}, planned_ - (lanes_.Committed(now) - before));
      if (ready > now) retry_at_ = std::min(retry_at_, ready);
      waiting += !optional && ready != kNever && job->BaselineLeft() > Compute{} ? 1 : 0;
      // Later work may pass a job that waits for its own batches, but not one that waits for the meter.
      if (ready != kNever && (ready > now || optional || waiting >= lanes_.count())) break;
    }
    if (waiting > 0) return lanes_.Preempt(now, waiting, BaselinesWaitUntil(now));
  }
}

// A batch that is nearly done is let finish, unless a baseline could then be late.
Time Scheduler::BaselinesWaitUntil(Time now) const {
  Time until = now + Rhythm::For(deadline_).pulse * 3 / 8;
  Compute needed;
  for (const auto& job : jobs_) {
    if (job->has_baseline()) continue;
    needed += job->BaselineLeft();
    until = std::min(until, job->due() - 2 * FromMillis(needed.amount) / lanes_.count());
    if (until <= now) break;
  }
  return until;
}

// Lines up what Dispatch would start next, until an answer cannot wait any longer to share a wake-up.
void Scheduler::PlanAhead(Time now) {
  const Rhythm rhythm = Rhythm::For(deadline_);
  recall_at_ = kNever;
  const auto may_hold = [&](const Job& job, bool optional) {
    // It came from afar or is a retry, and someone may be about to give up on it.
    if (!optional && job.due() - now < deadline_ * 3 / 5) return false;
    // By then the next request has usually come, and a final answer leaves with that one's baseline.
    const Duration wait = optional && !Precious(job) ? 2 * rhythm.patience : rhythm.pulse;
    const Time latest = std::min((optional ? lanes_.PlanEnds() : now) + wait, AnswerBy(job));
    if (latest <= lanes_.PlanEnds() + (lanes_.PlanEnds() - now) / 5) return false;
    recall_at_ = std::min(recall_at_, latest);
    return true;
  };
  const MeteredLanes::Running* running = lanes_.running();
  // A tight plan is made again after each batch, with the costs that it showed.
  bool more = lanes_.Draft(now) && now >= tight_until_;
  if (more && running != nullptr && running->job->AboutToAnswer()) {
    more = may_hold(*running->job, running->optional);
  }
  for (const bool optional : {false, true}) {
    for (auto job = jobs_.begin(); more && job != jobs_.end(); ++job) {
      more = (*job)->Foresee(optional, [&](PlannedBatch&& planned, bool answers) {
        // The lane may be quicker than expected.
        const bool enough = lanes_.PlanEnds() - (lanes_.PlanEnds() - now) / 4 > recall_at_;
        return !enough && lanes_.Extend(*job, std::move(planned), optional, rhythm.patience) &&
               (!answers || may_hold(**job, optional));
      });
    }
  }
  if (lanes_.Submit(now, recall_at_)) {
    retry_at_ = kNever;
  } else {
    recall_at_ = kNever;
  }
}

void Scheduler::Remove(Time now, const Job& job) {
  lanes_.Interrupt(now, job);
  std::erase_if(jobs_, [&](const auto& other) { return other.get() == &job; });
}

void Scheduler::Abandon(Time now, LinkId link) {
  CatchUp(now);
  for (const auto& job : std::vector(jobs_)) {
    if (job->origin().link == link) Remove(now, *job);
  }
  Advance(now);
}

Time Scheduler::NextWake() const {
  // A lane that follows a plan has long left the batch that it was last seen on, and is looked at anyway.
  const bool watch = !hung_ && recall_at_ == kNever;
  const Time hung_at = watch ? lanes_.HungAt(Rhythm::For(deadline_).patience) : kNever;
  return std::min({retry_at_, recall_at_, held_until_, hung_at, unsolved_ ? stands_until_ : kNever,
                   jobs_.empty() ? kNever : jobs_.front()->due()});
}

Time Scheduler::AnswerBy(const Job& job) const { return job.due() - 2 * Rhythm::For(deadline_).pulse; }

bool Scheduler::Precious(const Job& job) const {
  return job.worth() > std::max(cell_price_, floor_) * Compute{Millis(deadline_) / 2};
}

Compute Scheduler::Backlog(Time now) const {
  return BaselinesLeft() + lanes_.Committed(now) + lanes_.Deficit(now) + planned_;
}

void Scheduler::Describe(Time now, wire::HostLoad& load) {
  load.set_backlog_ms(Backlog(now).amount);
  load.set_baseline_ms(BaselinesLeft().amount);
  load.set_tight_ms(Millis(std::max(tight_until_, now) - now));
  load.set_settles_in_us(std::max(lanes_.SettledAt(now) - now, Duration::zero()).count());
  load.set_overdrawn(lanes_.Overdrawn(now));
  load.set_price(knapsack_.cleared().amount);
  load.set_cell_price(cell_price_.amount);
  load.set_spent_us((totals_.baseline_spend + totals_.optional_spend).count());
  load.set_blocked_ms(Millis(lanes_.Blocked(now, FromMillis(typical_baseline_.amount))));
}

}  // namespace tariff
