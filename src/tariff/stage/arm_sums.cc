#include "tariff/stage/arm_sums.h"

#include <algorithm>
#include <cmath>
#include <span>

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
    for (int measure = 0; measure < kMeasures; ++measure) {
      auto& sums = measure < kNetWorth ? *report.mutable_sums() : *report.mutable_more_sums();
      sums.Add(static_cast<float>(arm.at(measure).bucket(bucket).total));
      sums.Add(static_cast<float>(arm.at(measure).bucket(bucket).weight));
    }
  }
}

void ArmSums::TakeOut(const wire::ArmReport& report, int outcome) {
  if (outcome >= report.outcome_rows_size() || outcome >= report.outcome_figures_size() / 3) return;
  const uint32_t row = report.outcome_rows(outcome);
  const double value = report.outcome_figures(3 * outcome);
  const double quality = report.outcome_figures(3 * outcome + 1);
  const double expected = report.outcome_figures(3 * outcome + 2);
  if (row >= 2 * kUserBuckets || !std::isfinite(value + quality + expected)) return;
  Of(row >= kUserBuckets, kQuality).Add(row % kUserBuckets, quality, -value);
  Of(row >= kUserBuckets, kExpectedQuality).Add(row % kUserBuckets, expected, -value);
}

void ArmSums::Merge(const wire::ArmReport& report, std::span<const int> repeats) {
  const int more = kMeasures - kNetWorth;
  const auto is_sound = [&](const auto& sums, int measures) {
    return sums.size() == int64_t{report.rows_size()} * 2 * measures &&
           std::ranges::all_of(sums, [](float sum) { return std::isfinite(sum); });
  };
  if (!is_sound(report.sums(), kNetWorth) || !is_sound(report.more_sums(), more) ||
      !std::ranges::all_of(report.rows(), [](uint32_t row) { return row < 2 * kUserBuckets; }))
    return;
  const auto merge = [&](const auto& sums, int first, int measures) {
    int next = 0;
    for (const uint32_t row : report.rows()) {
      for (UserMean& mean : std::span(means_.at(row / kUserBuckets)).subspan(first, measures)) {
        if (sums[next + 1] > 0) mean.Merge(row % kUserBuckets, {sums[next], sums[next + 1]});
        next += 2;
      }
    }
  };
  merge(report.sums(), 0, kNetWorth);
  merge(report.more_sums(), kNetWorth, more);
  for (const int outcome : repeats) TakeOut(report, outcome);
}

}  // namespace tariff
