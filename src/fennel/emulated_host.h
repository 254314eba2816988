#pragma once

#include <functional>
#include <memory>

#include "fennel/emulated_lanes.h"
#include "tariff/host/host.h"

namespace fennel {

// A host and its emulated lanes as one role with one timer, which the daemon and the simulator both drive.
// A real lane picks its next call by itself. So the role sleeps while there is nothing to send, and then
// tells the host of each call's end, with the time that it had.
class EmulatedHost final : public tariff::Role {
 public:
  using HostMaker = std::function<std::unique_ptr<tariff::Host>(tariff::Lanes&)>;

  // Tariff's own host. `ranker` makes fennel::Rankings, and hosts may share it. `ledger` may be null.
  EmulatedHost(const tariff::HostConfig& config, const Hardware& hardware, tariff::Network& network,
               tariff::Ranker& ranker, tariff::Ledger* ledger)
      : EmulatedHost(hardware, [&](tariff::Lanes& lanes) {
          return tariff::MakeHost(config, network, ranker, lanes, ledger);
        }) {}
  // Any other host, on the same hardware.
  EmulatedHost(const Hardware& hardware, const HostMaker& make_host)
      : lanes_(hardware), host_(make_host(lanes_)) {}

  // Multiplies every speed, from the next call on. The host is not told.
  void SetSpeedFactor(double factor) { lanes_.SetSpeedFactor(factor); }

  void Start(tariff::Time now) override { host_->Start(now); }
  void OnOpen(tariff::Time now, tariff::LinkId link, const tariff::Credential& peer) override {
    At(now).OnOpen(now, link, peer);
  }
  void OnClose(tariff::Time now, tariff::LinkId link) override { At(now).OnClose(now, link); }
  void OnMessage(tariff::Time now, tariff::LinkId link, tariff::wire::Message&& message) override {
    At(now).OnMessage(now, link, std::move(message));
  }
  void OnFrame(tariff::Time now, tariff::LinkId link, tariff::frame::Any frame) override {
    At(now).OnFrame(now, link, frame);
  }
  void OnState(tariff::Time now, tariff::LinkId link, tariff::SnapshotPtr snapshot) override {
    At(now).OnState(now, link, std::move(snapshot));
  }
  tariff::Time NextWake() const override { return std::min(lanes_.QuietUntil(), host_->NextWake()); }
  void OnWake(tariff::Time now) override;
  bool Serving() const override { return host_->Serving(); }
  void Drain(tariff::Time now) override { At(now).Drain(now); }
  bool Drained() const override { return host_->Drained(); }
  void Collect(tariff::MetricSink& sink) const override { host_->Collect(sink); }

 private:
  // The host, once it has heard of every call that has ended.
  tariff::Host& At(tariff::Time now);

  EmulatedLanes lanes_;
  std::unique_ptr<tariff::Host> host_;
  tariff::Time latest_ = tariff::kLongAgo;
};

}  // namespace fennel
