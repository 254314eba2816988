// Which baselines a host takes on, and which it hands back.
#include <algorithm>
#include <cmath>

#include "absl/strings/str_format.h"
#include "tariff/host/scheduler.h"
#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

constexpr float kBaselineMemorySeconds = 0.3F;
// The baselines ahead of a new one, and their waits for a core, may run this far over. One that is begun and
// not finished wastes its lane time.
constexpr float kQueueOverrun = 0.4F;
constexpr Compute kMostQueueOverrun{4};
// A sum over the longest queue is right to within this factor, in any order.
constexpr float kRounding = 1.001F;
// From this many requests in a period of writes, answers gain by waiting for each other.
constexpr float kBusyRequests = 2;
// From this many in a millisecond, a microsecond for each is half a percent of a core.
constexpr float kDenseRequests = 5;
constexpr size_t kMaxJobs = 4096;

float Faded(float baseline_load, Duration idle) {
  if (idle == Duration::zero()) return baseline_load;
  return baseline_load * std::exp(-static_cast<float>(Seconds(idle)) / kBaselineMemorySeconds);
}

// The mean load takes tens of milliseconds to show that a host has become dense. A long and young queue
// shows it at once.
bool Flooded(Time now, std::span<Job* const> jobs) {
  constexpr size_t kLeastJobs = 128;
  return jobs.size() >= kLeastJobs &&
         static_cast<float>(jobs.size()) > kDenseRequests * Millis(now - jobs.front()->arrived());
}

// To the next job of a pass over the queue. The first host of a handoff has its place by the end of its own
// part, so the `room` that was found for one baseline may be too much for the next.
void MoveOn(const Job& next, Time& by, Compute& room) {
  if (std::exchange(by, next.baseline_due()) > next.baseline_due()) room = {};
}

// Of the jobs that have their baselines: the one whose further work is worth least for its cost. May be null.
Job* LeastWorthDepth(std::span<Job* const> jobs) {
  Job* least = nullptr;
  for (Job* job : jobs) {
    // One that has yet to be aimed may want the best depth of all.
    const bool aimed = job->done() || job->Left() > Compute{};
    if (job->has_baseline() && aimed && (least == nullptr || job->YieldLeft() <= least->YieldLeft()))
      least = job;
  }
  return least;
}

// Of a full queue: the job that gives its place to `newcomer`. Depth goes first, and then the baseline that
// can wait longest. May be null.
Job* GivesWay(const JobQueue& jobs, const Job& newcomer) {
  if (Job* deep = LeastWorthDepth(jobs.all())) return deep;
  Job* last = jobs.all().back();
  return last->due() > newcomer.due() ? last : nullptr;
}

}  // namespace

void Scheduler::NoteBaseline(Time now, float load, Compute cost) {
  baseline_load_ = load + cost.amount * 1e-3F / kBaselineMemorySeconds;
  baseline_at_ = now;
  typical_baseline_ += (cost - typical_baseline_) * 0.1F;
}

std::optional<Ledger::Refusal> Scheduler::Shortfall(Time now, const Job& job, Time by, Compute needed,
                                                    Compute& room, float duty) {
  if (needed + kMostQueueOverrun <= room) return std::nullopt;
  const Duration span = std::max(by - now, Duration::zero());
  const Compute overrun = std::min((needed - job.BaselineLeft()) * kQueueOverrun, kMostQueueOverrun);
  const Compute enough = (needed + overrun) * 2;
  const Compute by_clock = lanes_.ByClock(now, span);
  room = std::min(lanes_.SurelyForBaselines(now, span, enough) - overrun, by_clock * duty);
  if (needed <= room && by > now) return std::nullopt;
  const Compute by_meter = std::max(lanes_.ForBaselines(now, span, enough) - overrun, Compute{});
  room = std::min(by_meter, by_clock * duty);
  if (needed <= room && by > now) return std::nullopt;
  // It is the limit that refuses, unless this baseline would be late even alone on a lane without one.
  const bool limited = job.BaselineLeft() < lanes_.ByClock(now, job.baseline_due() - now) * duty;
  const auto reason = limited ? v1::Refusal::OVER_HARD_LIMIT : v1::Refusal::NO_TIME;
  if (limited && needed > by_meter) return Ledger::Refusal{0, reason, span, needed, by_meter};
  return Ledger::Refusal{0, reason, span, needed / duty, by_clock};
}

void Scheduler::Record(Time now, const Job& job, Ledger::Refusal why) {
  why.request_id = job.origin().request_id;
  if (ledger_ != nullptr) ledger_->OnRefusal(now, why);
}

void Scheduler::Refuse(Time now, Job& job, Ledger::Refusal why) {
  Record(now, job, why);
  Leave(now, job, why.reason);
}

bool Scheduler::AllBaselinesFit(Time now, const Job& job, bool may_bounce, float duty) const {
  const Compute needed = jobs_.BaselineLeft(lanes_.Committed(now, true)) * kRounding + kMostQueueOverrun;
  Duration span = job.due() - now;
  if (may_bounce) span = std::min(span, Rhythm::For(job.pipeline().deadline()).patience);
  return needed <= lanes_.ByClock(now, span) * duty && needed <= lanes_.SurelyForBaselines(now, span, needed);
}

std::optional<Ledger::Refusal> Scheduler::Misfit(Time now, const Job& job, bool may_bounce) {
  if (job.resumed()) return std::nullopt;
  if (const std::optional<Job::Ready>& ready = job.ready(); ready && job.any_listwise()) {
    const Compute fixed = paces_.Fixed(ready->scorer);
    const Compute call = fixed + ready->item_cost;
    if (!job.NextIsOptional() && lanes_.NeverFits(now, FromMillis(fixed.amount),
                                                  FromMillis(ready->item_cost.amount), /*optional=*/false)) {
      listener_.OnRankerError(
          now,
          absl::ResourceExhaustedError(absl::StrFormat(
              "one call of the baseline takes about %.0f ms, which host_budget does not allow on these lanes",
              call.amount)));
      return Ledger::Refusal{0,
                             v1::Refusal::OVER_HARD_LIMIT,
                             kWindow,
                             call,
                             {Millis(kWindow) * static_cast<float>(lanes_.pooled())}};
    }
  }
  const float duty = 1 / (1 + (1 / lanes_.Duty(now) - 1) * (1 + kQueueOverrun));
  if (AllBaselinesFit(now, job, may_bounce, duty)) return std::nullopt;
  // It must fit behind the baselines due before it, and leave those due after it their time.
  Compute needed = lanes_.Committed(now, true) + job.BaselineLeft();
  auto other = jobs_.baselines().begin();
  for (; *other != &job; ++other) needed += (*other)->BaselineLeft();
  Compute room;
  const Duration prompt = Rhythm::For(job.pipeline().deadline()).patience + FromMillis(needed.amount);
  Time by = may_bounce ? std::min(job.baseline_due(), now + prompt) : job.baseline_due();
  std::optional<Ledger::Refusal> why = Shortfall(now, job, by, needed, room, duty);
  for (++other; other != jobs_.baselines().end() && !why; ++other) {
    needed += (*other)->BaselineLeft();
    MoveOn(**other, by, room);
    why = Shortfall(now, job, by, needed, room, duty);
  }
  return why;
}

// This request may be a sound one among failing ones, so it tries them anyway if that costs nobody anything.
void Scheduler::WithdrawFailing(Time now, Job& job) {
  const Catalog& catalog = job.pipeline().catalog();
  const DepthSet failing = failing_.WithdrawnFrom(now, job.kind(), catalog, PaceOf(job).keys());
  if (failing == 0) return;
  const bool spare = std::ssize(jobs_) < lanes_.Width(now);
  if (!spare || (failing & failing_.Costly(catalog, PaceOf(job).keys())) != 0 || !job.CanRisk(failing))
    job.Withdraw(failing);
}

void Scheduler::Admit(Time now, JobPtr owned, bool may_bounce, bool trial) {
  Job& job = *owned;
  Job* const gives_way = jobs_.size() >= kMaxJobs && !job.resumed() ? GivesWay(jobs_, job) : nullptr;
  const bool full = !hung_ && jobs_.size() >= kMaxJobs && !gives_way;
  if (hung_ || full || !ProbePriors(now, job)) {
    // A ranker that hangs may only have stalled, so the request is worth sending again.
    const auto reason = full ? v1::Refusal::TOO_MANY_REQUESTS : v1::Refusal::NO_TIME;
    Record(now, job, {.reason = reason});
    return listener_.OnRefusal(now, job, reason);
  }
  WithdrawFailing(now, job);
  if (!knows_places_) job.SplitAtDepths();
  if (lanes_.batch_items() > 0) job.LimitCalls(lanes_.batch_items(), PaceOf(job));
  if (job.any_listwise()) {
    const Duration longest = std::min(BoundRoom::Most(lanes_.pooled()), job.pipeline().deadline()) / 2;
    job.UseTrials(now, Compute{Millis(longest)}, paces_.Of(job.costs().key(0)));
  }
  MeterStatements(now, job);
  if (trial) ProbeBaseline(now, job);
  ProbeStaleScorers(now, job);
  const float load = Faded(baseline_load_, now - baseline_at_);
  busy_ = load * Millis(WritePeriod(deadline_)) > kBusyRequests * typical_baseline_.amount;
  dense_ = busy_ && (load > kDenseRequests * typical_baseline_.amount || Flooded(now, jobs_.all()));
  jobs_.UseRunningSums(busy_);
  job.Arrive(now, busy_, dense_, brevity_);
  jobs_.Add(std::move(owned));
  if (const std::optional<Ledger::Refusal> why = Misfit(now, job, may_bounce)) {
    Refuse(now, job, *why);
  } else {
    if (gives_way && !gives_way->has_baseline()) {
      Refuse(now, *gives_way, {.reason = v1::Refusal::TOO_MANY_REQUESTS});
    } else if (gives_way) {
      ++totals_.cuts;
      gives_way->Stop(v1::Explanation::PRICE);
      Leave(now, *gives_way);
    }
    if (!job.resumed()) NoteBaseline(now, load, job.BaselineLeft());
    Extend(now, job);
    // The requests of one read share a call, or a decision on which calls must make way for them.
    if (lanes_.AnyIdle() ? lanes_.batch_items() > 0 && jobs_.size() > kLongQueue : busy_) {
      unplanned_at_ = now;
    } else {
      Decide(now);
    }
  }
  if (send_at_ <= now) Send(now);
}

void Scheduler::HandBackLateBaselines(Time now) {
  Compute ahead = lanes_.Committed(now, true);
  Compute room;
  Time by = now;
  jobs_.Update();
  for (size_t index = 0; index < jobs_.baselines().size();) {
    Job& job = *jobs_.baselines()[index];
    const Compute left = job.BaselineLeft();
    MoveOn(job, by, room);
    if (const auto why =
            left > Compute{} ? Shortfall(now, job, by, ahead + left, room, lanes_.Duty(now)) : std::nullopt) {
      Refuse(now, job, *why);
    } else {
      ahead += left;
      ++index;
    }
  }
}

}  // namespace tariff
