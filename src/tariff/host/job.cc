#include "tariff/host/job.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "absl/strings/str_cat.h"
#include "tariff/host/contain.h"
#include "tariff/mesh/cause.h"
#include "tariff/mesh/requests.h"

namespace tariff {
namespace {

// A depth whose last items are on a lane costs nothing more, but a hull needs a cost to divide by.
constexpr Compute kLeastCost{1e-4F};
// How much lane time the estimate of a request's cost counts for against its measured batches.
constexpr Compute kEstimateWeight{0.2F};
// A call that surely scored this share of its items is taken to have scored them all.
constexpr float kNearlyAll = 0.75F;
// A call's fixed part is known only to about this.
constexpr Compute kTimingError{0.2F};
// A first stage that is said to cost this many times its plan may be stated in another unit.
constexpr float kOtherUnit = 8;
constexpr float kJudgeBid = 100;
// A link's frames, and gRPC's responses, hold 16 MiB. This leaves room for all that joins the ranking.
constexpr size_t kMaxRankedBytes = (16 << 20) - (64 << 10);
constexpr size_t kMostItemBytes = 14;

// Cuts an answer to the items that its request wants, if it says.
absl::Status Trim(Ranked& ranked, uint32_t wanted) {
  if (!ranked.scores.empty() && ranked.scores.size() != ranked.items.size()) {
    return absl::InternalError(
        absl::StrCat("Conclude gave ", ranked.scores.size(), " scores for ", ranked.items.size(), " items"));
  }
  if (wanted == 0 || ranked.items.size() <= wanted) return absl::OkStatus();
  ranked.items.resize(wanted);
  if (!ranked.scores.empty()) ranked.scores.resize(wanted);
  return absl::OkStatus();
}

// Why a depth was fixed. A matcher also fixes the baseline for a request that has little time left.
v1::Explanation::Stop WhyFixed(const Snapshot& snapshot, const wire::Work& work) {
  const bool pinned = snapshot.pinned_depth() == static_cast<int>(work.fixed_depth());
  if (pinned || work.fixed_depth() != kBaseline) return v1::Explanation::PINNED;
  return work.baseline_only() ? v1::Explanation::PRICE : v1::Explanation::DEADLINE;
}

}  // namespace

Job::Job(Origin origin, Time due, SnapshotPtr snapshot, std::unique_ptr<Ranking> ranking,
         const wire::Work& work, DepthSet allowed, const Pace& pace)
    : origin_(origin),
      due_(due),
      snapshot_(std::move(snapshot)),
      ranking_(ranking.release(), [catalog = snapshot_](Ranking* done) { delete done; }),
      servable_(allowed),
      allowed_(allowed),
      kind_(KindOf(work)),
      tenant_(work.tenant()),
      feared_(work),
      sampled_(work.study().measure()),
      cost_source_(work.study().cost_source()),
      worth_(catalog().depth_count()),
      costs_(catalog().depth_count()) {
  std::ranges::copy(pace.keys(), keys_.begin());
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer)
    estimated_item_costs_[scorer] = {work.item_cost_us(scorer) * 1e-3F};
  discounts_.fill(1);
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    if (ranking_->Listwise(scorer)) progress_.SetListwise(scorer);
  }
  // It may be what shared calls were lost to, or be sent on beside that request. Only its last try runs
  // alone, since one fault gives a casualty to more requests than a host has calls for.
  for (const Stage& stage : catalog().depths()[kBaseline].stages)
    isolated_[stage.scorer] = work.casualties() >= kMostCasualties - 1;
  Reprice(pace);
  for (int depth = 1; depth < catalog().depth_count(); ++depth)
    worth_[depth] = {work.value() * work.gain(depth)};
  if (work.has_fixed_depth() && work.fixed_depth() < worth_.size())
    FixAt(static_cast<int>(work.fixed_depth()), WhyFixed(*snapshot_, work));
  if (work.study().judge() && !work.has_fixed_depth()) AddJudge(work);
  if (!fixed_) DropLeftOut(work);
  if (!fixed_ && work.study().holdout()) steered_ = v1::Explanation::HOLDOUT;
  if (!fixed_ && work.study().has_explored_depth()) steered_ = v1::Explanation::EXPLORED;
  if (work.has_hold_after_us()) hold_after_ = Duration(work.hold_after_us());
  answer_items_ = work.request().answer_items();
  if (work.request().explain()) explanation_ = std::make_unique<v1::Explanation>();
}

std::optional<wire::Overage> Job::TakeOverage() {
  if (!closed_ || tenant_.empty() || spent_.all <= charged_.all) return std::nullopt;
  const Spend before = std::exchange(charged_, spent_);
  const Duration more = spent_.all - before.all;
  wire::Overage overage;
  overage.set_tenant(tenant_);
  overage.set_lane_us(more.count());
  overage.set_baseline_us(std::clamp(spent_.baseline - before.baseline, Duration::zero(), more).count());
  return overage;
}

Duration Job::TakeWaste() {
  if (!closed_ || has_baseline_) return {};
  const auto doubted = [&](const Stage& stage) { return Doubted(stage.scorer); };
  if (std::ranges::none_of(catalog().depths()[kBaseline].stages, doubted)) return {};
  return spent_.all - std::exchange(wasted_, spent_.all);
}

void Job::Withdraw(DepthSet depths) {
  if (depths == 0) return;
  withdrawn_ = allowed_ & depths;
  // The judge's depth is none of the servable ones.
  allowed_ &= servable_ & ~depths;
  costed_ = false;
  if (fixed_ && withdrawn_ != 0) stop_ = v1::Explanation::FAILURE;
}

bool Job::CanRisk(DepthSet depths) const {
  int fallback = kBaseline;
  for (DepthSet rest = allowed_ & ~depths; rest != 0; rest &= rest - 1) {
    if (worth_[std::countr_zero(rest)] > worth_[fallback]) fallback = std::countr_zero(rest);
  }
  for (DepthSet rest = allowed_ & depths; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (worth_[depth] > worth_[fallback] &&
        !IsPrefix(catalog().depths()[fallback].stages, catalog().depths()[depth].stages)) {
      return false;
    }
  }
  return true;
}

void Job::SplitAtDepths() {
  for (int depth = 0; depth < catalog().depth_count(); ++depth) {
    if (depth == kBaseline || Has(allowed_, depth))
      progress_.SplitAt(catalog().depths()[depth].stages[0].items);
  }
  Refresh();
}

void Job::LimitCalls(int batch_items, const Pace& pace) {
  unit_costs_.batch_items = batch_items;
  Reprice(pace);
}

void Job::Reprice(const Pace& pace) {
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    const ScorerKey key = keys_[scorer];
    unit_costs_.call[scorer] = pace.HopedShareOfFixed(key) * discounts_[scorer];
    unit_costs_.full_call[scorer] = HopedFullCall(pace, key) * discounts_[scorer];
    if (feared_.any()) short_calls_[scorer] = FearedCosts::ShortCall(pace.Fixed(key));
    if (Tried(scorer)) continue;
    paces_[scorer] = pace.Of(key);
    full_list_items_[scorer] = pace.ItemOfFullList(key, Estimate(scorer, 1));
    item_bounds_[scorer] = pace.ItemBound(key, Estimate(scorer, 1));
    // A figure by which no baseline could be on time is a mistake, and would leave calls too thin to keep up.
    for (const Stage& stage : catalog().depths()[kBaseline].stages) {
      const Compute on_time{Millis(snapshot_->deadline()) / static_cast<float>(stage.items)};
      if (stage.scorer == scorer && catalog().scorers()[scorer].max_item_cost_us == 0)
        item_bounds_[scorer] = std::min(item_bounds_[scorer], on_time);
    }
    unit_costs_.item[scorer] = estimated_item_costs_[scorer] * pace.HopedOf(key) * discounts_[scorer];
  }
  costed_ = false;
  Refresh();
}

Compute Job::CostOf(int depth) const {
  return progress_.Remaining(catalog().depths()[depth], unit_costs_).value_or(Compute{});
}

// A baseline in a shared call is never timed. If the policy overstates it, calls that were packed by that
// figure would hold too few to keep up, for good.
Compute Job::ItemOfFullList(int scorer) const {
  const bool shared_baseline = !has_baseline_ && unit_costs_.batch_items > 0;
  return shared_baseline ? full_list_items_[scorer].seen : full_list_items_[scorer].feared;
}

Compute Job::ItemCost(int scorer) const {
  const Compute forecast =
      Tried(scorer) ? unit_costs_.item[scorer] : estimated_item_costs_[scorer] * paces_[scorer];
  // That makes for a short call, and must not make an item too long for the meter.
  const Compute of_full_list = std::min(ItemOfFullList(scorer), FearedCosts::ShortCall({}));
  return std::max({forecast, feared_.Of(scorer) * paces_[scorer], timed_[scorer] ? Compute{} : of_full_list});
}

bool Job::InFirstScorersUnit(int scorer) const {
  const int first = FirstScorer();
  return scorer != first && InBaseline(scorer) && feared_.Claimed(first) > Estimate(first, 1) * kOtherUnit;
}

void Job::WeighFears(Tester test, const Pace& pace) {
  if (!feared_.any() || closed_) return;
  bool changed = false;
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    if (!Doubted(scorer) || weighed_[scorer]) continue;
    if (InFirstScorersUnit(scorer) && !(ready_ && ready_->scorer == keys_[scorer])) continue;
    changed = weighed_[scorer] = true;
    const Test how = test(scorer, ItemCost(scorer), !InBaseline(scorer));
    if (how == Test::kInHeldRoom) feared_.Set(scorer, short_calls_[scorer] / paces_[scorer]);
    if (how == Test::kNone) estimated_item_costs_[scorer] = feared_.Of(scorer);
  }
  if (changed) Reprice(pace);
}

void Job::BelieveCaller(const Pace& pace) {
  if (!feared_.any()) return;
  for (const Stage& stage : catalog().depths()[kBaseline].stages) {
    Compute& estimated = estimated_item_costs_[stage.scorer];
    if (feared_.Claimed(stage.scorer) <= estimated) continue;
    estimated = feared_.Claimed(stage.scorer);
    weighed_.set(stage.scorer);
  }
  Reprice(pace);
}

void Job::TryBaseline(Compute room, Bearable bearable, const Pace& pace) {
  if (BaselineLeft() <= room) return;
  // Its gateway has it insist, should that be the only way.
  const auto too_long = [&](const Stage& stage) { return !bearable(ItemCost(stage.scorer), true); };
  if (callers_costs() && std::ranges::any_of(catalog().depths()[kBaseline].stages, too_long)) return;
  for (const Stage& stage : catalog().depths()[kBaseline].stages)
    discounts_[stage.scorer] = room / BaselineLeft();
  Reprice(pace);
}

bool Job::TryNeglected(Time now, Compute room, Bearable bearable, const Pace& pace) {
  bool tries = false;
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    if (!pace.Neglected(now, keys_[scorer]) || InBaseline(scorer) || !bearable(ItemCost(scorer), true))
      continue;
    int cheapest = kBaseline;
    for (DepthSet rest = allowed_ & catalog().Using(scorer); rest != 0; rest &= rest - 1) {
      const int depth = std::countr_zero(rest);
      if (cheapest == kBaseline || CostOf(depth) < CostOf(cheapest)) cheapest = depth;
    }
    const Compute whole = CostOf(cheapest);
    if (cheapest == kBaseline || whole <= room) continue;
    discounts_[scorer] = 0;
    Reprice(pace);
    const Compute others = CostOf(cheapest);
    discounts_[scorer] = others < room ? (room - others) / (whole - others) : 1;
    Reprice(pace);
    tries = true;
  }
  return tries;
}

// Only the depths on the way count, each with a worth that ignores value and grows more slowly than cost.
void Job::FixAt(int depth, v1::Explanation::Stop why) {
  fixed_ = true;
  fixed_depth_ = depth;
  stop_ = why;
  catalog().Costs(unit_costs_.item, costs_);
  DepthSet path = 0;
  for (; depth != kBaseline; depth = catalog().depths()[depth].parent) {
    path |= DepthSet{1} << depth;
    worth_[depth] = {std::sqrt(costs_[depth] / costs_[kBaseline])};
  }
  allowed_ &= path;
}

// A depth that the estimate leaves out has its parent's gain. It is passed on the way, and never answered at.
void Job::DropLeftOut(const wire::Work& work) {
  if (!work.study().partial()) return;
  for (int depth = 1; depth < work.gain_size(); ++depth) {
    if (work.gain(depth) == work.gain(catalog().depths()[depth].parent)) allowed_ &= ~(DepthSet{1} << depth);
  }
  servable_ &= allowed_;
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
  baseline_left_ = has_baseline_ ? Compute{} : CostOf(kBaseline);
  left_ = target_ == best_ ? baseline_left_ : CostOf(target_);
  ready_.reset();
  if (!status_.ok() || (has_baseline_ && target_ == best_)) return;
  if (const std::optional<Progress::Claim> claim = progress_.Next(aim())) {
    const Stage& stage = aim().stages[claim->stage];
    const bool alone = feared_.Alone(stage.scorer);
    if (alone && on_a_lane()) return;
    const Compute item_cost = ItemCost(stage.scorer);
    auto items = static_cast<float>(claim->items.size());
    if (feared_.Of(stage.scorer) > Compute{})
      items = std::clamp(short_calls_[stage.scorer] / item_cost, 1.F, items);
    // A full list's items may cost more than they are metered by, so one goes ahead.
    const bool scouts = !Tried(stage.scorer) && ItemOfFullList(stage.scorer) > item_cost;
    const bool bounded = !timed_[stage.scorer] || unit_costs_.batch_items > 0 ||
                         catalog().scorers()[stage.scorer].max_item_cost_us > 0;
    ready_ = {.scorer = keys_[stage.scorer],
              .items = scouts ? 1 : static_cast<int>(items),
              .item_cost = item_cost,
              .item_bound = bounded ? std::max(item_cost, item_bounds_[stage.scorer]) : item_cost,
              .stage_items = stage.items,
              .later_stages = static_cast<int>(aim().stages.size()) - claim->stage - 1,
              .untried = !Tried(stage.scorer),
              .hoped = unit_costs_.item[stage.scorer] < item_cost,
              .alone = alone || scouts || isolated_[stage.scorer]};
    if (progress_.listwise(stage.scorer)) ready_->AsOneItem(claim->items.size());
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

void Job::Isolate(int scorer) {
  isolated_.set(scorer);
  Refresh();
}

void Job::FailFrom(int item) {
  if (!has_baseline_) status_.Update(absl::InternalError("the ranker failed"));
  for (DepthSet rest = allowed_; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (!progress_.EndsBefore(catalog().depths()[depth], item)) allowed_ &= ~(DepthSet{1} << depth);
  }
  while (target_ != kBaseline && !Has(allowed_, target_)) target_ = catalog().depths()[target_].parent;
  if (worth_[target_] <= worth_[best_]) return Stop(v1::Explanation::FAILURE);
  stop_ = v1::Explanation::FAILURE;
  costed_ = false;
  Refresh();
}

absl::Status Job::Open() {
  const std::optional<Progress::Claim> claim = progress_.Next(aim());
  if (!claim || !claim->opens) return absl::OkStatus();
  const bool overwrites = has_baseline_ && claim->stage < std::ssize(catalog().depths()[kBaseline].stages);
  if (overwrites && !baseline_) status_.Update(ConcludeAt(kBaseline, kept_baseline_));
  absl::Status opened = Contain([&] { ranking_->Open(aim(), claim->stage); });
  if (!has_baseline_) status_.Update(opened);
  if (!opened.ok()) Stop(v1::Explanation::FAILURE);
  return opened;
}

Batch Job::Take(int items) {
  Progress::Claim claim = progress_.Next(aim()).value_or(Progress::Claim{});
  const int scorer = aim().stages[claim.stage].scorer;
  const bool whole = progress_.listwise(scorer);
  if (!whole) claim.items.end = claim.items.begin + items;
  const Compute cost = ready_.value_or(Ready{}).item_cost * static_cast<float>(items);
  last_scorer_ = scorer;
  progress_.Take(aim(), claim);
  if (has_baseline_) progress_.Commit();
  costed_ = false;
  Refresh();
  return {ranking_, claim.stage, claim.items.begin, claim.items.end, FromMillis(cost.amount) + Duration(1),
          scorer,   whole};
}

// A gateway takes what is reported for its caller's unit, and applies that to lists of any length. If few
// items came back, an item's cost is known only to lie between two bounds, and a forecast moves no further
// than to the nearer one.
std::optional<Compute> Job::Interpret(const Batch& batch, const BatchResult& result, const Timing& timing) {
  const auto scored = static_cast<float>(result.scored);
  const bool few = callers_costs() && timing.fewest_items < scored * kNearlyAll;
  const Compute planned = unit_costs_.item[batch.scorer];
  const Compute at_least = timing.items_took / scored;
  const Compute at_most = Compute{Millis(result.took)} / (few ? timing.fewest_items : scored);
  const Compute each = few ? std::max(at_least, std::min(planned, at_most)) : at_least;
  if (feared_.Alone(batch.scorer)) {
    const float pace = paces_[batch.scorer];
    const bool shown = feared_.OnCall(batch.scorer, planned / pace, each / pace, at_most / pace);
    for (int later = 0; batch.scorer == FirstScorer() && later < catalog().scorer_count(); ++later) {
      if (InFirstScorersUnit(later)) feared_.BoundByUnit(later, batch.scorer, at_most / pace);
    }
    // No longer call can follow the end of a list, so it is enough that this one favours the guess.
    const bool borne_out = few && at_most * 2 < feared_.Stated(batch.scorer) * pace &&
                           timing.items_took < planned * timing.fewest_items * 2 + kTimingError;
    if (!shown && !borne_out && !progress_.EndsStage(aim(), batch.stage)) return std::nullopt;
  }
  // Bounds that only fail to refute a forecast are no news, unless it was a guess.
  if (few && each == planned && !Doubted(batch.scorer)) return std::nullopt;
  return few ? each * scored : timing.items_took;
}

void Job::Return(const Batch& batch, const BatchResult& result, const std::optional<Timing>& timing) {
  progress_.Return({batch.begin, batch.end}, result.scored);
  const std::optional<Compute> items_took =
      timing && result.scored > 0 ? Interpret(batch, result, *timing) : std::nullopt;
  spent_.all += result.took;
  if (!has_baseline_) spent_.baseline += result.took;
  lost_a_call_ = lost_a_call_ || result.lost;
  costed_ = false;
  has_baseline_ = has_baseline_ || progress_.Completes(catalog().depths()[kBaseline]);
  for (int depth = target_; depth != kBaseline; depth = catalog().depths()[depth].parent) {
    if (Has(allowed_, depth) && worth_[depth] > worth_[best_] &&
        progress_.Completes(catalog().depths()[depth])) {
      best_ = depth;
    }
  }
  if (worth_[target_] <= worth_[best_]) target_ = best_;
  if (!result.malformed.empty() && !has_baseline_)
    status_.Update(absl::InvalidArgumentError(result.malformed));

  if (result.scored > 0) {
    // A request's first items tell what the rest of them cost better than any estimate does.
    Compute& item_cost = unit_costs_.item[batch.scorer];
    const auto scored = static_cast<float>(result.scored);
    if (items_took) timed_.set(batch.scorer);
    const Compute took = items_took.value_or(Compute{});
    Compute& measured = measured_[batch.scorer];
    measured += std::max(took, kLeastCost);
    item_cost += (took / scored - item_cost) * (took / (measured + kEstimateWeight));
  }
  Refresh();
}

absl::Status Job::ConcludeAt(int depth, std::optional<Ranked>& ranked) const {
  if (depth == kBaseline && kept_baseline_) {
    ranked = kept_baseline_;
    return absl::OkStatus();
  }
  if (absl::Status concluded = Contain([&] { ranked = ranking_->Conclude(catalog().depths()[depth]); });
      !concluded.ok()) {
    return concluded;
  }
  if (absl::Status trimmed = ranked ? Trim(*ranked, answer_items_) : absl::OkStatus(); !trimmed.ok()) {
    ranked.reset();
    return trimmed;
  }
  const size_t bytes = ranked ? ranked->payload.size() + kMostItemBytes * ranked->items.size() : 0;
  if (bytes <= kMaxRankedBytes) return absl::OkStatus();
  ranked.reset();
  return absl::InvalidArgumentError(
      absl::StrCat("the answer would be ", bytes, " bytes, and the limit is ", kMaxRankedBytes));
}

absl::Status Job::Conclude(bool baseline) {
  absl::Status first;
  for (concluded_ = baseline ? kBaseline : best(); concluded_ != kBaseline;) {
    const int parent = catalog().depths()[concluded_].parent;
    if (first.ok() || (Has(servable_, concluded_) && worth_[concluded_] > worth_[parent]))
      first.Update(ConcludeAt(concluded_, deeper_));
    if (deeper_) return first;
    stop_ = v1::Explanation::FAILURE;
    concluded_ = parent;
  }
  if (!baseline_) status_.Update(ConcludeAt(kBaseline, baseline_));
  first.Update(status_);
  return first;
}

int Job::Answer(v1::Answer& answer) {
  if (const std::optional<Ranked>& ranked = deeper_ ? deeper_ : baseline_) {
    answer.mutable_items()->Add(ranked->items.begin(), ranked->items.end());
    answer.mutable_scores()->Add(ranked->scores.begin(), ranked->scores.end());
    if (!ranked->warning.empty()) answer.set_warning(AsCause(ranked->warning));
    if (!ranked->payload.empty()) answer.set_payload(ranked->payload);
    if (ranked->quality) answer.set_quality(*ranked->quality);
  }
  answer.set_depth(catalog().depths()[concluded_].name);
  if (sampled_ || callers_costs()) MeasureCosts(*answer.mutable_measured());
  if (sampled_) MeasureQuality(*answer.mutable_measured());
  if (explanation_) Explain(concluded_, *answer.mutable_explanation() = *explanation_);
  return concluded_;
}

void Job::MeasureCosts(v1::Measured& measured) const {
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    Compute cost;
    if (callers_costs() ? timed_[scorer] : Tried(scorer)) {
      cost = unit_costs_.item[scorer] / paces_[scorer];
    } else if (scorer == last_scorer_ && on_a_lane()) {
      // The call has outlasted its request, so the fear was right.
      cost = feared_.Stated(scorer);
    }
    measured.add_item_cost_us(cost.amount * 1e3F);
  }
}

// A figure that the ranking fails to give is only missing from a sample.
void Job::MeasureQuality(v1::Measured& measured) const {
  std::optional<Ranked> again;
  if (!baseline_) ConcludeAt(kBaseline, again).IgnoreError();
  if (const std::optional<Ranked>& baseline = baseline_ ? baseline_ : again; baseline && baseline->quality)
    measured.set_baseline_quality(*baseline->quality);
  if (!Judged() || concluded_ != best()) return;
  std::optional<Ranked> judged;
  ConcludeAt(best_, judged).IgnoreError();
  if (judged && judged->score) measured.set_verdict(*judged->score);
}

// The steps up to the depth that was reached, and those that would have come next.
void Job::Explain(int reached_depth, v1::Explanation& explanation) const {
  std::array<Compute, kMaxDepths> costs{};
  // A trial's discount is no forecast.
  Progress::Costs forecast = unit_costs_;
  DepthSet untried = 0;
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    if (discounts_[scorer] == 1 || Tried(scorer)) continue;
    forecast.item[scorer] = forecast.item[scorer] / discounts_[scorer];
    forecast.call[scorer] = forecast.call[scorer] / discounts_[scorer];
    forecast.full_call[scorer] = forecast.full_call[scorer] / discounts_[scorer];
    untried |= catalog().Using(scorer);
  }
  catalog().Costs(forecast.item, forecast.call, costs);
  for (int depth = 0; depth < catalog().depth_count(); ++depth) {
    for (const Stage& stage : catalog().depths()[depth].stages)
      costs[depth] += forecast.FullCalls(stage.scorer, stage.items);
  }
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
      shown.set_worth(fixed_ || steered_ ? 0 : step.worth.amount);
      shown.set_cost_ms(step.cost.amount);
      shown.set_bought(bought);
    }
    from = reached;
  }
  // Depths that never fitted were not offered to the knapsack.
  const bool more = !explanation.steps().empty() && !explanation.steps().rbegin()->bought();
  const bool below_pin = stop_ == v1::Explanation::PINNED && reached_depth != fixed_depth_;
  const v1::Explanation::Stop stop = below_pin ? v1::Explanation::DEEPEST : stop_;
  explanation.set_stop(stop == v1::Explanation::DEEPEST ? steered_.value_or(stop) : stop);
  if (!more) return;
  const auto next = std::ranges::find(explanation.steps(), false, &v1::Explanation::Step::bought);
  const bool too_long = stop == v1::Explanation::DEADLINE || stop == v1::Explanation::DEEPEST ||
                        (stop == v1::Explanation::PRICE && !fixed_ &&
                         Has(untried, catalog().FindDepth(next->depth()).value_or(0)));
  if (!too_long) return;
  const bool failing =
      stop == v1::Explanation::DEEPEST &&
      Has(withdrawn_, catalog().FindDepth(explanation.steps().rbegin()->depth()).value_or(0));
  const Compute lacking = Compute{next->cost_ms()} - spare_;
  const bool withheld = lacking > Compute{} && lacking <= withheld_;
  explanation.set_stop(failing    ? v1::Explanation::FAILURE
                       : withheld ? v1::Explanation::BUDGET
                                  : v1::Explanation::DEADLINE);
}

}  // namespace tariff
