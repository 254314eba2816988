#pragma once

#include "tariff/economy/units.h"

// How a matcher and a host divide the time of a request whose depth is one call in place of the baseline:
// docs/http-service.md. Both take the time that the matcher had when it sent the request.
namespace tariff {

// With no answer by then, the matcher asks another host for the baseline. A third is left for that host to
// free a lane and run it.
constexpr Duration FallbackAfter(Duration time) { return time * 2 / 3; }

// The host plans the call to end by then, so that one which runs a fifth over is still in time.
constexpr Duration OneCallWithin(Duration time, bool has_fallback) {
  return (has_fallback ? FallbackAfter(time) : time) * 5 / 6;
}

}  // namespace tariff
