#pragma once

#include <array>
#include <optional>
#include <string>

#include "absl/container/flat_hash_set.h"
#include "tariff/economy/units.h"
#include "tariff/stage/arm_sums.h"
#include "tariff/stage/recent_ids.h"

namespace tariff {

// All that one coordinator has heard of one step of a rollout, and what follows from it. None of it is
// stored: a book that is lost fills again, and the step only takes longer.
class StepBook {
 public:
  void Add(Time now, const wire::Rollout& rollout, const wire::ArmReport& report);

  // Why the rollout must be rolled back. Empty if it need not be.
  std::string Harm(const wire::Rollout& rollout) const;
  // With 95% intervals. The step is passed if they wait for nothing.
  wire::Findings Findings(const wire::Rollout& rollout) const;

 private:
  void CloseWindow(const wire::Rollout& rollout);

  ArmSums all_;
  // The last few seconds are also judged alone, or a long good record would hide a new fault.
  ArmSums window_;
  int windows_ = 0;
  std::string window_harm_;
  // Windows in a row in which both arms together were refused far more than before the rollout.
  int refusing_ = 0;
  // Only time in which reports came counts.
  Duration observed_{};
  Duration window_began_{};
  Time heard_at_ = kLongAgo;
  // The ids of reports since `ids_since_`, and of those for as long before.
  std::array<absl::flat_hash_set<uint64_t>, 2> ids_;
  Time ids_since_ = kLongAgo;
  RecentIds outcomes_;
};

}  // namespace tariff
