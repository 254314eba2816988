#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "tariff/net/listening.h"
#include "tariff/service/service.h"
#include "tariff/service/service_connection.h"

namespace tariff::service {

// Where the service is, and whether it is ready.
//
// Invariant: a call begins only just after the service's name stood for its address, its health path
// succeeded, and a trusted user listened at any loopback port. A restart or a move need not break any call,
// so these facts expire (journal/replica-checks.md).
class Replica {
 public:
  using Confirmed = std::function<void(Time now, const absl::Status& ready)>;

  // `service` outlives it.
  Replica(Loop& loop, const Service& service, LocalUsers trusted);

  // While this is false, the replica is probed again and again.
  bool ready() const { return ready_; }
  // It answered its last probe, and said that it is not ready.
  bool denies() const { return denies_; }
  // Empty for a Unix socket.
  const std::optional<Endpoint>& endpoint() const { return endpoint_; }

  // Says whether a call may begin. A yes comes at once if the facts are fresh. A no always comes later, and
  // is Unavailable.
  void Confirm(Time now, Confirmed confirmed);
  // For an error of ServiceConnection.
  void OnFailedCall(Time now, const absl::Status& error);

  // How long a probe's success lasts.
  Duration trust() const { return trust_; }
  // Sends a probe after the call that was `sent` then, unless one is under way. It may wait for the call's
  // worker, so it has no bearing on readiness.
  void Follow(Time now, Time sent, Time until);
  // Whether a later probe has been answered, with any status. A backlog is served in order, so the call no
  // longer waits in it.
  bool HasTakenUp(Time sent) const { return taken_up_before_ > sent; }

 private:
  // Takes the next step for those who wait.
  void Advance(Time now);
  void LookUp(Time now);
  void OnFound(const Endpoints& found);
  // On this machine. A new listener must pass the health path anew.
  const absl::Status& CheckListener(Time now);
  void Probe(Time now);
  void OnProbed(Time now, const absl::StatusOr<ServiceConnection::Response>& response);
  void OnFollowed(Time now, const absl::StatusOr<ServiceConnection::Response>& response);
  ServiceConnection::Request ProbeRequest(Time until) const;
  void Tell(Time now, const absl::Status& ready);

  Loop& loop_;
  const Service& service_;
  const bool named_ = NeedsLookUp(service_.address);
  std::vector<Confirmed> waiting_;

  std::optional<Endpoint> endpoint_;
  // kNever while a look-up is under way.
  Time found_until_ = kLongAgo;
  // Calls wait for a look-up, unless the last one was too slow.
  bool awaits_name_ = false;
  bool names_are_slow_ = false;

  const LocalUsers trusted_;
  const bool local_ = IsLoopback(service_.address);
  // OK until one is first seen, since a port may be only a rule of the firewall.
  Listening listener_;
  Time listener_until_ = kLongAgo;

  bool ready_ = false;
  bool denies_ = false;
  Time ready_until_ = kLongAgo;
  // Of the probe that is under way.
  std::optional<Time> probed_at_;
  Duration quickest_probe_ = Duration::max();
  Duration trust_{};
  ServiceConnection probes_;

  Time taken_up_before_ = kLongAgo;
  // Of the follower's probe that is under way.
  std::optional<Time> followed_at_;
  ServiceConnection follower_;

  Timer next_probe_{loop_, [this](Time now) { Probe(now); }};
  Timer refusal_{loop_, [this](Time now) {
                   ready_ ? Advance(now) : Tell(now, absl::UnavailableError("the service is not ready"));
                 }};
  Timer slow_name_{loop_, [this](Time now) {
                     names_are_slow_ = true;
                     awaits_name_ = false;
                     Advance(now);
                   }};
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace tariff::service
