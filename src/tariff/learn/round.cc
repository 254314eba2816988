#include "tariff/learn/round.h"

#include <cmath>

#include "tariff/learn/exploration.h"
#include "tariff/learn/fits.h"
#include "tariff/learn/holdout.h"

namespace tariff {
namespace {

// Standard errors by which a fit must win on the held-out samples. Any win will do for one that has this many
// times the samples of the fit that it replaces, since it is expected to be better.
constexpr float kClearWin = 2;
constexpr double kMoreSamples = 1.2;
// Of the error. Less may be certain, and is still of no use.
constexpr float kLeastSaving = 1e-4F;
constexpr size_t kSamplesForRatios = 2000;
constexpr float kLeastGainOverSpread = 0.2F;

wire::Model::Head& HeadOf(wire::Model& model, bool supplied) {
  return supplied ? *model.mutable_supplied() : *model.mutable_blind();
}

template <class Named>
bool SameNames(const std::vector<Named>& list, const google::protobuf::RepeatedPtrField<std::string>& names) {
  return std::ranges::equal(list, names, {}, &Named::name);
}

bool Beats(const std::optional<wire::Function>& fit, const wire::Function& before) {
  if (!fit || fit->error() > (1 - kLeastSaving) * fit->error_before()) return false;
  const bool more = before.fitted_on() > 0 && fit->fitted_on() >= kMoreSamples * before.fitted_on();
  return fit->z() > (more ? 0 : kClearWin);
}

wire::Model EmptyModel(const Catalog& catalog) {
  wire::Model model;
  for (const Depth& depth : catalog.depths()) model.add_depths(depth.name);
  for (const Scorer& scorer : catalog.scorers()) model.add_scorers(scorer.name);
  return model;
}

// By scorer: the slope of what the fit has it add against what was supplied.
std::vector<float> GainRatios(const Catalog& catalog, const wire::Function& fit, Samples samples) {
  wire::Model model = EmptyModel(catalog);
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
  const Catalog& catalog = snapshot->catalog();
  const LearnedModel in_force(incumbent, catalog);
  // A model has one list of names, so after a change of the depths, the parts that do not win again are
  // dropped.
  const bool same_names =
      SameNames(catalog.depths(), incumbent.depths()) && SameNames(catalog.scorers(), incumbent.scorers());
  wire::Model next = same_names ? incumbent : EmptyModel(catalog);
  Result result;
  bool won = false;
  std::vector<const wire::Sample*> all;
  for (const bool supplied : {false, true}) {
    wire::Model::Head& head = HeadOf(next, supplied);
    GainFit fit = FitGains(catalog, in_force, outcomes[supplied], changes[supplied]);
    result.changes[supplied] = std::move(fit.changes);
    if (fit.function) result.least_gain = kLeastGainOverSpread * std::sqrt(fit.function->error());
    if (fit.function && supplied) result.gain_ratios = GainRatios(catalog, *fit.function, outcomes[supplied]);
    if (Beats(fit.function, head.gain())) {
      *head.mutable_gain() = *std::move(fit.function);
      won = true;
    }
    for (const SamplePtr& sample : outcomes[supplied]) all.push_back(sample.get());
  }
  for (const bool supplied : {false, true}) {
    wire::Model::Head& head = HeadOf(next, supplied);
    // A cost alone is not worth the loss of the gains.
    if (!same_names && !won && (in_force.HasGains(false) || in_force.HasGains(true))) break;
    std::optional<wire::Function> fit = FitCosts(catalog, in_force, costs[supplied]);
    if (Beats(fit, head.cost())) {
      *head.mutable_cost() = *std::move(fit);
      won = true;
    }
  }
  if (won && CheckModel(next).ok()) result.better = std::move(next);
  if (all.empty()) return result;
  // Supplied estimates are trusted until they have been beaten.
  result.exploration = PlanExploration(catalog, all, outcomes[0].empty() && !in_force.HasGains(true));
  result.holdout = MeasureLift(catalog, snapshot->policy().learning(), all);
  return result;
}

}  // namespace tariff
