#pragma once

#include <string>

#include "tariff/net/grpc_channel.h"
#include "tariff/node/host/real_lanes.h"

namespace tariff {

// Each batch is one gRPC call, made from the loop. The batches' rankings must come from a RemoteRanker.
class RemoteLanes final : public RealLanes {
 public:
  // A call fails once it has outrun its batch's limit by `patience`.
  RemoteLanes(Loop& loop, int count, std::string address, Duration patience)
      : RealLanes(count), channel_(loop, std::move(address)), patience_(patience) {}

  bool interruptible() const override { return false; }
  void Run(Time now, int lane, Batch batch) override;
  void Interrupt(Time /*now*/, int /*lane*/) override {}

 private:
  GrpcChannel channel_;
  Duration patience_;
};

}  // namespace tariff
