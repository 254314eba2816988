#pragma once

#include <array>
#include <cmath>
#include <cstdlib>
#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "fennel/catalog.h"
#include "fennel/value_model.h"
#include "tariff/economy/inventory.h"
#include "tariff/gateway/gateway.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/products.h"
#include "tariff/policy/succession.h"

namespace tariff {

// One real gateway in a fleet of 30,000 hosts, whose 300 matchers and one coordinator are played. The regions
// lie on a ring, 10 ms apart. Each matcher answers its work in the next turn.
class WideFleet final : private Network {
 public:
  static constexpr int kRegions = 12;
  // Matchers, and gateways.
  static constexpr int kInRegion = 25;
  static constexpr Duration kTurn = FromMillis(2);

  struct Matcher {
    wire::Message beat;
    LinkId link{};
    Time beat_at = kNever;
    Duration period = kBeatPeriod;
    uint64_t received = 0;
    bool paused = false;
  };

  static std::string ProductNumber(int number) { return absl::StrCat("p", 100 + number); }
  // Each product has Fennel's scorers and depths.
  static wire::State StateWith(int products) {
    wire::Policy policy = ParsePolicy(PolicyText(), "wide.toml").value();
    wire::Policy fennels;
    fennel::FillCatalog(fennels);
    wire::Policy::Product table = TopLevelProduct(fennels);
    for (int number = 0; number < products; ++number) {
      table.set_name(ProductNumber(number));
      SetTable(table, policy);
    }
    RemoveTable(kDefaultProduct, policy);
    return FirstState(policy);
  }

  WideFleet(const SnapshotPtr& snapshot, int region, uint32_t number, int in_region = kInRegion)
      : home_(region),
        in_region_(in_region),
        gateway_(MakeGateway(
            {.region = RegionName(region), .number = number, .coordinators = {"c:1"}, .seed = number}, *this,
            &model_)) {
    gateway_->Start(now_);
    gateway_->OnOpen(now_, kCaller, {});
    Turn();
    Turn();
    Offer(snapshot);
    wire::Message message;
    for (int index = 0; index < kRegions * in_region_; ++index) {
      auto& lists = *message.mutable_matcher_lists()->mutable_regions();
      if (index % in_region_ == 0) lists.Add()->set_name(RegionName(index / in_region_));
      wire::MatcherLists::Matcher& listed = *lists.rbegin()->add_matchers();
      listed.set_name(MatcherName(index));
      listed.set_address(listed.name());
    }
    gateway_->OnMessage(now_, matchers_.back().link, std::move(message));
  }

  void Offer(const SnapshotPtr& snapshot) { gateway_->OnState(now_, matchers_.back().link, snapshot); }
  // Matchers are numbered region by region. Whatever changes in a beat is sent in the next turn.
  wire::PoolLoad& AddPool(int matcher, const std::string& hardware, const std::string& scorers,
                          float capacity) {
    wire::Beat& beat = Edit(matcher);
    wire::PoolInventory& inventory = *beat.add_inventories();
    inventory.set_pool(static_cast<uint64_t>(Inventory::Parse({&scorers, 1})->KeyOn(hardware)));
    inventory.add_scorers(scorers);
    beat.set_serving(true);
    beat.mutable_cell()->set_capacity(beat.cell().capacity() + capacity);
    beat.mutable_cell()->set_price(1);
    wire::PoolLoad& pool = *beat.mutable_cell()->add_pools();
    pool.set_pool(inventory.pool());
    pool.set_capacity(capacity);
    pool.set_price(1);
    return pool;
  }
  wire::Beat& Edit(int matcher) {
    if (matchers_[matcher].beat_at != kNever) matchers_[matcher].beat_at = now_;
    return *matchers_[matcher].beat.mutable_beat();
  }
  void Pause(int matcher) { matchers_[matcher].paused = true; }
  void Kill(int matcher) {
    Pause(matcher);
    gateway_->OnClose(now_, matchers_[matcher].link);
  }

  void Ask(const std::string& product, uint64_t user = 0, uint64_t affinity_key = 0) {
    const std::array features{std::floor(random_.Uniform() * 255), std::floor(random_.Uniform() * 255), 1.0};
    frame::Call call{.request = {.user_id = user,
                                 .affinity_key = affinity_key,
                                 .value = 1,
                                 .product = product,
                                 .features = frame::Packed<double>::Of(features)}};
    gateway_->OnFrame(now_, kCaller, &call);
  }
  void Turn() {
    now_ += kTurn;
    for (const int index : std::exchange(dialled_, {})) Greet(index);
    for (size_t left = works_.size(); left > 0; --left, works_.pop_front()) Answer(works_.front());
    for (int index = 0; index < std::ssize(matchers_); ++index) {
      if (now_ >= matchers_[index].beat_at && !matchers_[index].paused) Beat(index);
    }
    if (gateway_->NextWake() <= now_) gateway_->OnWake(now_);
  }
  void Wait(Duration length) {
    for (const Time end = now_ + length; now_ < end;) Turn();
  }

  const Matcher& matcher(int index) const { return matchers_[index]; }
  uint64_t attempts() const { return attempts_; }
  uint64_t answers() const { return answers_; }
  const std::vector<v1::Refusal::Reason>& refusals() const { return refusals_; }

 private:
  static constexpr LinkId kCaller{1};

  static std::string RegionName(int region) { return absl::StrCat("r", 10 + region); }
  static std::string MatcherName(int index) { return absl::StrCat("m:", 1 + index); }
  static int RoundTripMs(int from, int to) {
    return 10 * std::min(std::abs(from - to), kRegions - std::abs(from - to));
  }
  static std::string PolicyText() {
    std::string text =
        "format = 1\nclasses.cpu.lanes = 1\nscorers.light.item_cost_us = 1\ndepths.base.stages = [{ light = "
        "1 }]\n";
    for (int region = 0; region < kRegions; ++region) {
      absl::StrAppend(&text, "[regions.", RegionName(region), "]\nhosts.cpu = 2500\ngateways = ", kInRegion,
                      "\n");
      for (int other = 0; other < region; ++other)
        absl::StrAppend(&text, "rtt_ms.", RegionName(other), " = ", RoundTripMs(region, other), "\n");
    }
    return text;
  }

  LinkId Dial(const std::string& address) override {
    const int index = dialled_.emplace_back(address == "c:1" ? peers_ - 1 : std::stoi(address.substr(2)) - 1);
    return matchers_[index].link = LinkId{++dials_ * peers_ + index};
  }
  void Send(LinkId link, wire::Message&& message) override { SendCopy(link, message); }
  void SendCopy(LinkId link, const wire::Message& message) override {
    Matcher& to = matchers_[static_cast<uint64_t>(link) % peers_];
    if (message.has_beat()) to.period = std::max(kBeatPeriod, FromMillis(message.beat().period_ms()));
    if (message.beat().urgent()) to.beat_at = now_;
  }
  void SendFrame(LinkId link, frame::AnyConst sent) override {
    if (const auto* response = std::get_if<const frame::Response*>(&sent)) {
      const frame::Outcome& outcome = (*response)->outcome;
      if (outcome.answer) ++answers_;
      if (outcome.refusal) refusals_.push_back(outcome.refusal->reason);
    } else if (const auto* work = std::get_if<const frame::Work*>(&sent)) {
      Matcher& to = matchers_[static_cast<uint64_t>(link) % peers_];
      ++attempts_;
      ++to.received;
      works_.emplace_back(&to, (*work)->attempt.id);
    }
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId link) override { matchers_[static_cast<uint64_t>(link) % peers_].beat_at = kNever; }

  void Greet(int index) {
    Matcher& peer = matchers_[index];
    if (peer.paused) return;
    const bool matches = index < peers_ - 1;
    gateway_->OnOpen(now_, peer.link,
                     {matches ? Credential::Kind::kRouter : Credential::Kind::kCoordinator, ""});
    wire::Message message;
    wire::Hello& hello = *message.mutable_hello();
    hello.set_protocol(kProtocol);
    hello.set_release(kRelease);
    hello.set_kind(matches ? wire::Hello::MATCHER : wire::Hello::COORDINATOR);
    hello.set_name(MatcherName(index));
    hello.set_region(RegionName(matches ? index / in_region_ : home_));
    hello.set_sent_us(Stamp(now_));
    gateway_->OnMessage(now_, peer.link, std::move(message));
    // Real beats do not come all at once.
    peer.beat_at = now_ + FromMillis(random_.Uniform() * Millis(kBeatPeriod));
  }
  void Beat(int index) {
    Matcher& peer = matchers_[index];
    peer.beat_at = now_ + FromMillis(Millis(peer.period) * (1 - random_.Uniform() / 10));
    wire::Message message = peer.beat;
    peer.beat.mutable_beat()->clear_inventories();
    wire::Beat& beat = *message.mutable_beat();
    beat.set_sent_us(Stamp(now_));
    beat.set_echo_us(Stamp(now_ - FromMillis(RoundTripMs(home_, index / in_region_))));
    beat.set_period_ms(static_cast<uint32_t>(Millis(kBeatPeriod)));
    beat.set_received(peer.received);
    gateway_->OnMessage(now_, peer.link, std::move(message));
  }
  void Answer(std::pair<Matcher*, uint64_t> work) {
    if (work.first->paused) return;
    frame::Reply reply{.id = work.second,
                       .sent_at = now_,
                       .received = work.first->received,
                       .outcome = {.answer = frame::Answer{.depth = "200_none"}}};
    gateway_->OnFrame(now_, work.first->link, &reply);
  }

  int home_;
  int in_region_;
  // A link's number is its peer's, modulo this. The last peer is the coordinator.
  int peers_ = kRegions * in_region_ + 1;
  Time now_{std::chrono::seconds(10)};
  Random random_{1};
  std::vector<Matcher> matchers_ = std::vector<Matcher>(peers_);
  std::vector<int> dialled_;
  std::deque<std::pair<Matcher*, uint64_t>> works_;
  uint64_t dials_ = 0;
  uint64_t attempts_ = 0;
  uint64_t answers_ = 0;
  std::vector<v1::Refusal::Reason> refusals_;
  fennel::ValueModel model_;
  std::unique_ptr<Role> gateway_;
};

}  // namespace tariff
