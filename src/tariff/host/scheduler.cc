#include "tariff/host/scheduler.h"

#include <algorithm>

#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

// Plans leave this much before a deadline, for wake-ups and for costs that are not yet measured.
constexpr float kSlackMs = 0.5F;
constexpr float kPlannedShare = 0.99F;
// Baselines yet to come will run first. A matcher sends a busy host fewer than its mean.
constexpr float kComingBaselines = 0.1F;
// A plan with room for fewer baselines than this is tight, and the matcher sends the next one elsewhere.
constexpr float kTightBaselines = 2;
// Solving takes a pass over the queue, and one call changes little in a long one. So a solution stands for a
// while: this long for each job, and at most this part of the deadline, or the second if a new job upsets it.
constexpr Duration kStandsForEachJob{50};
constexpr int kSolutionsADeadline = 10;
constexpr int kMostSolutionsADeadline = 50;
// A baseline that takes this many times its estimate may have made others late.
constexpr float kOverrun = 1.5F;
// Lanes are short of cores if their work takes this many times as long as the allowance would make it.
constexpr float kShortOfCores = 1.1F;
constexpr int kOverstated = 2;
// Headroom is kept for a call to take this many times its estimate.
constexpr int kCoveredOverrun = 10;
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

void Scheduler::Account(Time now, const MeteredLanes::Running& call, const CallResult& result) {
  Pace& pace = paces_.Of(call.scorer);
  Pace::Observation seen{.requests = call.requests, .suspect = true};
  bool telling = true;
  const bool first = !lanes_.interruptible() && pace.Unmeasured(call.scorer);
  for (size_t index = 0; index < call.parts.size(); ++index) {
    const auto& [job, batch, optional] = call.parts[index];
    const BatchResult& part = result[index];
    (optional ? totals_.optional_spend : totals_.baseline_spend) += part.took;
    if (ledger_ != nullptr && part.took > Duration::zero()) {
      ledger_->OnGrant({job->origin().request_id, part.started, part.took, optional});
    }
    if (part.scored > 0) job->NoteWarmth(batch.scorer, pace);
    const RequestCosts& costs = job->costs();
    // A request's later calls only repeat its luck, but they do show what a call costs.
    telling = telling && !part.failed && (!costs.Tried(batch.scorer) || !lanes_.interruptible());
    // A caller's overstatement is for its gateway to mend, and must not make everyone's work seem cheap.
    // A probe's later calls are expected at what its first has shown, but are still observed by the
    // statement.
    const Duration stated =
        costs.Doubted(batch.scorer)
            ? FromMillis((costs.Estimate(batch.scorer, part.scored) * pace.PlannedOf(call.scorer)).amount)
            : Duration{};
    Duration expected = std::max(batch.expected * part.scored / batch.size(), stated);
    if (costs.Warm(batch.scorer)) {
      const WarmCost& warm = pace.Warm(call.scorer);
      expected = FromMillis(warm.measured() ? Millis(expected) * warm.share() : 0);
      seen.warm += costs.Estimate(batch.scorer, part.scored);
    }
    if (costs.callers_costs() && part.took * kOverstated < expected) telling = false;
    // Nor must a prior, unless nothing is known yet of what a call costs by itself.
    if (costs.Unproved(batch.scorer) && !first) telling = false;
    seen.asked += costs.Estimate(batch.scorer, part.scored);
    seen.returned += costs.Estimate(batch.scorer, part.returned.value_or(part.scored));
    seen.counted += part.returned.value_or(job->CandidatesIn(batch));
    seen.took += part.took;
    seen.suspect = seen.suspect && costs.Suspect(batch.scorer);
  }
  const bool overran = Millis(now - call.start) > kOverrun * Millis(call.expected) + kSlackMs;
  const bool worse = overran && NoteWorstCase(now, call, result);
  // Nobody can tell which request failed such a call, so each is tried again alone.
  const bool unclear = result.size() > 1 && std::ranges::all_of(result, [](const BatchResult& part) {
                         return part.failed && !part.lost && !part.busy && part.malformed.empty();
                       });
  const Compute fixed_before = pace.Fixed(call.scorer);
  const float pace_before = pace.Of(call.scorer);
  const bool news = telling && pace.Observe(now, call.scorer, seen);
  const bool guessed = first && call.parts.front().job->costs().Unproved(call.parts.front().batch.scorer);
  const Compute fixed = news || guessed ? pace.Fixed(call.scorer) : fixed_before;
  // Those that wait would else be metered by a pace that is known to be wrong.
  const bool jumped = !lanes_.interruptible() && pace.Of(call.scorer) > pace_before * kOverrun;
  const bool outdated = news || guessed || worse || jumped;
  for (size_t index = 0; outdated && index < jobs_.size(); ++index)
    jobs_.all()[index]->Reprice(PaceOf(*jobs_.all()[index]));
  for (size_t index = 0; index < call.parts.size(); ++index) {
    const auto& [job, batch, optional] = call.parts[index];
    const BatchResult& part = result[index];
    // A call that found no items says nothing of their cost.
    const RequestCosts::Timing own{
        .items_took = std::max(Compute{Millis(part.took)} - fixed, Compute{}),
        .fewest_items = pace.FewestScored(call.scorer, static_cast<float>(part.scored),
                                          static_cast<float>(part.returned.value_or(part.scored)))};
    const bool borne_out = job->Return(
        batch, part, call.parts.size() == 1 && part.returned != 0 ? std::optional(own) : std::nullopt);
    Settle(now, *job);
    if (borne_out) OnPriorBorneOut(now, job->costs().PriorOf(batch.scorer));
    MeterStatements(now, *job);
    if (unclear) {
      job->Isolate(batch.scorer);
      continue;
    }
    const bool rankers_fault = part.failed && !part.busy && part.malformed.empty();
    if (optional && (rankers_fault || (!part.failed && part.scored > 0)))
      failing_.OnBatch(now, call.scorer, job->kind(), job->origin().id, part.failed, part.lost || overran);
    if (!part.failed) continue;
    totals_.ranker_failures += rankers_fault ? 1 : 0;
    job->FailFrom(batch.begin + part.scored, part);
    // A call that was lost in a stall says nothing of its request, which is worth sending again.
    if (call.start < revived_at_ && absl::IsInternal(job->status()) && job->queued())
      Refuse(now, *job, {.reason = v1::Refusal::NO_TIME});
  }
  if (!call.optional()) lanes_.SetFixed(now, FromMillis(pace.Fixed(call.scorer).amount));
  ++totals_.calls;
  if (std::ranges::any_of(result, &BatchResult::busy)) OnRankerBusy(now);
  const MeteredLanes::Part& front = call.parts.front();
  const bool slow = result.front().scored < front.batch.size() || overran || front.job->costs().probes() ||
                    front.job->costs().Unproved(front.batch.scorer);
  // A job that has failed must not be refused for another reason.
  if (std::ranges::any_of(result, &BatchResult::failed)) Retire(now);
  if (news || (!front.optional && !front.job->has_baseline() && slow)) HandBackLateBaselines(now);
}

bool Scheduler::NoteWorstCase(Time now, const MeteredLanes::Running& call, const CallResult& result) {
  if (lanes_.interruptible() || std::ranges::any_of(result, &BatchResult::failed)) return false;
  Duration took{};
  int items = 0;
  for (const BatchResult& part : result) {
    took += part.took;
    items += part.scored;
  }
  const Duration slack = FromSeconds((kWindowLimit - 1) * lanes_.allowance() * Seconds(kWindow));
  if (took <= std::max(call.expected * kCoveredOverrun, slack) || items == 0) return false;
  WorstCase& worst = paces_.Of(call.scorer).worst_case(call.scorer);
  worst.OnOverrun(now, {Millis(took) / static_cast<float>(items)}, lanes_.Overspent(now));
  return worst.At(now) > Compute{};
}

void Scheduler::Settle(Time now, Job& job) {
  if (!job.MayOwe()) return;
  ChargeProbes(now, job);
  std::optional<wire::Overage> more = job.TakeOverage();
  if (!more) return;
  std::vector<wire::Overage>& sums = overages_[job.origin().seat];
  const auto sum = std::ranges::find(sums, more->tenant(), &wire::Overage::tenant);
  if (sum == sums.end()) return sums.push_back(*std::move(more));
  sum->set_lane_us(sum->lane_us() + more->lane_us());
  sum->set_baseline_us(sum->baseline_us() + more->baseline_us());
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
  Decide(now);
}

void Scheduler::Advance(Time now) {
  const Duration patience = Rhythm::For(deadline_).patience;
  hung_ = now - patience >= lanes_.first_limit() && now >= lanes_.HungAt(patience, now);
  // Answers that wait to share a write need not go for a turn that only plans.
  const bool plans = unplanned_at_ != kNever || (busy_ && now < sent_at_ + WritePeriod(deadline_));
  Decide(now);
  if (!plans || now >= send_at_) Send(now);
}

void Scheduler::Decide(Time now) {
  unplanned_at_ = kNever;
  Expire(now);
  if (now >= stands_until_ || jobs_.size() <= kLongQueue) Solve(now);
  const auto on_failure = [&](const Job& job, ScorerKey scorer, const absl::Status& error) {
    if (job.has_baseline()) failing_.OnBatch(now, scorer, job.kind(), job.origin().id, true);
    OnRankerError(now, error);
  };
  const Workload work{lanes_, paces_, jobs_, deadline_, shortest_, on_failure};
  retry_at_ = lanes_.batch_items() > 0 ? StartSharedCalls(now, work) : StartCalls(now, work);
  Retire(now);
}

// A call that seems hung may only be slow, so its job stays until it is due. The matcher hedges it.
void Scheduler::Expire(Time now) {
  for (size_t index = 0; index < jobs_.size() && (hung_ || jobs_.all()[index]->due() <= now);) {
    Job& job = *jobs_.all()[index];
    Compute room;
    if (job.due() > now && job.on_a_lane()) {
      ++index;
    } else if (job.has_baseline()) {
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
  // The little that is always left lets a job wait for its last items, which are on a lane already.
  const Compute room = std::max(outlook_.Room(job.due() - now) - committed, Compute{0.01F});
  if (job.explanation() != nullptr && lanes_.allowance() < 1) {
    Outlook unlimited = outlook_;
    unlimited.working = unlimited.width = static_cast<float>(lanes_.Working(now));
    unlimited.allowance = 1;
    unlimited.balance = {};
    job.set_withheld(unlimited.Room(job.due() - now) - committed - room);
  }
  return room;
}

Knapsack::Terms Scheduler::TermsAt(Time now, Compute committed) const {
  const float rate = std::min(outlook_.allowance, outlook_.duty) * static_cast<float>(lanes_.count());
  const Price floor = std::max(floor_, now < former_until_ ? former_floor_ : Price{});
  return {cell_price_, floor, committed + Owed(now), Compute{horizon_ * Millis(deadline_) * rate + 1e-3F}};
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
  solved_at_ = now;
  stands_until_ = now + std::min(kStandsForEachJob * std::ssize(jobs_), deadline_ / kSolutionsADeadline);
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
  const Time soonest = solved_at_ + deadline_ / kMostSolutionsADeadline;
  if (jobs_.size() > kLongQueue && std::max(now, soonest) < stands_until_ && !unsolved_ &&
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
  stands_until_ = std::min(stands_until_, soonest);
}

void Scheduler::Retire(Time now) {
  while (Job* job = jobs_.TakeProgressed()) {
    if (job->done() || !job->status().ok()) {
      Leave(now, *job);
    } else if (job->has_baseline() && !job->answered()) {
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
  for (const Leaving& leaving : sending_) {
    Job& job = *leaving.job;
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
  for (Job* job : unanswered_) {
    if (!job->queued() || job->answered()) continue;
    if (Conclude(now, *job, true)) {
      listener_.OnAnswer(now, *job, true);
    } else {
      ++write_;
      Leave(now, *job);
    }
  }
  unanswered_.clear();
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
  return hung_ || next - patience <= lanes_.first_limit() ? next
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
