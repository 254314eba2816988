#include "fennel/world.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/str_format.h"
#include "tariff/economy/random.h"

namespace fennel {
namespace {

constexpr double kLeastHistory = 0.4;
constexpr double kMostHistory = 3;

bool IsLevel(double level) { return level >= 0 && level <= 255 && level == static_cast<int>(level); }

absl::Status BadLevel(const char* name, double level) {
  return absl::InvalidArgumentError(
      absl::StrFormat("%s is %g, but must be a whole number from 0 to 255", name, level));
}

std::array<Depth, kDepthCount> ListDepths() {
  std::array<Depth, kDepthCount> depths;
  size_t count = 0;
  for (const int candidates : {200, 400, 800, 1600, 3200}) {
    const std::string stem = std::to_string(candidates) + "_";
    const tariff::Stage light{kLight, candidates};
    depths[count++] = {stem + "none", candidates, "none", false, {light}};
    for (const ScorerId scorer : {kMedium, kLarge}) {
      const std::string_view model = kScorerNames[scorer];
      const std::string name = stem + std::string(model);
      const tariff::Stage second{scorer, kStageItems[scorer]};
      const tariff::Stage third{kRerank, kStageItems[kRerank]};
      depths[count++] = {name, candidates, model, false, {light, second}};
      depths[count++] = {name + "_rerank", candidates, model, true, {light, second, third}};
    }
  }
  return depths;
}

}  // namespace

absl::StatusOr<Features> ReadFeatures(const tariff::v1::RankRequest& request) {
  if (request.features_size() != 3) {
    return absl::InvalidArgumentError(
        absl::StrFormat("features must be breadth, ambiguity and history, such as 200,90,1, but there are %d",
                        request.features_size()));
  }
  const double breadth = request.features(0);
  const double ambiguity = request.features(1);
  const double history = request.features(2);
  if (!IsLevel(breadth)) return BadLevel("breadth", breadth);
  if (!IsLevel(ambiguity)) return BadLevel("ambiguity", ambiguity);
  if (std::isnan(history) || history < kLeastHistory || history > kMostHistory) {
    return absl::InvalidArgumentError(
        absl::StrFormat("history is %g, but must be from %g to %g", history, kLeastHistory, kMostHistory));
  }
  return Features{static_cast<int>(breadth), static_cast<int>(ambiguity), history};
}

void WriteFeatures(const Features& features, tariff::v1::RankRequest& request) {
  request.clear_features();
  request.add_features(features.breadth);
  request.add_features(features.ambiguity);
  request.add_features(features.history);
}

double TrueItemUs(uint64_t request_id, double history, ScorerId scorer, double cost_jitter) {
  const uint64_t bits = tariff::Random::Mix(tariff::Random::Mix(request_id) ^ (scorer + 1U));
  const double chance = static_cast<double>(bits >> 48) / 65536;
  return kItemCostUs[scorer] * HistoryFactor(scorer, history) * (1 + cost_jitter * (2 * chance - 1));
}

std::span<const Depth, kDepthCount> Depths() {
  static const std::array<Depth, kDepthCount> depths = ListDepths();
  return depths;
}

std::optional<int> FindDepth(std::string_view name) {
  const auto depths = Depths();
  const auto found = std::ranges::find(depths, name, &Depth::name);
  if (found == depths.end()) return std::nullopt;
  return static_cast<int>(found - depths.begin());
}

std::optional<int> FindDepth(int candidates, int model, bool rerank) {
  for (int index = 0; const Depth& depth : Depths()) {
    const int its_model = depth.stages.size() > 1 ? depth.stages[1].scorer : 0;
    if (depth.candidates == candidates && depth.rerank == rerank && its_model == model) return index;
    ++index;
  }
  return std::nullopt;
}

}  // namespace fennel
