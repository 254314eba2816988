#include "tariff/host/job.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace tariff {
namespace {

// A depth whose last items are on a lane costs nothing more, but a hull needs a cost to divide by.
constexpr Compute kLeastCost{1e-4F};
// Smaller shares of a stage are not worth a lane's wake-up.
constexpr Compute kLeastShare{3};
// Nor need optional work be split finer than this part of the time that it has left.
constexpr float kShareOfTime = 0.125F;
// How much lane time the estimate of a request's cost counts for against its measured batches.
constexpr Compute kEstimateWeight{0.2F};

}  // namespace

Job::Job(Origin origin, Time due, SnapshotPtr snapshot, std::unique_ptr<Ranking> ranking,
         const wire::Work& work, DepthSet allowed, const Pace& pace)
    : origin_(origin),
      due_(due),
      snapshot_(std::move(snapshot)),
      ranking_(ranking.release(), [catalog = snapshot_](Ranking* done) { delete done; }),
      servable_(allowed),
      allowed_(allowed),
      worth_(catalog().depth_count()),
      costs_(catalog().depth_count()) {
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    estimated_item_costs_[scorer] = {work.item_cost_us(scorer) * 1e-3F};
    item_costs_[scorer] = estimated_item_costs_[scorer] * pace.Of(scorer);
  }
  for (int depth = 1; depth < catalog().depth_count(); ++depth)
    worth_[depth] = {work.value() * work.gain(depth)};
  if (work.has_fixed_depth() && work.fixed_depth() < worth_.size())
    FixAt(static_cast<int>(work.fixed_depth()));
  if (work.request().explain()) explanation_ = std::make_unique<v1::Explanation>();
}

// Only the depths on the way count, each with a worth that ignores value and grows more slowly than cost.
void Job::FixAt(int depth) {
  fixed_ = true;
  stop_ = v1::Explanation::PINNED;
  catalog().Costs(item_costs_, costs_);
  DepthSet path = 0;
  for (; depth != kBaseline; depth = catalog().depths()[depth].parent) {
    path |= DepthSet{1} << depth;
    worth_[depth] = {std::sqrt(costs_[depth] / costs_[kBaseline])};
  }
  allowed_ &= path;
}

Compute Job::BaselineLeft() const {
  if (has_baseline_) return {};
  return progress_.Remaining(catalog().depths()[kBaseline], item_costs_).value_or(Compute{});
}

void Job::Recost() {
  const Compute baseline = BaselineLeft();
  reachable_ = 0;
  for (DepthSet rest = allowed_; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (worth_[depth] <= worth_[best_]) continue;
    if (const std::optional<Compute> cost = progress_.Remaining(catalog().depths()[depth], item_costs_)) {
      costs_[depth] = std::max(*cost - baseline, kLeastCost);
      reachable_ |= DepthSet{1} << depth;
    }
  }
  costed_ = true;
  hull_.reset();
}

const Hull& Job::StepsWithin(Compute room) {
  room = std::max(room, kLeastCost);
  if (!costed_) Recost();
  if (hull_ && room >= hull_rooms_.first && room < hull_rooms_.second) return *hull_;
  DepthSet fitting = 0;
  hull_rooms_.second = {std::numeric_limits<float>::infinity()};
  for (DepthSet rest = reachable_; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (costs_[depth] <= room) {
      fitting |= DepthSet{1} << depth;
    } else {
      hull_rooms_.second = std::min(hull_rooms_.second, costs_[depth]);
    }
  }
  Hull& hull = hull_.emplace(ConcaveHull(worth_, costs_, fitting, worth_[best_]));
  hull_rooms_.first = hull.empty() ? Compute{} : costs_[hull.back().depth];
  return hull;
}

bool Job::Aim(int steps, v1::Explanation::Stop stop, Price price) {
  aimed_ = true;
  const Worth planned = worth_[target_];
  if (steps > 0 || best_ == kBaseline) cleared_ = price;
  target_ = steps > 0 && hull_ ? (*hull_)[steps - 1].depth : best_;
  // A step that was turned down drops out of reach as the work goes on, and is still why the job stops.
  const bool news = stop != v1::Explanation::DEEPEST || worth_[target_] > planned;
  if (news && !fixed_ && stop_ != v1::Explanation::FAILURE) stop_ = stop;
  return worth_[target_] < planned;
}

void Job::Stop(v1::Explanation::Stop stop) {
  aimed_ = true;
  allowed_ = 0;
  costed_ = false;
  target_ = best_;
  stop_ = stop;
}

Batch Job::BatchOf(const Depth& depth, const Progress::Claim& claim) const {
  const int scorer = depth.stages[claim.stage].scorer;
  const float item_ms = item_costs_[scorer].amount;
  return {.ranking = ranking_,
          .stage = claim.stage,
          .scorer = scorer,
          .begin = claim.items.begin,
          .end = claim.items.end,
          .limit = FromMillis(item_ms * static_cast<float>(claim.items.size())) + Duration(1),
          .expected_item_time = std::max(Duration(1), FromMillis(item_ms))};
}

std::optional<Batch> Job::Peek(Time now, int lanes, bool interruptible) const {
  std::optional<Progress::Claim> claim = done() ? std::nullopt : progress_.Next(aim());
  if (!claim) return std::nullopt;
  const Stage& stage = aim().stages[claim->stage];
  const Compute least = std::max(kLeastShare, Compute{has_baseline_ ? Millis(due_ - now) * kShareOfTime : 0});
  float share = std::max(static_cast<float>(stage.items) / static_cast<float>(lanes),
                         least / item_costs_[stage.scorer]);
  Progress::Items& items = claim->items;
  if (!interruptible && measured_[stage.scorer] == Compute{}) {
    if (progress_.OnALane()) return std::nullopt;
    // The other shares wait for this one, so it is short.
    if (share < static_cast<float>(items.size())) share = kLeastShare / item_costs_[stage.scorer];
  }
  items.end = items.begin + static_cast<int>(std::min(static_cast<float>(items.size()), std::ceil(share)));
  return BatchOf(aim(), *claim);
}

void Job::Take(const Batch& batch) {
  const std::optional<Progress::Claim> next = progress_.Next(aim());
  const bool opens = next && next->opens;
  if (opens) ranking_->Open(aim(), batch.stage);
  Begin({batch, &aim(), opens});
}

bool Job::Foresee(bool optional, absl::FunctionRef<bool(PlannedBatch&&, bool answers)> take) const {
  if (optional ? target_ == best_ : has_baseline_) return true;
  Progress progress = progress_;
  progress.Settle();
  const auto next = [&](const Depth& depth) {
    const std::optional<Progress::Claim> claim = progress.Next(depth);
    if (claim) progress.Take(depth, *claim);
    progress.Settle();
    return claim;
  };
  const Depth& baseline = catalog().depths()[kBaseline];
  for (bool more = optional && !has_baseline_; more;) more = next(baseline).has_value();
  const Depth& depth = optional ? catalog().depths()[target_] : baseline;
  while (const std::optional<Progress::Claim> claim = next(depth)) {
    if (!take({BatchOf(depth, *claim), &depth, claim->opens}, progress.Completes(depth))) return false;
  }
  return true;
}

bool Job::AboutToAnswer() const {
  Progress progress = progress_;
  progress.Settle();
  return !done() && progress.Completes(aim());
}

void Job::Begin(const PlannedBatch& planned) {
  const Batch& batch = planned.batch;
  progress_.Take(*planned.depth, {batch.stage, {batch.begin, batch.end}, planned.opens});
  if (has_baseline_) progress_.Commit();
  costed_ = false;
}

void Job::Shorten(Batch& batch, int items) {
  progress_.Shorten({batch.begin, batch.end}, items);
  batch.end = batch.begin + items;
  costed_ = false;
}

std::optional<float> Job::Return(const Batch& batch, const BatchResult& result) {
  progress_.Return({batch.begin, batch.end}, result.failed ? 0 : result.scored);
  costed_ = false;
  if (result.failed || result.scored == 0) return std::nullopt;

  has_baseline_ = has_baseline_ || progress_.Completes(catalog().depths()[kBaseline]);
  for (int depth = target_; depth != kBaseline; depth = catalog().depths()[depth].parent) {
    if (Has(allowed_, depth) && worth_[depth] > worth_[best_] &&
        progress_.Completes(catalog().depths()[depth])) {
      best_ = depth;
    }
  }
  if (worth_[target_] <= worth_[best_]) target_ = best_;

  // A request's first items tell what the rest of them cost better than any estimate does.
  const Compute took{Millis(result.took)};
  const Compute item_cost = took / static_cast<float>(result.scored);
  Compute& measured = measured_[batch.scorer];
  const bool first = measured == Compute{};
  measured += took;
  item_costs_[batch.scorer] +=
      (item_cost - item_costs_[batch.scorer]) * (took / (measured + kEstimateWeight));
  return first ? std::optional(item_cost / estimated_item_costs_[batch.scorer]) : std::nullopt;
}

void Job::Answer(int depth, v1::Answer& answer) {
  const Depth& reached = catalog().depths()[depth];
  const auto fill = [&](const Ranked& ranked) {
    answer.mutable_items()->Add(ranked.items.begin(), ranked.items.end());
    if (!ranked.payload.empty()) answer.set_payload(ranked.payload);
    if (ranked.quality) answer.set_quality(*ranked.quality);
  };
  if (depth != kBaseline) {
    fill(ranking_->Conclude(reached));
  } else {
    fill(baseline_ ? *baseline_ : baseline_.emplace(ranking_->Conclude(reached)));
  }
  answer.set_depth(reached.name);
  if (explanation_) Explain(depth, *answer.mutable_explanation() = *explanation_);
}

// The steps up to the depth that was reached, and those that would have come next.
void Job::Explain(int reached_depth, v1::Explanation& explanation) const {
  std::array<Compute, kMaxDepths> costs{};
  catalog().Costs(item_costs_, costs);
  Compute from = costs[kBaseline];
  const Compute reached = costs[reached_depth];
  DepthSet before = 0;
  DepthSet after = 0;
  for (int depth = 1; depth < catalog().depth_count(); ++depth) {
    const bool earlier = costs[depth] <= reached && worth_[depth] <= worth_[reached_depth];
    (earlier ? before : after) |= (DepthSet{1} << depth) & (fixed_ ? allowed_ : servable_);
  }
  for (const bool bought : {true, false}) {
    std::array<Compute, kMaxDepths> extra{};
    for (int depth = 0; depth < catalog().depth_count(); ++depth) extra[depth] = costs[depth] - from;
    for (const Step& step :
         ConcaveHull(worth_, extra, bought ? before : after, bought ? Worth{} : worth_[reached_depth])) {
      v1::Explanation::Step& shown = *explanation.add_steps();
      shown.set_depth(catalog().depths()[step.depth].name);
      shown.set_worth(fixed_ ? 0 : step.worth.amount);
      shown.set_cost_ms(step.cost.amount);
      shown.set_bought(bought);
    }
    from = reached;
  }
  // Depths that never fitted were not offered to the knapsack.
  const bool more = !explanation.steps().empty() && !explanation.steps().rbegin()->bought();
  explanation.set_stop(stop_ == v1::Explanation::DEEPEST && more ? v1::Explanation::DEADLINE : stop_);
}

}  // namespace tariff
