#pragma once

#include "tariff/wire/policy.pb.h"

// Release 0.5.0 stored the drains that no cell lists apart, and a power cap at or above the host budget in
// lanes. Such a version is signed, so it stays as it is. Both forms mean the same to DrainedNames and
// CapLanes. Whatever edits or shows a policy uses the stated one.
namespace tariff {

wire::Policy AsStated(wire::Policy policy);

inline bool HasDrains(const wire::Policy& policy) {
  return !policy.drained().empty() || !policy.unlisted_drains().empty();
}

}  // namespace tariff
