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
// In a `cost_source`: the costs went uncorrected.
constexpr uint32_t kAsStated = 2;
// Logarithms of 3, 8 and 32. A call that cannot be stopped has room to take ten times its forecast, so a cost
// is never put more than 8 times too low by one statement.
constexpr float kFar = 1.1F;
constexpr float kMostError = 2.08F;
constexpr float kDearest = 3.47F;
constexpr float kFarSpreads = 4;
// So many far statements in a row are a change of scale.
constexpr int kStrays = 3;
constexpr float kStatementsKept = 64;
constexpr float kMeasurementsKept = 8;
// A source that has had no answer in this many requests may be as dear as it says. Its baselines then run
// only on trial, which corrects a mere unit and costs the others little.
constexpr float kUnanswered = 32;
// A scorer that is thought too dear is not run, so what was measured of it lapses after this many answers.
constexpr float kLapse = 32;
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
  baseline_scorer_ = catalog.depths()[kBaseline].stages.front().scorer;
}

float CostScales::Scale::OnStated(float figure) {
  const float error = figure - stated;
  const int side = error > 0 ? 1 : -1;
  if (strays * side <= 0) spread_before = spread;
  const bool far = std::abs(error) > std::max(kFar, kFarSpreads * spread_before);
  strays = far ? side + (strays * side > 0 ? strays : 0) : 0;
  if (statements == 0 || std::abs(strays) >= kStrays) {
    *this = {.stated = figure, .statements = 1};
    return 0;
  }
  const float bounded = std::clamp(error, -kMostError, kDearest);
  statements = std::min(statements + 1, kStatementsKept);
  stated += bounded / statements;
  spread += (std::abs(bounded) - spread) / statements;
  // Until the usual statement has settled, a request's cost is not to move with it.
  dearness += statements < kStatementsKept ? bounded / statements : 0;
  return std::clamp(figure - stated, -kMostError, kDearest);
}

uint64_t CostScales::Correct(std::string_view caller, std::string_view surface,
                             std::span<float> item_cost_us) {
  const std::hash<std::string_view> hash;
  const auto key =
      (static_cast<uint32_t>(Random::Mix(Random::Mix(hash(caller)) + hash(surface))) | 1U) & ~kAsStated;
  if (sources_.size() >= kMaxSources && !sources_.contains(key)) sources_.clear();
  Source& source = sources_[key];
  std::array<float, kMaxScorers> own{};
  for (size_t scorer = 0; scorer < scorers_.size(); ++scorer)
    own[scorer] =
        source.scales[scorer].OnStated(std::log(item_cost_us[scorer] / scorers_[scorer].item_cost_us));

  Scale& baseline = source.scales[baseline_scorer_];
  if (baseline.measured == 0) baseline.dearness = std::clamp(baseline.stated, 0.F, kMostError);
  const float unit = baseline.stated - baseline.dearness;
  const bool believed =
      baseline.measured == 0 && baseline.statements > kUnanswered && baseline.stated > kMostError;
  for (size_t scorer = 0; scorer < scorers_.size() && !believed; ++scorer) {
    Scale& scale = source.scales[scorer];
    if (scale.measured == 0 && &scale != &baseline) {
      const float doubt = scale.unmeasured >= kLapse ? kMostError : 0;
      scale.dearness = std::clamp(scale.stated - unit - doubt, 0.F, kDearest);
    }
    const float ratio = std::exp(std::min(scale.dearness + own[scorer], kDearest));
    item_cost_us[scorer] = std::clamp(scorers_[scorer].item_cost_us * ratio, kMinItemCostUs, kMaxItemCostUs);
  }
  return (uint64_t{++source.requests} << 32) | key | (believed ? kAsStated : 0);
}

void CostScales::OnAnswer(const wire::Work& work, const v1::Measured& measured) {
  const uint64_t mark = work.study().cost_source();
  const auto found = sources_.find(static_cast<uint32_t>(mark) & ~kAsStated);
  if (found == sources_.end() || work.layout() != layout_ ||
      std::cmp_not_equal(measured.item_cost_us_size(), scorers_.size())) {
    return;
  }
  // The requests that were sent meanwhile have the same error, and together they are to correct it once.
  const uint32_t since = found->second.requests - static_cast<uint32_t>(mark >> 32);
  const float weight = 1 / (1 + static_cast<float>(since));
  for (int scorer = 0; scorer < measured.item_cost_us_size(); ++scorer) {
    Scale& scale = found->second.scales[scorer];
    const float correction = (mark & kAsStated) != 0 ? scale.dearness - scale.stated : 0;
    const float error = std::log(measured.item_cost_us(scorer) / work.item_cost_us(scorer)) - correction;
    if (!std::isfinite(error)) {
      scale.unmeasured += weight;
      if (scale.unmeasured >= kLapse) scale.measured = 0;
      continue;
    }
    scale.unmeasured = 0;
    scale.measured = std::min(scale.measured + weight, kMeasurementsKept);
    const float step = (error - kLeak * scale.dearness) * weight / std::max(scale.measured, 1.F);
    scale.dearness = std::clamp(scale.dearness + step, -kDearest, kDearest);
  }
}

}  // namespace tariff
