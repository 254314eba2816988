#pragma once

#include "absl/status/status.h"
#include "tariff/frame/types.h"

namespace tariff {

// InvalidArgument, with the cause, if the request is malformed or no link could carry it. A plain caller's
// has met none of a frame's limits yet. The product and the estimate are left to those who read them.
absl::Status CheckRequest(const frame::Request& request);

}  // namespace tariff
