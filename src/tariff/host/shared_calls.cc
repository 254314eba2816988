#include <algorithm>
#include <limits>

#include "tariff/host/dispatch.h"

namespace tariff {
namespace {

// In deadlines: a baseline is done this soon after it came, and no call with optional work is longer,
// since baselines wait for it.
constexpr float kBaselineWithin = 0.3F;
constexpr float kLongestShared = 0.17F;
// A call is thin while its items take less than this many times its fixed part.
constexpr float kThin = 8;
// Each later stage of a request is left time for this many calls' fixed parts, beside its own items.
constexpr float kCallsAStage = 4;
constexpr float kCallOverrun = 1.1F;
// In deadlines: what a job can lose, to others' calls and to the ends of its stages. One that lacks that much
// passes those whose steps are worth this many times less. That thins the calls, so a near equal does not.
constexpr float kPackingLoss = 0.5F;
constexpr float kMuchBetter = 8;
// Fewer items than take this long are lost in the error of timing their call.
constexpr Compute kFirstCall{0.2F};
// A shorter wait is not worth a wake-up.
constexpr Duration kLeastWait{50};

// Work that is ready for one scorer.
struct Queue {
  ScorerKey scorer{};
  Compute fixed;
  Compute cost;
  int items = 0;
  Time end_by = kNever;
  bool alone = false;
  // The most that any item's upper bound is over its mean.
  float bound_times = 1;

  Duration length() const { return FromMillis((fixed + cost).amount * kCallOverrun); }
  // A call of all of it that starts later makes some of it late.
  Time start_by() const { return items == 0 ? kNever : end_by - length(); }
};

// For each scorer that has work ready, in the order of their keys: all of it, and its baselines alone.
struct Queues {
  size_t PlaceOf(ScorerKey scorer) {
    const auto place = std::ranges::lower_bound(all, scorer, {}, &Queue::scorer) - all.begin();
    if (place == std::ssize(all) || all[place].scorer != scorer) {
      for (auto* queues : {&all, &baselines}) queues->insert(queues->begin() + place, {.scorer = scorer});
    }
    return place;
  }

  absl::InlinedVector<Queue, kMaxScorers> all;
  absl::InlinedVector<Queue, kMaxScorers> baselines;
};

// When the call that has the job's ready items should end.
Time EndBy(const Workload& work, const Job& job, const Job::Ready& ready) {
  const Compute own = job.has_baseline() ? job.Left() : job.BaselineLeft();
  const Compute calls = work.pace.Fixed(ready.scorer) * kCallsAStage * static_cast<float>(ready.later_stages);
  const Duration later = FromMillis((std::max(own - ready.cost(), Compute{}) + calls).amount);
  if (job.has_baseline()) return job.due() - later;
  const Duration within = FromMillis(Millis(work.deadline) * kBaselineWithin);
  return job.arrived() + std::min(within, (job.due() - job.arrived()) / 2) - later;
}

// Of the jobs that are to run `alone`, or of the others.
Queues Survey(const Workload& work, bool alone) {
  Queues queues;
  Compute longest{
      std::min(Millis(work.deadline) * kLongestShared, Millis(work.lanes.headroom().longest_call()))};
  for (const auto& job : work.jobs) {
    const std::optional<Job::Ready>& ready = job->ready();
    if (!ready || !MayRun(*job) || ready->alone != alone) continue;
    // A probe's item that is longer must be metered whole.
    if (alone) longest = std::max(longest, ready->item_cost);
    const Time end_by = EndBy(work, *job, *ready);
    const auto add_to = [&](Queue& queue, Time by) {
      queue = {ready->scorer,
               work.pace.Fixed(ready->scorer),
               queue.cost + ready->cost(),
               queue.items + ready->items,
               std::min(queue.end_by, by),
               alone,
               std::max(queue.bound_times, ready->item_bound / ready->item_cost)};
    };
    const size_t place = queues.PlaceOf(ready->scorer);
    // A baseline is no reason to hurry the optional work of its scorer, which would starve the later stages.
    add_to(queues.all[place], job->has_baseline() ? end_by : job->due());
    if (!job->has_baseline()) add_to(queues.baselines[place], end_by);
  }
  for (size_t place = 0; place < queues.all.size(); ++place) {
    Compute& cost = queues.all[place].cost;
    cost = std::min(cost, std::max(longest, queues.baselines[place].cost));
  }
  return queues;
}

// Plans fill the lanes to the brim, and what does not quite fit is to come off the lesser work. Returns the
// best job that may be short of time, if far lesser work is ready too.
const Job* Pressed(const Workload& work) {
  const auto rate = static_cast<float>(work.lanes.allowance() * work.lanes.count());
  const Compute loss{kPackingLoss * Millis(work.deadline) * rate};
  const Job* pressed = nullptr;
  Price its_least;
  Price lesser{std::numeric_limits<float>::infinity()};
  for (const auto& job : work.jobs) {
    const std::optional<Knapsack::Standing>& standing = job->standing();
    if (!standing || !job->has_baseline() || job->ready().value_or(Job::Ready{.alone = true}).alone) continue;
    lesser = std::min(lesser, standing->best);
    if (standing->slack >= loss || standing->least <= its_least) continue;
    pressed = job.get();
    its_least = standing->least;
  }
  return its_least > lesser * kMuchBetter ? pressed : nullptr;
}

// Fills a call for as long as that makes none of its requests late: baselines first, then the job that is
// pressed, and then by deadline.
MeteredLanes::Running Fill(Time now, const Workload& work, const Queue& queue,
                           const MeteredLanes::Permit& permit, bool with_optional) {
  MeteredLanes::Running call{{}, queue.scorer, now, FromMillis(queue.fixed.amount), permit.limit};
  Duration room = permit.items;
  call.bound = call.expected;
  const Compute most_bound{Millis(permit.bound) + queue.fixed.amount};
  int places = work.lanes.batch_items();
  const Job* pressed = Pressed(work);
  for (const auto& [optional, first] : {std::pair{false, false}, {true, true}, {true, false}}) {
    for (const auto& job : work.jobs) {
      if ((job.get() == pressed) != first) continue;
      const std::optional<Job::Ready> ready = job->ready();
      if (!ready || !MayRun(*job) || ready->scorer != queue.scorer || job->has_baseline() != optional ||
          ready->alone != queue.alone)
        continue;
      if (optional && !with_optional) break;
      const float fitting = std::min({Compute{Millis(room)} / ready->item_cost + 0.5F,
                                      (most_bound - Compute{Millis(call.bound)}) / ready->item_bound,
                                      static_cast<float>(places)});
      int items = static_cast<int>(std::clamp(fitting, 1.F, static_cast<float>(ready->items)));
      // Half a stage gains its request nothing, unless no call could hold all of it.
      if (fitting < static_cast<float>(ready->items) && !call.parts.empty()) continue;
      // The rest of the stage waits for its first call, while other lanes may idle.
      if (ready->untried && items < ready->items && work.lanes.count() > 1)
        items = static_cast<int>(std::clamp(kFirstCall / ready->item_cost, 1.F, static_cast<float>(items)));
      // One that is behind already is helped by a short call only as far as its deadline goes.
      const Duration to_end =
          std::max(EndBy(work, *job, *ready) - now, (job->due() - now) * (optional ? 1 : 2) / 3);
      if (!work.Open(*job)) continue;
      call.parts.push_back({job, job->Take(items), optional});
      const Duration expected = call.parts.back().batch.expected;
      call.expected += expected;
      call.item = std::max(call.item, expected / items);
      places -= items;
      call.bound += FromMillis(ready->item_bound.amount * static_cast<float>(items));
      room = std::min(room - expected, FromMillis(Millis(to_end) / kCallOverrun) - call.expected);
      // Others' items delay all of its lanes, since its next stage waits for this call.
      if (const std::optional<Knapsack::Standing>& standing = job->standing(); first && standing)
        room = std::min(room, FromMillis(standing->slack.amount) / (2 * work.lanes.count()));
    }
  }
  return call;
}

// Returns `now` if it has started a call or ended some job's work, and otherwise when to try again.
Time TryRun(Time now, const Workload& work, const Queue& queue, bool with_optional) {
  const Duration items = FromMillis(queue.cost.amount) + Duration(queue.items);
  const MeteredLanes::Permit permit = work.lanes.Ask(
      now, {FromMillis(queue.fixed.amount), items, items / queue.items, with_optional, queue.bound_times});
  if (!permit) return permit.start;
  MeteredLanes::Running call = Fill(now, work, queue, permit, with_optional);
  if (!call.parts.empty()) work.lanes.Run(now, permit.lane, std::move(call));
  return now;
}

// Returns when to try again.
Time StartLoneCalls(Time now, const Workload& work) {
  Time again = kNever;
  for (const auto& job : work.jobs) {
    if (!job->ready().value_or(Job::Ready{}).alone || !MayRun(*job) || !work.lanes.AnyIdle()) continue;
    Workload own = work;
    own.jobs = {&job, 1};
    const Queue queue = Survey(own, true).all.front();
    // Every request may want a lone call of optional work, which would leave baselines no lane.
    const auto cannot_wait = [&](const Queue& others) { return others.start_by() < now + queue.length(); };
    if (job->has_baseline() && std::ranges::any_of(Survey(work, false).baselines, cannot_wait)) continue;
    const Time ready = TryRun(now, own, queue, job->has_baseline());
    if (ready > now) again = std::min(again, ready);
  }
  return again;
}

Time StartCallsOfMany(Time now, const Workload& work) {
  Time ready = now;
  while (ready == now && work.lanes.AnyIdle()) {
    Queues queues = Survey(work, false);
    if (queues.all.empty()) break;
    const Queue& fullest = *std::ranges::max_element(queues.all, {}, &Queue::cost);
    const Queue& urgent = *std::ranges::min_element(queues.all, {}, &Queue::start_by);
    const Queue& baselines = *std::ranges::min_element(queues.baselines, {}, &Queue::start_by);
    const bool thin = fullest.cost < fullest.fixed * kThin && fullest.items < work.lanes.batch_items();
    const Time wait_until = std::min({work.lanes.RestedAt(now), urgent.start_by(), baselines.start_by()});
    if (thin && wait_until > now + kLeastWait) return wait_until;

    const Queue* next = urgent.start_by() < now + fullest.length() ? &urgent : &fullest;
    const Job* pressed = Pressed(work);
    // It will need the lanes as soon as its first item is back.
    if (pressed != nullptr && !MayRun(*pressed) && baselines.items == 0) break;
    if (pressed != nullptr && MayRun(*pressed))
      next = &queues.all[queues.PlaceOf(pressed->ready().value_or(Job::Ready{}).scorer)];
    if (baselines.start_by() < now + next->length()) next = &queues.all[queues.PlaceOf(baselines.scorer)];
    ready = TryRun(now, work, *next, true);
    // Baselines that can wait no longer need not wait for the pacer.
    if (ready > now && baselines.items > 0) {
      ready = std::min(
          ready, now < baselines.start_by() ? baselines.start_by() : TryRun(now, work, baselines, false));
    }
  }
  return ready > now ? ready : kNever;
}

}  // namespace

Time StartSharedCalls(Time now, const Workload& work) {
  const Time again = StartLoneCalls(now, work);
  return std::min(again, StartCallsOfMany(now, work));
}

}  // namespace tariff
