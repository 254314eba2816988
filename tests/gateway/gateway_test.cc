#include "gateway/one_gateway.h"
#include "tariff/frame/layout.h"

namespace tariff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr absl::string_view kTrial = "depths.trial = { stages = [{ light = 300 }], quality = 3 }\n";
constexpr absl::string_view kWestFirst = R"(regions.west = { rtt_ms = { east = 500 }, hosts = { plain = 2 } }
)";

TEST_F(OneGateway, ACallThatWaitsThroughAChangeOfDepthsIsSentInTheNewLayout) {
  cell_serves_ = false;
  Wait(10ms);
  Ask(Connect());
  Change(absl::StrCat(kTrial, kWide));
  EXPECT_THAT(works_, IsEmpty());
  cell_serves_ = true;
  Wait(30ms);
  ASSERT_THAT(works_, SizeIs(1));
  EXPECT_EQ(works_[0].bid.layout, snapshot_->pipelines().first().catalog().layout());
  EXPECT_THAT(works_[0].bid.gain, ElementsAre(0, 0, 7));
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
  EXPECT_EQ(works_[0].bid.layout, snapshot_->pipelines().Named("ads")->id());
  EXPECT_EQ(works_[0].bid.value, 5);
  EXPECT_EQ(works_[0].entry.tenant, "product/ads");
  EXPECT_LT(works_[0].attempt.time_left.count(), 60'000);
  EXPECT_EQ(works_[0].entry.short_timeout, 60ms) << "which marks it as short";
  EXPECT_THAT(works_[0].bid.gain, ElementsAre(0, 7));
  EXPECT_THAT(works_[1].bid.gain, ElementsAre(0, 1)) << "without a model, the policy's";
  EXPECT_EQ(works_[1].bid.value, 2);
  EXPECT_GT(works_[1].attempt.time_left.count(), 150'000);
  EXPECT_THAT(works_[2].bid.gain, ElementsAre(0, 7, 14));
  EXPECT_EQ(works_[3].bid.layout, works_[2].bid.layout);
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
    EXPECT_THAT(works_.back().bid.gain, ElementsAre(0, gain));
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

TEST_F(OneGateway, AnUnusedScorerOutdatesNoReceipt) {
  Change(kWide);
  const LinkId caller = Connect();
  Ask(caller, For(""));
  Answer();
  v1::RankRequest report;
  report.mutable_report()->add_outcomes()->set_receipt(responses_[caller].back().answer().receipt());
  wire::Policy::Scorer& unused = *products_.add_scorers();
  unused.set_name("unused");
  unused.set_item_cost_us(9);
  Change(kWide);
  Ask(caller, report);
  EXPECT_EQ(responses_[caller].back().reported().accepted(), 1);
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

TEST_F(OneGateway, APatientFloodLeavesPlacesForAnUrgentRequest) {
  products_.set_deadline_ms(60'000);
  Change(kWide);
  const LinkId batch = Connect();
  for (size_t request = 0; request < GatewayConfig().max_in_flight; ++request) Ask(batch);
  EXPECT_EQ(responses_[batch].at(0).refusal().reason(), v1::Refusal::TOO_MANY_REQUESTS);
  works_.clear();
  v1::RankRequest urgent;
  urgent.set_time_left_us(180'000);
  Ask(Connect(), urgent);
  EXPECT_THAT(works_, SizeIs(1));
}

TEST_F(OneGateway, AFirstAnswerIsPassedOnWithinTheCallersGrace) {
  v1::RankRequest request;
  request.set_provisional(true);
  request.set_time_left_us(100'000);
  request.set_grace_us(30'000);
  const LinkId caller = Connect();
  Ask(caller, request);
  EXPECT_LE(works_.at(0).attempt.time_left.count(), 100'000);
  EXPECT_EQ(works_.at(0).attempt.grace.count(), 30'000);
  Wait(120ms);
  Answer();
  EXPECT_TRUE(responses_[caller].back().has_answer());
}

TEST_F(OneGateway, AModelThatThrowsLeavesRequestsMeanFigures) {
  model_.on_estimate = []() -> absl::Status { throw 7; };  // NOLINT(hicpp-exception-baseclass)
  Ask(Connect());
  EXPECT_TRUE(works_.at(0).bid.blind);
  model_.on_estimate = absl::OkStatus;
  model_.on_adopt = [] { throw std::out_of_range("no such depth"); };
  Change(kTrial);
  Ask(Connect());
  EXPECT_TRUE(works_.at(1).bid.blind);
  model_.on_adopt = [] {};
  Change(kWide);
  Ask(Connect());
  EXPECT_FALSE(works_.at(2).bid.blind);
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
  const auto refuse = [&](uint32_t casualties) {
    Reply({.outcome = {.refusal = frame::Refusal{.reason = v1::Refusal::NO_TIME, .casualties = casualties}}});
  };
  refuse(2);
  EXPECT_EQ(works_.at(1).attempt.casualties, 2);
  refuse(1);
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

TEST_F(OneGateway, ThatDrainsRefusesAReportAndLooksForNoProduct) {
  const LinkId caller = Connect();
  Ask(caller);
  gateway_->Drain(now_);
  Wait(500ms);
  v1::RankRequest request;
  request.set_product("none");
  request.mutable_report();
  Ask(caller, request);
  EXPECT_EQ(responses_[caller].back().refusal().reason(), v1::Refusal::DRAINING);
}

TEST_F(OneGateway, LeavesAPlainCallerWithAShortTimeoutRoomForOneWaitForACore) {
  v1::RankRequest request;
  request.set_time_left_us(50'000);
  const LinkId caller = Connect();
  Ask(caller, request);
  Wait(40ms);
  EXPECT_THAT(responses_[caller], SizeIs(1));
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
  frame::Bid& bid = works_.at(0).bid;
  bid.item_cost_us[0] = kMinItemCostUs / 10;
  std::optional<uint32_t> fixed_depth = 1;
  Conform(snapshot_->pipelines().first().catalog(), bid, fixed_depth);
  EXPECT_THAT(bid.item_cost_us, ElementsAre(kMinItemCostUs));
  EXPECT_THAT(bid.gain, ElementsAre(0, 7));
  EXPECT_EQ(fixed_depth, 1);
}

TEST_F(OneGateway, AHeldBaselineIsChargedAndWithoutRoomItIsTheFinalAnswer) {
  const std::string payload(100'000, 'x');
  const frame::Reply baseline{.provisional = true,
                              .outcome = {.answer = frame::Answer{.depth = "base", .payload = payload}}};
  const LinkId caller = Connect();
  const std::weak_ptr<void> charge = memory_.value_or(nullptr);
  Ask(caller);
  Reply(baseline);
  EXPECT_THAT(responses_[caller], IsEmpty());
  EXPECT_EQ(charge.use_count(), 2);
  Answer();
  EXPECT_EQ(charge.use_count(), 1);

  memory_.reset();
  Ask(caller);
  Reply(baseline);
  ASSERT_THAT(responses_[caller], SizeIs(2));
  EXPECT_EQ(responses_[caller].back().answer().depth(), "base");
  EXPECT_FALSE(responses_[caller].back().provisional());
  EXPECT_EQ(cancels_, 1);
}

TEST_F(OneGateway, WhatNoLinkCouldCarryIsTheCallersError) {
  const auto error = [&](frame::Request request) {
    const LinkId caller = Connect();
    frame::Call call{.request = std::move(request)};
    gateway_->OnFrame(now_, caller, &call);
    return responses_[caller].empty() ? "" : responses_[caller].back().error();
  };
  const std::string text(frame::kMaxBytes + 1, 'x');
  const auto first = [&](size_t bytes) { return std::string_view(text).substr(0, bytes); };
  const std::vector<double> features(kMaxFeatures + 1);
  EXPECT_THAT(error({.product = text}), HasSubstr("has no product"));
  EXPECT_THAT(error({.surface = first(kMaxSurfaceBytes + 1)}), HasSubstr("surface is longer"));
  EXPECT_THAT(error({.surface = "\xff"}), HasSubstr("surface is not UTF-8"));
  EXPECT_THAT(error({.traceparent = first(frame::kMaxNameBytes + 1)}), HasSubstr("traceparent is longer"));
  EXPECT_THAT(error({.traceparent = "\xff"}), HasSubstr("traceparent is not UTF-8"));
  EXPECT_THAT(error({.features = frame::Packed<double>::Of(features)}), HasSubstr("1025 features"));
  EXPECT_THAT(error({.estimate = "\xff"}), HasSubstr("estimate cannot be parsed"));
  EXPECT_THAT(error({.candidates = text}), HasSubstr("the candidates are"));
  EXPECT_THAT(error({.payload = text}), HasSubstr("payload is"));
  EXPECT_THAT(works_, IsEmpty());
  EXPECT_EQ(error({.traceparent = first(frame::kMaxNameBytes), .candidates = first(frame::kMaxBytes)}), "");
  EXPECT_THAT(works_, SizeIs(1));
}

TEST_F(OneGateway, AResentRequestAndAHeldBaselineOutlastTheBytesThatBroughtThem) {
  const LinkId caller = Connect();
  std::string bytes = "asked";
  frame::Call call{.request = {.surface = bytes, .candidates = bytes, .payload = bytes}};
  gateway_->OnFrame(now_, caller, &call);
  bytes = "reply";
  Reply({.outcome = {.refusal = frame::Refusal{.reason = v1::Refusal::NO_TIME}}});
  ASSERT_THAT(works_, SizeIs(2));
  EXPECT_EQ(works_[1].request, works_[0].request);
  Reply({.provisional = true, .outcome = {.answer = frame::Answer{.depth = bytes, .payload = bytes}}});
  bytes = "later";
  Wait(200ms);
  EXPECT_EQ(responses_[caller].at(0).answer().depth(), "reply");
  EXPECT_EQ(responses_[caller].at(0).answer().payload(), "reply");
}

TEST_F(OneGateway, AStampDoesNotHideThatARequestExpiredInItsSocket) {
  v1::RankRequest request;
  request.set_sent_us(Stamp(now_ - 400ms));
  const LinkId caller = Connect();
  Ask(caller, request, 400ms, 400ms);
  Wait(1ms);
  EXPECT_THAT(works_, IsEmpty());
  EXPECT_TRUE(responses_[caller].at(0).has_refusal());
}

TEST_F(OneGateway, DelayTakesDepthByAProductsOwnDeadline) {
  products_.set_deadline_ms(10'000);
  AddProduct("ads").set_deadline_ms(180);
  Change(kWide);
  v1::RankRequest request;
  request.set_product("ads");
  const LinkId caller = Connect();
  for (int sent = 0; sent < 100; ++sent) {
    const size_t before = works_.size();
    Ask(caller, request, 60ms, 60ms);
    if (works_.size() > before) Answer();
    Wait(5ms);
  }
  EXPECT_TRUE(works_.at(works_.size() - 1).entry.baseline_only);
}

TEST_F(OneGateway, AGenerousTimeoutTakesNothingFromAShortDeadline) {
  AddProduct("ads").set_deadline_ms(15);
  Change(kWide);
  v1::RankRequest request;
  request.set_product("ads");
  const LinkId caller = Connect();
  Ask(caller, request);
  request.set_time_left_us(1'000'000);
  Ask(caller, request);
  ASSERT_EQ(works_.size(), 2);
  EXPECT_EQ(works_.at(1).attempt.time_left.count(), works_.at(0).attempt.time_left.count());
}

TEST_F(OneGateway, TellsEachStreamTheProductsDeadlinesOnceAndAfterEachChange) {
  AddProduct("ads").set_deadline_ms(6);
  Change(kWide);
  const LinkId caller = Connect();
  const auto told = [&] { return responses_[caller].back().pulse().deadlines(); };
  Ping(caller);
  ASSERT_THAT(told().products(), SizeIs(1));
  EXPECT_EQ(told().products(0).deadline_us(), 6'000);
  Ping(caller);
  EXPECT_FALSE(responses_[caller].back().pulse().has_deadlines());
  products_.mutable_products(0)->set_deadline_ms(90);
  Change(kWide);
  ASSERT_THAT(told().products(), SizeIs(1));
  EXPECT_EQ(told().products(0).deadline_us(), 90'000);
}

}  // namespace
}  // namespace tariff
