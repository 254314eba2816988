#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/economy/catalog.h"
#include "tariff/v1/ranking.pb.h"

// Fennel is a made-up ranking service. Its ranker, value model and hardware stand in for real ones.
namespace fennel {

enum ScorerId : int { kLight, kMedium, kLarge, kRerank };
inline constexpr int kScorerCount = 4;
inline constexpr std::array<std::string_view, kScorerCount> kScorerNames = {"light", "medium", "large",
                                                                            "rerank"};

// A figure for each ScorerId.
using ByScorer = std::array<double, kScorerCount>;
inline constexpr ByScorer kAllOnes = {1, 1, 1, 1};
// At speed 1 and history 1.
inline constexpr ByScorer kItemCostUs = {15, 60, 240, 1000};
// A whole stage of each. That of `light` is the baseline's, and may grow.
inline constexpr std::array<int, kScorerCount> kStageItems = {200, 100, 100, 25};
inline constexpr double kDefaultCostJitter = 0.2;

constexpr std::optional<ScorerId> FindScorer(std::string_view name) {
  // Spelt out, each comparison is a few instructions.
  if (name == kScorerNames[kLight]) return kLight;
  if (name == kScorerNames[kMedium]) return kMedium;
  if (name == kScorerNames[kLarge]) return kLarge;
  if (name == kScorerNames[kRerank]) return kRerank;
  return std::nullopt;
}

// `RankRequest.features`, in this order.
struct Features {
  int breadth = 0;
  int ambiguity = 0;
  double history = 1;
};

// InvalidArgument names the feature that is missing or out of range.
absl::StatusOr<Features> ReadFeatures(const tariff::v1::RankRequest& request);
void WriteFeatures(const Features& features, tariff::v1::RankRequest& request);

// What a request's history does to a scorer's time.
constexpr double HistoryFactor(ScorerId scorer, double history) { return scorer == kLight ? 1 : history; }

// The microseconds that one item of this request truly takes at speed 1. No estimator may call this.
double TrueItemUs(uint64_t request_id, double history, ScorerId scorer, double cost_jitter);

// One of Fennel's own depths.
struct Depth {
  std::string name;
  int candidates = 0;
  std::string_view model;  // none, medium or large
  bool rerank = false;
  // Their scorers are ScorerIds.
  std::vector<tariff::Stage> stages;
};

inline constexpr int kDepthCount = 25;

// 200_none, which is the baseline, then 200_medium, 200_medium_rerank, 200_large, ... 3200_large_rerank.
std::span<const Depth, kDepthCount> Depths();
std::optional<int> FindDepth(std::string_view name);
// `model` is kMedium, kLarge, or 0 for none.
std::optional<int> FindDepth(int candidates, int model, bool rerank);

}  // namespace fennel
