#include "tariff/host/job.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "tariff/economy/forced_depth.h"
#include "tariff/mesh/requests.h"

namespace tariff {
namespace {

constexpr float kJudgeBid = 100;

// Why a depth was fixed. A matcher also fixes the baseline for a request that has little time left.
v1::Explanation::Stop WhyFixed(const Pipeline& pipeline, const frame::Work& work, int depth) {
  const bool pinned = pipeline.pinned_depth() == depth;
  if (pinned || depth != kBaseline) return v1::Explanation::PINNED;
  return work.entry.baseline_only ? v1::Explanation::PRICE : v1::Explanation::DEADLINE;
}

v1::Explanation::Stop StopFor(Ledger::Step::Fate fate) {
  using enum Ledger::Step::Fate;
  if (fate == kKept) return v1::Explanation::DEEPEST;
  return fate == kBelowPrice ? v1::Explanation::PRICE : v1::Explanation::DEADLINE;
}

absl::Status ErrorOf(const BatchResult& result) {
  if (result.busy) return absl::ResourceExhaustedError("the ranker is busy");
  return result.malformed.empty() ? absl::InternalError("the ranker failed")
                                  : absl::InvalidArgumentError(result.malformed);
}

bool HandsOff(const frame::Work& work) {
  return work.terms.handoff || (work.tail && work.tail->has_resume());
}

const Catalog& CatalogOf(const Pipeline& pipeline, const frame::Work& work) {
  return HandsOff(work) ? pipeline.with_heads() : pipeline.catalog();
}

int ShortestStage(const Catalog& catalog, int scorer) {
  int items = INT32_MAX;
  for (const Depth& depth : catalog.depths()) {
    for (const Stage& stage : depth.stages)
      items = stage.scorer == scorer ? std::min(items, stage.items) : items;
  }
  return items;
}

template <class T>
struct PoolAllocator {
  using value_type = T;

  PoolAllocator() = default;
  template <class Other>
  explicit PoolAllocator(PoolAllocator<Other> /*other*/) {}
  // NOLINTBEGIN(readability-identifier-naming): the standard's names
  T* allocate(size_t count) { return static_cast<T*>(Pooled::operator new(count * sizeof(T))); }
  void deallocate(T* block, size_t count) { Pooled::operator delete(block, count * sizeof(T)); }
  // NOLINTEND(readability-identifier-naming)
  bool operator==(const PoolAllocator&) const = default;
};

// A ranking that keeps its catalog alive.
std::shared_ptr<Ranking> Own(SnapshotPtr snapshot, std::unique_ptr<Ranking> ranking) {
  auto drop = [kept = std::move(snapshot)](Ranking* done) { delete done; };
  return {ranking.release(), std::move(drop), PoolAllocator<Ranking>()};
}

}  // namespace

Job::Job(Origin origin, Time due, SnapshotPtr snapshot, const Pipeline& pipeline,
         std::unique_ptr<Ranking> ranking, const frame::Work& work, DepthSet allowed, const Pace& pace)
    : due_(due),
      steps_(CatalogOf(pipeline, work).depth_count()),
      catalog_(&CatalogOf(pipeline, work)),
      allowed_(allowed),
      is_copy_(work.attempt.retry),
      hold_after_(work.terms.hold_after),
      origin_(origin),
      snapshot_(snapshot.get()),
      pipeline_(pipeline),
      servable_(allowed),
      kind_(KindOf(work)),
      casualties_(work.attempt.casualties),
      answer_items_(work.request.answer_items),
      spend_(work.entry.tenant),
      costs_(pipeline, work, pace) {
  for (int scorer = 0, count = catalog().scorer_count(); scorer < count; ++scorer) {
    if (!ranking->Listwise(scorer)) continue;
    progress_.SetListwise(scorer);
    any_listwise_ = true;
  }
  ranking_ = Own(std::move(snapshot), std::move(ranking));
  // It may be what shared calls were lost to, or be sent on beside that request. Only its last try runs
  // alone, since one fault gives a casualty to more requests than a host has calls for.
  if (casualties_ >= kMostCasualties - 1) {
    for (const Stage& stage : catalog().depths()[kBaseline].stages) isolated_ |= ScorerSet{1} << stage.scorer;
  }
  Refresh();
  steps_.SetWorths(work.bid.value, work.bid.gain);
  if (work.request.explain) reasons_ = std::make_unique<Reasons>();
  const frame::Terms& terms = work.terms;
  if (work.bid.study || pipeline.staged() || terms.fixed_depth || !terms.later_worth.empty())
    ReadRareTerms(work);
  if (HandsOff(work)) BeginLeg(work);
  if (catalog().one_call()) BeginAsOneCall();
}

Job::~Job() = default;

void Job::ReadRareTerms(const frame::Work& work) {
  const wire::Study& study = *work.bid.study;
  const std::vector<float>& later_worth = work.terms.later_worth;
  sampled_ = study.measure();
  KeepToArm(study.candidate());
  for (int depth = 1; depth < std::min<ptrdiff_t>(std::ssize(later_worth), catalog().depth_count());
       ++depth) {
    if (const Worth later{later_worth[depth]}; later > Worth{} && std::isfinite(later.amount))
      steps_.set_worth(depth, worth(depth) + later);
  }
  const std::optional<uint32_t> fixed = work.terms.fixed_depth;
  const int depth = static_cast<int>(fixed.value_or(kBaseline));
  if (fixed && *fixed < steps_.worths().size()) FixAt(depth, WhyFixed(pipeline_, work, depth));
  if (study.judge() && !fixed) AddJudge(work);
  // Only a pin overrides a caller's estimate.
  if (!fixed_ || AssignedDepth(pipeline_, work.bid) == depth) DropLeftOut(work);
  if (fixed_ || !reasons_) return;
  if (study.holdout()) reasons_->steered = v1::Explanation::HOLDOUT;
  if (study.has_explored_depth()) reasons_->steered = v1::Explanation::EXPLORED;
}

void Job::TakeWaste(absl::FunctionRef<void(Probes::Figure, Duration)> charge) {
  if (!closed_ || !costs_.probes()) return;
  const DepthSet targets = std::exchange(targets_, 0);
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    const DepthSet depths = catalog().Using(scorer);
    if (!costs_.Refuted(scorer) || (has_baseline_ && Has(depths, best_))) continue;
    Duration waste = costs_.TakeSpent(scorer);
    // A plan that never began has still kept the request from its other depths.
    if (has_baseline_ && costs_.Discounted(scorer) && !costs_.Tried(scorer) && (targets & depths) != 0)
      waste = std::max(waste, due_ - arrived_);
    if (waste > Duration::zero()) charge(costs_.DebtorOf(scorer), waste);
  }
}

void Job::Withdraw(DepthSet depths) {
  if (depths == 0) return;
  if (reasons_) reasons_->withdrawn = allowed_ & depths;
  if (fixed_ && (allowed_ & depths) != 0) NoteStop(v1::Explanation::FAILURE);
  Forgo(depths);
}

bool Job::CanRisk(DepthSet depths) const {
  if (one_call()) return false;
  int fallback = kBaseline;
  for (DepthSet rest = allowed_ & ~depths; rest != 0; rest &= rest - 1) {
    if (worth(std::countr_zero(rest)) > worth(fallback)) fallback = std::countr_zero(rest);
  }
  for (DepthSet rest = allowed_ & depths; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (worth(depth) > worth(fallback) &&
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
  // Lanes that share calls plan them by stages, and cannot skip a baseline.
  if (one_call()) Stop(v1::Explanation::PLACEMENT);
  costs_.LimitCalls(batch_items, pace);
  Reprice(pace);
}

void Job::Reprice(const Pace& pace) {
  costs_.Reprice(pace);
  steps_.Invalidate();
  Refresh();
}

void Job::UseTrials(Time now, Compute longest, Pace& pace) {
  bool any = false;
  for (int offset = 0; offset < catalog().scorer_count(); ++offset) {
    // The others' paces are relative to the first scorer's.
    const int scorer = (costs_.first_scorer() + offset) % catalog().scorer_count();
    const float item_us = progress_.listwise(scorer) ? ranking_->TrialItemUs(scorer) : 0;
    if (!(item_us > 0 && std::isfinite(item_us)) || catalog().Using(scorer) == 0) continue;
    const int items = ShortestStage(catalog(), scorer);
    const auto listed = static_cast<float>(std::clamp(ranking_->Length().value_or(items), 1, items));
    const Compute item{item_us * 1e-3F * listed / static_cast<float>(items)};
    pace.LowerToTrial(now, costs_.key(scorer), item, items, longest);
    costs_.SetTrial(scorer, item);
    any = true;
  }
  if (any) Reprice(pace);
}

Compute Job::CostOf(int depth) const {
  return progress_.Remaining(catalog().depths()[depth], costs_.plan()).value_or(Compute{});
}

void Job::Trust(int scorer, bool timed) {
  costs_.Trust(scorer, timed);
  Refresh();
}

void Job::Forgo(DepthSet depths) {
  if (call_ == OneCall::kDeep) return;
  // The judge's depth is none of the servable ones.
  allowed_ &= (servable_ | (leg_ ? leg_->sold : 0)) & ~depths;
  steps_.Invalidate();
}

void Job::MeterStatements(const Pace& pace, RequestCosts::FindRoom find_room) {
  const bool past_first = has_baseline_ || (ready_ && ready_->later_stages + 1 < std::ssize(aim().stages));
  if (!closed_ && costs_.MeterStatements(allowed_, past_first, find_room)) Reprice(pace);
}

void Job::PlanBaselineAt(Compute room, const Pace& pace) {
  if (BaselineLeft() <= room) return;
  for (const Stage& stage : catalog().depths()[kBaseline].stages)
    costs_.Discount(stage.scorer, room / BaselineLeft());
  Reprice(pace);
}

void Job::PlanScorerAt(int scorer, Compute room, const Pace& pace) {
  int cheapest = kBaseline;
  for (DepthSet rest = allowed_ & catalog().Using(scorer); rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (cheapest == kBaseline || CostOf(depth) < CostOf(cheapest)) cheapest = depth;
  }
  const Compute whole = CostOf(cheapest);
  if (cheapest == kBaseline || whole <= room) return;
  UnitCosts without = costs_.plan();
  without.item[scorer] = without.call[scorer] = without.full_call[scorer] = {};
  const Compute others = progress_.Remaining(catalog().depths()[cheapest], without).value_or(room);
  if (others >= room) return;
  costs_.Discount(scorer, (room - others) / (whole - others));
  Reprice(pace);
}

// Only the depths on the way count, each with a worth that ignores value and grows more slowly than cost.
void Job::FixAt(int depth, v1::Explanation::Stop why) {
  fixed_ = true;
  if (reasons_) reasons_->fixed_depth = depth;
  // No solution can take a job past a fixed baseline, so its first answer is final without waiting for one.
  aimed_ = depth == kBaseline;
  NoteStop(why);
  std::array<Compute, kMaxDepths> costs{};
  catalog().Costs(costs_.plan().item, costs);
  DepthSet path = 0;
  for (; depth != kBaseline; depth = catalog().depths()[depth].parent) {
    path |= DepthSet{1} << depth;
    steps_.set_worth(depth, {std::sqrt(costs[depth] / costs[kBaseline])});
  }
  allowed_ &= path;
}

// The other side's depths may lie on its way, but it never answers at one.
void Job::KeepToArm(bool candidate) {
  candidate_ = candidate;
  allowed_ &= pipeline_.SeenBy(candidate).enabled() | ~pipeline_.catalog().enabled();
  servable_ &= allowed_;
}

// A depth that the estimate leaves out has its parent's gain. It is passed on the way, and never answered at.
void Job::DropLeftOut(const frame::Work& work) {
  if (!work.bid.study->partial()) return;
  for (int depth = 1; depth < std::ssize(work.bid.gain); ++depth) {
    if (work.bid.gain[depth] == work.bid.gain[pipeline_.catalog().depths()[depth].parent])
      allowed_ &= ~(DepthSet{1} << depth);
  }
  servable_ &= allowed_;
}

void Job::AddJudge(const frame::Work& work) {
  const wire::Policy::Learning& settings = pipeline_.learning();
  const std::optional<int> judge = catalog().FindScorer(settings.judge());
  if (!judge || (catalog().Using(*judge) & allowed_) == 0 ||
      work.bid.study->explored_depth() >= steps_.worths().size())
    return;
  const auto depth = static_cast<int>(work.bid.study->explored_depth());
  if (!Has(allowed_, depth)) return;
  const int items =
      std::min(static_cast<int>(settings.judge_items()), catalog().depths()[depth].stages.back().items);
  with_judge_ = std::make_unique<Catalog>(catalog().Extended(depth, {*judge, items}));
  catalog_ = with_judge_.get();
  allowed_ |= DepthSet{1} << steps_.worths().size();
  // The gateway has bounded this work, so no price is to stop it.
  const Worth paid =
      Price{kJudgeBid * work.terms.price.amount} * (costs_.plan().item[*judge] * static_cast<float>(items));
  steps_.AddDepth(worth(depth) * 2 + std::max(paid, Worth{1e-20F}));
}

void Job::Refresh() {
  const Compute baseline_was = std::exchange(baseline_left_, has_baseline_ ? Compute{} : CostOf(kBaseline));
  const Compute was = std::exchange(left_, target_ == best_ ? baseline_left_ : CostOf(target_));
  if (Tally* tally = listing_.tally) {
    tally->baseline_left += double{baseline_left_.amount} - baseline_was.amount;
    tally->left += double{left_.amount} - was.amount;
  }
  NoteChange();
  ready_.reset();
  if (!status_.ok() || (has_baseline_ && target_ == best_)) return;
  const Depth& depth = aim();
  if (const std::optional<Progress::Claim> claim = NextClaim(depth)) {
    claim_ = *claim;
    ready_ = ReadyFor(depth, *claim, NextIsOptional());
  }
}

inline std::optional<Progress::Claim> Job::NextClaim(const Depth& depth) const {
  const std::optional<Progress::Claim> claim = progress_.Next(depth);
  return claim && on_a_lane() && costs_.Awaited(depth.stages[claim->stage].scorer) ? std::nullopt : claim;
}

inline Job::Ready Job::ReadyFor(const Depth& depth, const Progress::Claim& claim, bool optional) const {
  const Stage& stage = depth.stages[claim.stage];
  const RequestCosts::Sizing sizing = costs_.SizingOf(stage.scorer, optional);
  Ready ready{.scorer = costs_.key(stage.scorer),
              .items = static_cast<int>(std::min(static_cast<float>(claim.items.size()), sizing.most_items)),
              .item_cost = sizing.item,
              .item_bound = sizing.bound,
              .item_worst = sizing.worst,
              .stage_items = stage.items,
              .later_stages = static_cast<int>(depth.stages.size()) - claim.stage - 1,
              .untried = !costs_.Tried(stage.scorer),
              .optimistic = costs_.plan().item[stage.scorer] < sizing.item,
              .alone = sizing.alone || Has(isolated_, stage.scorer)};
  if (progress_.listwise(stage.scorer)) ready.AsOneItem(claim.items.size());
  const Stage& first = catalog().depths()[target_].stages.front();
  if (claim.stage == 0 && !ready.alone && first.scorer == stage.scorer &&
      (optional || ready.later_stages == 0))
    ready.onward_items = std::max(first.items - claim.items.end, 0);
  return ready;
}

std::optional<Job::Ready> Job::Onward() const {
  const Depth& target = catalog().depths()[target_];
  if (!status_.ok() || target_ == best_ || (!has_baseline_ && (aim().stages.size() > 1 || ready_)))
    return std::nullopt;
  const std::optional<Progress::Claim> claim = NextClaim(target);
  if (!claim) return std::nullopt;
  const Ready ready = ReadyFor(target, *claim, true);
  return ready.alone ? std::nullopt : std::optional(ready);
}

void Job::BuildSteps(Steps::Limits limits) {
  Progress::DepthCosts remaining;
  progress_.RemainingOfAll(catalog(), costs_.plan(), remaining);
  steps_.Build(remaining, baseline_left_, allowed_, best_, limits);
}

bool Job::Reaim(int planned, Ledger::Step::Fate next) {
  if (target_ != planned) Refresh();
  if (reasons_ && !fixed_) {
    v1::Explanation::Stop& stop = reasons_->stop;
    // A step that was turned down drops out of reach as the work goes on, and is still why the job stops.
    const bool news = StopFor(next) != v1::Explanation::DEEPEST || worth(target_) > worth(planned);
    if (news && stop != v1::Explanation::FAILURE && stop != v1::Explanation::BUSY) stop = StopFor(next);
  }
  return worth(target_) < worth(planned);
}

void Job::Stop(v1::Explanation::Stop stop) {
  aimed_ = true;
  allowed_ = 0;
  steps_.Invalidate();
  target_ = best_;
  NoteStop(stop);
  Refresh();
}

void Job::AimLower() {
  Forgo(DepthSet{1} << target_);
  while (target_ != kBaseline && !(Has(allowed_, target_) && worth(target_) > worth(best_)))
    target_ = catalog().depths()[target_].parent;
  if (target_ == kBaseline) target_ = best_;
  NoteStop(v1::Explanation::BUDGET);
  Refresh();
}

void Job::Isolate(int scorer) {
  isolated_ |= ScorerSet{1} << scorer;
  Refresh();
}

void Job::FailFrom(int item, const BatchResult& result) {
  if (call_ == OneCall::kDeep) return FailDeepCall(result, ErrorOf(result));
  // The fault may lie past the baseline, which is therefore tried again alone.
  if (joined_ && !has_baseline_) return Stop(result.busy ? v1::Explanation::BUSY : v1::Explanation::FAILURE);
  // Optional items may have gone along with the baseline's last, and be back before its others.
  const std::vector<Stage>& baseline = catalog().depths()[kBaseline].stages;
  if (!has_baseline_ && (baseline.size() > 1 || item < baseline.front().items))
    status_.Update(ErrorOf(result));
  for (DepthSet rest = allowed_; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if (!progress_.EndsBefore(catalog().depths()[depth], item)) allowed_ &= ~(DepthSet{1} << depth);
  }
  while (target_ != kBaseline && !Has(allowed_, target_)) target_ = catalog().depths()[target_].parent;
  const v1::Explanation::Stop stop = result.busy ? v1::Explanation::BUSY : v1::Explanation::FAILURE;
  if (worth(target_) <= worth(best_)) return Stop(stop);
  NoteStop(stop);
  steps_.Invalidate();
  Refresh();
}

absl::Status Job::Open() {
  if (!ready_ || !claim_.opens) return absl::OkStatus();
  const bool overwrites = has_baseline_ && claim_.stage < std::ssize(catalog().depths()[kBaseline].stages);
  if (overwrites && !baseline_) status_.Update(ConcludeAt(kBaseline, kept_baseline_));
  absl::Status opened = OpenStage(claim_.stage);
  if (!has_baseline_) status_.Update(opened);
  if (!opened.ok()) Stop(v1::Explanation::FAILURE);
  return opened;
}

Batch Job::Take(int items, bool optional) {
  if (call_ == OneCall::kOpen) CommitToOneCall();
  const Depth& depth = catalog().depths()[optional ? target_ : kBaseline];
  const bool is_ready = ready_ && optional == has_baseline_;
  Progress::Claim claim = is_ready ? claim_ : progress_.Next(depth).value_or(Progress::Claim{});
  const bool whole = progress_.listwise(depth.stages[claim.stage].scorer);
  const int end = claim.items.begin + items;
  if (!whole && end < ranking_->Length().value_or(claim.items.end)) claim.items.end = end;
  const Compute item = is_ready ? ready_->item_cost : Onward().value_or(Ready{}).item_cost;
  joined_ = false;
  return Hand(depth, claim, item * static_cast<float>(items), optional ? due_ : baseline_due());
}

Batch Job::Hand(const Depth& depth, const Progress::Claim& claim, Compute cost, Time due) {
  const int scorer = depth.stages[claim.stage].scorer;
  costs_.OnTake(scorer, claim.items.size());
  ++calls_;
  progress_.Take(depth, claim);
  if (has_baseline_ || joined_) progress_.Commit();
  steps_.Invalidate();
  Refresh();
  return {ranking_,
          claim.stage,
          claim.items.begin,
          claim.items.end,
          FromMillis(cost.amount) + Duration(1),
          scorer,
          progress_.listwise(scorer),
          due};
}

void Job::NoteWarmth(int scorer, const Pace& pace) {
  if (!notes_warmth_ || costs_.Tried(scorer)) return;
  if (costs_.SetWarm(scorer, ranking_->WasWarm(scorer))) costs_.Reprice(pace);
}

bool Job::Return(const Batch& batch, const BatchResult& result,
                 const std::optional<RequestCosts::Timing>& timing) {
  progress_.Return({batch.begin, batch.end}, result.scored);
  const bool borne_out = costs_.OnCall({.scorer = batch.scorer,
                                        .items = result.scored,
                                        .took = result.took,
                                        .timing = timing,
                                        .last = progress_.EndsStage(aim(), batch.stage)});
  spend_.Add(result.took, has_baseline_ ? result.took : JoinedPart(result));
  lost_a_call_ = lost_a_call_ || result.lost;
  calls_ -= result.unsent ? 1 : 0;
  steps_.Invalidate();
  has_baseline_ = has_baseline_ || progress_.Completes(catalog().depths()[kBaseline]);
  for (int depth = target_; depth != kBaseline; depth = catalog().depths()[depth].parent) {
    if (!Has(allowed_ & ~completed_, depth) || !progress_.Completes(catalog().depths()[depth])) continue;
    completed_ |= DepthSet{1} << depth;
    if (worth(depth) > worth(best_)) best_ = depth;
  }
  if (worth(target_) <= worth(best_)) target_ = best_;
  Refresh();
  // A lane may hand a call back unmade.
  if (best_ == kBaseline && !result.failed && call_ == OneCall::kDeep) FallBack();
  return borne_out;
}

}  // namespace tariff
