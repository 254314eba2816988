#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "tariff/models/mapping.h"

namespace tariff::models {

// Holds a version's declaration against its requests' own values, which can show what made-up ones did not.
// A run that contradicts the declaration fails, and no other does, so one request cannot stop a sound model.
//
// - Order. Until some run has shown that the model does not sort its output, each run whose scores are sorted
//   is checked. So no sorted scores are ever taken for the items'.
// - Independence, where the host relies on it. One item is scored again alone: in a file's first runs, then
// in a
//   sample, and in every run for long after one has failed. To check all would double a server's calls.
// - Histories. Every run gets that check if it repeats context for an input that may be a history.
class Audit {
 public:
  // `swapped` is the same model with its items along its other open dimension, if that can be tried.
  explicit Audit(std::optional<Mapping> swapped) : swapped_(std::move(swapped)) {}

  // These inputs may be histories. Only before any Score.
  void Doubt(std::vector<size_t> inputs) { doubted_ = std::move(inputs); }
  // The scores of one run.
  void NoteOrder(std::span<const Exact> scores);
  // As Mapping::Score. FailedPrecondition names a contradiction. For any thread.
  absl::Status Score(const Mapping& mapping, std::span<const Rows> rows, Time due);

  // The first run that a call's rows make.
  struct Run;

 private:
  bool IsDue(const Mapping& mapping);
  absl::Status CheckOrder(const Mapping& mapping, const Run& run, Time due);

  const std::optional<Mapping> swapped_;
  std::vector<size_t> doubted_;
  std::atomic<bool> may_sort_ = true;
  std::atomic<int64_t> runs_ = 0;
  std::atomic<int64_t> suspect_until_ = 0;
};

}  // namespace tariff::models
