#pragma once

#include <atomic>

#include "tariff/models/mapping.h"

namespace tariff::models {

// Of the largest score: how far half precision or dynamic quantization can move one.
inline constexpr Exact kScoreNoise = 0.01;

// A listwise model of [?, ?, ...] runs with its items along either axis, and the wrong one gives it lists of
// one. Where made-up items do not show which is right, requests do: each runs both ways until one has.
class RivalLayout {
 public:
  // It has `scored` so many made-up items in one run.
  RivalLayout(Mapping mapping, size_t scored) : mapping_(std::move(mapping)), longest_(scored) {}

  const Mapping& mapping() const { return mapping_; }

  // Adds its own feed to that of the likelier layout.
  absl::Status AddFeed(const v1::RankRequest& request, v1::Candidates& candidates, Feed& feed) const;
  // Gives the scores of whichever layout takes the rows for one list. For any thread.
  absl::Status Score(const Mapping& likelier, const Rows& list, Time due);

 private:
  enum class Verdict { kOpen, kWrong, kRight };

  absl::StatusOr<bool> ScoreBothWays(const Mapping& likelier, const Rows& list, Time due);
  absl::Status TryLength(const Rows& list, size_t items, Time due) const;
  absl::Status TryAShortList(const Rows& list, Time due);
  absl::Status JudgeFailure(const Mapping& likelier, const Rows& list, const absl::Status& failure, Time due);

  const Mapping mapping_;
  // The items of a long list that it has scored. 0 while it has scored none.
  std::atomic<size_t> longest_;
  std::atomic<Verdict> verdict_ = Verdict::kOpen;
};

}  // namespace tariff::models
