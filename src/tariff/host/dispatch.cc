#include "tariff/host/dispatch.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "tariff/host/deep_calls.h"
#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

// A stage is shared among lanes, but not more finely than this plus some times a call's fixed part, nor than
// a part of the time that it has left.
constexpr Compute kLeastShare{3};
// The first share, where calls cost nothing.
constexpr Compute kFirstShare{1};
constexpr float kSharesOfFixed = 8;
constexpr float kShareOfTime = 0.17F;
// Short work goes ahead of longer work while that can still end this many deadlines before it is due.
constexpr float kReserve = 0.5F;
// In deadlines: what a job can lose on many lanes, to the ends of its stages and to others' calls.
constexpr float kPackingLoss = 0.3F;
// In deadlines: baselines wait for a call that cannot be interrupted, so none is longer.
constexpr float kLongestCall = 0.25F;
// Work that takes this much longer than expected is still over when an emulated lane wakes.
constexpr float kOverrun = 1.1F;

// `fixed` is what the call costs by itself, and a lane that `stops` can be interrupted.
int ItemsToTake(Time now, const Workload& work, const Job& job, const Job::Ready& ready, Compute fixed,
                bool stops) {
  const Compute least = kLeastShare + fixed * kSharesOfFixed;
  const Compute time_left{Millis(job.due() - now) * work.lanes.Duty(now)};
  float items = std::max(static_cast<float>(ready.stage_items) / static_cast<float>(work.lanes.count()),
                         std::max(least, time_left * kShareOfTime) / ready.item_cost);
  // The other shares wait for the first, so it is short.
  if (ready.untried && items < static_cast<float>(ready.items) && work.lanes.count() > 1)
    items = (stops ? kFirstShare : least) / ready.item_cost;
  if (!stops) {
    // A few items show whether the plan was right.
    if (ready.optimistic && ready.cost().amount > Millis(work.shortest) * kLongestCall)
      items = least / ready.item_cost;
    // Baselines wait for the call.
    const Compute longest = std::min(std::max(Compute{Millis(work.shortest) * kLongestCall}, least),
                                     Compute{Millis(work.lanes.headroom().longest_call())});
    const float calls = job.has_baseline() ? std::ceil(ready.cost() / longest) : 1;
    items = std::min(items, static_cast<float>(ready.items) / calls);
  }
  if (items >= static_cast<float>(ready.items)) return ready.items;
  return static_cast<int>(std::clamp(std::ceil(items), 1.F, static_cast<float>(ready.items)));
}

// Until when the host will have nothing to send for a job whose call `ends` then.
[[gnu::always_inline]] inline Time QuietUntil(Time ends, const Job& job) {
  const WriteTimes& times = job.write_times();
  const Time latest = job.has_baseline() ? job.due() - 2 * times.pulse : times.baseline_by;
  const Time ready = ends + FromMillis(job.Left().amount * kOverrun);
  return NextWrite(std::max(ends, std::min(AnswerMayWaitUntil(ready, job), latest)), job);
}

// Baselines wait for optional work that is this near its end.
Duration Brief(const Workload& work) { return Rhythm::For(work.shortest).pulse * 3 / 8; }

MeteredLanes::Wish WishFor(const Job& job, const Job::Ready& ready, int items, Compute fixed, bool optional) {
  const Duration mean = FromMillis(ready.item_cost.amount * static_cast<float>(items)) + Duration(1);
  return {.fixed = FromMillis(fixed.amount),
          .items = mean,
          .item = FromMillis(ready.item_cost.amount) + Duration(1),
          .optional = optional,
          .bound_times = ready.item_bound / ready.item_cost,
          .worst_times = ready.item_worst / ready.item_cost,
          .baselines = optional ? Duration{} : mean,
          .baselines_by = BaselineMaySpreadUntil(job),
          .exact_item = ready.item_cost,
          .scorer = ready.scorer};
}

// `take` gives the call's part, whose items have this upper `bound`.
[[gnu::always_inline]] inline void Start(Time now, const Workload& work, const Job& job,
                                         const MeteredLanes::Wish& wish, const MeteredLanes::Permit& permit,
                                         Compute bound, const auto& take) {
  MeteredLanes::Running& call = work.lanes.Prepare(permit, wish.scorer);
  call.parts.push_back(take());
  call.expected = wish.fixed + permit.items;
  call.item = wish.item;
  call.bound = wish.fixed + FromMillis(bound.amount);
  const Time ends = permit.start + call.expected;
  work.lanes.Run(now, permit.lane);
  work.lanes.ExpectQuiet(permit.lane, QuietUntil(ends, job) - ends);
}

// Returns whether it has started a joined call, or ended the job's work. The baseline waits for no meter.
bool TryJoined(Time now, const Workload& work, Job& job) {
  const int items = job.JoinedItems();
  if (items == 0) return false;
  const Job::Ready ready = job.ready().value_or(Job::Ready{});
  // It passes all work that waits, so there must be little.
  const Compute little{Millis(Rhythm::For(work.shortest).pulse) * static_cast<float>(work.lanes.count())};
  if (ready.item_cost.amount * static_cast<float>(items) > Millis(Brief(work)) || work.jobs.Left() > little)
    return false;
  const MeteredLanes::Wish wish = WishFor(job, ready, items, {}, true);
  MeteredLanes::Permit permit = work.lanes.Ask(now, wish);
  if (!permit || permit.start > now || permit.items < wish.items) return false;
  if (!work.Open(job)) return true;
  permit.limit = std::min(permit.limit, Rhythm::For(work.shortest).patience);
  Start(now, work, job, wish, permit, ready.item_bound * static_cast<float>(items), [&] {
    return MeteredLanes::Part{job.Share(), job.TakeJoined(), false};
  });
  return true;
}

// Returns `now` if it has started a call or ended the job's work, and otherwise when to try again.
Time TryRun(Time now, const Workload& work, Job& job) {
  const Job::Ready ready = job.ready().value_or(Job::Ready{});
  const bool optional = job.NextIsOptional();
  const bool stops = work.lanes.interruptible();
  const Compute fixed = work.paces.Fixed(ready.scorer);
  int items = ItemsToTake(now, work, job, ready, fixed, stops);
  const MeteredLanes::Wish wish = WishFor(job, ready, items, fixed, optional);
  MeteredLanes::Permit permit = work.lanes.Ask(now, wish);
  if (!permit) return permit.start;
  if (!work.Open(job)) return now;
  if (!optional && stops) {
    // A slow baseline shows what it costs while there is still time to serve it elsewhere.
    const Duration longest = ready.optimistic && ready.untried ? FromMillis(RequestCosts::ShortCall().amount)
                                                               : Rhythm::For(work.shortest).patience;
    permit.items = std::min(permit.items, longest);
    permit.limit = std::min(permit.limit, longest);
  }
  if (!stops) {
    if (permit.items < wish.items) items = static_cast<int>(Compute{Millis(permit.items)} / ready.item_cost);
    const float within_bound = Compute{Millis(permit.bound)} / ready.item_bound;
    if (within_bound < static_cast<float>(items)) {
      items = static_cast<int>(within_bound);
      permit.items = wish.item * std::max(items, 1);
    }
    items = std::max(items, 1);
  }
  Start(now, work, job, wish, permit, ready.item_bound * static_cast<float>(items), [&] {
    return MeteredLanes::Part{job.Share(), job.Take(items, optional), optional};
  });
  return now;
}

// Whether the job's next call is optional, and no window will ever hold one of its items.
bool AimsTooHigh(Time now, const Workload& work, const Job& job) {
  if (!job.ready() || !job.NextIsOptional()) return false;
  const Job::Ready ready = job.ready().value_or(Job::Ready{});
  return work.lanes.NeverFits(now, FromMillis(work.paces.Fixed(ready.scorer).amount),
                              FromMillis(ready.item_cost.amount), /*optional=*/true);
}

// If they wait for longer, one could be late.
Time BaselinesWaitUntil(Time now, const Workload& work) {
  Time until = kNever;
  Compute needed;
  for (const Job* job : work.jobs.baselines()) {
    needed += job->BaselineLeft();
    until = std::min(until, job->due() - 2 * FromMillis(needed.amount) / work.lanes.count());
    if (until <= now) break;
  }
  return until;
}

Job* NextOptional(const Workload& work) {
  const auto rate = static_cast<float>(work.lanes.allowance() * work.lanes.count());
  const Compute reserve{kReserve * Millis(work.deadline) * rate};
  // Plans fill the lanes to the brim, and what does not quite fit is to come off the lesser work.
  const Compute loss{kPackingLoss * Millis(work.deadline) * rate *
                     (1 - 1 / static_cast<float>(work.lanes.count()))};
  const Compute never{-std::numeric_limits<float>::infinity()};
  return work.jobs.NextOptional({reserve, work.lanes.count() == 1 ? never : loss});
}

Time StartCalls(Time now, const Workload& work, DeepCalls& deep_calls) {
  MeteredLanes& lanes = work.lanes;
  int waiting = 0;
  Time quiet_until = kNever;
  Time ready = now;
  work.jobs.Update();
  // Starting baselines makes no call yield.
  const bool preempts = work.preempts && lanes.AnyYields();
  for (Job* job : work.jobs.startable()) {
    while (job->one_call() && AimsTooHigh(now, work, *job)) job->AimLower();
    if (job->one_call() && lanes.AnyIdle() &&
        deep_calls.Take(now, *job, lanes.Duty(now), [&] { return TryRun(now, work, *job); }))
      continue;
    if (work.joins && lanes.AnyIdle() && TryJoined(now, work, *job)) continue;
    // Later work may pass a job that waits for its own calls, but not one that waits for the meter.
    while (ready == now && lanes.AnyIdle() && job->MayRun()) ready = TryRun(now, work, *job);
    if (job->MayRun() && ready != kNever) {
      if (!preempts) return ready > now ? ready : kNever;
      quiet_until = std::min(quiet_until, QuietUntil(now, *job));
      if (++waiting == lanes.count()) break;
    }
    if (ready == kNever) ready = now;
    if (ready > now) break;
  }
  if (waiting > 0) {
    // A call that is nearly done is let finish. It may overrun, and must then be interrupted after all.
    const Time latest = BaselinesWaitUntil(now, work);
    const Time soon = std::min(latest, now + Brief(work));
    const bool spared = lanes.Preempt(now, waiting, soon, quiet_until - now);
    return std::min(ready > now ? ready : kNever, spared ? latest : kNever);
  }
  while (lanes.AnyIdle() && ready == now && lanes.MayAddOptional(now)) {
    Job* job = NextOptional(work);
    if (job == nullptr) break;
    ready = TryRun(now, work, *job);
    // No window can hold one of its items.
    if (ready == kNever && (lanes.Committed(now) == Compute{} || AimsTooHigh(now, work, *job))) {
      job->AimLower();
      ready = now;
    }
    if (job->done()) ready = now;
  }
  return ready > now ? ready : kNever;
}

}  // namespace

bool Workload::Open(Job& job) const {
  const ScorerKey scorer = job.ready().value_or(Job::Ready{}).scorer;
  const absl::Status opened = job.Open();
  if (!opened.ok()) on_failure(job, scorer, opened);
  return opened.ok();
}

Time StartCalls(Time now, const Workload& work) {
  DeepCalls deep_calls;
  const Time retry_at = StartCalls(now, work, deep_calls);
  return std::min(retry_at, deep_calls.retry_at());
}

}  // namespace tariff
