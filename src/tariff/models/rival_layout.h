#pragma once

#include <atomic>

#include "tariff/models/mapping.h"

namespace tariff::models {

// A listwise model of [?, ?, ...] runs with its items along either axis, and the wrong one gives it lists of
// one. Where made-up items do not show which is right, requests do: each runs both ways until one has.
class RivalLayout {
 public:
  // If it `must_run`, its failure is the request's. Otherwise that speaks for the likelier layout.
  RivalLayout(Mapping mapping, bool must_run) : mapping_(std::move(mapping)), must_run_(must_run) {}

  const Mapping& mapping() const { return mapping_; }

  // Adds its own feed to that of the likelier layout.
  absl::Status AddFeed(const v1::RankRequest& request, v1::Candidates& candidates, Feed& feed) const;
  // Gives the scores of whichever layout takes the rows for one list. For any thread.
  absl::Status Score(const Mapping& likelier, const Rows& list, Time due);

 private:
  enum class Verdict { kOpen, kWrong, kRight };

  absl::Status TryAnotherLength(const Rows& list, Time due) const;

  const Mapping mapping_;
  const bool must_run_;
  std::atomic<Verdict> verdict_ = Verdict::kOpen;
};

}  // namespace tariff::models
