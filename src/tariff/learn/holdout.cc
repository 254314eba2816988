#include "tariff/learn/holdout.h"

#include <array>
#include <cmath>

namespace tariff {
namespace {

constexpr int kLeastBuckets = 30;
// Student's t for 95%, at the degrees of freedom of that many.
constexpr double kErrors = 2.05;

struct Sums {
  double worth = 0;
  double value = 0;
};

struct Side {
  // The jackknife's, leaving out one bucket at a time. Nothing if there are too few.
  std::optional<double> Variance() const {
    double squares = 0;
    double used = 0;
    for (const Sums& bucket : buckets) {
      if (bucket.value <= 0) continue;
      squares += std::pow((all.worth - bucket.worth) / (all.value - bucket.value) - Quality(), 2);
      ++used;
    }
    if (used < kLeastBuckets || !std::isfinite(squares)) return std::nullopt;
    return squares * (used - 1) / used;
  }
  double Quality() const { return all.worth / all.value; }

  std::array<Sums, kUserBuckets> buckets;
  Sums all;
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
    const double value = static_cast<double>(sample->weight()) * sample->value();
    for (Sums* sums : {&side.all, &side.buckets[sample->user_bucket()]}) {
      sums->worth += value * *quality;
      sums->value += value;
    }
    side.cost_ms += sample->weight() * costs[sample->depth()].amount;
    side.answers += sample->weight();
    holdout.set_outcomes(holdout.outcomes() + 1);
  }
  const std::optional<double> held_variance = held.Variance();
  const std::optional<double> others_variance = others.Variance();
  if (!held_variance || !others_variance) return std::nullopt;
  holdout.set_depth(settings.holdout_depth());
  holdout.set_quality(held.Quality());
  holdout.set_lift(others.Quality() - held.Quality());
  holdout.set_margin(kErrors * std::sqrt(*held_variance + *others_variance));
  holdout.set_cost_ms(held.cost_ms / held.answers);
  holdout.set_others_cost_ms(others.cost_ms / others.answers);
  return holdout;
}

}  // namespace tariff
