#include "fennel/value_model.h"

#include <cmath>
#include <numbers>

#include "fennel/catalog.h"
#include "fennel/quality_table.h"

namespace fennel {

double Normal(tariff::Random& random) {
  const double radius = std::sqrt(-2 * std::log(1 - random.Uniform()));
  return radius * std::cos(2 * std::numbers::pi * random.Uniform());
}

void ValueModel::Adopt(const tariff::Catalog& catalog) {
  depths_.clear();
  for (const int index : catalog.parents_first()) {
    const tariff::Depth& depth = catalog.depths()[index];
    const std::optional<int> own = MatchDepth(catalog, depth);
    if (!own) continue;
    const int parent = MatchDepth(catalog, catalog.depths()[depth.parent]).value_or(*own);
    depths_.push_back({index, *own, parent, static_cast<ScorerId>(Depths()[*own].stages.back().scorer)});
  }
  scorers_.clear();
  for (int index = 0; index < catalog.scorer_count(); ++index) {
    if (const auto own = FindScorer(catalog.scorers()[index].name)) scorers_.push_back({index, *own});
  }
}

absl::Status ValueModel::Estimate(const tariff::v1::RankRequest& request, std::span<float> quality,
                                  std::span<float> item_cost_us) {
  const absl::StatusOr<Features> features = ReadFeatures(request);
  if (!features.ok()) return features.status();

  Qualities believed = ExpectedQuality(features->breadth, features->ambiguity);
  const Bias& bias = *bias_->current;
  ByScorer errors = bias.gain;
  if (noise_ > 0) {
    tariff::Random random(tariff::Random::Mix(~request.request_id()));
    for (double& error : errors) error *= std::exp(noise_ * (Normal(random) - noise_ / 2));
  }
  if (errors != kAllOnes) {
    const Qualities truth = believed;
    for (const KnownDepth& depth : depths_) {
      const float gain = truth[depth.own] - truth[depth.parent];
      believed[depth.own] = believed[depth.parent] + gain * static_cast<float>(errors[depth.last_scorer]);
    }
  }
  for (const KnownDepth& depth : depths_) quality[depth.index] = believed[depth.own];
  for (const KnownScorer& scorer : scorers_) {
    item_cost_us[scorer.index] *=
        static_cast<float>(HistoryFactor(scorer.own, features->history) * bias.cost[scorer.own]);
  }
  return absl::OkStatus();
}

}  // namespace fennel
