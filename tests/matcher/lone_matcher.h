#pragma once

#include <cmath>
#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "fennel/catalog.h"
#include "tariff/economy/demand.h"
#include "tariff/economy/estimate.h"
#include "tariff/frame/host_load.h"
#include "tariff/matcher/matcher.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/mesh/read_proof.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {

// One real matcher at a deadline of 50 ms, whose coordinator, gateways and hosts are played. A host answers
// each work kHeld after it was sent, and states the same load each time.
class LoneMatcher final : private Network {
 public:
  static constexpr Duration kTurn{250};
  static constexpr Duration kHeld = FromMillis(6);
  static constexpr int kGateways = 2;

  struct Peer {
    wire::Hello::Kind kind{};
    // The works that a host has been sent, with their ids, until it answers them.
    std::deque<std::pair<Time, uint64_t>> works{};
    uint64_t received = 0;
    frame::HostLoad load{};
    // Whether a host states its load only in the last reply of a turn, and whether it does so at all.
    bool load_by_turn = false;
    bool states_load = true;
    Time beat_at{};
    Time spoke_at{};
  };

  explicit LoneMatcher(int hosts, int lanes = 8)
      : snapshot_(Snapshot::Make(FirstState(PolicyFor(hosts, lanes))).value()),
        matcher_(MakeMatcher(
            {.region = "bay", .advertise = "m:1", .coordinators = {"c:1"}, .on_decision = [](auto&) {}},
            *this)) {
    matcher_->Start(now_);
    matcher_->OnWake(now_);
    Greet(wire::Hello::COORDINATOR, Credential::Kind::kCoordinator);
    matcher_->OnState(now_, LinkOf(0), snapshot_);
    for (int number = 0; number < kGateways; ++number)
      Greet(wire::Hello::GATEWAY, Credential::Kind::kRouter, number);
    for (int number = 0; number < hosts; ++number) {
      Greet(wire::Hello::HOST, Credential::Kind::kHost, number, lanes);
      frame::HostLoad& load = peers_.back().load;
      load.backlog = {20.F * static_cast<float>(lanes)};
      load.layout = catalog().layout();
      load.pace.assign(catalog().scorer_count(), 1 / kSpeed);
      load.call_ms.assign(catalog().scorer_count(), 0);
    }
    for (frame::Work& work : samples_) Draw(work);
    Wait(std::chrono::seconds(3));
  }

  Peer& host(int number) { return peers_[1 + kGateways + number]; }
  void Ask() {
    const size_t gateway = 1 + asked_ / kInRead % kGateways;
    frame::Work work = samples_[asked_ % samples_.size()];
    work.attempt.id = work.attempt.key = ++asked_;
    work.attempt.sent_at = now_;
    matcher_->OnFrame(now_, LinkOf(gateway), &work);
  }
  void Turn() {
    now_ += kTurn;
    for (wire::Message& reply : std::exchange(read_replies_, {}))
      matcher_->OnMessage(now_, LinkOf(0), std::move(reply));
    for (size_t index = 0; index < peers_.size(); ++index) {
      if (!peers_[index].works.empty()) Answer(index);
      if (now_ >= peers_[index].beat_at) Beat(index);
    }
    if (matcher_->NextWake() <= now_) matcher_->OnWake(now_);
  }
  void Wait(Duration length) {
    for (const Time end = now_ + length; now_ < end;) Turn();
  }

  uint64_t asked() const { return asked_; }
  uint64_t attempts() const { return attempts_; }
  uint64_t answers() const { return answers_; }

 private:
  static constexpr int kInRead = 16;
  static constexpr float kSpeed = 160;
  static constexpr Duration kTimeLeft = FromMillis(44);

  static wire::Policy PolicyFor(int hosts, int lanes) {
    wire::Policy policy =
        ParsePolicy(absl::StrCat("format = 1\ndeadline_ms = 50\nclasses.card.lanes = ", lanes,
                                 "\nscorers.light.item_cost_us = 1\ndepths.base.stages = [{ light = 1 }]\n"
                                 "regions.bay.hosts.card = ",
                                 hosts),
                    "lone.toml")
            .value();
    policy.clear_scorers();
    policy.clear_depths();
    fennel::FillCatalog(policy);
    return policy;
  }
  static LinkId LinkOf(size_t index) { return LinkId{index + 1}; }
  const Catalog& catalog() const { return snapshot_->pipelines().first().catalog(); }

  void Draw(frame::Work& work) {
    MakeBlind(catalog(), work.bid);
    work.bid.blind = false;
    work.bid.value = static_cast<float>(std::exp(6 * random_.Uniform() - 3));
    for (float& gain : work.bid.gain) gain *= static_cast<float>(0.75 + random_.Uniform() / 2);
    for (float& cost : work.bid.item_cost_us) cost *= static_cast<float>(0.75 + random_.Uniform() / 2);
    work.attempt.time_left = work.entry.time_left = kTimeLeft;
    work.entry.segment = SegmentOf(catalog(), work.bid, kTimeLeft, snapshot_->deadline());
    work.entry.turnout = true;
    work.request = {.user_id = random_.Next(), .features = frame::Packed<double>::Of(features_)};
  }

  LinkId Dial(const std::string& /*address*/) override { return LinkOf(0); }
  void Send(LinkId link, wire::Message&& message) override {
    if (message.beat().urgent()) peers_[static_cast<size_t>(link) - 1].beat_at = now_;
    if (!message.has_read_request()) return;
    *read_replies_.emplace_back().mutable_read_reply() =
        AnswerRead(nullptr, message.read_request(), *snapshot_);
  }
  void SendFrame(LinkId link, frame::AnyConst frame) override {
    if (const auto* reply = std::get_if<const frame::Reply*>(&frame))
      answers_ += (*reply)->outcome.answer ? 1 : 0;
    if (const auto* work = std::get_if<const frame::Work*>(&frame)) {
      Peer& to = peers_[static_cast<size_t>(link) - 1];
      ++attempts_;
      ++to.received;
      to.works.emplace_back(now_ + kHeld, (*work)->attempt.id);
    }
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId link) override { peers_[static_cast<size_t>(link) - 1].beat_at = kNever; }

  void Greet(wire::Hello::Kind kind, Credential::Kind credential, int number = 0, int lanes = 0) {
    const LinkId link = LinkOf(peers_.size());
    peers_.emplace_back().kind = kind;
    matcher_->OnOpen(now_, link, {credential, ""});
    wire::Message message;
    wire::Hello& hello = *message.mutable_hello();
    hello.set_protocol(kProtocol);
    hello.set_release(kRelease);
    hello.set_kind(kind);
    hello.set_name(absl::StrCat("bay/", lanes > 0 ? "card" : wire::Hello::Kind_Name(kind), "/", number));
    hello.set_region("bay");
    hello.set_hardware("card");
    hello.set_number(number);
    hello.set_lanes(lanes);
    hello.set_sent_us(Stamp(now_));
    matcher_->OnMessage(now_, link, std::move(message));
  }
  void Beat(size_t index) {
    Peer& peer = peers_[index];
    peer.beat_at = now_ + kBeatPeriod;
    peer.spoke_at = now_;
    wire::Message message;
    wire::Beat& beat = *message.mutable_beat();
    beat.set_version(Number(snapshot_->version()));
    beat.set_sent_us(Stamp(now_));
    beat.set_echo_us(Stamp(now_));
    beat.set_received(peer.received);
    beat.set_serving(true);
    beat.set_reaches_control(peer.kind != wire::Hello::HOST);
    if (peer.kind == wire::Hello::HOST) {
      beat.set_matcher("m:1");
      frame::Fill(peer.load, *beat.mutable_host());
    }
    matcher_->OnMessage(now_, LinkOf(index), std::move(message));
  }
  void Answer(size_t index) {
    Peer& host = peers_[index];
    ids_.clear();
    for (; !host.works.empty() && host.works.front().first <= now_; host.works.pop_front())
      ids_.push_back(host.works.front().second);
    // A pulse.
    if (ids_.empty() && now_ >= host.spoke_at + kHeld / 2) ids_.push_back(0);
    if (!ids_.empty()) matcher_->Expect(ids_);
    for (const uint64_t id : ids_) {
      host.spoke_at = now_;
      host.load.spent_us += 100;
      frame::Reply reply;
      reply.id = id;
      reply.sent_at = now_;
      reply.received = host.received;
      reply.lane_time = Duration(100);
      reply.depth = id % catalog().depth_count();
      if (host.states_load && (!host.load_by_turn || id == ids_.back())) reply.load = host.load;
      if (id != 0) reply.outcome.answer.emplace().depth = catalog().depths()[reply.depth].name;
      matcher_->OnFrame(now_, LinkOf(index), &reply);
    }
  }

  Time now_{std::chrono::seconds(10)};
  Random random_{1};
  SnapshotPtr snapshot_;
  // The coordinator, the gateways and then the hosts.
  std::vector<Peer> peers_;
  std::vector<wire::Message> read_replies_;
  std::vector<double> features_{1, 2, 3};
  std::vector<frame::Work> samples_{509};
  std::vector<uint64_t> ids_;
  uint64_t asked_ = 0;
  uint64_t attempts_ = 0;
  uint64_t answers_ = 0;
  std::unique_ptr<Role> matcher_;
};

}  // namespace tariff
