#include "tariff/host/job.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace tariff {
namespace {

// A depth whose last items are on a lane costs nothing more, but a hull needs a cost to divide by.
constexpr Compute kLeastCost{1e-4F};
// How much lane time the estimate of a request's cost counts for against its measured batches.
constexpr Compute kEstimateWeight{0.2F};
constexpr float kJudgeBid = 100;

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
    unit_costs_.item[scorer] = estimated_item_costs_[scorer] * pace.Of(scorer);
    unit_costs_.call[scorer] = pace.ShareOfFixed(scorer);
  }
  for (int depth = 1; depth < catalog().depth_count(); ++depth)
    worth_[depth] = {work.value() * work.gain(depth)};
  if (work.has_fixed_depth() && work.fixed_depth() < worth_.size())
    FixAt(static_cast<int>(work.fixed_depth()));
  if (work.study().judge() && !work.has_fixed_depth()) AddJudge(work);
  for (int scorer = 0; work.study().measure() && scorer < catalog().scorer_count(); ++scorer) {
    first_pace_.push_back(pace.Of(scorer));
  }
  if (work.has_hold_after_us()) hold_after_ = Duration(work.hold_after_us());
  if (work.request().explain()) explanation_ = std::make_unique<v1::Explanation>();
  Refresh();
}

// Only the depths on the way count, each with a worth that ignores value and grows more slowly than cost.
void Job::FixAt(int depth) {
  fixed_ = true;
  stop_ = v1::Explanation::PINNED;
  catalog().Costs(unit_costs_.item, costs_);
  DepthSet path = 0;
  for (; depth != kBaseline; depth = catalog().depths()[depth].parent) {
    path |= DepthSet{1} << depth;
    worth_[depth] = {std::sqrt(costs_[depth] / costs_[kBaseline])};
  }
  allowed_ &= path;
}

void Job::AddJudge(const wire::Work& work) {
  const wire::Policy::Learning& settings = snapshot_->policy().learning();
  const std::optional<int> judge = catalog().FindScorer(settings.judge());
  if (!judge || (catalog().Using(*judge) & allowed_) == 0 || work.study().explored_depth() >= worth_.size())
    return;
  const auto depth = static_cast<int>(work.study().explored_depth());
  if (!Has(allowed_, depth)) return;
  const int items =
      std::min(static_cast<int>(settings.judge_items()), catalog().depths()[depth].stages.back().items);
  with_judge_ = std::make_unique<Catalog>(catalog().Extended(depth, {*judge, items}));
  allowed_ |= DepthSet{1} << worth_.size();
  // The gateway has bounded this work, so no price is to stop it.
  const Worth paid = Price{kJudgeBid * work.price()} * (unit_costs_.item[*judge] * static_cast<float>(items));
  worth_.push_back(worth_[depth] * 2 + std::max(paid, Worth{1e-20F}));
  costs_.emplace_back();
}

void Job::Refresh() {
  const auto left_of = [&](int depth) {
    return progress_.Remaining(catalog().depths()[depth], unit_costs_).value_or(Compute{});
  };
  baseline_left_ = has_baseline_ ? Compute{} : left_of(kBaseline);
  left_ = target_ == best_ ? baseline_left_ : left_of(target_);
  ready_.reset();
  if (has_baseline_ && target_ == best_) return;
  if (const std::optional<Progress::Claim> claim = progress_.Next(aim())) {
    const Stage& stage = aim().stages[claim->stage];
    ready_ = {.scorer = stage.scorer,
              .items = claim->items.size(),
              .item_cost = unit_costs_.item[stage.scorer],
              .stage_items = stage.items,
              .later_stages = static_cast<int>(aim().stages.size()) - claim->stage - 1,
              .untried = measured_[stage.scorer] == Compute{}};
  }
}

void Job::Recost() {
  const Compute baseline = BaselineLeft();
  reachable_ = 0;
  for (DepthSet rest = allowed_; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (worth_[depth] <= worth_[best_]) continue;
    if (const std::optional<Compute> cost = progress_.Remaining(catalog().depths()[depth], unit_costs_)) {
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

bool Job::Aim(int steps, v1::Explanation::Stop stop, Price price, Compute spare) {
  aimed_ = true;
  spare_ = spare;
  const int planned = target_;
  if (steps > 0 || best_ == kBaseline) cleared_ = price;
  target_ = steps > 0 && hull_ ? (*hull_)[steps - 1].depth : best_;
  if (target_ != planned) Refresh();
  // A step that was turned down drops out of reach as the work goes on, and is still why the job stops.
  const bool news = stop != v1::Explanation::DEEPEST || worth_[target_] > worth_[planned];
  if (news && !fixed_ && stop_ != v1::Explanation::FAILURE) stop_ = stop;
  return worth_[target_] < worth_[planned];
}

void Job::Stop(v1::Explanation::Stop stop) {
  aimed_ = true;
  allowed_ = 0;
  costed_ = false;
  target_ = best_;
  stop_ = stop;
  Refresh();
}

Batch Job::Take(int items) {
  Progress::Claim claim = progress_.Next(aim()).value_or(Progress::Claim{});
  claim.items.end = claim.items.begin + items;
  if (claim.opens) ranking_->Open(aim(), claim.stage);
  const Compute cost = unit_costs_.item[aim().stages[claim.stage].scorer] * static_cast<float>(items);
  progress_.Take(aim(), claim);
  if (has_baseline_) progress_.Commit();
  costed_ = false;
  Refresh();
  return {ranking_, claim.stage, claim.items.begin, claim.items.end, FromMillis(cost.amount) + Duration(1)};
}

bool Job::Return(const Batch& batch, int scorer, const BatchResult& result, Compute items_took) {
  const int scored = result.failed ? 0 : result.scored;
  progress_.Return({batch.begin, batch.end}, scored);
  costed_ = false;
  has_baseline_ = has_baseline_ || progress_.Completes(catalog().depths()[kBaseline]);
  for (int depth = target_; depth != kBaseline; depth = catalog().depths()[depth].parent) {
    if (Has(allowed_, depth) && worth_[depth] > worth_[best_] &&
        progress_.Completes(catalog().depths()[depth])) {
      best_ = depth;
    }
  }
  if (worth_[target_] <= worth_[best_]) target_ = best_;

  Compute& measured = measured_[scorer];
  const bool first = scored > 0 && measured == Compute{};
  if (scored > 0) {
    // A request's first items tell what the rest of them cost better than any estimate does.
    measured += std::max(items_took, kLeastCost);
    Compute& item_cost = unit_costs_.item[scorer];
    item_cost +=
        (items_took / static_cast<float>(scored) - item_cost) * (items_took / (measured + kEstimateWeight));
  }
  Refresh();
  return first;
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
  if (!first_pace_.empty()) Measure(*answer.mutable_measured());
  if (explanation_) Explain(depth, *answer.mutable_explanation() = *explanation_);
}

void Job::Measure(v1::Measured& measured) const {
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    const bool ran = measured_[scorer] != Compute{};
    measured.add_item_cost_us(ran ? unit_costs_.item[scorer].amount * 1e3F / first_pace_[scorer] : 0);
  }
  const std::optional<float> baseline =
      baseline_ ? baseline_->quality : ranking_->Conclude(catalog().depths()[kBaseline]).quality;
  if (baseline) measured.set_baseline_quality(*baseline);
  if (!Judged()) return;
  if (const std::optional<float> score = ranking_->Conclude(catalog().depths().back()).score) {
    measured.set_verdict(*score);
  }
}

// The steps up to the depth that was reached, and those that would have come next.
void Job::Explain(int reached_depth, v1::Explanation& explanation) const {
  std::array<Compute, kMaxDepths> costs{};
  catalog().Costs(unit_costs_.item, unit_costs_.call, costs);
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
