#include "tariff/host/scheduler.h"

#include <algorithm>

#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

constexpr float kPlannedShare = 0.99F;
// Baselines yet to come will run first. A matcher sends a busy host fewer than its mean.
constexpr float kComingBaselines = 0.1F;
// A plan with room for fewer baselines than this is tight, and the matcher sends the next one elsewhere.
constexpr float kTightBaselines = 2;
// Solving takes a pass over the queue, and one call changes little in a long one. So a solution stands for a
// while: this long for each job, and at most this part of the deadline, or the second if a new job upsets it.
// A busy host holds few jobs, but each for so short a time that they would otherwise all be solved for many
// times. Its solutions stand for those parts of the shortest deadline at least.
constexpr Duration kStandsForEachJob{50};
constexpr int kSolutionsADeadline = 10;
constexpr int kMostSolutionsADeadline = 50;
// A dense host may hold thousands, and solving takes about a tenth of this for each. More solutions would
// fill its thread, and leave requests unread.
constexpr Duration kLeastForEachJob{8};
constexpr int kFewestSolutionsADeadline = 4;
// So many jobs, or so many for each lane, keep a dense host busy. Its usual backlog would be a thousand,
// which do not fit in the processor's cache, and wait so long that each sends its baseline ahead.
constexpr int kAmpleJobs = 80;
constexpr int kAmpleJobsALane = 6;
// Lanes are short of cores if their work takes this many times as long as the allowance would make it.
constexpr float kShortOfCores = 1.1F;
// After this long without a baseline, the cost of the last ones says nothing of the next.
constexpr Duration kTypicalLapse = std::chrono::seconds(5);

}  // namespace

// A ranker that knows no places returns its items, which the host counts.
Pace::ShortLists Scheduler::ShortListsOn(const Lanes& lanes) {
  if (lanes.interruptible()) return Pace::ShortLists::kHarmless;
  return lanes.knows_places() ? Pace::ShortLists::kUnseen : Pace::ShortLists::kLikeDrops;
}

void Scheduler::SetTerms(Time now, Duration deadline, Duration shortest, Price floor) {
  if (floor < floor_ && !jobs_.empty()) {
    former_floor_ = std::max(floor_, now < former_until_ ? former_floor_ : Price{});
    former_until_ = jobs_.all().back()->due();
  }
  deadline_ = deadline;
  shortest_ = shortest;
  lanes_.SetDeadline(deadline);
  floor_ = floor;
  stands_until_ = kLongAgo;
}

// The meter wants room for half as much again, beside what has run.
void Scheduler::AgePace(Time now, Pace& pace) {
  if (now >= saves_until_) lanes_.Save(now, 0);
  const double allowance = lanes_.allowance() > 0 ? lanes_.pooled() : 1;
  pace.Age(now, FromSeconds(Seconds(kWindow) * allowance / 2));
}

void Scheduler::MoveOveragesTo(uint32_t seat, frame::Reply& reply) {
  for (wire::Overage& overage : overages_[seat]) *reply.tail.Edit().add_overages() = std::move(overage);
  overages_[seat].clear();
}

void Scheduler::OnRankerError(Time now, const absl::Status& error) {
  ++totals_.ranker_failures;
  listener_.OnRankerError(now, error);
}

void Scheduler::OnRankerBusy(Time now) {
  ++totals_.busy_calls;
  busy_ranker_.OnBusy(now);
}

Compute Scheduler::Owed(Time now) const {
  const auto rate = static_cast<float>(lanes_.paced() * lanes_.count());
  return lanes_.Debts(now).deficit * OwedWeight(deadline_) +
         Compute{busy_ranker_.Deadlines(now) * Millis(deadline_) * rate};
}

void Scheduler::OnCallDone(Time now, int lane, const CallResult& result) {
  const MeteredLanes::Running* call = lanes_.Finish(now, lane, result);
  if (call == nullptr) return;
  // The matchers must hear that it serves again.
  if (std::exchange(hung_, false)) send_at_ = revived_at_ = now;
  Account(now, *call, result);
  lanes_.Release(lane);
  // On a busy host the next request is soon here, and looks again.
  Decide(now, /*preempts=*/!busy_ || unplanned_at_ != kNever || now >= retry_at_);
}

void Scheduler::Advance(Time now) {
  const Duration patience = Rhythm::For(deadline_).patience;
  hung_ = lanes_.AnyLimitBy(now - patience) && now >= lanes_.HungAt(patience, now);
  // Answers that wait to share a write need not go for a turn that only plans.
  const bool plans = unplanned_at_ != kNever || (busy_ && now < sent_at_ + WritePeriod(deadline_));
  Decide(now);
  if (!plans || now >= send_at_) Send(now);
}

void Scheduler::Decide(Time now, bool preempts) {
  unplanned_at_ = kNever;
  if (hung_ || (!jobs_.empty() && jobs_.all().front()->due() <= now)) Expire(now);
  if (now >= stands_until_ || SolvesOnEachEvent()) Solve(now);
  const auto on_failure = [&](const Job& job, ScorerKey scorer, const absl::Status& error) {
    if (job.has_baseline()) failing_.OnBatch(now, scorer, job.kind(), job.origin().id, true);
    OnRankerError(now, error);
  };
  const bool joins = dense_ && now >= tight_until_ && knows_places_ && lanes_.interruptible();
  const Workload work{lanes_, paces_, jobs_, deadline_, shortest_, on_failure, preempts, joins};
  if (lanes_.batch_items() > 0) {
    retry_at_ = StartSharedCalls(now, work);
  } else {
    const Time again = StartCalls(now, work);
    retry_at_ = preempts ? again : std::min(again, retry_at_);
  }
  if (jobs_.AnyProgressed()) Retire(now);
}

// A call that seems hung may only be slow, so its job stays until it is due. The matcher hedges it.
void Scheduler::Expire(Time now) {
  for (size_t index = 0; index < jobs_.size() && (hung_ || jobs_.all()[index]->due() <= now);) {
    Job& job = *jobs_.all()[index];
    Compute room;
    if (job.due() > now && job.on_a_lane()) {
      ++index;
    } else if (job.CanAnswer()) {
      if (job.on_a_lane()) job.OnOverdue(lanes_.RanFor(now, job));
      if (!job.done()) job.Stop(hung_ ? v1::Explanation::FAILURE : v1::Explanation::DEADLINE);
      Leave(now, job);
    } else if (job.due() <= now && job.reserved() > Duration::zero()) {
      JobPtr owned = jobs_.Remove(job);
      job.ReclaimReserved();
      jobs_.Add(std::move(owned));
    } else if (hung_) {
      Refuse(now, job, {.reason = v1::Refusal::NO_TIME});
    } else {
      const Compute needed = job.BaselineLeft() + lanes_.Committed(now);
      Refuse(now, job, Shortfall(now, job, now, needed, room, 1).value_or(Ledger::Refusal{}));
    }
  }
}

Scheduler::Outlook Scheduler::OutlookAt(Time now) const {
  return {.working = static_cast<float>(std::max(lanes_.Working(now) - lanes_.Repaying(now), 0)),
          .width = static_cast<float>(lanes_.Width(now)),
          .allowance = static_cast<float>(lanes_.paced()),
          .duty = lanes_.Duty(now),
          .baseline_load = baseline_load_,
          .balance = lanes_.Balance(now)};
}

Compute Scheduler::Outlook::Room(Duration time_left) const {
  const Compute span{Millis(time_left) - kSlackMs};
  const Compute by_then = std::min(span * width * duty, span * working * allowance + balance);
  return by_then * kPlannedShare - span * baseline_load * kComingBaselines;
}

Compute Scheduler::RoomFor(Time now, Job& job, Compute committed) {
  if (job.one_call()) job.KeepToTime(now, outlook_.duty);
  // The little that is always left lets a job wait for its last items, which are on a lane already.
  const Compute room = std::max(outlook_.Room(job.plan_by() - now) - committed, Compute{0.01F});
  if (job.explanation() != nullptr && lanes_.allowance() < 1) {
    Outlook unlimited = outlook_;
    unlimited.working = unlimited.width = static_cast<float>(lanes_.Working(now));
    unlimited.allowance = 1;
    unlimited.balance = {};
    job.set_withheld(unlimited.Room(job.plan_by() - now) - committed - room);
  }
  return room;
}

Knapsack::Terms Scheduler::TermsAt(Time now, Compute committed) const {
  const float rate = std::min(outlook_.allowance, outlook_.duty) * static_cast<float>(lanes_.count());
  const Price floor = std::max(floor_, now < former_until_ ? former_floor_ : Price{});
  // Past ample jobs, what it buys counts for more, and what it owes as before. Shared calls need a queue.
  const auto ample = static_cast<float>(std::max(kAmpleJobs, kAmpleJobsALane * lanes_.count()));
  const bool shortens = dense_ && lanes_.batch_items() == 0;
  const float scale = shortens ? ample / std::max(static_cast<float>(jobs_.size()), ample) : 1;
  return {cell_price_, floor, (committed + Owed(now)) * scale,
          Compute{horizon_ * Millis(deadline_) * rate * scale + 1e-3F}};
}

bool Scheduler::Aim(Job& job, const Knapsack::Choice& choice) {
  const bool lost = job.Aim(choice, knapsack_.cleared());
  totals_.cuts += lost ? 1 : 0;
  if (!job.done() && choice.spare < typical_baseline_ * kTightBaselines)
    tight_until_ = job.due() - FromMillis(choice.spare.amount) / lanes_.count();
  return lost;
}

void Scheduler::SolveKnapsack(Time now, Compute committed, const Knapsack::Terms& terms, Price down_to) {
  knapsack_.Clear();
  for (Job* job : jobs_.all()) {
    const Compute room = RoomFor(now, *job, committed);
    knapsack_.Add(job->StepsWithin({room, down_to}), room, job->fixed());
  }
  knapsack_.Solve(terms);
}

void Scheduler::Solve(Time now) {
  const Duration least =
      dense_ ? std::min(kLeastForEachJob * std::ssize(jobs_), shortest_ / kFewestSolutionsADeadline)
             : Duration::zero();
  const auto stands = [&](int solutions_a_deadline) {
    const Duration by_jobs =
        std::min(kStandsForEachJob * std::ssize(jobs_), deadline_ / solutions_a_deadline);
    return now + std::max({by_jobs, busy_ ? shortest_ / solutions_a_deadline : Duration::zero(), least});
  };
  stands_until_ = stands(kSolutionsADeadline);
  upset_from_ = stands(kMostSolutionsADeadline);
  unsolved_ = false;
  outlook_ = OutlookAt(now);
  const Compute committed = jobs_.BaselineLeft(lanes_.Committed(now));
  const Knapsack::Terms terms = TermsAt(now, committed);
  // The price only rises with what is bought.
  SolveKnapsack(now, committed, terms, terms.PriceAt({}));

  bool cut = false;
  tight_until_ = kLongAgo;
  for (size_t index = 0; index < jobs_.size(); ++index)
    cut = Aim(*jobs_.all()[index], knapsack_.choice(index)) || cut;
  if (!cut || ledger_ == nullptr || !ledger_->WantsCut(now)) return;
  // The record lists even the steps that were far below the price. They change no choice.
  SolveKnapsack(now, committed, terms, {});
  ledger_->OnCut(now, knapsack_.rooms(), knapsack_.steps());
}

void Scheduler::Extend(Time now, Job& job) {
  if (!SolvesOnEachEvent() && std::max(now, upset_from_) < stands_until_ && !unsolved_ &&
      now >= tight_until_) {
    const Compute committed = jobs_.BaselineLeft(lanes_.Committed(now));
    const Compute room = RoomFor(now, job, committed);
    if (const auto choice = knapsack_.Extend(job.StepsWithin({room, knapsack_.margin()}), room, job.fixed(),
                                             TermsAt(now, committed), jobs_.Left() - jobs_.BaselineLeft())) {
      Aim(job, *choice);
      return;
    }
  }
  unsolved_ = true;
  stands_until_ = std::min(stands_until_, upset_from_);
}

void Scheduler::Retire(Time now) {
  while (Job* job = jobs_.TakeProgressed()) {
    if (job->done() || !job->status().ok()) {
      Leave(now, *job);
    } else if (job->CanAnswer() && !job->answered()) {
      send_at_ = std::min(send_at_, NextWrite(std::max(now, job->write_times().baseline_by), *job));
      unanswered_.push_back(job);
    }
  }
}

void Scheduler::Leave(Time now, Job& job, std::optional<v1::Refusal::Reason> refusal) {
  if (job.on_a_lane()) lanes_.Interrupt(now, job);
  const bool answer = !refusal && job.status().ok();
  send_at_ = std::min(send_at_, answer ? NextWrite(AnswerMayWaitUntil(now, job), job) : now);
  leaving_.push_back({jobs_.Remove(job), refusal});
}

bool Scheduler::Conclude(Time now, Job& job, bool baseline) {
  if (!job.status().ok()) return false;
  if (const absl::Status concluded = job.Conclude(baseline); !concluded.ok()) OnRankerError(now, concluded);
  return job.status().ok();
}

void Scheduler::SendFailure(Time now, const Job& job) {
  if (absl::IsInvalidArgument(job.status()))
    return listener_.OnMalformed(now, job.origin(), std::string(job.status().message()), job.spent());
  const v1::Refusal::Reason reason = RefusalOfRanker(job.status());
  Record(now, job, {.reason = reason});
  listener_.OnRefusal(now, job, reason);
}

void Scheduler::Send(Time now) {
  if (send_at_ != kNever) sent_at_ = now;
  std::erase_if(unanswered_, [](const Job* job) { return !job->queued(); });
  ++write_;
  std::swap(leaving_, sending_);
  for (Leaving& leaving : sending_) {
    // Freed at once, while it is in the cache, and the next answer reuses its answer's memory.
    const JobPtr owned = std::move(leaving.job);
    Job& job = *owned;
    const bool answered = !leaving.refusal && Conclude(now, job, false);
    job.Close();
    Settle(now, job);
    if (leaving.refusal) {
      listener_.OnRefusal(now, job, *leaving.refusal);
    } else if (answered) {
      listener_.OnAnswer(now, job, false);
    } else {
      SendFailure(now, job);
    }
  }
  sending_.clear();
  send_at_ = kNever;
  std::ranges::sort(unanswered_, {}, &Job::rank);
  size_t kept = 0;
  for (Job* job : unanswered_) {
    if (!job->queued() || job->answered()) continue;
    if (const WriteTimes& times = job->write_times(); times.awaits_final && now < times.baseline_by) {
      send_at_ = std::min(send_at_, NextWrite(times.baseline_by, *job));
      unanswered_[kept++] = job;
    } else if (Conclude(now, *job, true)) {
      listener_.OnAnswer(now, *job, true);
    } else {
      ++write_;
      Leave(now, *job);
    }
  }
  unanswered_.resize(kept);
}

void Scheduler::Cancel(Time now, const Job::Origin& origin) {
  const auto meant = [&](const auto& job) { return job->origin().id == origin.id; };
  const auto queued = std::ranges::find_if(jobs_.all(), meant);
  const bool was_queued = queued != jobs_.all().end();
  JobPtr job;
  if (was_queued) {
    job = jobs_.Remove(**queued);
  } else if (const auto left = std::ranges::find_if(leaving_, meant, &Leaving::job); left != leaving_.end()) {
    job = std::move(left->job);
    leaving_.erase(left);
  } else {
    return;
  }
  std::erase(unanswered_, job.get());
  lanes_.Interrupt(now, *job);
  job->Close();
  Settle(now, *job);
  if (was_queued) Decide(now);
}

Time Scheduler::NextWake() const {
  const Time next =
      std::min({unplanned_at_, retry_at_, send_at_, unsolved_ && lanes_.AnyIdle() ? stands_until_ : kNever,
                jobs_.empty() ? kNever : jobs_.all().front()->due()});
  const Duration patience = Rhythm::For(deadline_).patience;
  // No call hangs before it has passed its limit, and that is far quicker to ask.
  return hung_ || !lanes_.AnyLimitBy(next - patience - Duration(1))
             ? next
             : std::min(next, lanes_.HungAt(patience, next));
}

void Scheduler::Describe(Time now, frame::HostLoad& load) {
  // The matcher reckons with the allowance, which lanes that share cores do not reach.
  const float stretch = std::max(1.F, static_cast<float>(lanes_.allowance()) / lanes_.Duty(now));
  Compute baselines{Millis(lanes_.Occupied(now)) * static_cast<float>(lanes_.count() * lanes_.allowance())};
  baselines = jobs_.BaselineLeft(baselines);
  load.short_of_cores = stretch > kShortOfCores;
  load.backlog = {Backlog(now).amount * stretch / static_cast<float>(lanes_.headroom().paced())};
  load.baseline_backlog = baselines * stretch;
  load.tight_ms = Millis(std::max(tight_until_, now) - now);
  load.overdrawn = lanes_.Debts(now).overdrawn;
  load.price = knapsack_.cleared();
  load.matcher_price = cell_price_;
  load.spent_us = (totals_.baseline_spend + totals_.optional_spend).count();
  const Compute typical = now < baseline_at_ + kTypicalLapse ? typical_baseline_ : Compute{};
  load.blocked_ms = Millis(lanes_.Blocked(now, FromMillis(typical.amount)));
}

}  // namespace tariff
