#pragma once

#include "tariff/client/caller.h"
#include "tariff/mesh/attempts.h"

namespace tariff {

// A request that the client library holds open.
struct PendingRequest {
  uint64_t id = 0;
  Time due;
  Time deadline;
  Duration allowed{};
  wire::Message message;
  Caller::Done done;
  Attempts attempts;
  // A baseline or a refusal: what to say if nothing better comes in time.
  v1::RankResponse held;
  // Where the first baseline came from. Its final answer is awaited: of several, the earliest is the
  // shallowest.
  LinkId lead{};
  // When the gateways that refused it may be asked again.
  Time again_at = kLongAgo;
  // A second copy is to go at once, by this client's judgement or by its gateway's.
  bool twice = false;
  bool struggling = false;
  // One has gone.
  bool hedged = false;
};

}  // namespace tariff
