#pragma once

#include <memory>
#include <vector>

#include "tariff/node/host/real_lanes.h"
#include "tariff/service/service.h"
#include "tariff/service/service_connection.h"

namespace tariff::service {

// Lanes that call an HTTP service from the loop. The rankings must come from
// a ServiceRanker.
//
// A service goes on with a call that nobody awaits. So a lane stays busy, and is charged, until the response
// has come, and the service never has more calls than there are lanes. Only after `longest_call` is one
// given up.
class ServiceLanes final : public RealLanes {
 public:
  // A call that has outrun its limit by `patience` counts as lost, whatever comes of it.
  ServiceLanes(Loop& loop, int count, const Service& service, Duration patience, Duration longest_call);
  ~ServiceLanes() override;

  bool interruptible() const override { return false; }
  bool knows_places() const override { return false; }
  bool connected() const override { return connected_; }
  void Run(Time now, int lane, Call call) override;
  void Interrupt(Time /*now*/, int /*lane*/) override {}

 private:
  class Lane;

  // Asks whether the service is there, and again until it is. That takes no allowance.
  void Probe(Time now);
  void OnProbed(Time now, const absl::StatusOr<ServiceConnection::Response>& response);

  const Service& service_;
  const Duration patience_;
  const Duration longest_call_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  // While this is false, a probe is under way or due.
  bool connected_ = false;
  ServiceConnection probes_;
  Timer next_probe_;
};

}  // namespace tariff::service
