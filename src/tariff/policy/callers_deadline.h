#pragma once

#include "tariff/policy/snapshot.h"

namespace tariff {

constexpr Duration ShortBelow(Duration deadline) { return deadline * 3 / 4; }
// Whether a caller's timeout is clearly less than the policy's deadline.
constexpr bool IsShort(Duration timeout, Duration deadline) { return timeout < ShortBelow(deadline); }

// The deadline that a region's gateways go by for requests that reach them with `time_left`, as far as a plan
// can tell. It is the policy's if the way from another region may have taken the rest.
inline Duration CallersDeadline(const wire::Policy& policy, int region, Duration time_left) {
  const Duration deadline = FromMillis(policy.deadline_ms());
  for (int from = 0; from < policy.regions_size(); ++from) {
    if (!IsShort(time_left + StatedRoundTrip(policy, from, region), deadline)) return deadline;
  }
  return time_left;
}

}  // namespace tariff
