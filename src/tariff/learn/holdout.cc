#include "tariff/learn/holdout.h"

#include <cmath>

namespace tariff {
namespace {

// Student's t for 95%, at the degrees of freedom of `kLeastBuckets`.
constexpr double kErrors = 2.05;

struct Side {
  UserMean quality;
  double cost_ms = 0;
  double answers = 0;
};

}  // namespace

std::optional<wire::LearningStatus::Holdout> MeasureLift(const Catalog& catalog,
                                                         const wire::Policy::Learning& settings,
                                                         const std::vector<const wire::Sample*>& samples) {
  const uint32_t key = HoldoutKey(settings);
  if (key == 0) return std::nullopt;
  std::vector<float> outcomes;
  outcomes.reserve(samples.size());
  for (const wire::Sample* sample : samples) outcomes.push_back(sample->quality());
  const Fence fence(std::move(outcomes), LargestStatedGain(catalog));
  const std::vector<Compute> costs = catalog.StatedCosts();
  wire::LearningStatus::Holdout holdout;
  Side held;
  Side others;
  for (const wire::Sample* sample : samples) {
    const std::optional<float> quality = fence.Admit(sample->quality());
    if (!quality || sample->holdout_key() != key) continue;
    Side& side = sample->holdout() ? held : others;
    side.quality.Add(sample->user_bucket(), *quality,
                     static_cast<double>(sample->weight()) * sample->value());
    side.cost_ms += sample->weight() * costs[sample->depth()].amount;
    side.answers += sample->weight();
    holdout.set_outcomes(holdout.outcomes() + 1);
  }
  const std::optional<double> held_variance = held.quality.Variance();
  const std::optional<double> others_variance = others.quality.Variance();
  if (!held_variance || !others_variance) return std::nullopt;
  holdout.set_depth(settings.holdout_depth());
  holdout.set_quality(held.quality.mean());
  holdout.set_lift(others.quality.mean() - held.quality.mean());
  holdout.set_margin(kErrors * std::sqrt(*held_variance + *others_variance));
  holdout.set_cost_ms(held.cost_ms / held.answers);
  holdout.set_others_cost_ms(others.cost_ms / others.answers);
  return holdout;
}

}  // namespace tariff
