#include "tariff/cost/pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

// The least and the most time for which a figure lasts without a call.
constexpr Duration kShortestLapse = FromMillis(400);
constexpr Duration kLapse = std::chrono::seconds(5);
// A figure is dear from so many times the policy's. The policy has no fixed part, and this stands in for one.
constexpr float kDearTimes = 2;
constexpr float kDearCallMs = 5;
constexpr Duration kProbeAfter = std::chrono::seconds(15);
// A factor up to this is within the error of measurement, and stands though it is stale.
constexpr float kSlow = 1.25F;
constexpr float kQuick = CallCost::kQuick;
constexpr float kReturnedMemory = 0.99F;
constexpr float kCompanionsMemory = 0.1F;
// A call has room to take so many times its forecast, so a full list may be more than it is sized by.
constexpr float kRoomTimes = 10;
constexpr float kFullListTimes = kRoomTimes / 2;
// What is left of a bound after each call whose counted items are far below it.
constexpr float kBoundMemory = 0.8F;
constexpr Duration kDearestHalves = std::chrono::minutes(10);
// A forecast under this share of the policy's figure may come of short lists.
constexpr float kSuspiciouslyCheap = 0.5F;
constexpr int kCallsToShowFullLists = 16;
constexpr Duration kSpell = std::chrono::seconds(3);

}  // namespace

void Pace::Adopt(Time now, const Catalog& catalog, std::span<const float> speeds) {
  keys_.clear();
  for (int index = 0; index < catalog.scorer_count(); ++index) {
    const Scorer& scorer = catalog.scorers()[index];
    const auto found = std::ranges::find(known_, scorer.name, &Known::name);
    keys_.push_back(first_key_ + (found - known_.begin()));
    if (found == known_.end())
      known_.push_back({scorer.name, scorer.item_cost_us, 1 / speeds[index], CallCost(now)});
  }
  const float before = At(baseline_).cost.factor();
  for (int index = 0; index < catalog.scorer_count(); ++index) {
    const Scorer& scorer = catalog.scorers()[index];
    Restate(keys_[index], scorer.item_cost_us, 1 / speeds[index]);
    At(keys_[index]).max_item_cost_us = scorer.max_item_cost_us;
  }
  baseline_ = keys_[catalog.depths()[kBaseline].stages.front().scorer];
  for (Known& known : known_) {
    if (known.cost.measured()) known.baseline_then *= At(baseline_).cost.factor() / before;
  }
}

// The work takes as long as before, so a measured factor makes up for a change of the policy's figures.
void Pace::Restate(ScorerKey key, float item_cost_us, float stated) {
  Known& known = At(key);
  const float cost_by = std::exchange(known.item_cost_us, item_cost_us) / item_cost_us;
  const float speed_by = std::exchange(known.stated, stated) / stated;
  known.dearest *= std::min(cost_by, 1.F);
  if (!known.cost.measured() || (cost_by == 1 && speed_by == 1)) return;
  // A value model's costs need not follow the policy's, so a new cost moves the factor only towards 1.
  const float factor = known.cost.factor() * speed_by;
  known.cost.ScaleFactor(std::clamp(factor * cost_by, std::min(factor, 1.F), std::max(factor, 1.F)) /
                         known.cost.factor());
}

void Pace::LowerToTrial(Time now, ScorerKey key, Compute trial, int items, Compute longest) {
  CallCost& cost = At(key).cost;
  const Compute by_policy = ItemByPolicy(key) * static_cast<float>(items);
  const Compute forecast = by_policy * cost.factor();
  const Compute lowered = std::max(trial * static_cast<float>(items), longest / 2);
  if (forecast <= longest || lowered >= forecast * kQuick || (cost.measured() && now - cost.at() <= kLapse))
    return;
  if (calls_cost_ && !cost.measured()) cost.GuessFixed(Fixed(key).amount, {lowered.amount, lowered.amount});
  cost.Assume(now, lowered / by_policy);
  At(key).baseline_then = At(baseline_).cost.factor();
}

void Pace::Age(Time now, Duration longest) {
  aged_at_ = now;
  for (const ScorerKey key : keys_) {
    CallCost& cost = At(key).cost;
    const Duration idle = now - cost.at();
    const bool dear = cost.factor() > kDearTimes || cost.fixed() > kDearCallMs;
    // A host whose baseline seems dear gets no work at all.
    const Duration soon = std::clamp(key == baseline_ ? Duration{} : cost.held(), kShortestLapse, kLapse);
    if (idle > (dear ? soon : kLapse) || (dear && Slowed(key) < 1 / kDearTimes)) cost.MarkStale();
    const Compute one_item = Fixed(key) + ItemByPolicy(key) * cost.factor();
    if (cost.stale() && (key == baseline_ || idle > kLapse) && one_item.amount > Millis(longest)) {
      cost = CallCost(cost.at());
      cost.MarkStale();
    }
  }
}

bool Pace::DueForProbe(Time now, ScorerKey key) const { return now - At(key).cost.at() > kProbeAfter; }

// Short lists lower gateways' estimates too, so only the policy's figure is free of them. If that is too
// high, it costs a request one more call, or thins shared calls of optional work.
Pace::Bounds Pace::BoundsOf(ScorerKey key, Compute estimated) const {
  const Known& known = At(key);
  Bounds bounds;
  bounds.item = {known.max_item_cost_us * 1e-3F * known.stated};
  bounds.declared = known.max_item_cost_us > 0;
  bounds.worst_seen = std::max(known.worst.At(aged_at_), estimated * Of(key) * Slowed(key));
  if (bounds.declared || lists_ == ShortLists::kHarmless) return bounds;
  const Compute by_policy = ItemByPolicy(key);
  const Compute seen = estimated * static_cast<float>(known.dearest) / kFullListTimes;
  bounds.item = std::max(std::min(by_policy, known.counted_bound), seen);
  if (lists_ == ShortLists::kLikeDrops && known.full_calls_wanted == 0) return bounds;
  const Compute full = std::max(estimated * known.stated, by_policy);
  const bool suspect = estimated * Of(key) < full * kSuspiciouslyCheap;
  // While a scorer's usual drops are being learned, its pace is too high.
  if (lists_ == ShortLists::kUnseen) bounds.of_dearest_list = seen;
  bounds.of_full_list = std::max(seen, suspect ? full : Compute{});
  if (suspect) bounds.worst_of_full_list = std::min(full, known.counted_bound / kFullListTimes) * kRoomTimes;
  return bounds;
}

// Until a scorer has run, the baseline's is the best guess.
Compute Pace::Fixed(ScorerKey key) const { return {At(Unmeasured(key) ? baseline_ : key).cost.fixed()}; }

float Pace::PlannedFactor(ScorerKey key) const {
  const CallCost& cost = At(key).cost;
  return cost.stale() && cost.factor() > kSlow ? 1 : cost.factor();
}

// Calls that wait to fill are made by the clock, so one more request adds only 1 / n^2 of one that n share.
// But a scorer that few use would then stay dear and unused. So the second n is halfway, on a logarithmic
// scale, from 1 to what baselines reach. Their own share is for admission, and stays whole.
Compute Pace::PlannedShareOfFixed(ScorerKey key) const {
  const Compute share = PlannedFullCall(key) / (1 + At(key).companions);
  return key == baseline_ ? share : share / std::sqrt(1 + At(baseline_).companions);
}

Compute Pace::PlannedFullCall(ScorerKey key) const {
  const CallCost& cost = At(key).cost;
  return cost.stale() ? Compute{std::min({Fixed(key).amount, cost.quickest(), kDearCallMs})} : Fixed(key);
}

// Items that do not come back were scored and dropped, or lay beyond the end of a short list. So the work is
// known only to lie between what the scorer's usual drops explain, and all that was asked.
std::optional<Compute> Pace::Scored(ScorerKey key, const Observation& call) {
  float& most_returned = At(key).most_returned;
  most_returned = std::max({most_returned * kReturnedMemory, call.returned / call.asked, 1e-6F});
  int& wanted = At(key).full_calls_wanted;
  if (call.returned >= call.asked * kQuick) wanted = std::max(wanted - 1, 0);
  if (lists_ == ShortLists::kLikeDrops && most_returned < kQuick) wanted = kCallsToShowFullLists;
  const Compute least{FewestScored(key, call.asked.amount, call.returned.amount)};
  const Compute implied = (Compute{Millis(call.took)} - Fixed(key)) / Of(key);
  if (least >= call.asked * kQuick || implied >= call.asked) return call.asked;
  if (least == Compute{}) return std::nullopt;
  if (implied <= least) return least;
  // A ranker that returns only its best never shows more. Its wide calls alone tell items from the fixed
  // part.
  return most_returned < kQuick ? std::optional(call.asked) : std::nullopt;
}

// All the items' time is put down to those that were counted, so short lists lower nothing.
void Pace::BoundByCount(ScorerKey key, const Observation& call) {
  Compute& bound = At(key).counted_bound;
  if (call.counted == 0) {
    bound = {std::numeric_limits<float>::infinity()};
    return;
  }
  const Compute each = call.asked * Of(key) / static_cast<float>(call.counted);
  bound = std::max(each * kFullListTimes, std::min(bound, ItemByPolicy(key)) * kBoundMemory);
}

std::optional<Pace::Observation> Pace::AsCold(ScorerKey key, Observation call) {
  WarmCost& cost = At(key).warm;
  if (call.warm == Compute{} && !cost.ever_warm()) return call;
  const float warm = call.warm / call.asked;
  if (const float work = FewestScored(key, call.asked.amount, call.returned.amount);
      work > 0 && !Unmeasured(key))
    cost.Observe({work, warm, Millis(call.took)}, Of(key),
                 calls_cost_ ? std::optional<double>(Fixed(key).amount) : std::nullopt);
  // A ranker that is always warm has no other pace.
  if (warm > 0 && !cost.measured() && !Unmeasured(key)) return std::nullopt;
  const float left = std::lerp(1.F, cost.share(), warm);
  call.asked = call.asked * left;
  call.returned = call.returned * left;
  return call;
}

bool Pace::Observe(Time now, ScorerKey key, const Observation& call) {
  if (call.took <= Duration::zero() || call.asked <= Compute{}) return false;
  const std::optional<Observation> cold = AsCold(key, call);
  const std::optional<Compute> scored = cold ? Scored(key, *cold) : std::nullopt;
  if (!scored) return false;
  Known& known = At(key);
  known.companions += (static_cast<float>(call.requests - 1) - known.companions) * kCompanionsMemory;
  const bool by_prior = PlannedOf(key) < Of(key) || PlannedFullCall(key) < Fixed(key);
  CallCost::Call seen{
      .work = scored->amount * known.stated, .took = Millis(call.took), .repeat = call.repeat};
  // A probe's call may overturn even the policy's figure.
  seen.planned = (DueForProbe(now, key) ? 0 : seen.work * PlannedFactor(key)) + PlannedFullCall(key).amount;
  // An excess within the error of timing, divided among a few cheap items, would make them seem very dear.
  seen.fuller = call.suspect && seen.took > (*scored * Of(key) + Fixed(key)).amount + CallCost::kShortCallMs;
  if (calls_cost_ && Unmeasured(key)) known.cost.GuessFixed(Fixed(key).amount, seen);
  const Duration idle = std::min(now - known.cost.at(), kDearestHalves);
  known.dearest *= std::exp2(-Seconds(idle) / Seconds(kDearestHalves));
  known.cost.Observe(now, seen);
  known.baseline_then = At(baseline_).cost.factor();
  if (known.cost.held() >= kSpell) known.dearest = std::max<double>(known.dearest, Of(key));
  BoundByCount(key, call);
  return by_prior;
}

}  // namespace tariff
