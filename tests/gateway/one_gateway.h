// One gateway, whose peers and callers are played by the test.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <stdexcept>

#include "absl/strings/str_cat.h"
#include "tariff/economy/estimate.h"
#include "tariff/frame/kept.h"
#include "tariff/frame/public_api.h"
#include "tariff/gateway/gateway.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {

using namespace std::chrono_literals;

inline constexpr absl::string_view kWide = "depths.wide = { stages = [{ light = 400 }], quality = 2 }\n";

struct HookedModel final : ValueModel {
  void Adopt(const Catalog& /*catalog*/) override { on_adopt(); }
  absl::Status Estimate(const v1::RankRequest& /*request*/, std::span<float> quality,
                        std::span<float> /*item_cost_us*/) override {
    for (size_t depth = 0; depth < quality.size(); ++depth) quality[depth] = 7.F * static_cast<float>(depth);
    return on_estimate();
  }
  std::unique_ptr<ValueModel> ForProduct(std::string_view name) override {
    on_make();
    return name == "ads" ? std::make_unique<HookedModel>() : nullptr;
  }

  std::function<void()> on_make = [] {};
  std::function<void()> on_adopt = [] {};
  std::function<absl::Status()> on_estimate = absl::OkStatus;
};

class OneGateway : public testing::Test, private Network {
 protected:
  OneGateway() {
    gateway_->Start(now_);
    Wait(1ms);
    Greet("c:1", Credential::Kind::kCoordinator, wire::Hello::COORDINATOR);
    Change(kWide);
    ListMatchers();
    Wait(1ms);
    Greet("m:1", Credential::Kind::kRouter, wire::Hello::MATCHER);
    Greet("m:2", Credential::Kind::kRouter, wire::Hello::MATCHER);
    Wait(200ms);
  }

  void Change(absl::string_view depths, absl::string_view regions = "") {
    const std::string text = absl::StrCat(R"(format = 1
      scorers.light.item_cost_us = 5
      classes.plain.lanes = 1
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      )",
                                          depths, regions, R"(regions.east.hosts.plain = 2)");
    wire::Policy policy = ParsePolicy(text, "policy.toml").value();
    policy.MergeFrom(products_);
    wire::State state = FirstState(policy);
    state.set_version(++version_);
    snapshot_ = Snapshot::Make(state).value();
    gateway_->OnState(now_, dialled_.at("c:1"), snapshot_);
  }

  // With the scorers and depths that `default` has now.
  wire::Policy::Product& AddProduct(const std::string& name) {
    wire::Policy::Product& product = *products_.add_products() = TopLevelProduct(snapshot_->policy());
    product.set_name(name);
    return product;
  }

  // The peers beat every few milliseconds.
  void Wait(Duration length) {
    for (const Time end = now_ + length; now_ < end;) {
      now_ = std::clamp(gateway_->NextWake(), now_, std::min(end, now_ + 5ms));
      for (const LinkId link : greeted_) Beat(link);
      gateway_->OnWake(now_);
    }
  }

  LinkId Connect() {
    const LinkId link{++links_};
    gateway_->OnOpen(now_, link, {});
    return link;
  }
  void Ask(LinkId caller, v1::RankRequest request = {}, Duration waited = {}, Duration unread = {}) {
    if (!request.ping() && !request.has_report()) {
      std::string scratch;
      frame::Call call = frame::CallOf(request, scratch);
      call.waited = waited;
      call.unread = unread;
      return gateway_->OnFrame(now_, caller, &call);
    }
    wire::Message message;
    *message.mutable_call() = std::move(request);
    message.set_waited_us(waited.count());
    message.set_unread_us(unread.count());
    gateway_->OnMessage(now_, caller, std::move(message));
  }
  void Ping(LinkId caller, Duration waited = {}) {
    v1::RankRequest ping;
    ping.set_ping(true);
    ping.set_sent_us(Stamp(now_ - waited));
    Ask(caller, ping);
  }
  // To the latest work.
  void Reply(frame::Reply reply) {
    reply.id = works_.back().attempt.id;
    reply.sent_at = now_;
    reply.received = received_[worker_];
    gateway_->OnFrame(now_, worker_, &reply);
  }
  void Answer(std::string_view depth = "wide") {
    Reply({.outcome = {.answer = frame::Answer{.depth = depth}}});
  }
  // Whether a request that follows many that waited so is still offered depth.
  bool HasDepthAfter(Duration waited, Duration unread) {
    const LinkId caller = Connect();
    for (int request = 0; request < 100; ++request) {
      const size_t before = works_.size();
      Ask(caller, {}, waited, unread);
      if (works_.size() > before) Answer();
      Wait(5ms);
    }
    return HasDepth();
  }
  bool HasDepth() {
    works_.clear();
    Ask(Connect());
    return !works_.empty() && !works_.back().entry.baseline_only;
  }

  HookedModel model_;
  // What each change adds to the policy.
  wire::Policy products_;
  Time now_{10s};
  bool cell_serves_ = true;
  // What the network gives for memory that is to be held.
  std::optional<Charge> memory_ = std::make_shared<int>();
  SnapshotPtr snapshot_;
  std::deque<frame::Kept<frame::Work>> works_;
  std::vector<wire::GatewayReport> reports_;
  int cancels_ = 0;
  std::map<LinkId, std::vector<v1::RankResponse>> responses_;
  std::unique_ptr<Role> gateway_ = MakeGateway({.region = "east", .coordinators = {"c:1"}}, *this, &model_);

 private:
  LinkId Dial(const std::string& address) override { return dialled_[address] = LinkId{++links_}; }
  void Send(LinkId link, wire::Message&& message) override {
    if (message.has_response()) responses_[link].push_back(message.response());
    if (message.has_gateway_report()) reports_.push_back(message.gateway_report());
  }
  void SendFrame(LinkId link, frame::AnyConst sent) override {
    if (const auto* response = std::get_if<const frame::Response*>(&sent))
      frame::Fill(**response, responses_[link].emplace_back());
    cancels_ += std::holds_alternative<const frame::Cancel*>(sent) ? 1 : 0;
    if (const auto* work = std::get_if<const frame::Work*>(&sent)) {
      EXPECT_EQ(frame::Measure(**work).status(), absl::OkStatus());
      works_.emplace_back(**work);
      ++received_[worker_ = link];
    }
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  std::optional<Charge> ChargeFor(LinkId /*link*/, size_t /*bytes*/) override { return memory_; }
  void Close(LinkId /*link*/) override {}

  void Greet(const std::string& address, Credential::Kind credential, wire::Hello::Kind kind) {
    const LinkId link = greeted_.emplace_back(dialled_.at(address));
    gateway_->OnOpen(now_, link, {credential, ""});
    wire::Message message;
    wire::Hello& hello = *message.mutable_hello();
    hello.set_protocol(kProtocol);
    hello.set_release(kRelease);
    hello.set_kind(kind);
    hello.set_name(address);
    hello.set_region("east");
    hello.set_sent_us(Stamp(now_));
    gateway_->OnMessage(now_, link, std::move(message));
  }
  void ListMatchers() {
    wire::Message message;
    wire::MatcherLists::Region& region = *message.mutable_matcher_lists()->add_regions();
    region.set_name("east");
    for (const char* name : {"m:1", "m:2"}) {
      region.add_matchers()->set_name(name);
      region.mutable_matchers()->rbegin()->set_address(name);
    }
    gateway_->OnMessage(now_, dialled_.at("c:1"), std::move(message));
  }
  void Beat(LinkId link) {
    wire::Message message;
    wire::Beat& beat = *message.mutable_beat();
    beat.set_sent_us(Stamp(now_));
    beat.set_echo_us(Stamp(now_));
    beat.set_received(received_[link]);
    beat.set_serving(cell_serves_);
    beat.mutable_cell()->set_capacity(2);
    gateway_->OnMessage(now_, link, std::move(message));
  }

  uint64_t links_ = 0;
  uint64_t version_ = 0;
  std::map<std::string, LinkId> dialled_;
  std::vector<LinkId> greeted_;
  std::map<LinkId, uint64_t> received_;
  LinkId worker_{};
};

}  // namespace tariff
