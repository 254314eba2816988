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

using Jobs = std::span<Job* const>;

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
  const Duration later =
      FromMillis((std::max(own - ready.cost() -
                               (job.has_baseline() ? ready.item_cost * static_cast<float>(ready.onward_items)
                                                   : Compute{}),
                           Compute{}) +
                  calls)
                     .amount);
  if (job.has_baseline()) return job.due() - later;
  const Duration within = FromMillis(Millis(work.deadline) * kBaselineWithin);
  return job.arrived() + std::min(within, (job.due() - job.arrived()) / 2) - later;
}

// Of the jobs that are to run `alone`, or of the others.
Queues Survey(const Workload& work, Jobs jobs, bool alone) {
  Queues queues;
  Compute longest{
      std::min(Millis(work.deadline) * kLongestShared, Millis(work.lanes.headroom().longest_call()))};
  for (const Job* job : jobs) {
    const std::optional<Job::Ready>& ready = job->ready();
    if (!ready || !job->MayRun() || ready->alone != alone) continue;
    // A probe's item that is longer must be metered whole.
    if (alone) longest = std::max(longest, ready->item_cost);
    const Time end_by = EndBy(work, *job, *ready);
    const auto add_to = [&](Queue& queue, Time by, int items) {
      queue = {ready->scorer,
               work.pace.Fixed(ready->scorer),
               queue.cost + ready->item_cost * static_cast<float>(items),
               queue.items + items,
               std::min(queue.end_by, by),
               alone,
               std::max(queue.bound_times, ready->item_bound / ready->item_cost)};
    };
    const size_t place = queues.PlaceOf(ready->scorer);
    // A baseline is no reason to hurry the optional work of its scorer, which would starve the later stages.
    add_to(queues.all[place], job->has_baseline() ? end_by : job->due(),
           ready->items + (job->has_baseline() ? ready->onward_items : 0));
    if (!job->has_baseline()) add_to(queues.baselines[place], end_by, ready->items);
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
  work.jobs.Update();
  for (const JobQueue::Optional& entry : work.jobs.optional()) {
    const std::optional<Knapsack::Standing>& standing = entry.standing;
    if (!standing || entry.job->ready().value_or(Job::Ready{.alone = true}).alone) continue;
    lesser = std::min(lesser, standing->best);
    if (standing->slack >= loss || standing->least <= its_least) continue;
    pressed = entry.job;
    its_least = standing->least;
  }
  return its_least > lesser * kMuchBetter ? pressed : nullptr;
}

// A call while it is being filled.
class Filling {
 public:
  Filling(Time now, const Workload& work, const Queue& queue, const MeteredLanes::Permit& permit)
      : now_(now),
        work_(work),
        call_{{}, queue.scorer, now, FromMillis(queue.fixed.amount), permit.limit},
        room_(permit.items),
        most_bound_{Millis(permit.bound) + queue.fixed.amount},
        places_(work.lanes.batch_items()) {
    call_.bound = call_.expected;
    call_.requests = 0;
  }

  // Adds the job's ready items, if that makes none of the call's requests late.
  void Offer(Job& job, bool pressed) {
    const Job::Ready ready = job.ready().value_or(Job::Ready{});
    const float fitting = Fitting(ready);
    // Half a stage gains its request nothing, unless no call could hold all of it.
    if (fitting < static_cast<float>(ready.items) && !call_.parts.empty()) return;
    int items = static_cast<int>(std::clamp(fitting, 1.F, static_cast<float>(ready.items)));
    // The rest of the stage waits for its first call, while other lanes may idle.
    if (ready.untried && items < ready.items && work_.lanes.count() > 1)
      items = static_cast<int>(std::clamp(kFirstCall / ready.item_cost, 1.F, static_cast<float>(items)));
    const bool optional = job.has_baseline();
    // One that is behind already is helped by a short call only as far as its deadline goes.
    const Duration to_end =
        std::max(EndBy(work_, job, ready) - now_, (job.due() - now_) * (optional ? 1 : 2) / 3);
    if (!work_.Open(job)) return;
    ++call_.requests;
    room_ = std::min(room_, FromMillis(Millis(to_end) / kCallOverrun) - call_.expected);
    Add(job, ready, items, optional);
    // Others' items delay all of its lanes, since its next stage waits for this call.
    if (const std::optional<Knapsack::Standing>& standing = job.standing(); pressed && standing)
      room_ = std::min(room_, FromMillis(standing->slack.amount) / (2 * work_.lanes.count()));
    // The stage's other pieces go along, and save the request a call each.
    while (optional && !ready.alone && items == ready.items) {
      const std::optional<Job::Ready> more = job.Onward();
      if (!more || Fitting(*more) < static_cast<float>(more->items)) break;
      Add(job, *more, more->items, true);
    }
  }

  // Baselines come first in it, so that each is back before the rest of its request.
  MeteredLanes::Running Take() && {
    std::ranges::stable_partition(call_.parts, [](const MeteredLanes::Part& part) { return !part.optional; });
    return std::move(call_);
  }

 private:
  float Fitting(const Job::Ready& ready) const {
    return std::min({Compute{Millis(room_)} / ready.item_cost + 0.5F,
                     (most_bound_ - Compute{Millis(call_.bound)}) / ready.item_bound,
                     static_cast<float>(places_)});
  }

  void Add(Job& job, const Job::Ready& ready, int items, bool optional) {
    call_.parts.push_back({job.shared_from_this(), job.Take(items, optional), optional});
    const Duration expected = call_.parts.back().batch.expected;
    call_.expected += expected;
    call_.item = std::max(call_.item, expected / items);
    call_.bound += FromMillis(ready.item_bound.amount * static_cast<float>(items));
    places_ -= items;
    room_ -= expected;
  }

  Time now_;
  const Workload& work_;
  MeteredLanes::Running call_;
  Duration room_;
  Compute most_bound_;
  int places_;
};

// Returns `now` if it has started a call or ended some job's work, and otherwise when to try again. The call
// takes baselines first, then the job that is pressed, and then the others by deadline.
Time TryRun(Time now, const Workload& work, Jobs jobs, const Queue& queue, bool with_optional,
            const Job* pressed) {
  const Duration items = FromMillis(queue.cost.amount) + Duration(queue.items);
  const MeteredLanes::Permit permit = work.lanes.Ask(
      now, {FromMillis(queue.fixed.amount), items, items / queue.items, with_optional, queue.bound_times});
  if (!permit) return permit.start;
  absl::InlinedVector<Job*, 256> order;
  for (Job* job : jobs) {
    const std::optional<Job::Ready>& ready = job->ready();
    if (ready && job->MayRun() && ready->scorer == queue.scorer && ready->alone == queue.alone &&
        (with_optional || !job->has_baseline()))
      order.push_back(job);
  }
  if (const auto own = std::ranges::find(order, pressed); own != order.end())
    std::rotate(std::ranges::find_if(order, &Job::has_baseline), own, own + 1);
  Filling filling(now, work, queue, permit);
  for (Job* job : order) filling.Offer(*job, job == pressed);
  MeteredLanes::Running call = std::move(filling).Take();
  if (!call.parts.empty()) work.lanes.Run(now, permit.lane, std::move(call));
  return now;
}

// Returns when to try again.
Time StartLoneCalls(Time now, const Workload& work, Jobs jobs) {
  Time again = kNever;
  for (Job* const& job : jobs) {
    if (!job->MayRun() || !job->ready().value_or(Job::Ready{}).alone || !work.lanes.AnyIdle()) continue;
    const Queue queue = Survey(work, {&job, 1}, true).all.front();
    // Every request may want a lone call of optional work, which would leave baselines no lane.
    const auto cannot_wait = [&](const Queue& others) { return others.start_by() < now + queue.length(); };
    if (job->has_baseline() && std::ranges::any_of(Survey(work, jobs, false).baselines, cannot_wait))
      continue;
    const Time ready = TryRun(now, work, {&job, 1}, queue, job->has_baseline(), nullptr);
    if (ready > now) again = std::min(again, ready);
  }
  return again;
}

Time StartCallsOfMany(Time now, const Workload& work, Jobs jobs) {
  Time ready = now;
  while (ready == now && work.lanes.AnyIdle()) {
    Queues queues = Survey(work, jobs, false);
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
    if (pressed != nullptr && !pressed->MayRun() && baselines.items == 0) break;
    if (pressed != nullptr && pressed->MayRun())
      next = &queues.all[queues.PlaceOf(pressed->ready().value_or(Job::Ready{}).scorer)];
    if (baselines.start_by() < now + next->length()) next = &queues.all[queues.PlaceOf(baselines.scorer)];
    ready = TryRun(now, work, jobs, *next, true, pressed);
    // Baselines that can wait no longer need not wait for the pacer.
    if (ready > now && baselines.items > 0) {
      ready =
          std::min(ready, now < baselines.start_by() ? baselines.start_by()
                                                     : TryRun(now, work, jobs, baselines, false, nullptr));
    }
  }
  return ready > now ? ready : kNever;
}

}  // namespace

Time StartSharedCalls(Time now, const Workload& work) {
  if (!work.lanes.AnyIdle()) return kNever;
  work.jobs.Update();
  absl::InlinedVector<Job*, 256> jobs(work.jobs.baselines().begin(), work.jobs.baselines().end());
  for (const JobQueue::Optional& entry : work.jobs.optional()) jobs.push_back(entry.job);
  const Time again = StartLoneCalls(now, work, jobs);
  return std::min(again, StartCallsOfMany(now, work, jobs));
}

}  // namespace tariff
