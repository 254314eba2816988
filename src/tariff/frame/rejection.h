#pragma once

#include "tariff/frame/types.h"

namespace tariff::frame {

// Whether the answer's payload tells its caller that the request is bad, as a service's 4xx does. A host
// calls no other answer with a payload `empty`.
inline bool IsRejection(const Reply& reply) {
  return reply.empty && reply.outcome.answer && !reply.outcome.answer->payload.empty();
}

}  // namespace tariff::frame
