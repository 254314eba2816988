#pragma once

#include <algorithm>

#include "absl/status/status.h"
#include "tariff/economy/units.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// For an error that is not the request's fault.
inline v1::Refusal::Reason RefusalOfRanker(const absl::Status& error) {
  return absl::IsResourceExhausted(error) ? v1::Refusal::RANKER_BUSY : v1::Refusal::RANKER_FAILED;
}

// The work that a host cannot see, but that its ranker says it has by turning calls away. It counts as
// backlog, which raises the host's price and sends requests to other hosts. If all hosts have some, the
// pool's price rises too.
//
// Each busy call adds kStep, and kDrainASecond goes each second. So depth falls until the ranker is busy
// about three times a second, however many calls it gets.
class BusyRanker {
 public:
  void OnBusy(Time now) {
    drained_at_ = now + FromSeconds(std::min(Deadlines(now) + kStep, kMost) / kDrainASecond);
  }
  // The backlog, as the time that it would take over the deadline.
  float Deadlines(Time now) const {
    return now < drained_at_ ? static_cast<float>(Seconds(drained_at_ - now)) * kDrainASecond : 0;
  }

 private:
  static constexpr float kStep = 0.1F;
  static constexpr float kDrainASecond = 0.3F;
  // This raises a price about thirtyfold, and is gone in four seconds.
  static constexpr float kMost = 1.2F;

  Time drained_at_ = kLongAgo;
};

}  // namespace tariff
