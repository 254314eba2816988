#include "tariff/cost/pace.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace tariff {
namespace {

// Variances of the logarithm: of one request's cost, of a second's drift, and of a factor long unseen.
constexpr float kRequestNoise = 0.015F;
constexpr float kDriftPerSecond = 1e-4F;
constexpr float kUnknown = 0.05F;
// The mean of the latest errors, in deviations, from which they are taken for a jump.
constexpr float kJump = 1.4F;
// A call this short is half measurement error.
constexpr float kShortCallMs = 0.3F;
// A figure is stale once nothing has confirmed it for this long. A host that seems far slower than its
// class gets no work at all, so that turns stale sooner.
constexpr Duration kLapse = std::chrono::seconds(5);
constexpr Duration kSlowHostLapse = FromMillis(400);
constexpr float kDearCallMs = 5;
// A scorer's first calls may have stalled. If fewer than this have found it slow, that turns stale as soon,
// and twice as late with each further call.
constexpr int kFewCalls = 4;
constexpr Duration kProbeAfter = std::chrono::seconds(15);
// A factor up to this is within the error of measurement, and stands though it is stale.
constexpr float kSlow = 1.25F;
// A call that takes under this share of its forecast overturns a stale figure.
constexpr float kQuick = 0.75F;
// A new baseline's scorer is measured against the old one for this many calls, before it stands for the host.
constexpr int kCallsToRebase = 16;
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
// A spell has at least this long, and this many calls.
constexpr Duration kSpell = std::chrono::seconds(3);
constexpr int kCallsASpell = 16;

float Square(float number) { return number * number; }

}  // namespace

void Pace::Tracker::GuessFixed(float fixed, float work, float took) {
  fixed_ = fixed;
  fixed_variance_ = Square(std::max(took - work - fixed, took / 4));
}

void Pace::Tracker::Scale(float by) {
  ScaleFactor(by);
  ScaleFixed(by);
}

void Pace::Tracker::ScaleFixed(float by) {
  fixed_ *= by;
  fixed_variance_ *= Square(by);
  covariance_ *= by;
}

void Pace::Tracker::Jump(float by, float expected, float noise) {
  const bool has_fixed = fixed_variance_ > 0;
  Scale(by);
  factor_variance_ = has_fixed ? kUnknown : kUnknown * noise / (kUnknown + noise);
  if (has_fixed) fixed_variance_ = kUnknown * Square(expected);
  covariance_ = surprise_ = 0;
}

float Pace::Tracker::Observe(Time now, float work, float took, float noise, float planned, bool suspect) {
  const float believed = std::max(took, planned);
  if (const float forecast = factor_ * work + fixed_; stale_ && believed < kQuick * forecast)
    Jump(believed / forecast, believed, noise);
  fresh_ = stale_ = false;
  calls_ = std::min(calls_ + 1, kFewCalls);

  const float drift =
      std::min(kDriftPerSecond * static_cast<float>(Seconds(now - at_)), kUnknown - factor_variance_);
  const float expected = factor_ * work + fixed_;
  const bool has_fixed = fixed_variance_ > 0;
  factor_variance_ += drift;
  if (has_fixed) fixed_variance_ += drift * Square(expected);
  at_ = now;

  // The error is relative. These are its slopes, the second along the chord, since a first guess is far off.
  const float error = std::log(took / expected);
  const float by_factor = factor_ * work / expected;
  const float by_fixed = std::abs(error) > 1e-2F ? error / (took - expected) : 1 / expected;
  const float to_factor = factor_variance_ * by_factor + covariance_ * by_fixed;
  const float to_fixed = covariance_ * by_factor + fixed_variance_ * by_fixed;
  const float variance = noise + std::max(0.F, to_factor * by_factor + to_fixed * by_fixed);

  // One wild call, such as a caller's wrong estimate, moves little. Several in one direction are a jump.
  const float sigma = std::sqrt(variance);
  const float bounded = std::clamp(error, -3 * sigma, 3 * sigma);
  surprise_ = 0.75F * surprise_ + 0.25F * bounded / sigma;
  const float before = factor_;
  const bool fuller = suspect && surprise_ > kJump && error > 0;
  if (fuller) {
    factor_ = (took - fixed_) / work;
    Jump(1, took, noise);
  } else if (std::abs(surprise_) > kJump) {
    const float jump = std::exp(std::clamp(error, -2.F, 2.F) * kUnknown / (kUnknown + noise));
    Jump(jump, expected * jump, noise);
  } else {
    factor_ *= std::exp(to_factor * bounded / variance);
    fixed_ = std::max(0.F, fixed_ + to_fixed * bounded / variance);
    factor_variance_ -= to_factor * to_factor / variance;
    covariance_ -= to_factor * to_fixed / variance;
    if (has_fixed) fixed_variance_ = std::max(fixed_variance_ - to_fixed * to_fixed / variance, 1e-12F);
  }
  factor_ = std::clamp(factor_, 1e-4F, 1e4F);
  return fuller ? factor_ / before : 1;
}

void Pace::Dearest::Observe(Time now, float latest) {
  if (calls++ == 0) std::tie(since, lowest) = std::pair(now, latest);
  lowest = std::min(lowest, latest);
  if (calls < kCallsASpell || now - since < kSpell) return;
  const double halvings = Seconds(now - since) / Seconds(kDearestHalves);
  pace = std::max(pace * static_cast<float>(std::exp2(-halvings)), lowest);
  calls = 0;
}

void Pace::Adopt(Time now, const Catalog& catalog, std::span<const float> speeds) {
  ++revision_;
  keys_.clear();
  for (int index = 0; index < catalog.scorer_count(); ++index) {
    const Scorer& scorer = catalog.scorers()[index];
    const auto found = std::ranges::find(known_, scorer.name, &Known::name);
    keys_.push_back(first_key_ + (found - known_.begin()));
    if (found == known_.end())
      known_.push_back({scorer.name, scorer.item_cost_us, 1 / speeds[index], Tracker(now)});
  }
  const ScorerKey baseline = keys_[catalog.depths()[kBaseline].stages.front().scorer];
  if (std::exchange(next_baseline_, baseline) != baseline) next_baselines_calls_ = 0;
  if (host_.fresh() && At(baseline).tracker.fresh()) baseline_ = baseline;
  for (int index = 0; index < catalog.scorer_count(); ++index) {
    const Scorer& scorer = catalog.scorers()[index];
    Restate(keys_[index], scorer.item_cost_us, 1 / speeds[index]);
    At(keys_[index]).max_item_cost_us = scorer.max_item_cost_us;
  }
}

// No scorer's figure changes.
void Pace::Rebase() {
  Tracker& next = At(next_baseline_).tracker;
  const float by = next.factor();
  const float before = host_.factor();
  Tracker former = std::exchange(host_, std::exchange(next, Tracker()));
  host_.Scale(before);
  former.Scale(1 / before);
  At(std::exchange(baseline_, next_baseline_)).tracker = former;
  for (Known& known : known_) {
    if (!known.tracker.fresh()) known.tracker.Scale(1 / by);
  }
}

// The work takes as long as before, so a measured factor makes up for a change of the policy's figures.
void Pace::Restate(ScorerKey key, float item_cost_us, float stated) {
  Known& known = At(key);
  const float cost_by = std::exchange(known.item_cost_us, item_cost_us) / item_cost_us;
  const float speed_by = std::exchange(known.stated, stated) / stated;
  known.dearest.pace *= std::min(cost_by, 1.F);
  known.dearest.lowest *= std::min(cost_by, 1.F);
  const Tracker& tracker = key == baseline_ ? host_ : known.tracker;
  if (tracker.fresh() || (cost_by == 1 && speed_by == 1)) return;
  // A value model's costs need not follow the policy's, so a new cost moves the factor only towards 1.
  const float factor = Factor(key) * speed_by;
  const float by = std::clamp(factor * cost_by, std::min(factor, 1.F), std::max(factor, 1.F)) / Factor(key);
  ScaleAlone(key, by);
}

void Pace::LowerToTrial(Time now, ScorerKey key, Compute trial, int items, Compute longest) {
  Tracker& tracker = key == baseline_ ? host_ : At(key).tracker;
  const Compute by_policy = ItemByPolicy(key) * static_cast<float>(items);
  const Compute forecast = by_policy * (Of(key) / At(key).stated);
  const Compute lowered = std::max(trial * static_cast<float>(items), longest / 2);
  if (forecast <= longest || lowered >= forecast * kQuick ||
      (!tracker.fresh() && now - tracker.at() <= kLapse))
    return;
  const float scale = key == baseline_ ? 1 : host_.factor();
  if (calls_cost_ && tracker.fresh())
    tracker.GuessFixed(host_.fixed() / scale, lowered.amount / scale, lowered.amount / scale);
  ++revision_;
  tracker.MarkMeasured(now);
  ScaleAlone(key, lowered / by_policy / Factor(key));
}

void Pace::ScaleAlone(ScorerKey key, float by) {
  (key == baseline_ ? host_ : At(key).tracker).ScaleFactor(by);
  for (Known& other : known_) {
    if (key == baseline_ && !other.tracker.fresh()) other.tracker.Scale(1 / by);
  }
}

void Pace::Age(Time now, Duration longest) {
  const auto age = [&](Tracker& tracker, ScorerKey key, Duration lapse) {
    if (now - tracker.at() <= lapse) return;
    const float shortest_ms = Fixed(key).amount + Of(key) * At(key).item_cost_us * 1e-3F;
    if (shortest_ms > Millis(longest)) tracker = Tracker(tracker.at());
    tracker.MarkStale();
  };
  ++revision_;
  aged_at_ = now;
  if (keys_.empty()) return;
  const bool slow = host_.factor() > kSlowHost || host_.fixed() > kDearCallMs;
  age(host_, baseline_, slow ? kSlowHostLapse : kLapse);
  for (const ScorerKey key : keys_) {
    if (key == baseline_) continue;
    Tracker& tracker = At(key).tracker;
    age(tracker, key, kLapse);
    const bool dear = tracker.factor() > kSlowHost || Fixed(key).amount > host_.fixed() + kDearCallMs;
    const int calls = tracker.calls();
    if (dear && calls > 0 && calls < kFewCalls && now - tracker.at() > kSlowHostLapse * (1 << (calls - 1)))
      tracker.MarkStale();
  }
}

bool Pace::DueForProbe(Time now, ScorerKey key) const {
  return key != baseline_ && now - At(key).tracker.at() > kProbeAfter;
}

void Pace::Requote(ScorerKey key) const {
  const Known& known = At(key);
  known.quoted = revision_;
  known.quote = {.of = Of(key), .planned_of = PlannedOf(key)};
  if (calls_cost_) {
    known.quote.planned_share_of_fixed = PlannedShareOfFixed(key);
    known.quote.planned_full_call = PlannedFullCall(key);
  }
  if (known.max_item_cost_us > 0 || lists_ == ShortLists::kHarmless) known.quote.bounds = BoundsOf(key, {});
}

// Short lists lower gateways' estimates too, so only the policy's figure is free of them. If that is too
// high, it costs a request one more call, or thins shared calls of optional work.
Pace::Bounds Pace::BoundsOf(ScorerKey key, Compute estimated) const {
  const Known& known = At(key);
  Bounds bounds;
  bounds.item = {known.max_item_cost_us * 1e-3F * known.stated};
  bounds.declared = known.max_item_cost_us > 0;
  bounds.worst_seen = known.worst.At(aged_at_);
  if (bounds.declared || lists_ == ShortLists::kHarmless) return bounds;
  const Compute by_policy = ItemByPolicy(key);
  const Compute seen = estimated * known.dearest.pace / kFullListTimes;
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

bool Pace::RunsAlone(ScorerKey key) const {
  const Tracker& tracker = At(key).tracker;
  return !tracker.fresh() && !tracker.stale() && tracker.at() > host_.at() + kSlowHostLapse;
}

float Pace::PlannedFactor(ScorerKey key) const {
  if (RunsAlone(key)) return Factor(key);
  const Tracker& tracker = At(key).tracker;
  const auto or_prior = [](const Tracker& of, float factor) {
    return of.stale() && factor > kSlow ? 1 : factor;
  };
  return or_prior(tracker, or_prior(host_, host_.factor()) * tracker.factor());
}

// Calls that wait to fill are made by the clock, so one more request adds only 1 / n^2 of one that n share.
// But a scorer that few use would then stay dear and unused. So the second n is halfway, on a logarithmic
// scale, from 1 to what baselines reach. Their own share is for admission, and stays whole.
Compute Pace::PlannedShareOfFixed(ScorerKey key) const {
  const Compute share = PlannedFixed(key) / (1 + At(key).companions);
  return key == baseline_ ? share : share / std::sqrt(1 + At(baseline_).companions);
}

Compute Pace::PlannedFixed(ScorerKey key) const {
  if (RunsAlone(key)) return Fixed(key);
  const Compute most{host_.stale() ? kDearCallMs : host_.fixed()};
  return host_.stale() || At(key).tracker.stale() ? std::min(Fixed(key), most) : Fixed(key);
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
  if (least >= call.asked * kQuick) return call.asked;
  const Compute implied = (Compute{Millis(call.took)} - Fixed(key)) / Of(key);
  if (implied >= call.asked) return call.asked;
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
  ++revision_;
  const std::optional<Compute> scored = [&] {
    if (call.warm == Compute{} && !At(key).warm.ever_warm()) return Scored(key, call);
    const std::optional<Observation> cold = AsCold(key, call);
    return cold ? Scored(key, *cold) : std::nullopt;
  }();
  if (!scored) return false;
  Known& known = At(key);
  known.companions += (static_cast<float>(call.requests - 1) - known.companions) * kCompanionsMemory;
  Tracker& tracker = key == baseline_ ? host_ : known.tracker;
  // Otherwise the planned figures are the measured ones.
  const bool stale = host_.stale() || known.tracker.stale();
  const bool by_prior = stale && (PlannedFactor(key) < Factor(key) || PlannedFixed(key) < Fixed(key));
  const float scale = key == baseline_ ? 1 : host_.factor();
  const float work = scored->amount * known.stated;
  const float took = Millis(call.took);
  // A probe's call may overturn even the policy's figure.
  const float planned =
      stale ? (DueForProbe(now, key) ? 0 : work * PlannedFactor(key)) + PlannedFixed(key).amount : 0;
  // An excess within the error of timing, divided among a few cheap items, would make them seem very dear.
  const bool may_be_fuller =
      call.suspect && took > scored->amount * Of(key) + Fixed(key).amount + kShortCallMs;
  if (calls_cost_ && tracker.fresh()) tracker.GuessFixed(host_.fixed() / scale, work, took / scale);
  const float fuller = tracker.Observe(now, work, took / scale, kRequestNoise * (1 + kShortCallMs / took),
                                       planned / scale, may_be_fuller);
  // Lists that turn full make no call dearer by itself. If that were thought, calls would grow to match.
  if (key == baseline_ && fuller != 1) {
    for (Known& other : known_) other.tracker.ScaleFixed(1 / fuller);
  }
  known.dearest.Observe(now, Of(key));
  BoundByCount(key, call);
  if (key == next_baseline_ && key != baseline_ && ++next_baselines_calls_ >= kCallsToRebase) Rebase();
  return by_prior;
}

}  // namespace tariff
