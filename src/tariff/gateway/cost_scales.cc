#include "tariff/gateway/cost_scales.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "tariff/economy/estimate.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

constexpr size_t kMaxSources = 4096;
// Logarithms of 1.5, 3, 8 and 32.
constexpr float kDearer = 0.4F;
constexpr float kFar = 1.1F;
constexpr float kMostGuessed = 2.08F;
constexpr float kMostStray = 3.47F;
constexpr float kFarSpreads = 4;
// So many far statements in a row may be a change of unit.
constexpr int kStrays = 3;
constexpr float kStatementsKept = 64;
constexpr float kMeasurementsKept = 8;
// A source that has had no answer in this many requests and this long may be as dear as it says. Its
// baselines then run only on trial.
constexpr uint32_t kUnanswered = 32;
constexpr Duration kUnansweredFor = FromMillis(700);
// What was measured of a scorer lapses after this many answers without it.
constexpr float kLapse = 32;
// Calls that requests share do not show what each one costs, so one request in this many runs alone, this
// seldom at most.
constexpr uint32_t kAloneEvery = 32;
constexpr Duration kAloneGap = std::chrono::seconds(1);
// A source that was answered before must go without for this long, or a few dear requests would be insisted
// on.
constexpr Duration kNewUnitAfter = FromMillis(400);
constexpr Duration kShortestInsistGap = std::chrono::seconds(1);
// A host has by then saved for a whole window, and still does.
constexpr Duration kInsistAgainAfter = FromMillis(1500);
constexpr Duration kLongestInsistGap = std::chrono::minutes(10);
// A round of probes has at most this many, and hosts insist on those after the first few. Each wait between
// rounds is eight times the last.
constexpr int kMostTries = 32;
constexpr int kPoliteTries = 4;
constexpr int kInsistentRounds = 2;
constexpr int kMostRounds = 6;
// An item of this length is as much as a host's short call holds, and as it will always risk.
constexpr float kBlindItemUs = 2000;
// With only one source, hosts' pace could explain its costs as well. This leaves the level to them.
constexpr float kLeak = 0.02F;

}  // namespace

void CostScales::Adopt(const Catalog& catalog) {
  const auto same = [](const Scorer& a, const Scorer& b) {
    return a.name == b.name && a.item_cost_us == b.item_cost_us;
  };
  if (!std::ranges::equal(scorers_, catalog.scorers(), same)) sources_.clear();
  scorers_ = catalog.scorers();
  layout_ = catalog.layout();
  in_baseline_.reset();
  for (const Stage& stage : catalog.depths()[kBaseline].stages) in_baseline_.set(stage.scorer);
  first_scorer_ = catalog.depths()[kBaseline].stages.front().scorer;
}

bool CostScales::Habit::Breaks(float figure) {
  const float error = figure - stated_;
  const int side = error > 0 ? 1 : -1;
  if (strays_ * side <= 0) spread_before_ = spread_;
  const bool far = std::abs(error) > std::max(kFar, kFarSpreads * spread_before_);
  strays_ = far ? side + (strays_ * side > 0 ? strays_ : 0) : 0;
  const bool broken = std::abs(strays_) >= kStrays;
  if (statements_ == 0 || broken) {
    *this = {};
    stated_ = figure;
    statements_ = 1;
    return broken;
  }
  const float bounded = std::clamp(error, -kMostGuessed, kMostStray);
  statements_ = std::min(statements_ + 1, kStatementsKept);
  stated_ += bounded / statements_;
  spread_ += (std::abs(bounded) - spread_) / statements_;
  return false;
}

bool CostScales::Probes::Due(uint32_t request) {
  if (request - latest < wait) return false;
  if (tries == 0) rounds = std::min(rounds + 1, kMostRounds);
  ++tries;
  latest = request;
  // Unless its answer says that the scorer did not run.
  wait = static_cast<uint32_t>(kLapse) << (3 * rounds);
  return true;
}

void CostScales::Probes::OnAnswer(uint32_t request, bool ran) {
  if (request != latest || tries == 0) return;
  if (ran || tries >= kMostTries) {
    tries = 0;
  } else {
    wait = 0;
  }
}

// A statement far below the usual may be in a new unit.
CostScales::Forecast CostScales::Scale::Believe(float figure) const {
  const float believed = figure - unit;
  const float planned = std::max(believed, std::min(usual, 0.F) - kMostGuessed);
  if (believed < std::min(usual, least.value_or(usual)) - kFar) return {planned, usual};
  // However low it has truly been, a call must not be far longer than its forecast if this one is usual.
  return {planned, std::max(planned, usual - kMostGuessed)};
}

float CostScales::Scale::FormerUnit(float figure) const { return figure - unit > -kMostStray ? unit : 0; }

CostScales::Forecast CostScales::Scale::Guess(float figure, float guessed) const {
  const float planned = std::max(figure - guessed, 0.F);
  return {planned, std::max({planned, usual, figure - FormerUnit(figure)})};
}

void CostScales::Scale::OnMeasured(float shown_unit, float cost) {
  measured = unmeasured >= kLapse ? 1 : std::min(measured + 1, kMeasurementsKept);
  unmeasured = 0;
  const auto step = [&](float error) {
    return measured > 1 ? std::clamp(error, -kFar, kFar) / measured : error;
  };
  usual += step(cost - usual);
  unit += step(shown_unit + kLeak * usual - unit);
}

// A turn after which nobody was answered may have been lost in an outage, and lengthens no wait.
bool CostScales::MayInsist(const Source& source) const {
  const Duration gap = answers_ == source.answers_then ? kShortestInsistGap : source.insist_gap;
  return source.unanswered >= kStrays && now_ >= std::min(source.insisted_at + gap, source.again_at) &&
         (!source.answered || now_ >= source.unanswered_since + kNewUnitAfter);
}

bool CostScales::ForecastBaseline(const Source& source, Scorers stated, const Figures& figures,
                                  Forecasts& of) const {
  const bool turn = MayInsist(source);
  const bool hopeless = source.unanswered > kUnanswered && now_ - source.unanswered_since > kUnansweredFor;
  bool insist = false;
  const auto forecast = [&](size_t scorer, float guessed_unit) {
    const Scale& scale = source.scales[scorer];
    const bool guess = scale.measured == 0;
    Forecast& it = of[scorer] =
        guess ? scale.Guess(figures[scorer], guessed_unit) : scale.Believe(figures[scorer]);
    const bool insists = turn && (guess || hopeless) && it.feared > kMostGuessed;
    // So high a figure is more likely another unit.
    if ((insists || (guess && !hopeless)) && it.planned > kMostGuessed) it.planned = 0;
    insist = insist || insists;
  };
  forecast(first_scorer_, source.scales[first_scorer_].FormerUnit(figures[first_scorer_]));
  const float unit = figures[first_scorer_] - of[first_scorer_].planned;
  for (size_t scorer = 0; scorer < scorers_.size(); ++scorer) {
    if (!in_baseline_[scorer] || scorer == first_scorer_) continue;
    const bool alike = stated[scorer] && stated[first_scorer_];
    forecast(scorer, alike ? unit : source.scales[scorer].FormerUnit(figures[scorer]));
  }
  return insist;
}

bool CostScales::ForecastDepths(Source& source, Scorers stated, const Figures& figures, Forecasts& of) const {
  const Scale& first = source.scales[first_scorer_];
  const float baseline = of[first_scorer_].planned;
  const float unit = first.measured > 0 ? first.unit : figures[first_scorer_] - baseline;
  bool insist = false;
  for (size_t scorer = 0; scorer < scorers_.size(); ++scorer) {
    if (in_baseline_[scorer]) continue;
    Scale& scale = source.scales[scorer];
    const bool alike = stated[scorer] && stated[first_scorer_];
    Forecast guess = scale.Guess(figures[scorer], alike ? unit : 0);
    if (alike && first.measured > 0) guess.feared = std::max(guess.planned, scale.usual);
    Forecast& it = of[scorer] = scale.measured > 0 ? scale.Believe(figures[scorer]) : guess;
    if (scale.unmeasured < kLapse) continue;
    it.planned = std::min(it.planned, guess.planned);
    if (it.feared < kDearer || !scale.probes.Due(source.requests)) continue;
    // A statement that the baseline bears out is not worth the risk of an item that there is no room for.
    const bool odd =
        guess.planned > std::max(baseline, 0.F) + kFar && scale.probes.rounds <= kInsistentRounds;
    insist = insist || (scale.probes.tries > kPoliteTries && (odd || it.feared > guess.planned + kFar));
    it.planned = std::min(it.planned, 0.F);
  }
  return insist;
}

void CostScales::Correct(std::string_view caller, std::string_view surface, Scorers stated,
                         std::span<float> item_cost_us, wire::Study& study) {
  const std::hash<std::string_view> hash;
  const uint64_t name = Random::Mix(Random::Mix(hash(caller)) + hash(surface));
  const auto key = static_cast<uint32_t>(Random::Mix(name + stated.to_ullong())) | 1U;
  if (sources_.size() >= kMaxSources && !sources_.contains(key)) sources_.clear();
  Source& source = sources_[key];
  ++source.requests;
  if (source.unanswered++ == 0) source.unanswered_since = now_;
  Figures figures{};
  for (size_t scorer = 0; scorer < scorers_.size(); ++scorer) {
    figures[scorer] = std::log(item_cost_us[scorer] / scorers_[scorer].item_cost_us);
    Scale& scale = source.scales[scorer];
    if (!scale.habit.Breaks(figures[scorer])) continue;
    scale.measured = 0;
    scale.least.reset();
    scale.since = source.requests;
  }

  Forecasts of{};
  const bool on_baseline = ForecastBaseline(source, stated, figures, of);
  const bool on_depths = ForecastDepths(source, stated, figures, of);
  study.set_insist(on_baseline || on_depths);
  if (on_baseline) source.took_again = now_ >= std::exchange(source.again_at, kNever);
  if (on_baseline && !source.took_again) {
    const bool outage = std::exchange(source.answers_then, answers_) == answers_;
    source.insist_gap =
        std::clamp(source.insist_gap * (outage ? 1 : 4), kShortestInsistGap, kLongestInsistGap);
    source.insisted_at = now_;
  }
  const bool turn_alone = source.requests % kAloneEvery == 1 && now_ >= source.alone_at + kAloneGap;
  if (turn_alone) source.alone_at = now_;
  const bool overdue = now_ >= source.unanswered_since + kNewUnitAfter;
  study.set_cost_source((uint64_t{source.requests} << 32) | key);
  for (size_t scorer = 0; scorer < scorers_.size(); ++scorer) {
    const auto cost = [&](float figure) {
      return std::clamp(scorers_[scorer].item_cost_us * std::exp(figure), kMinItemCostUs, kMaxItemCostUs);
    };
    auto [planned, feared] = of[scorer];
    // The host is to insist on nothing else.
    if (on_baseline && !in_baseline_[scorer]) planned = feared;
    // In a unit that is unknown and may be small, a statement bounds nothing.
    if (!source.answered && stated[scorer] && (overdue || figures[scorer] < -kFar))
      feared = std::max(feared, std::log(kBlindItemUs / scorers_[scorer].item_cost_us));
    study.add_cost_shift(std::log(item_cost_us[scorer] / cost(planned)));
    item_cost_us[scorer] = cost(planned);
    const bool alone = turn_alone && source.scales[scorer].unmeasured > 0;
    if (feared < planned + kDearer && !alone) continue;
    study.mutable_feared_cost_us()->Resize(static_cast<int>(scorers_.size()), 0);
    study.set_feared_cost_us(static_cast<int>(scorer), cost(feared));
  }
}

void CostScales::OnOverrun(const wire::Work& work) {
  const auto found = sources_.find(static_cast<uint32_t>(work.study().cost_source()));
  if (found != sources_.end() && work.study().insist()) found->second.answers_then.reset();
}

void CostScales::OnTurnedAway(const wire::Work& work) {
  const auto found = sources_.find(static_cast<uint32_t>(work.study().cost_source()));
  if (found != sources_.end() && work.study().insist() && !found->second.took_again)
    found->second.again_at = now_ + kInsistAgainAfter;
}

void CostScales::OnAnswer(const wire::Work& work, const v1::Measured& measured) {
  ++answers_;
  const wire::Study& study = work.study();
  const auto found = sources_.find(static_cast<uint32_t>(study.cost_source()));
  if (found == sources_.end() || work.layout() != layout_ ||
      std::cmp_not_equal(measured.item_cost_us_size(), scorers_.size()) ||
      study.cost_shift_size() != measured.item_cost_us_size()) {
    return;
  }
  Source& source = found->second;
  const auto request = static_cast<uint32_t>(study.cost_source() >> 32);
  const uint32_t later = source.requests - request;
  for (int scorer = 0; scorer < measured.item_cost_us_size(); ++scorer) {
    Scale& scale = source.scales[scorer];
    if (later > source.requests - scale.since) continue;
    if (std::cmp_equal(scorer, first_scorer_)) {
      source.unanswered = 0;
      source.answered = true;
      source.again_at = kNever;
      if (study.insist()) source.insist_gap = {};
    }
    const float cost = measured.item_cost_us(scorer);
    const float error = std::log(cost / work.item_cost_us(scorer));
    scale.probes.OnAnswer(request, std::isfinite(error));
    if (!std::isfinite(error)) {
      // The requests that were sent meanwhile count as one.
      scale.unmeasured += 1 / (1 + static_cast<float>(later));
      continue;
    }
    const float figure = std::log(cost / scorers_[scorer].item_cost_us);
    if (figure < kDearer) scale.probes = {};
    const float believed = figure - error + study.cost_shift(scorer) - scale.unit;
    // A statement that was far too low is borne out only as far down as its request's true cost.
    const float shown = figure < believed + kFar ? believed : figure;
    if (scale.measured > 0) scale.least = std::min(scale.least.value_or(shown), shown);
    scale.OnMeasured(study.cost_shift(scorer) - error, figure);
  }
}

}  // namespace tariff
