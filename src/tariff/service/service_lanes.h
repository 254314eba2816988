#pragma once

#include <memory>
#include <vector>

#include "tariff/node/host/real_lanes.h"
#include "tariff/service/replica.h"

namespace tariff::service {

// Lanes that call an HTTP service from the loop. The rankings must come from
// a ServiceRanker.
//
// A service goes on with a call that nobody awaits. So a lane stays busy, and is charged, until the response
// has come, and the service never has more calls than there are lanes. A service is asked to drop a call that
// is long overdue. Only after `longest_call` is one given up.
class ServiceLanes final : public RealLanes {
 public:
  // A call that has outrun its limit by `patience` counts as lost, whatever comes of it.
  ServiceLanes(Loop& loop, int count, const Service& service, const LocalUsers& trusted, Duration patience,
               Duration longest_call);
  ~ServiceLanes() override;

  bool interruptible() const override { return false; }
  bool knows_places() const override { return false; }
  bool connected() const override { return replica_.ready(); }
  void Run(Time now, int lane, Call call) override;
  void Interrupt(Time /*now*/, int /*lane*/) override {}

 private:
  class Lane;

  const Service& service_;
  const Duration patience_;
  const Duration longest_call_;
  Replica replica_;
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace tariff::service
