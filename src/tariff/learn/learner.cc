#include "tariff/learn/learner.h"

#include <cmath>
#include <numeric>

#include "tariff/economy/random.h"
#include "tariff/learn/fair_level.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

// Past this many a second, more samples make the model fresher but no better. So a fleet of any size sends as
// many.
constexpr double kWantedOutcomes = 2000;
constexpr double kWantedCosts = 200;
constexpr size_t kMostOutcomes = 100'000;
constexpr size_t kMostCosts = 10'000;
// In the windows of all products.
constexpr double kMostHeldBytes = 512 << 20;

// A round is due when this share of a window's samples is new.
constexpr double kNewOutcomes = 1.0 / 32;
constexpr double kNewCosts = 1.0 / 3;
constexpr Duration kLeastRest = FromMillis(400);

constexpr double kRateSeconds = 2;
constexpr Duration kUnknownNameLapse = std::chrono::minutes(1);
// Gateways count the clock on by their own, which may run a little fast.
constexpr Duration kClockSlack = std::chrono::minutes(1);

}  // namespace

uint64_t Learner::Clock(Time now) const {
  return ClockAfter(Random::Mix(started_at_.time_since_epoch().count()) | 1, now - started_at_);
}

std::optional<Time> Learner::AnsweredAt(Time now, const wire::Sample& sample) const {
  // What a host has measured comes at once.
  if (!sample.cost_ratios().empty()) return now;
  if (sample.answered_at() == 0) return std::nullopt;
  const uint64_t since_start = sample.answered_at() - Clock(started_at_);
  if (since_start > Clock(now + kClockSlack) - Clock(started_at_)) return started_at_ - Duration(1);
  return std::min(now, started_at_ + std::chrono::microseconds(since_start));
}

void Learner::Adopt(const PipelinePtr& pipeline) {
  if (!pipeline_ || pipeline_->id() != pipeline->id()) {
    Forget();
  } else if (JudgeKey(pipeline_->learning()) != JudgeKey(pipeline->learning()) ||
             (pipeline_->learning().off() && !pipeline->learning().off())) {
    ForgetOutcomes();
  }
  pipeline_ = pipeline;
}

void Learner::Forget() {
  ForgetOutcomes();
  costs_.assign(2, Window(kMostCosts));
  supplied_ = {};
}

void Learner::ForgetOutcomes() {
  outcomes_.assign(2, Window(kMostOutcomes, ticked_at_));
  last_ = {};
  round_pipeline_ = 0;
}

void Learner::Add(Time now, wire::Observations observations) {
  const Catalog& catalog = pipeline_->catalog();
  if (observations.layout() != catalog.layout() || observations.blind() > observations.requests()) return;
  rates_.requests += static_cast<double>(observations.requests()) / kRateSeconds;
  rates_.blind += static_cast<double>(observations.blind()) / kRateSeconds;
  rates_.reported += static_cast<double>(observations.reported()) / kRateSeconds;
  if (observations.gain_count() > 0 && observations.gain_sums_size() == catalog.depth_count() &&
      std::ranges::all_of(observations.gain_sums(), [](float sum) { return std::isfinite(sum); })) {
    const auto count = static_cast<float>(observations.gain_count());
    for (float& sum : *observations.mutable_gain_sums()) sum /= count;
    supplied_.Add(observations.gain_sums(), ~DepthSet{0}, count);
  }
  if (!observations.unknown_name().empty()) {
    unknown_name_ = observations.unknown_name();
    unknown_at_ = now;
  }
  const uint32_t judge = JudgeKey(pipeline_->learning());
  for (wire::Sample& received : *observations.mutable_samples()) {
    if (!CheckSample(catalog, received).ok()) continue;
    const auto sample = std::make_shared<const wire::Sample>(std::move(received));
    const bool supplied = !sample->supplied_steps().empty();
    sample_bytes_ += (static_cast<double>(Footprint(*sample)) - sample_bytes_) / 100;
    if (!sample->cost_ratios().empty()) costs_[supplied].Add(now, now, sample);
    if (!sample->has_quality() || sample->judge_key() != judge) continue;
    outcomes_[supplied].Add(now, AnsweredAt(now, *sample), sample);
    outcome_at_ = now;
    rates_.outcomes += 1 / kRateSeconds;
    rates_.ranked += sample->cost_ratios().empty() ? 0 : 1 / kRateSeconds;
  }
}

std::optional<wire::Model> Learner::Tick(Time now, const wire::Model& incumbent, bool may_start) {
  const Duration elapsed = now - std::min(now, std::exchange(ticked_at_, now));
  supplied_.Update(now, pipeline_->catalog());
  for (double* rate : {&rates_.requests, &rates_.blind, &rates_.reported, &rates_.outcomes, &rates_.ranked}) {
    *rate *= std::exp(-Seconds(elapsed) / kRateSeconds);
  }
  if (!round_.valid()) {
    if (may_start && now >= rest_until_) StartRound(now, incumbent);
    return std::nullopt;
  }
  if (Busy()) return std::nullopt;
  Round::Result result = round_.get();
  // Rounds take at most a third of a processor.
  rest_until_ = now + std::max(kLeastRest, 2 * (now - round_at_));
  if (round_pipeline_ != pipeline_->id()) return std::nullopt;
  std::optional<wire::Model> better = std::exchange(result.better, std::nullopt);
  if (!result.exploration.empty()) {
    for (const bool supplied : {false, true}) outcomes_[supplied].SetChanges(result.changes[supplied]);
    last_ = std::move(result);
  }
  return round_incumbent_ == incumbent.number() ? better : std::nullopt;
}

void Learner::StartRound(Time now, const wire::Model& incumbent) {
  const bool gains_due = outcomes_[0].Due(now, kNewOutcomes) || outcomes_[1].Due(now, kNewOutcomes);
  if (!gains_due && !costs_[0].Due(now, kNewCosts) && !costs_[1].Due(now, kNewCosts)) return;
  Round round{.pipeline = pipeline_, .incumbent = incumbent};
  for (const bool supplied : {false, true}) {
    if (costs_[supplied].Due(now, kNewCosts)) round.costs[supplied] = costs_[supplied].Take(now);
    if (!gains_due) continue;
    round.outcomes[supplied] = outcomes_[supplied].Take(now);
    round.changes[supplied] = outcomes_[supplied].changes();
    round.awaits_events[supplied] = outcomes_[supplied].AwaitsOthers(now);
  }
  round_pipeline_ = pipeline_->id();
  round_incumbent_ = incumbent.number();
  round_at_ = now;
  try {
    round_ = std::async(launch_, &Round::Run, std::move(round));
  } catch (const std::system_error&) {
    // No thread is to be had, and a round is too long for the caller's.
    rest_until_ = now + kLeastRest;
  }
}

double Learner::WantedAnswers() const { return rates_.ranked > 1 ? kWantedOutcomes : kWantedCosts; }

void Learner::Share(Time now, std::span<Learner* const> learners) {
  std::vector<Window*> windows;
  std::vector<double> held;
  std::vector<double> wanted;
  for (Learner* learner : learners) {
    for (auto* kind : {&learner->outcomes_, &learner->costs_}) {
      for (Window& window : *kind)
        held.push_back(static_cast<double>(windows.emplace_back(&window)->bytes()));
    }
    const Rates& rates = learner->rates_;
    wanted.push_back(learner->sample_bytes_ * std::max(std::min(learner->WantedAnswers(), rates.requests),
                                                       std::min(kWantedOutcomes, rates.reported)));
  }
  const auto most_held = static_cast<size_t>(FairLevel(kMostHeldBytes, held));
  for (Window* window : windows) {
    if (window->bytes() > most_held) window->MakeRoom(now, most_held);
  }
  const double allowed = FairLevel(kWantedBytes, wanted);
  for (Learner* learner : learners) learner->allowed_bytes_ = allowed;
}

wire::Guidance Learner::Guide(Time now) const {
  const wire::Policy::Learning& settings = pipeline_->learning();
  wire::Guidance guidance;
  guidance.set_layout(pipeline_->id());
  guidance.set_clock(Clock(now));
  for (const float gain : supplied_.Mean()) guidance.add_mean_gain(gain);
  if (!settings.off()) {
    const auto share = [&](double wanted, double offered) {
      return static_cast<float>(
          std::min(1.0, std::min(wanted, allowed_bytes_ / (sample_bytes_ + 1)) / (offered + 1)));
    };
    guidance.set_answer_share(share(WantedAnswers(), rates_.requests));
    guidance.set_outcome_share(share(kWantedOutcomes, rates_.reported));
    guidance.set_least_gain(last_.least_gain);
  }
  // Exploring is of no use unless outcomes come.
  if (!settings.off() && !settings.has_frozen_model() && settings.judge().empty() &&
      !pipeline_->pinned_depth() && now < outcome_at_ + kLongestDelay) {
    const double most = settings.has_explore_share() ? settings.explore_share() : kDefaultExploreShare;
    for (const float part : last_.exploration) guidance.add_explore(static_cast<float>(most * part));
  }
  Describe(now, guidance);
  return guidance;
}

void Learner::Describe(Time now, wire::Guidance& guidance) const {
  using Status = wire::LearningStatus;
  Status& status = *guidance.mutable_status();
  status.set_outcome_rate(rates_.outcomes);
  status.set_outcomes(outcomes_[0].size() + outcomes_[1].size());
  status.set_explore_share(std::accumulate(guidance.explore().begin(), guidance.explore().end(), 0.0));
  status.set_blind_share(rates_.requests > 0 ? rates_.blind / rates_.requests : 0);
  const Status::Source otherwise = guidance.mean_gain().empty() ? Status::GUESSED : Status::OTHER_REQUESTS;
  status.set_blind_source(pipeline_->catalog().states_quality() ? Status::POLICY : otherwise);
  status.mutable_gain_ratio()->Add(last_.gain_ratios.begin(), last_.gain_ratios.end());
  if (last_.holdout && pipeline_->learning().holdout_share() > 0) *status.mutable_holdout() = *last_.holdout;
  if (now < unknown_at_ + kUnknownNameLapse) status.set_unknown_name(unknown_name_);
}

}  // namespace tariff
