#include "tariff/stage/arm_sums.h"

#include <algorithm>
#include <cmath>

namespace tariff {

uint32_t StepKey(const wire::Rollout& rollout, wire::Rollout::Step step) {
  return static_cast<uint32_t>(Random::Mix(Random::Mix(rollout.id()) + step)) | 1;
}

void ArmSums::Write(wire::ArmReport& report) const {
  for (uint32_t row = 0; row < 2 * kUserBuckets; ++row) {
    const auto& arm = means_.at(row / kUserBuckets);
    const uint32_t bucket = row % kUserBuckets;
    if (std::ranges::none_of(arm, [&](const UserMean& mean) { return mean.bucket(bucket).weight > 0; }))
      continue;
    report.add_rows(row);
    for (const UserMean& mean : arm) {
      report.add_sums(static_cast<float>(mean.bucket(bucket).total));
      report.add_sums(static_cast<float>(mean.bucket(bucket).weight));
    }
  }
}

void ArmSums::Merge(const wire::ArmReport& report) {
  if (report.sums_size() != int64_t{report.rows_size()} * 2 * kMeasures ||
      !std::ranges::all_of(report.rows(), [](uint32_t row) { return row < 2 * kUserBuckets; }) ||
      !std::ranges::all_of(report.sums(), [](float sum) { return std::isfinite(sum); }))
    return;
  int next = 0;
  for (const uint32_t row : report.rows()) {
    for (UserMean& mean : means_.at(row / kUserBuckets)) {
      if (report.sums(next + 1) > 0)
        mean.Merge(row % kUserBuckets, {report.sums(next), report.sums(next + 1)});
      next += 2;
    }
  }
}

}  // namespace tariff
