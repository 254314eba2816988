#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "tariff/stage/users.h"
#include "tariff/wire/policy.pb.h"
#include "tariff/wire/report.pb.h"

namespace tariff {

// In the second step, this share of the users who enter at the rollout's region have the candidate. The
// others there are what it is compared with, since regions differ whatever the policy.
inline constexpr double kRegionShare = 0.9;

// Names one step of one rollout, so that nothing is counted for another. It is never 0.
uint32_t StepKey(const wire::Rollout& rollout, wire::Rollout::Step step);

// What the two arms' users got in one step. Sums add up, so gateways send them and coordinators merge them.
class ArmSums {
 public:
  // As in `Findings`. A report's row has a total and a weight for each, in this order.
  enum Measure {
    kRefusals,
    kLatency,
    kCost,
    kWorth,
    kQuality,
    kServed,
    // Covariates, which the arm cannot affect: the most worth that a depth of both arms would have had, and
    // the baseline's estimated quality. Each has the weights of the measure that it explains.
    kPossibleWorth,
    kExpectedQuality,
    // The rest go in a report's `more_sums`.
    kNetWorth,
    // The part of `kRefusals` that got an error.
    kErrors,
    kMeasures
  };

  UserMean& Of(bool candidate, Measure measure) { return means_[candidate ? 1 : 0][measure]; }
  const UserMean& Of(bool candidate, Measure measure) const { return means_[candidate ? 1 : 0][measure]; }
  double Requests(bool candidate) const { return Of(candidate, kRefusals).all().weight; }

  // Only the rows that hold anything. The candidate's are numbered from `kUserBuckets`.
  void Write(wire::ArmReport& report) const;
  // Passes over a report that is malformed. `repeats` are the places of its listed outcomes that are not to
  // count.
  void Merge(const wire::ArmReport& report, std::span<const int> repeats = {});

 private:
  void TakeOut(const wire::ArmReport& report, int outcome);

  std::array<std::array<UserMean, kMeasures>, 2> means_{};
};

}  // namespace tariff
