#pragma once

#include "tariff/wire/policy.pb.h"

// A version holds its policy in terms that nodes of 0.4.0 can take too. They reject a drain that no cell
// lists, and divide a power cap at or above the host budget only if it is in lanes. Both forms mean the same
// to DrainedNames and CapLanes. Whatever edits or shows a policy uses the stated one.
namespace tariff {

// `policy` has passed validation.
wire::Policy AsStored(wire::Policy policy);
wire::Policy AsStated(wire::Policy policy);

inline bool HasDrains(const wire::Policy& policy) {
  return !policy.drained().empty() || !policy.unlisted_drains().empty();
}

}  // namespace tariff
