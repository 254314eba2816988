#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tariff/net/grpc_channel.h"
#include "tariff/net/local_users.h"
#include "tariff/net/loop.h"
#include "tariff/node/host/ranker_check.h"
#include "tariff/node/host/real_lanes.h"
#include "tariff/v1/ranker.pb.h"

namespace tariff {

// Lanes that call a gRPC ranker from the loop: on a stream each if it has them, and otherwise by unary calls.
// The rankings must come from a RemoteRanker. A request's scores all come from one ranker, and a lane never
// repeats a call that may have run: only its host does, under the meter.
class RemoteLanes final : public RealLanes {
 public:
  // A gRPC server takes 4 MiB unless it is told otherwise. This leaves room for one more request.
  static constexpr size_t kFullCallBytes = 3 << 20;

  // A call fails once it has outrun its limit by `patience`. The ranker's bare names are of `product`.
  RemoteLanes(Loop& loop, int count, const std::string& address, const v1::DescribeResponse& ranker,
              Duration patience, size_t full_call_bytes = kFullCallBytes,
              std::string_view product = kDefaultProduct, LocalUsers trusted = {});
  ~RemoteLanes() override;

  bool interruptible() const override { return false; }
  int batch_items() const override { return batch_items_; }
  bool knows_places() const override { return false; }
  bool connected() const override { return connected_; }
  void Run(Time now, int lane, Call call) override;
  void Interrupt(Time /*now*/, int /*lane*/) override {}

 private:
  class Lane;

  Duration DescribeTimeout() const;
  // Asks whether the ranker is there, and again until it is. That takes no allowance.
  void Probe(Time now);

  const std::string address_;
  const LocalUsers trusted_;
  RankerCheck check_;
  // The source that a lane has found last. The others then leave theirs.
  uint64_t source_ = 0;
  Duration quickest_describe_ = Duration::max();
  const bool streams_;
  const int batch_items_;
  const Duration patience_;
  const size_t full_call_bytes_;
  // Reused, so that its buffers are.
  v1::ScoreCall asked_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  // No call has ended in UNAVAILABLE since the last response, or since the ranker came back.
  bool available_ = true;
  bool connected_ = true;
  bool probing_ = false;
  // By its last response.
  bool keeps_payloads_ = false;
  Timer next_probe_;
  GrpcChannel probes_;
};

}  // namespace tariff
