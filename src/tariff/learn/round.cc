#include "tariff/learn/round.h"

#include <cmath>

#include "tariff/economy/estimate.h"
#include "tariff/learn/exploration.h"
#include "tariff/learn/fits.h"
#include "tariff/learn/holdout.h"
#include "tariff/learn/retention.h"

namespace tariff {
namespace {

// Standard errors by which a fit must win on the held-out samples. Any win will do for one that has this many
// times the samples of the fit that it replaces, since it is expected to be better. One with far fewer is
// expected to be worse, and is tried again with each few more, so chance must not be enough for it.
constexpr float kClearWin = 2;
constexpr float kSureWin = 4;
// A first fit that leads by this many is given more outcomes. Only a
// quarter of them are held out, so those that are enough for a fit may be too few to prove it.
constexpr float kPromising = 1;
constexpr double kMoreForProof = 4;
constexpr double kFewerSamples = 0.5;
constexpr double kMoreSamples = 1.2;
// Of the error. Less may be certain, and is still of no use.
constexpr float kLeastSaving = 1e-4F;
constexpr size_t kSamplesForRatios = 2000;
constexpr float kLeastGainOverSpread = 0.2F;

bool Beats(const std::optional<wire::Function>& fit, const wire::Function& before) {
  if (!fit || fit->error() > (1 - kLeastSaving) * fit->error_before()) return false;
  if (fit->fitted_on() < kFewerSamples * before.fitted_on()) return fit->z() > kSureWin;
  const bool more = before.fitted_on() > 0 && fit->fitted_on() >= kMoreSamples * before.fitted_on() &&
                    !KnowsLessOfSome(*fit, before);
  return fit->z() > (more ? 0 : kClearWin);
}

// The size of the gains that the policy or the estimates in force speak of.
float UsualGain(const Catalog& catalog, const LearnedModel& in_force,
                const std::vector<const wire::Sample*>& all) {
  double sum = 0;
  size_t count = 0;
  for (auto sample = all.rbegin(); sample != all.rend() && count < kSamplesForRatios; ++sample) {
    if ((*sample)->depth() == kBaseline) continue;
    sum += in_force.Gain(catalog, **sample);
    ++count;
  }
  return std::max(LargestStatedGain(catalog),
                  count > 0 ? static_cast<float>(std::abs(sum) / static_cast<double>(count)) : 0);
}

// By scorer: the slope of what the fit has it add against what was supplied.
std::vector<float> GainRatios(const Catalog& catalog, const wire::Function& fit, Samples samples) {
  wire::Model model = CarriedOver({}, catalog);
  *model.mutable_supplied()->mutable_gain() = fit;
  if (!CheckModel(model).ok()) return {};
  const LearnedModel learned(model, catalog);
  std::array<double, kMaxScorers> xy{};
  std::array<double, kMaxScorers> xx{};
  for (const SamplePtr& sample : samples.last(std::min(samples.size(), kSamplesForRatios))) {
    const ByScorer steps = learned.Steps(catalog, *sample);
    for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
      const double supplied = sample->supplied_steps(scorer);
      xy[scorer] += supplied * steps[scorer];
      xx[scorer] += supplied * supplied;
    }
  }
  std::vector<float> ratios(catalog.scorer_count());
  for (size_t scorer = 0; scorer < ratios.size(); ++scorer) {
    ratios[scorer] = xx[scorer] > 0 ? static_cast<float>(xy[scorer] / xx[scorer]) : 1;
  }
  return ratios;
}

}  // namespace

Round::Result Round::Run() const {
  const Catalog& catalog = pipeline->catalog();
  const LearnedModel in_force(incumbent, catalog);
  const wire::Model carried = CarriedOver(incumbent, catalog);
  wire::Model next = carried;
  Result result;
  bool won = false;
  float noise = 0;
  bool rare = false;
  bool unproven = false;
  std::vector<const wire::Sample*> all;
  for (const std::vector<SamplePtr>& samples : outcomes) {
    for (const SamplePtr& sample : samples) all.push_back(sample.get());
  }
  std::vector<const wire::Sample*> telling;
  const float usual_gain = UsualGain(catalog, in_force, all);
  for (const bool supplied : {false, true}) {
    wire::Model::Head& head = MutableHeadOf(next, supplied);
    GainFit fit = FitGains(catalog, carried, usual_gain, outcomes[supplied], changes[supplied],
                           awaits_events[supplied]);
    result.changes[supplied] = std::move(fit.changes);
    noise = std::max(noise, fit.noise);
    telling.insert(telling.end(), fit.telling.begin(), fit.telling.end());
    rare |= fit.lacks_events;
    if (fit.function && supplied) result.gain_ratios = GainRatios(catalog, *fit.function, outcomes[supplied]);
    if (Beats(fit.function, head.gain())) {
      *head.mutable_gain() = *std::move(fit.function);
      won = true;
    } else if (fit.function && head.gain().fitted_on() == 0) {
      unproven |= fit.function->z() > kPromising;
    }
  }
  for (const bool supplied : {false, true}) {
    wire::Model::Head& head = MutableHeadOf(next, supplied);
    std::optional<wire::Function> fit = FitCosts(catalog, carried, costs[supplied]);
    if (Beats(fit, head.cost())) {
      *head.mutable_cost() = *std::move(fit);
      won = true;
    }
  }
  if (won && CheckModel(next).ok()) result.better = std::move(next);
  if (all.empty()) return result;
  result.least_gain = std::min(kLeastGainOverSpread * noise, kMaxQuality);
  double enough = EnoughOutcomes(rare ? std::nullopt : std::optional(noise), usual_gain);
  if (unproven) enough = std::min(kMoreForProof * enough, EnoughOutcomes(std::nullopt, usual_gain));
  // Supplied estimates are trusted until they have been beaten.
  result.exploration =
      PlanExploration(catalog, all, telling, enough, outcomes[0].empty() && !in_force.HasGains(true));
  result.holdout = MeasureLift(catalog, pipeline->learning(), all);
  return result;
}

}  // namespace tariff
