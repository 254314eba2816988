#include "tariff/host/metered_lanes.h"

#include <algorithm>

namespace tariff {
namespace {

// A multiple of the allowance over any window. The pacer holds optional work to the allowance on average, and
// this keeps the rest of the hard limit free for baselines.
constexpr double kOptionalLimit = 1.032;
// A batch that cannot be stopped is sized for items this much slower than expected.
constexpr double kOverrun = 1.5;
// A baseline that overruns into a full window is stuck, so a lane counts as blocked without room for that. It
// asks for at most this share of a window, or a tiny allowance would never have the room.
constexpr double kSpareShare = 0.04;
constexpr Duration kLeastRun = FromMillis(2);
constexpr Duration kLeaseRetry = FromMillis(50);
constexpr size_t kLongestPlan = 16;

Duration Times(Duration duration, double factor) { return FromMillis(Millis(duration) * factor); }

double Limit(bool optional) { return optional ? kOptionalLimit : kWindowLimit; }

// Slivers cost a wake-up each, so a batch waits for room for a fair run, and always for one slow item.
Duration LeastRun(const Batch& batch) {
  return std::max(std::min(batch.limit, kLeastRun), Times(batch.expected_item_time, kOverrun));
}

// The lane time to give a batch if the window has room. One that runs far past its estimate comes back early,
// so that the plan can be made again.
Duration Wanted(Time now, const Pacer& pacer, const Batch& batch, bool optional) {
  const Duration wanted = std::max(LeastRun(batch), Times(batch.limit, kOverrun) + kLeastRun);
  return optional ? std::max(LeastRun(batch), pacer.Longest(now, wanted) + batch.limit / 4) : wanted;
}

Duration Estimate(const Batch& batch) { return (batch.end - batch.begin) * batch.expected_item_time; }

Time OverdueAt(const MeteredLanes::Running& running) {
  return running.started + running.batch.limit + 4 * running.batch.expected_item_time;
}

}  // namespace

void MeteredLanes::Open(Time opens_at) {
  usable_from_ = opens_at + kLeastRun;
  lapse_ = opens_at;
  for (State& state : states_) state.window = WindowMeter(opens_at);
}

void MeteredLanes::SetAllowance(Time now, double allowance) {
  if (allowance < allowance_) Preempt(now, count(), kLongAgo);
  if (std::exchange(allowance_, allowance) != allowance) changed_at_ = now;
  for (int lane = 0; lane < count(); ++lane) {
    State& state = states_[lane];
    // Not even a baseline may run on past what a window can now hold.
    if (state.running && state.running->most > Times(kWindow, kWindowLimit * allowance)) Interrupt(now, lane);
    // What still runs after the lapse is the end of a batch that a pause held up.
    if (!state.running || Lapsed(now) || allowance > state.window.allowance())
      state.window.SetAllowance(now, allowance, now, lapse_);
    state.pacer.SetAllowance(now, allowance);
  }
}

void MeteredLanes::SetDeadline(Duration deadline) {
  for (State& state : states_) state.pacer.SetDeadline(deadline);
}

Time MeteredLanes::SettledAt(Time now) const {
  Time settled_at = kLongAgo;
  for (const State& state : states_) {
    const bool deferred = state.running && allowance_ < state.window.allowance();
    settled_at = std::max(settled_at, deferred ? std::max(now, OverdueAt(*state.running)) + kLongestLead
                                               : state.window.settled_at());
  }
  return settled_at;
}

std::pair<Duration, Time> MeteredLanes::Permit(Time now, State& state, const Batch& batch, bool optional) {
  Time ready = state.window.WhenFits(now, Limit(optional), LeastRun(batch));
  if (optional) ready = std::max(ready, state.pacer.WhenReady(now, batch.limit));
  if (ready > now) return {Duration::zero(), ready};
  const Duration wanted = Wanted(now, state.pacer, batch, optional);
  const Duration run = state.window.Longest(now, Limit(optional), wanted);
  const Duration leased = state.window.PaidBy(now, lapse_);
  if (leased >= LeastRun(batch)) return {std::min(run, leased), now};
  wish_ = std::max(wish_, state.window.PaidAt(now, LeastRun(batch)));
  return {Duration::zero(), now + kLeaseRetry};
}

Time MeteredLanes::TryRun(Time now, const std::shared_ptr<Job>& job, Duration longest_baseline) {
  std::optional<Batch> batch = job->Peek(now, count(), lanes_.interruptible());
  if (!batch) return kNever;
  const bool optional = job->has_baseline();
  Time retry_at = kNever;
  int lane = -1;
  Duration permit{};
  for (int other = 0; other < count(); ++other) {
    if (states_[other].running) continue;
    const auto [longest, ready] = Permit(now, states_[other], *batch, optional);
    retry_at = std::min(retry_at, ready);
    // The lane with the most in hand, so that the lanes spend alike.
    if (ready == now && (lane < 0 || states_[other].pacer.Balance(now) > states_[lane].pacer.Balance(now))) {
      lane = other;
      permit = longest;
    }
  }
  if (lane < 0) return retry_at;
  if (!optional) permit = std::min(permit, longest_baseline);

  Duration expected = std::min(batch->limit, permit);
  if (!lanes_.interruptible()) {
    const int64_t fitting = std::max<int64_t>(1, permit / Times(batch->expected_item_time, kOverrun));
    batch->end = batch->begin + static_cast<int>(std::min<int64_t>(batch->end - batch->begin, fitting));
    expected = std::min(expected, Estimate(*batch));
  }
  batch->limit = permit;
  job->Take(*batch);
  states_[lane].running = Running{job, *batch, optional, false, now, expected, permit};
  ++running_;
  lanes_.Run(now, lane, *std::move(batch));
  return now;
}

std::optional<MeteredLanes::Running> MeteredLanes::Finish(Time now, int lane, const BatchResult& result) {
  State& state = states_[lane];
  if (!state.running) return std::nullopt;
  state.window.Record(result.started, result.took);
  state.window.SetAllowance(now, allowance_, changed_at_, lapse_);
  state.pacer.Record(result.started, result.took);
  --running_;
  return std::exchange(state.running, std::nullopt);
}

bool MeteredLanes::Draft(Time now) {
  draft_.batches.clear();
  draft_.runs.clear();
  draft_.begun = 0;
  draft_.pacer = states_[0].pacer;
  const Running* run = running();
  draft_.from = run != nullptr ? run->started : now;
  draft_.most = run != nullptr ? run->most : Duration::zero();
  draft_.ends = run != nullptr ? std::max(now, run->started + run->expected) : now;
  draft_.pacer.Record(draft_.from, draft_.ends - draft_.from);
  // The meter does not know of a fall until the running batch ends.
  if (allowance_ < states_[0].window.allowance()) return false;
  return run == nullptr || run->interrupted || run->expected < run->most;
}

bool MeteredLanes::Extend(const std::shared_ptr<Job>& job, PlannedBatch&& planned, bool optional,
                          Duration longest_baseline) {
  Batch& batch = planned.batch;
  const Time start = optional ? draft_.pacer.WhenReady(draft_.ends, batch.limit) : draft_.ends;
  if (start == kNever || draft_.runs.size() == kLongestPlan) return false;
  Duration wanted = Wanted(start, draft_.pacer, batch, optional);
  if (!optional) wanted = std::min(wanted, longest_baseline);
  // No window holds more of the plan than if all of it ran to its limits without a break.
  WindowMeter& window = states_[0].window;
  const Duration permit = std::min(window.Longest(draft_.from, Limit(optional), draft_.most + wanted),
                                   window.PaidBy(start, lapse_)) -
                          draft_.most;
  if (permit < std::min(wanted, std::max(batch.limit, LeastRun(batch)))) return false;
  const Duration expected = std::min(batch.limit, permit);
  batch.limit = permit;
  planned.rest = start - draft_.ends;
  draft_.pacer.Record(start, expected);
  draft_.ends = start + expected;
  draft_.most += permit;
  draft_.runs.push_back({job, batch, optional, false, start, expected, permit});
  draft_.batches.push_back(std::move(planned));
  return expected < permit;
}

bool MeteredLanes::Submit(Time now, Time recall_at) {
  if (!draft_.batches.empty()) planned_->Plan(now, draft_.batches, recall_at);
  return !draft_.batches.empty();
}

Compute MeteredLanes::Begin(Time started) {
  if (running() != nullptr || draft_.begun == draft_.runs.size()) return {};
  Running& run = states_[0].running.emplace(std::move(draft_.runs[draft_.begun]));
  run.started = started;
  run.job->Begin(draft_.batches[draft_.begun++]);
  ++running_;
  return {run.optional ? Millis(run.expected) : 0};
}

void MeteredLanes::Interrupt(Time now, int lane) {
  std::optional<Running>& running = states_[lane].running;
  if (!running || std::exchange(running->interrupted, true)) return;
  if (!plans()) return lanes_.Interrupt(now, lane);
  running->job->Shorten(running->batch, planned_->Shorten(now));
  const Duration ran = now - running->started;
  running->expected = std::min(running->most, ran + running->batch.expected_item_time / 2);
  running->most = std::min(running->most, ran + LeastRun(running->batch));
}

void MeteredLanes::Preempt(Time now, int wanted, Time soon) {
  const auto leaving = [&](const Running& running) {
    // One that is overdue may go on for any time.
    const Time ends = running.started + running.expected;
    return running.interrupted || (running.optional && ends > now && ends <= soon);
  };
  for (const State& state : states_) wanted -= state.running && leaving(*state.running) ? 1 : 0;
  for (int lane = 0; lane < count() && wanted > 0; ++lane) {
    const std::optional<Running>& running = states_[lane].running;
    if (!running || !running->optional || leaving(*running)) continue;
    Interrupt(now, lane);
    --wanted;
  }
}

void MeteredLanes::Interrupt(Time now, const Job& job) {
  for (int lane = 0; lane < count(); ++lane) {
    const std::optional<Running>& running = states_[lane].running;
    if (running && running->job.get() == &job) Interrupt(now, lane);
  }
}

Compute MeteredLanes::Committed(Time now, bool baselines_only) const {
  Duration left{};
  for (const State& state : states_) {
    if (!state.running || (baselines_only && state.running->optional)) continue;
    left += std::max(Duration::zero(), state.running->started + state.running->expected - now);
  }
  return {Millis(left)};
}

Compute MeteredLanes::ForBaselines(Time now, Duration span, Compute enough) {
  Duration available{};
  for (State& state : states_) {
    if (Millis(available) > enough.amount) break;
    // A running batch is not in the meter yet, so ask from where it started.
    const Time from = state.running ? state.running->started : now;
    // After a stall, it may have ended long ago.
    const Duration ran = state.running ? std::min(now - from, state.running->expected) : Duration::zero();
    available += std::clamp(state.window.Available(from, kWindowLimit, now - from + span) - ran,
                            Duration::zero(), span);
  }
  return {Millis(available)};
}

Compute MeteredLanes::ByClock(Time now, Duration span) const {
  return {Millis(span) * static_cast<float>(Working(now))};
}

Compute MeteredLanes::Balance(Time now) const {
  Compute balance;
  for (const State& state : states_)
    balance += state.pacer.Balance(state.running ? state.running->started : now);
  return balance;
}

Compute MeteredLanes::Deficit(Time now) const {
  Compute deficit;
  for (const State& state : states_)
    deficit += state.pacer.Deficit(state.running ? state.running->started : now);
  return deficit;
}

float MeteredLanes::Overdrawn(Time now) const {
  float sum = 0;
  for (const State& state : states_)
    sum += state.pacer.Overdrawn(state.running ? state.running->started : now);
  return sum / static_cast<float>(count());
}

Duration MeteredLanes::Blocked(Time now, Duration length) {
  length += std::min(Times(length, kOverrun - 1), Times(kWindow, kSpareShare * allowance_));
  Time ready = now + kWindow;
  for (State& state : states_) {
    ready = std::min(ready, state.running ? now : state.window.WhenFits(now, kWindowLimit, length));
  }
  return ready - now;
}

Time MeteredLanes::HungAt(Duration patience) const {
  Time hung_at = kLongAgo;
  for (const State& state : states_) {
    if (!state.running) return kNever;
    hung_at = std::max(hung_at, OverdueAt(*state.running) + patience);
  }
  return hung_at;
}

int MeteredLanes::Working(Time now) const {
  return static_cast<int>(std::ranges::count_if(states_, [&](const State& state) {
    return !state.running || now < OverdueAt(*state.running) + kWindow / 4;
  }));
}

}  // namespace tariff
