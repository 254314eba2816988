// Each stage of a request has a due time of its own, and a call starts when it is full or one of its stages
// can wait no longer. journal/due-times.md has the measurements behind the constants.
#include <algorithm>
#include <limits>
#include <tuple>

#include "tariff/host/dispatch.h"

namespace tariff {
namespace {

// In deadlines: a baseline is done this soon after it came. Its matcher hedges it a little later.
constexpr float kBaselineWithin = 0.3F;
// In deadlines: a baseline's wait for a lane and its own call take at most this together.
constexpr float kWaitAndCall = 0.34F;
// A request's last call is to end this share early, so that a short stall does not waste it.
constexpr float kShareAtTheEnd = 0.1F;
// In fixed parts of a call: it is thin while its items take less than the first. A baseline takes the rest of
// its stage along if that takes no more than the second.
constexpr float kThin = 8;
constexpr float kTakenAlong = 4;
// A queue is long from this many full calls.
constexpr float kLongQueue = 2;
constexpr float kCallOverrun = 1.1F;
// In deadlines: what a job can lose, to others' calls and to the ends of its stages. One that lacks that much
// passes those whose steps are worth this many times less. That thins the calls, so a near equal does not.
constexpr float kPackingLoss = 0.5F;
constexpr float kMuchBetter = 8;
// Work that needs less than this share of its time is safe by its due times alone.
constexpr float kLongWork = 0.25F;
// Fewer items than take this long are lost in the error of timing their call.
constexpr Compute kFirstCall{0.2F};
// A shorter wait is not worth a wake-up.
constexpr Duration kLeastWait{50};

// A job with items ready, and when the call that has them should end.
struct Waiting {
  Job* job = nullptr;
  Time end_by;

  Job::Ready ready() const { return job->ready().value_or(Job::Ready{}); }
};
using Waitings = absl::InlinedVector<Waiting, 128>;

// Work that is ready for one scorer.
struct Queue {
  ScorerKey scorer{};
  Compute fixed;
  // Of as much as one call may hold, and how many such calls all of it would fill.
  Compute cost;
  float calls = 0;
  // How long that call holds a lane.
  Duration length{};
  int items = 0;
  int requests = 0;
  Time end_by = kNever;
  // The most that any item's upper bound is over its mean.
  float bound_times = 1;
  // Of all of it, however many calls that takes: the mean, and the worst case.
  Compute mean;
  Compute worst;

  void Add(const Job::Ready& ready, int count, Time by) {
    cost += ready.item_cost * static_cast<float>(count);
    mean += ready.item_cost * static_cast<float>(count);
    worst += ready.item_worst * static_cast<float>(count);
    items += count;
    ++requests;
    end_by = std::min(end_by, by);
    bound_times = std::max(bound_times, ready.item_bound / ready.item_cost);
  }
  // A call that starts later makes some of it late.
  Time start_by() const { return items == 0 ? kNever : end_by - length; }
};

// Of one scorer: all of its work, and its baselines alone.
struct Queues {
  Queue all;
  Queue baselines;

  ScorerKey scorer() const { return all.scorer; }
  Time start_by() const { return std::min(all.start_by(), baselines.start_by()); }
};
using Survey = absl::InlinedVector<Queues, kMaxScorers>;

// When the stage with the `ready` items should end, on the way to the job's target. Each later one is left
// the time of the longest call, and of a mean wait for one of `width` lanes.
Time StageDue(const Job& job, const Job::Ready& ready, int width) {
  const float share_a_stage = kWaitAndCall * (1 - 0.5F / static_cast<float>(width + 1));
  const Compute own = ready.item_cost * static_cast<float>(ready.items + ready.onward_items);
  const auto later = static_cast<float>(job.StagesAfter(ready));
  const float share = std::min(share_a_stage * later, later / (later + 1)) + kShareAtTheEnd;
  const Compute items = std::max(job.Left() - own, Compute{});
  return job.due() - FromMillis(items.amount + Millis(job.due() - job.arrived()) * share);
}

// The same on the way to its baseline.
Time BaselineDue(const Job& job, const Job::Ready& ready) {
  const Duration deadline = job.pipeline().deadline();
  const float within = std::min(Millis(deadline) * kBaselineWithin, Millis(job.due() - job.arrived()) / 2);
  const Compute later = std::max(job.BaselineLeft() - ready.cost(), Compute{});
  return job.arrived() + FromMillis(within / static_cast<float>(ready.later_stages + 1) - later.amount);
}

// A call while it is being filled.
class Filling {
 public:
  // It holds its lane for up to `stretch` times its expected lane time.
  Filling(const Workload& work, const Queue& queue, const MeteredLanes::Permit& permit, float stretch)
      : work_(work),
        stretch_(stretch),
        call_(work.lanes.Prepare(permit, queue.scorer)),
        room_(permit.items),
        most_bound_{Millis(permit.bound) + queue.fixed.amount},
        places_(static_cast<int>(std::clamp<double>(permit.places, 1, work.BatchItems(queue.scorer)))) {
    call_.bound = call_.expected = FromMillis(queue.fixed.amount);
    call_.requests = 0;
  }

  // Adds the job's ready items, if that makes none of the call's requests late. If it `hurries`, the call
  // then stays short enough for it. Returns whether it has added them all, and more may follow.
  bool Offer(const Waiting& waiting, bool hurries) {
    Job& job = *waiting.job;
    const Job::Ready ready = waiting.ready();
    const float fitting = Fitting(ready);
    const Duration left = job.due() - call_.start;
    // Half a stage gains its request nothing, unless no call could hold all of it. Nor does a late one.
    const bool useless =
        fitting < static_cast<float>(ready.items) || (!hurries && call_.expected + room_ > left);
    if ((useless && !call_.parts.empty()) || !work_.Open(job)) return false;
    int items = static_cast<int>(std::clamp(fitting, 1.F, static_cast<float>(ready.items)));
    // The rest of the stage waits for its first call, while other lanes may idle.
    if (ready.untried && items < ready.items && work_.lanes.count() > 1)
      items = static_cast<int>(std::clamp(kFirstCall / ready.item_cost, 1.F, static_cast<float>(items)));
    // One that is behind already is helped by a short call only as far as its deadline goes.
    const float calls_to_come = 1.5F + static_cast<float>(job.has_baseline() ? ready.later_stages : 0);
    const float to_end = std::max(Millis(waiting.end_by - call_.start), Millis(left) / calls_to_come);
    if (hurries) room_ = std::min(room_, FromMillis(to_end / stretch_) - call_.expected);
    ++call_.requests;
    Add(job, ready, items, job.has_baseline());
    return items == ready.items && !ready.alone;
  }

  // The rest of the job's stage goes along, which saves it a call.
  void TakeAlong(Job& job) {
    for (auto more = job.Onward(); more && Fitting(*more) >= static_cast<float>(more->items);
         more = job.Onward())
      Add(job, *more, more->items, true);
  }

  // Others' items delay all of the job's lanes, since its next stage waits for this call.
  void KeepSlackOf(const Job& job) {
    if (const std::optional<Knapsack::Standing>& standing = job.standing())
      room_ = std::min(room_, FromMillis(standing->slack.amount) / (2 * work_.lanes.count()));
  }

  bool empty() const { return call_.parts.empty(); }

 private:
  float Fitting(const Job::Ready& ready) const {
    return std::min({Compute{Millis(room_)} / ready.item_cost + 0.5F,
                     (most_bound_ - Compute{Millis(call_.bound)}) / ready.item_bound,
                     static_cast<float>(places_)});
  }

  void Add(Job& job, const Job::Ready& ready, int items, bool optional) {
    call_.parts.push_back({job.Share(), job.Take(items, optional), optional});
    const Duration expected = call_.parts.back().batch.expected;
    call_.expected += expected;
    call_.item = std::max(call_.item, expected / items);
    call_.bound += FromMillis(ready.item_bound.amount * static_cast<float>(items));
    places_ -= items;
    room_ -= expected;
  }

  const Workload& work_;
  float stretch_;
  MeteredLanes::Running& call_;
  Duration room_;
  Compute most_bound_;
  int places_;
};

class Planner {
 public:
  Planner(Time now, const Workload& work)
      : now_(now),
        work_(work),
        lanes_(work.lanes),
        stretch_(kCallOverrun / lanes_.Duty(now)),
        width_(std::max(lanes_.Width(now), 1)) {}

  // Both return when to try again.
  Time StartLoneCalls();
  Time StartCallsOfMany();

 private:
  // The jobs that may run now, `alone` or not: those without a baseline first, and each kind by deadline.
  Waitings Gather(bool alone) const;
  bool TakesAlong(const Job::Ready& baseline) const;
  Compute Longest(const Queue& queue) const;
  // The most urgent scorer comes first.
  Survey SurveyOf(std::span<const Waiting> jobs) const;
  // Until then all can wait, and still start in turn by their times.
  Time StartBy(const Survey& survey) const;
  const Job* Pressed() const;
  Time TryRun(std::span<const Waiting> jobs, const Queue& queue, bool with_optional, const Job* pressed);

  Time now_;
  const Workload& work_;
  MeteredLanes& lanes_;
  float stretch_;
  int width_;
};

Waitings Planner::Gather(bool alone) const {
  Waitings jobs;
  const auto add = [&](Job& job) {
    const std::optional<Job::Ready>& ready = job.ready();
    if (!ready || !job.MayRun() || ready->alone != alone) return;
    const Time due = job.has_baseline() ? StageDue(job, *ready, width_) : BaselineDue(job, *ready);
    jobs.push_back({&job, due});
  };
  work_.jobs.Update();
  for (Job* job : work_.jobs.baselines()) add(*job);
  for (const OptionalJobs::Entry& entry : work_.jobs.optional()) add(*entry.job);
  return jobs;
}

bool Planner::TakesAlong(const Job::Ready& baseline) const {
  const Compute rest = baseline.item_cost * static_cast<float>(baseline.onward_items);
  return rest > Compute{} && rest <= work_.paces.Fixed(baseline.scorer) * kTakenAlong;
}

// The most that a call's items may take, unless they are baselines. Many lanes end their calls in turn, so a
// baseline waits less for one, and calls may be longer. But that holds up a request that needs all lanes, so
// it is only for requests that are small beside a call's fixed part.
Compute Planner::Longest(const Queue& queue) const {
  const bool small = queue.cost <= queue.fixed * static_cast<float>(queue.requests);
  const auto width = static_cast<float>(small ? width_ : 1);
  return {std::min(Millis(work_.shortest) * kWaitAndCall * width / (width + 1),
                   Millis(lanes_.headroom().longest_call()))};
}

Survey Planner::SurveyOf(std::span<const Waiting> jobs) const {
  Survey survey;
  // A probe's item must be metered whole, however long it is.
  Compute lone_item;
  for (const Waiting& waiting : jobs) {
    const Job::Ready ready = waiting.ready();
    if (ready.alone) lone_item = ready.item_cost;
    auto* queues = std::ranges::find(survey, ready.scorer, &Queues::scorer);
    if (queues == survey.end()) {
      const Queue empty{ready.scorer, work_.paces.Fixed(ready.scorer)};
      queues = &survey.emplace_back(Queues{empty, empty});
    }
    if (waiting.job->has_baseline()) {
      queues->all.Add(ready, ready.items + ready.onward_items, waiting.end_by);
      continue;
    }
    queues->baselines.Add(ready, ready.items, waiting.end_by);
    // A baseline is no reason to hurry the optional work of its scorer, which would starve the later stages.
    queues->all.Add(ready, ready.items + (TakesAlong(ready) ? ready.onward_items : 0),
                    StageDue(*waiting.job, ready, width_));
  }
  for (auto& [all, baselines] : survey) {
    const Compute most = std::max({Longest(all), lone_item, baselines.cost});
    all.calls = all.cost / most;
    all.cost = std::min(all.cost, most);
    for (Queue* queue : {&all, &baselines})
      queue->length = FromMillis((queue->fixed + queue->cost).amount * stretch_);
  }
  std::ranges::sort(survey, {}, [](const Queues& of) { return std::pair(of.start_by(), of.scorer()); });
  return survey;
}

Time Planner::StartBy(const Survey& survey) const {
  Time start_by = kNever;
  for (size_t stage = survey.size(); stage-- > 0;)
    start_by = std::min(survey[stage].start_by(), start_by - survey[stage].all.length / width_);
  return start_by;
}

// Plans fill the lanes to the brim, and what does not quite fit is to come off the lesser work. Returns the
// best job that may be short of time, if far lesser work is ready too.
const Job* Planner::Pressed() const {
  const auto rate = static_cast<float>(lanes_.allowance() * lanes_.count());
  const Compute loss{kPackingLoss * Millis(work_.deadline) * rate};
  const Job* pressed = nullptr;
  Price its_least;
  Price lesser{std::numeric_limits<float>::infinity()};
  for (const OptionalJobs::Entry& entry : work_.jobs.optional()) {
    const std::optional<Knapsack::Standing>& standing = entry.standing;
    if (!standing || entry.job->ready().value_or(Job::Ready{.alone = true}).alone) continue;
    lesser = std::min(lesser, standing->best);
    if (standing->slack >= loss || standing->least <= its_least) continue;
    if (entry.left.amount < kLongWork * Millis(entry.job->due() - now_)) continue;
    pressed = entry.job;
    its_least = standing->least;
  }
  return its_least > lesser * kMuchBetter ? pressed : nullptr;
}

// Returns `now_` if it has started a call or ended some job's work, and otherwise when to try again. The call
// takes baselines first, then the job that is pressed, and then the stages that are due first.
Time Planner::TryRun(std::span<const Waiting> jobs, const Queue& queue, bool with_optional,
                     const Job* pressed) {
  const Duration items = FromMillis(queue.cost.amount) + Duration(queue.items);
  MeteredLanes::Wish wish{
      FromMillis(queue.fixed.amount), items, items / queue.items, with_optional, queue.bound_times,
      queue.worst / queue.mean};
  wish.exact_item = queue.mean / static_cast<float>(queue.items);
  wish.scorer = queue.scorer;
  for (const Waiting& waiting : jobs) {
    if (waiting.job->has_baseline()) break;
    if (waiting.ready().scorer != queue.scorer) continue;
    if (wish.baselines == Duration::zero()) wish.baselines_by = BaselineMaySpreadUntil(*waiting.job);
    wish.baselines += FromMillis(waiting.ready().cost().amount) + Duration(1);
  }
  const MeteredLanes::Permit permit = lanes_.Ask(now_, wish);
  if (!permit) return permit.start;
  Filling filling(work_, queue, permit, stretch_);
  Waitings optional;
  for (const Waiting& waiting : jobs) {
    const Job::Ready ready = waiting.ready();
    if (ready.scorer != queue.scorer) continue;
    if (waiting.job->has_baseline()) {
      optional.push_back(waiting);
    } else if (const Time due = StageDue(*waiting.job, ready, width_);
               filling.Offer(waiting, true) && TakesAlong(ready)) {
      optional.push_back({waiting.job, due});
    }
  }
  if (!with_optional) optional.clear();
  std::ranges::sort(optional, {}, [&](const Waiting& of) {
    return std::tuple(of.job != pressed, of.end_by, of.job->rank());
  });
  for (const Waiting& waiting : optional) {
    // The head of a long queue is always short of time. If it could cut calls short, the queue would stay
    // long.
    const bool hurries = queue.calls < kLongQueue || waiting.job == pressed;
    if (!waiting.job->has_baseline() || filling.Offer(waiting, hurries)) filling.TakeAlong(*waiting.job);
    if (waiting.job == pressed) filling.KeepSlackOf(*pressed);
  }
  if (!filling.empty()) lanes_.Run(now_, permit.lane);
  return now_;
}

Time Planner::StartLoneCalls() {
  Time again = kNever;
  for (const Waiting& waiting : Gather(true)) {
    if (!lanes_.AnyIdle()) break;
    const Queue queue = SurveyOf({&waiting, 1}).front().all;
    const bool optional = waiting.job->has_baseline();
    // Every request may want a lone call of optional work, which would leave baselines no lane.
    const auto cannot_wait = [&](const Queues& of) { return of.baselines.start_by() < now_ + queue.length; };
    if (optional && std::ranges::any_of(SurveyOf(Gather(false)), cannot_wait)) continue;
    const Time ready = TryRun({&waiting, 1}, queue, optional, nullptr);
    if (ready > now_) again = std::min(again, ready);
  }
  return again;
}

Time Planner::StartCallsOfMany() {
  Time ready = now_;
  while (ready == now_ && lanes_.AnyIdle()) {
    const Waitings jobs = Gather(false);
    if (jobs.empty()) break;
    const Survey survey = SurveyOf(jobs);
    const auto cost = [](const Queues& of) { return of.all.cost; };
    const Queue& fullest = std::ranges::max_element(survey, {}, cost)->all;
    const auto baselines_start_by = [](const Queues& of) { return of.baselines.start_by(); };
    const Queues& first = *std::ranges::min_element(survey, {}, baselines_start_by);
    const Queue& baselines = first.baselines;
    const Job* pressed = Pressed();
    const bool thin = fullest.cost < fullest.fixed * kThin && fullest.calls < 1 &&
                      fullest.items < work_.BatchItems(fullest.scorer);
    const Time wait_until = std::min(lanes_.RestedAt(now_), StartBy(survey));
    if (thin && pressed == nullptr && wait_until > now_ + kLeastWait) return wait_until;

    const bool urgent = survey.front().start_by() <= lanes_.FreeAgainAt(now_, fullest.length) + kLeastWait;
    const Queue* next = urgent ? &survey.front().all : &fullest;
    // It will need the lanes as soon as its first item is back.
    if (pressed != nullptr && !pressed->MayRun() && baselines.items == 0) break;
    if (pressed != nullptr && pressed->MayRun())
      next = &std::ranges::find(survey, pressed->ready().value_or(Job::Ready{}).scorer, &Queues::scorer)->all;
    if (baselines.start_by() < lanes_.FreeAgainAt(now_, next->length)) next = &first.all;
    ready = TryRun(jobs, *next, true, pressed);
    // Baselines that can wait no longer need not wait for the pacer.
    if (ready > now_ && baselines.items > 0) {
      const Time start_by = baselines.start_by();
      ready = std::min(ready, now_ < start_by ? start_by : TryRun(jobs, baselines, false, nullptr));
    }
  }
  return ready > now_ ? ready : kNever;
}

}  // namespace

Time StartSharedCalls(Time now, const Workload& work) {
  if (!work.lanes.AnyIdle()) return kNever;
  Planner planner(now, work);
  const Time again = planner.StartLoneCalls();
  return std::min(again, planner.StartCallsOfMany());
}

}  // namespace tariff
