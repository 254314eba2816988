#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tariff/mesh/store.h"
#include "tariff/store/rpc.h"

namespace tariff::store {

struct Move {
  uint64_t fleet = 0;
  Version moved_at{};
  // The etcd cluster that the fleet is moving to, which must get no tombstone under another address.
  uint64_t new_cluster = 0;
};

// Store::MarkFormer, through whichever of the `members` answers. `done` runs once, inside Rpc::Poll.
void LeaveTombstone(Rpc& rpc, const std::vector<std::string>& members, const Move& move,
                    std::function<void(absl::Status)> done);

}  // namespace tariff::store
