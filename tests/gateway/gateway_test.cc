// One gateway, whose peers and callers are played by the test.
#include "tariff/gateway/gateway.h"

#include <gmock/gmock.h>

#include <map>
#include <stdexcept>

#include "absl/strings/str_cat.h"
#include "tariff/economy/estimate.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr absl::string_view kWide = "depths.wide = { stages = [{ light = 400 }], quality = 2 }\n";
constexpr absl::string_view kTrial = "depths.trial = { stages = [{ light = 300 }], quality = 3 }\n";
constexpr absl::string_view kWestFirst = R"(regions.west = { rtt_ms = { east = 500 }, hosts = { plain = 2 } }
)";

struct Model final : ValueModel {
  void Adopt(const Catalog& /*catalog*/) override { on_adopt(); }
  absl::Status Estimate(const v1::RankRequest& /*request*/, std::span<float> quality,
                        std::span<float> /*item_cost_us*/) override {
    for (size_t depth = 0; depth < quality.size(); ++depth) quality[depth] = 7.F * static_cast<float>(depth);
    return on_estimate();
  }
  std::unique_ptr<ValueModel> ForProduct(std::string_view name) override {
    on_make();
    return name == "ads" ? std::make_unique<Model>() : nullptr;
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
  void Reply(wire::Reply reply) {
    wire::Message message;
    reply.set_id(works_.back().id());
    reply.set_sent_us(Stamp(now_));
    reply.set_received(received_[worker_]);
    *message.mutable_reply() = std::move(reply);
    gateway_->OnMessage(now_, worker_, std::move(message));
  }
  void Answer() {
    wire::Reply reply;
    reply.mutable_answer()->set_depth("wide");
    Reply(reply);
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
    return !works_.empty() && !works_.back().baseline_only();
  }

  Model model_;
  // What each change adds to the policy.
  wire::Policy products_;
  Time now_{10s};
  bool cell_serves_ = true;
  SnapshotPtr snapshot_;
  std::vector<wire::Work> works_;
  int cancels_ = 0;
  std::map<LinkId, std::vector<v1::RankResponse>> responses_;
  std::unique_ptr<Role> gateway_ = MakeGateway({.region = "east", .coordinators = {"c:1"}}, *this, &model_);

 private:
  LinkId Dial(const std::string& address) override { return dialled_[address] = LinkId{++links_}; }
  void Send(LinkId link, wire::Message&& message) override {
    if (message.has_response()) responses_[link].push_back(message.response());
    cancels_ += message.has_cancel() ? 1 : 0;
    if (!message.has_work()) return;
    works_.push_back(message.work());
    ++received_[worker_ = link];
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

  void Greet(const std::string& address, Credential::Kind credential, wire::Hello::Kind kind) {
    const LinkId link = greeted_.emplace_back(dialled_.at(address));
    gateway_->OnOpen(now_, link, {credential, ""});
    wire::Message message;
    wire::Hello& hello = *message.mutable_hello();
    hello.set_protocol(kProtocol);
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

TEST_F(OneGateway, ACallThatWaitsThroughAChangeOfDepthsIsSentInTheNewLayout) {
  cell_serves_ = false;
  Wait(10ms);
  Ask(Connect());
  Change(absl::StrCat(kTrial, kWide));
  EXPECT_THAT(works_, IsEmpty());
  cell_serves_ = true;
  Wait(30ms);
  ASSERT_THAT(works_, SizeIs(1));
  EXPECT_EQ(works_[0].layout(), snapshot_->pipelines().first().catalog().layout());
  EXPECT_THAT(works_[0].gain(), ElementsAre(0, 0, 7));
}

v1::RankRequest For(const std::string& product) {
  v1::RankRequest request;
  request.set_product(product);
  request.set_value(2);
  request.set_receipt(true);
  return request;
}

TEST_F(OneGateway, AProductHasItsOwnDeadlineWeightModelAndShare) {
  AddProduct("ads").set_deadline_ms(60);
  AddProduct("search");
  (*products_.mutable_product_weights())["ads"] = 2.5;
  (*products_.mutable_shares())["product/ads"] = 0.5;
  Change(absl::StrCat(kTrial, kWide));
  for (const char* product : {"ads", "search", "", "default"}) Ask(Connect(), For(product));
  ASSERT_THAT(works_, SizeIs(4));
  EXPECT_EQ(works_[0].layout(), snapshot_->pipelines().Named("ads")->id());
  EXPECT_EQ(works_[0].value(), 5);
  EXPECT_EQ(works_[0].tenant(), "product/ads");
  EXPECT_LT(works_[0].time_left_us(), 60'000);
  EXPECT_EQ(works_[0].request().time_left_us(), 60'000) << "which marks it as short";
  EXPECT_THAT(works_[0].gain(), ElementsAre(0, 7));
  EXPECT_THAT(works_[1].gain(), ElementsAre(0, 1)) << "without a model, the policy's";
  EXPECT_EQ(works_[1].value(), 2);
  EXPECT_GT(works_[1].time_left_us(), 150'000);
  EXPECT_THAT(works_[2].gain(), ElementsAre(0, 7, 14));
  EXPECT_EQ(works_[3].layout(), works_[2].layout());
}

TEST_F(OneGateway, AProductThatIsUnknownOrGoesWhileItsCallWaitsIsAnError) {
  AddProduct("ads");
  Change(kWide);
  cell_serves_ = false;
  Wait(10ms);
  const LinkId caller = Connect();
  Ask(caller, For("ads"));
  Ask(caller, For("adz"));
  products_.Clear();
  Change(kWide);
  cell_serves_ = true;
  Wait(180ms);
  EXPECT_THAT(works_, IsEmpty());
  ASSERT_THAT(responses_[caller], SizeIs(2));
  EXPECT_EQ(responses_[caller][0].error(), "the policy has no product 'adz'");
  EXPECT_EQ(responses_[caller][1].error(), "the policy has no product 'ads'");
}

TEST_F(OneGateway, AModelWhoseMakingThrewIsMadeAtTheNextVersion) {
  AddProduct("ads");
  model_.on_make = [] { throw std::runtime_error("no such file"); };
  for (const float gain : {1.F, 7.F}) {
    Change(kWide);
    Ask(Connect(), For("ads"));
    EXPECT_THAT(works_.back().gain(), ElementsAre(0, gain));
    model_.on_make = [] {};
  }
}

TEST_F(OneGateway, AnEditOfOneProductOutdatesNoReceiptOfAnother) {
  AddProduct("ads");
  Change(kWide);
  const LinkId caller = Connect();
  v1::RankRequest report;
  for (const char* product : {"ads", "", "ads"}) {
    Ask(caller, For(product));
    Answer();
    report.mutable_report()->add_outcomes()->set_receipt(responses_[caller].back().answer().receipt());
  }
  Change(absl::StrCat(kTrial, kWide));
  Ask(caller, report);
  EXPECT_EQ(responses_[caller].back().reported().accepted(), 2);
  EXPECT_EQ(responses_[caller].back().reported().rejected(), 1);
}

TEST_F(OneGateway, AnAnswerInFlightAtAChangeOfDepthsHasItsReceipt) {
  const LinkId caller = Connect();
  v1::RankRequest request;
  request.set_receipt(true);
  Ask(caller, request);
  Change(absl::StrCat(kTrial, kWide));
  Answer();
  request.mutable_report()->add_outcomes()->set_receipt(responses_[caller].at(0).answer().receipt());
  Ask(caller, request);
  EXPECT_THAT(responses_[caller].at(1).reported().why(), HasSubstr("depths have changed"));
}

TEST_F(OneGateway, PressureAndRefusalsKeepToTheirRegionWhenAnotherIsPutFirst) {
  EXPECT_FALSE(HasDepthAfter(56ms, 56ms));
  const LinkId caller = Connect();
  Ask(caller);
  Change(kWide, kWestFirst);
  EXPECT_FALSE(HasDepth());
  Wait(180ms);
  EXPECT_EQ(responses_[caller].at(0).refusal().region(), "east");
}

TEST_F(OneGateway, APlainCallThatIsShedCostsNoEstimate) {
  HasDepthAfter(110ms, 110ms);
  size_t estimates = 0;
  model_.on_estimate = [&] {
    ++estimates;
    return absl::OkStatus();
  };
  works_.clear();
  const LinkId caller = Connect();
  for (int request = 0; request < 100; ++request) Ask(caller);
  ASSERT_GT(responses_[caller].size(), 10);
  for (const auto& response : responses_[caller])
    EXPECT_EQ(response.refusal().reason(), v1::Refusal::OVERLOADED);
  EXPECT_GT(works_.size(), 10);
  EXPECT_EQ(estimates, works_.size());
}

TEST_F(OneGateway, InALastingOverloadNoPlainCallIsBegunWithMostOfItsTimeGone) {
  HasDepthAfter(150ms, 150ms);
  works_.clear();
  const LinkId caller = Connect();
  for (int request = 0; request < 600; ++request) {
    Ask(caller, {}, 150ms, 150ms);
    Wait(5ms);
  }
  EXPECT_THAT(works_, IsEmpty());
  EXPECT_EQ(responses_[caller].at(599).refusal().reason(), v1::Refusal::OVERLOADED);
  // A stall is no overload.
  Wait(1s);
  Ask(caller, {}, 150ms, 150ms);
  EXPECT_THAT(works_, SizeIs(1));
}

TEST_F(OneGateway, AFirstAnswerIsPassedOnWithinTheCallersGrace) {
  v1::RankRequest request;
  request.set_provisional(true);
  request.set_time_left_us(100'000);
  request.set_grace_us(30'000);
  const LinkId caller = Connect();
  Ask(caller, request);
  EXPECT_LE(works_.at(0).time_left_us(), 100'000);
  EXPECT_EQ(works_.at(0).grace_us(), 30'000);
  Wait(120ms);
  Answer();
  EXPECT_TRUE(responses_[caller].back().has_answer());
}

TEST_F(OneGateway, AModelThatThrowsLeavesRequestsMeanFigures) {
  model_.on_estimate = []() -> absl::Status { throw 7; };  // NOLINT(hicpp-exception-baseclass)
  Ask(Connect());
  EXPECT_TRUE(works_.at(0).blind());
  model_.on_estimate = absl::OkStatus;
  model_.on_adopt = [] { throw std::out_of_range("no such depth"); };
  Change(kTrial);
  Ask(Connect());
  EXPECT_TRUE(works_.at(1).blind());
  model_.on_adopt = [] {};
  Change(kWide);
  Ask(Connect());
  EXPECT_FALSE(works_.at(2).blind());
}

TEST_F(OneGateway, AModelsErrorIsAlwaysText) {
  const auto told = [&](const std::string& cause) {
    model_.on_estimate = [&] { return absl::InvalidArgumentError(cause); };
    const LinkId caller = Connect();
    Ask(caller);
    return responses_[caller].at(0).error();
  };
  EXPECT_EQ(told("bad query: \xff"), "bad query: \\xff");
  EXPECT_EQ(told("requête"), "requête");
  EXPECT_EQ(told(std::string(511, 'x') + "ê"), std::string(511, 'x'));
}

TEST_F(OneGateway, ARequestThatHostsDiedHoldingIsSentOnWithItsCountAndThenNoMore) {
  const LinkId caller = Connect();
  Ask(caller);
  wire::Reply reply;
  reply.mutable_refusal()->set_reason(v1::Refusal::NO_TIME);
  reply.set_casualties(2);
  Reply(reply);
  EXPECT_EQ(works_.at(1).casualties(), 2);
  reply.set_casualties(1);
  Reply(reply);
  Wait(100ms);
  EXPECT_THAT(works_, SizeIs(2));
  EXPECT_EQ(responses_[caller].at(0).refusal().reason(), v1::Refusal::RANKER_FAILED);
}

TEST_F(OneGateway, DrainsThoughAStreamStaysBusy) {
  const LinkId caller = Connect();
  gateway_->Drain(now_);
  size_t asked = 0;
  for (; asked < 100 && !gateway_->Drained(); ++asked) {
    Ask(caller);
    Wait(10ms);
  }
  EXPECT_TRUE(gateway_->Drained());
  EXPECT_THAT(responses_[caller], SizeIs(asked));
  EXPECT_THAT(responses_[caller],
              testing::Contains(testing::ResultOf([](const auto& one) { return one.refusal().reason(); },
                                                  v1::Refusal::DRAINING)));
}

TEST_F(OneGateway, AStreamThatEndsStopsAllItsRequestsThoughTheyShareATag) {
  const LinkId caller = Connect();
  for (int request = 0; request < 5; ++request) Ask(caller);
  Answer();
  gateway_->OnClose(now_, caller);
  EXPECT_EQ(cancels_, 4);
}

TEST_F(OneGateway, OnlyTheWaitInItsOwnSocketCostsOthersTheirDepth) {
  EXPECT_TRUE(HasDepthAfter(110ms, 0ms));
  EXPECT_FALSE(HasDepthAfter(110ms, 110ms));
}

TEST_F(OneGateway, OnlyTheCallerOnASlowLinkIsToldOfItsLag) {
  const LinkId slow = Connect(), sound = Connect();
  for (int ping = 0; ping < 20; ++ping) {
    Ping(slow, ping == 0 ? 0ms : 100ms);
    Wait(50ms);
  }
  Ping(sound);
  EXPECT_GT(responses_[slow].back().pulse().lag_ms(), 90);
  EXPECT_LT(responses_[sound].back().pulse().lag_ms(), 1);
}

TEST_F(OneGateway, ThousandsOfCallersHearNewsAFewAtATimeAndABusyOneWithItsRequest) {
  std::vector<LinkId> callers(2000);
  for (LinkId& caller : callers) Ping(caller = Connect());
  responses_.clear();
  gateway_->Drain(now_);
  Wait(1ms);
  EXPECT_LT(responses_.size(), 100);
  Ask(callers[1000]);
  EXPECT_FALSE(responses_[callers[1000]].at(0).pulse().serving());
  for (int gone = 0; gone < 10; ++gone) gateway_->OnClose(now_, callers[gone]);
  Wait(1s);
  EXPECT_THAT(responses_, SizeIs(callers.size()));
}

TEST_F(OneGateway, ALargeReportLeavesRoomForRequests) {
  const LinkId reporter = Connect(), caller = Connect();
  v1::RankRequest request;
  request.set_receipt(true);
  Ask(caller, request);
  Answer();
  request.mutable_report()->add_outcomes();
  for (int outcome = 0; outcome < 5000; ++outcome)
    request.mutable_report()->add_outcomes()->set_receipt(responses_[caller].at(0).answer().receipt());
  request.mutable_report()->add_outcomes()->set_receipt("torn");
  Ask(reporter, request);
  gateway_->OnWake(now_);
  EXPECT_THAT(responses_[reporter], IsEmpty());
  Wait(1ms);
  const v1::Reported& reported = responses_[reporter].at(0).reported();
  EXPECT_EQ(reported.accepted(), 5000);
  EXPECT_EQ(reported.rejected(), 2);
  EXPECT_THAT(reported.why(), HasSubstr("empty"));
}

TEST_F(OneGateway, ACostBeyondTheBoundsIsBroughtWithinThemAndCostsNoEstimateOrPin) {
  Ask(Connect());
  wire::Work& work = works_.at(0);
  work.set_item_cost_us(0, kMinItemCostUs / 10);
  work.set_fixed_depth(1);
  Conform(snapshot_->pipelines().first().catalog(), work);
  EXPECT_THAT(work.item_cost_us(), ElementsAre(kMinItemCostUs));
  EXPECT_THAT(work.gain(), ElementsAre(0, 7));
  EXPECT_EQ(work.fixed_depth(), 1);
}

}  // namespace
}  // namespace tariff
