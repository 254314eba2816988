#include <map>

#include "lab/rivals/naive.h"

namespace tariff::lab::rivals {
namespace {

class Balancer final : public NaiveRole {
 public:
  Balancer(const MatcherConfig& config, Network& network)
      : NaiveRole(network, Introduce(wire::Hello::MATCHER, config.region, config.cell, config.seat),
                  config.seed),
        coordinators_(config.coordinators) {}

  void Start(Time now) override { KeepLinks(now, coordinators_); }
  bool Serving() const override { return price_ > 0 && First(wire::Hello::HOST) != nullptr; }

 private:
  struct Tally {
    int open = 0;
    std::optional<uint64_t> bought_us;
  };
  struct Forwarded {
    LinkId gateway{};
    uint64_t id = 0;
    LinkId host{};
  };

  void OnPeerDown(Time /*now*/, Peer& peer) override {
    hosts_.erase(peer.link);
    std::erase_if(forwarded_, [&](const auto& entry) { return entry.second.host == peer.link; });
  }

  void OnPeerMessage(Time now, Peer& peer, wire::Message&& /*message*/) override {
    if (peer.Is(wire::Hello::HOST)) {
      const uint64_t bought_us = peer.beat.host().spent_us();
      bought_us_ += bought_us - std::exchange(hosts_[peer.link].bought_us, bought_us).value_or(bought_us);
    } else if (&peer == First(wire::Hello::COORDINATOR) && peer.beat.cell().price() != price_) {
      price_ = peer.beat.cell().price();
      SendBeats(now);
    }
  }

  void OnPeerWork(Time /*now*/, Peer& gateway, frame::Work& work) override {
    const Peer* best = nullptr;
    const auto load = [this](const Peer* host) {
      return (hosts_[host->link].open + 0.5) / host->hello.lanes();
    };
    for (size_t i = 0; i < peers().size(); ++i) {
      const Peer* host = peers()[(sent_ + i) % peers().size()];
      if (host->Is(wire::Hello::HOST) && host->beat.serving() && (best == nullptr || load(host) < load(best)))
        best = host;
    }
    if (best == nullptr) return;
    ++hosts_[best->link].open;
    forwarded_[++sent_] = {gateway.link, work.attempt.id, best->link};
    work.attempt.id = sent_;
    network().SendFrame(best->link, &work);
  }

  void OnPeerReply(Time /*now*/, Peer& /*host*/, frame::Reply& reply) override {
    const auto entry = forwarded_.extract(reply.id);
    if (!entry) return;
    --hosts_[entry.mapped().host].open;
    reply.id = entry.mapped().id;
    network().SendFrame(entry.mapped().gateway, &reply);
  }

  bool Feeds(const Peer& peer) const {
    return peer.Is(wire::Hello::HOST) && peer.hello.number() % 2 == self().number();
  }

  SnapshotPtr StateFor(const Peer& peer) const override {
    const std::optional<int> region = snapshot()->FindRegion(self().region());
    return Feeds(peer) && region ? snapshot()->SliceFor(*region) : nullptr;
  }

  void FillBeat(Time /*now*/, const Peer& peer, wire::Beat& beat) override {
    if (peer.Is(wire::Hello::HOST) && !Feeds(peer)) return;
    uint32_t lanes = 0;
    for (const Peer* host : peers()) lanes += host->beat.serving() ? host->hello.lanes() : 0;
    beat.mutable_cell()->set_price(price_);
    beat.mutable_cell()->set_capacity(static_cast<float>(lanes));
    beat.mutable_host()->set_spent_us(bought_us_);
  }

  std::vector<std::string> coordinators_;
  float price_ = 0;
  uint64_t bought_us_ = 0;
  uint64_t sent_ = 0;
  std::map<LinkId, Tally> hosts_;
  std::map<uint64_t, Forwarded> forwarded_;
};

}  // namespace

std::unique_ptr<Role> MakeNaiveBalancer(const MatcherConfig& config, Network& network) {
  return std::make_unique<Balancer>(config, network);
}

}  // namespace tariff::lab::rivals
