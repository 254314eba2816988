#include <algorithm>
#include <cmath>
#include <map>

#include "lab/rivals/naive.h"
#include "tariff/policy/budgets.h"

namespace tariff::lab::rivals {
namespace {

constexpr Duration kPoll = std::chrono::milliseconds(500);
// The first price is a guess, so its first few moves come sooner.
constexpr int kEarlyMoves = 6;
constexpr Duration kEarlyWindow = std::chrono::seconds(1);
constexpr double kUtilisation = 0.95;
constexpr double kGain = 0.9;

class Pricer final : public NaiveRole {
 public:
  Pricer(const CoordinatorConfig& config, Network& network, Store& store)
      : NaiveRole(network, Introduce(wire::Hello::COORDINATOR, config.region), config.seed), store_(store) {}

  void Start(Time now) override { poll_at_ = priced_at_ = now; }

 private:
  // One balancer's count of what its cell bought.
  struct Count {
    uint64_t then_us = 0;
    Time then;
  };

  void OnPeerDown(Time /*now*/, Peer& peer) override { counts_.erase(peer.link); }
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& /*message*/) override {
    if (peer.beat.has_host()) counts_.try_emplace(peer.link, Count{peer.beat.host().spent_us(), now});
  }
  SnapshotPtr StateFor(const Peer& /*peer*/) const override { return snapshot(); }
  void FillBeat(Time /*now*/, const Peer& /*peer*/, wire::Beat& beat) override {
    beat.mutable_cell()->set_price(price_);
  }
  Time NextTick() const override { return poll_at_; }

  void OnTick(Time now) override {
    poll_at_ = now + kPoll;
    store_.Read([this](Time later, const absl::StatusOr<SnapshotPtr>& read) {
      Adopt(later, read.value_or(nullptr));
    });
    if (!snapshot() || now - priced_at_ < (moves_ < kEarlyMoves ? kEarlyWindow : kPriceWindow)) return;
    priced_at_ = now;
    double bought = 0;
    double live = 0;
    for (const wire::Policy::Cell& cell : snapshot()->policy().cells()) {
      const Peer* balancer = First(wire::Hello::MATCHER, cell.name());
      if (balancer == nullptr) continue;
      const Count& count = counts_[balancer->link];
      const Duration span = std::max(balancer->heard_at - count.then, Duration(1));
      bought += Seconds(Duration(balancer->beat.host().spent_us() - count.then_us)) / Seconds(span);
      live += balancer->beat.cell().capacity();
    }
    for (auto& [link, count] : counts_)
      count = {FindPeer(link)->beat.host().spent_us(), FindPeer(link)->heard_at};
    if (bought <= 0 || live <= 0) return;
    if (moves_++ == 0) return;  // traffic began part of the way through
    price_ *=
        static_cast<float>(std::pow(std::clamp(bought / (kUtilisation * Budget(live)), 0.5, 2.0), kGain));
    SendBeats(now);
  }

  double Budget(double live_lanes) const {
    const LaneTotals budgets = Budgets(snapshot()->policy());
    double sum = 0;
    for (const double lanes : budgets.regions) sum += lanes;
    const double own = budgets.regions[snapshot()->FindRegion(self().region()).value_or(0)];
    return std::min(own * std::min(1.0, budgets.fleet / sum),
                    live_lanes * snapshot()->policy().host_budget());
  }

  Store& store_;
  Time poll_at_;
  Time priced_at_;
  int moves_ = 0;
  float price_ = 0.1F;
  std::map<LinkId, Count> counts_;
};

// Each half ignores the links that it was not told of.
class NaiveCoordinator final : public Coordinator {
 public:
  NaiveCoordinator(CoordinatorConfig config, Network& network, Store& store)
      : pricer_(config, network, store), desk_(MakeCoordinator(std::move(config), network, store)) {}

  void Start(Time now) override {
    pricer_.Start(now);
    desk_->Start(now);
  }
  void OnOpen(Time now, LinkId link, const Credential& peer) override {
    if (peer.kind == Credential::Kind::kRouter) return pricer_.OnOpen(now, link, peer);
    desk_->OnOpen(now, link, peer);
  }
  void OnClose(Time now, LinkId link) override {
    pricer_.OnClose(now, link);
    desk_->OnClose(now, link);
  }
  void OnMessage(Time now, LinkId link, wire::Message&& message) override {
    pricer_.OnMessage(now, link, wire::Message(message));
    desk_->OnMessage(now, link, std::move(message));
  }
  void OnState(Time now, LinkId link, SnapshotPtr snapshot) override {
    desk_->OnState(now, link, std::move(snapshot));
  }
  Time NextWake() const override { return std::min(pricer_.NextWake(), desk_->NextWake()); }
  void OnWake(Time now) override {
    pricer_.OnWake(now);
    desk_->OnWake(now);
  }
  bool Serving() const override { return pricer_.Serving(); }
  void Drain(Time now) override { desk_->Drain(now); }
  bool Drained() const override { return desk_->Drained(); }
  void Collect(MetricSink& sink) const override { desk_->Collect(sink); }
  wire::FleetStatus Status(Time now) const override { return desk_->Status(now); }

 private:
  Pricer pricer_;
  std::unique_ptr<Coordinator> desk_;
};

}  // namespace

std::unique_ptr<Coordinator> MakeNaiveCoordinator(CoordinatorConfig config, Network& network, Store& store) {
  return std::make_unique<NaiveCoordinator>(std::move(config), network, store);
}

}  // namespace tariff::lab::rivals
