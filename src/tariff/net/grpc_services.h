#pragma once

#include <functional>

#include "absl/container/flat_hash_set.h"
#include "tariff/net/grpc_connection.h"

namespace tariff {

// gRPC's standard health and reflection services, for tariff.v1.Ranking. It outlives their calls.
class StandardServices {
 public:
  StandardServices(Loop& loop, std::function<bool()> serving);

  // Null if `method` is not theirs.
  GrpcCallPtr Serve(std::string_view method);

 private:
  class Health;

  void Poll(Time now);

  const std::function<bool()> serving_;
  // One timer serves them all.
  absl::flat_hash_set<Health*> watchers_;
  Timer poll_;
  bool told_ = false;
};

}  // namespace tariff
