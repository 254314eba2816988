#include "tariff/client/caller.h"

#include <gtest/gtest.h>

#include <map>

#include "tariff/stage/users.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

class VanishingNetwork final : public Network {
 public:
  LinkId Dial(const std::string& /*address*/) override { return LinkId{++links_}; }
  void Send(LinkId /*link*/, wire::Message&& /*message*/) override {}
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

 private:
  uint64_t links_ = 0;
};

// A caller that reaches no gateway, so each of its requests lasts as long as it may.
class Stalls : public testing::Test {
 protected:
  Stalls() { caller_->Start(now_); }

  void Wake(Duration late) { caller_->OnWake(now_ = std::max(now_, caller_->NextWake()) + late); }
  void Run(Duration length, Duration late) {
    for (const Time end = now_ + length; now_ < end;) Wake(late);
  }
  Duration Latency(Duration late) {
    const Time sent = now_;
    std::optional<Duration> latency;
    caller_->Rank(now_, {}, now_ + 180ms, [&](Time at, v1::RankResponse&&) { latency = at - sent; });
    while (!latency) Wake(late);
    return *latency;
  }

 private:
  VanishingNetwork network_;
  std::unique_ptr<Caller> caller_ = MakeCaller({.gateways = {{"127.0.0.1:1"}}, .seed = 1}, network_);
  Time now_{1s};
};

TEST_F(Stalls, ThatKeepComingMakeNoResponseLate) {
  Run(2s, 15ms);
  for (int request = 0; request < 20; ++request) EXPECT_LT(Latency(15ms), 180ms);
}

TEST_F(Stalls, OfAStarvedMachineMakeNoResponseLateEither) {
  Run(1s, 45ms);
  for (int request = 0; request < 20; ++request) EXPECT_LT(Latency(45ms), 180ms);
}

TEST_F(Stalls, OneLongPauseCostsLaterRequestsLittleTime) {
  Wake(3s);
  EXPECT_GT(Latency(0ms), 174ms);
}

TEST_F(Stalls, AreForgotten) {
  Run(2s, 15ms);
  Run(300s, 0ms);
  EXPECT_GT(Latency(0ms), 175ms);
}

// Keeps the calls that it is sent.
class KeepingNetwork final : public Network {
 public:
  LinkId Dial(const std::string& /*address*/) override { return LinkId{1}; }
  void Send(LinkId /*link*/, wire::Message&& message) override {
    if (!message.call().ping()) calls.push_back(message.call());
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

  std::vector<v1::RankRequest> calls;
};

TEST(Request, MayBeChangedWhileItsEarlierContentsWaitToBeSent) {
  KeepingNetwork network;
  const auto caller = MakeCaller({.gateways = {{"127.0.0.1:1"}}, .seed = 1}, network);
  const Time now{1s};
  caller->Start(now);
  caller->OnWake(now);
  const std::vector<std::string> payloads = {"short", std::string(500, 'm'), std::string(100'000, 'l')};
  v1::RankRequest request;
  for (const std::string& payload : payloads) {
    request.set_payload(payload);
    caller->Rank(now, request, now + 1s, [](Time, v1::RankResponse&&) {});
    EXPECT_EQ(request.payload(), payload);
    request.set_payload(std::string(payload.size(), '!'));
  }
  caller->OnOpen(now, LinkId{1}, {});
  wire::Message pulse;
  pulse.mutable_response()->set_tag(uint64_t{1} << 63 | static_cast<uint64_t>(Stamp(now)));
  pulse.mutable_response()->mutable_pulse()->set_serving(true);
  pulse.mutable_response()->mutable_pulse()->set_deadline_us(1'000'000);
  caller->OnMessage(now, LinkId{1}, std::move(pulse));
  caller->OnWake(now + 100ms);
  ASSERT_EQ(network.calls.size(), payloads.size());
  for (size_t call = 0; call < payloads.size(); ++call)
    EXPECT_EQ(network.calls[call].payload(), payloads[call]);
}

TEST(Deadline, OfThePolicyOutlastsAGatewayThatHasNone) {
  VanishingNetwork network;
  const auto caller = MakeCaller({.gateways = {{"127.0.0.1:1"}}, .seed = 1}, network);
  const Time now{1s};
  caller->Start(now);
  caller->OnWake(now);
  caller->OnOpen(now, LinkId{1}, {});
  const auto hear = [&](Duration deadline, bool without_policy) {
    wire::Message message;
    message.mutable_response()->mutable_pulse()->set_deadline_us(deadline.count());
    message.mutable_response()->mutable_pulse()->set_without_policy(without_policy);
    caller->OnMessage(now, LinkId{1}, std::move(message));
    return caller->PolicyDeadline();
  };
  EXPECT_EQ(hear(1s, true), std::nullopt);
  EXPECT_EQ(hear(180ms, false), 180ms);
  EXPECT_EQ(hear(1s, true), 180ms);
}

TEST(Deadline, IsThatOfTheGatewaysInUseAndNotOfOneThatIsCutOff) {
  VanishingNetwork network;
  const auto caller = MakeCaller({.gateways = {{"127.0.0.1:1"}, {"127.0.0.1:2"}}, .seed = 1}, network);
  const Time now{1s};
  caller->Start(now);
  caller->OnWake(now);
  for (const uint64_t link : {1, 2}) caller->OnOpen(now, LinkId{link}, {});
  const auto hear = [&](uint64_t link, Duration trip, bool serving, Duration deadline) {
    wire::Message message;
    message.mutable_response()->set_tag(uint64_t{1} << 63 | static_cast<uint64_t>(Stamp(now - trip)));
    message.mutable_response()->mutable_pulse()->set_serving(serving);
    message.mutable_response()->mutable_pulse()->set_deadline_us(deadline.count());
    caller->OnMessage(now, LinkId{link}, std::move(message));
    return caller->PolicyDeadline();
  };
  EXPECT_EQ(hear(1, 1ms, true, 180ms), 180ms);
  EXPECT_EQ(hear(2, 40ms, false, 20ms), 180ms);
  caller->Rank(now, {}, now + 180ms, [](Time, v1::RankResponse&&) {});
  EXPECT_EQ(hear(2, 40ms, true, 20ms), 180ms);
  hear(1, 1ms, false, 180ms);
  EXPECT_EQ(hear(2, 40ms, true, 500ms), 500ms);
}

// A caller with one gateway, which serves.
class OneLink : public testing::Test {
 protected:
  explicit OneLink(Duration round_trip = 1ms) {
    caller_->Start(now_);
    caller_->OnWake(now_);
    caller_->OnOpen(now_, LinkId{1}, {});
    v1::RankResponse pong;
    pong.set_tag(uint64_t{1} << 63 | static_cast<uint64_t>(Stamp(now_ - round_trip)));
    pong.mutable_pulse()->set_serving(true);
    pong.mutable_pulse()->set_deadline_us(180'000);
    Hear(pong);
  }

  void Hear(const v1::RankResponse& response) {
    wire::Message message;
    *message.mutable_response() = response;
    caller_->OnMessage(now_, LinkId{1}, std::move(message));
  }
  uint64_t Ask(Duration timeout, std::optional<Duration> time_left = std::nullopt) {
    v1::RankRequest request;
    if (time_left) request.set_time_left_us(time_left->count());
    response_.reset();
    return caller_->Rank(now_, request, now_ + timeout,
                         [this](Time, v1::RankResponse&& got) { response_ = got; });
  }
  Duration Await() {
    const Time since = now_;
    while (!response_) caller_->OnWake(now_ = std::max(now_, caller_->NextWake()));
    return now_ - since;
  }

  VanishingNetwork network_;
  std::unique_ptr<Caller> caller_ = MakeCaller({.gateways = {{"127.0.0.1:1"}}, .seed = 1}, network_);
  Time now_{1s};
  std::optional<v1::RankResponse> response_;
};

v1::RankResponse ServingPulse() {
  v1::RankResponse response;
  response.mutable_pulse()->set_serving(true);
  response.mutable_pulse()->set_deadline_us(180'000);
  return response;
}

TEST_F(OneLink, AProductsLongestWaitFollowsThePulsesThoughNoRequestIsSent) {
  v1::RankRequest other;
  other.set_product("other");
  for (const Duration stated : {60ms, 1ms, 90ms, 0ms}) {
    v1::RankResponse response = ServingPulse();
    v1::Deadlines& told = *response.mutable_pulse()->mutable_deadlines();
    if (stated > 0ms) {
      told.add_products()->set_name("default");
      told.mutable_products(0)->set_deadline_us(stated.count());
    }
    Hear(response);
    Hear(ServingPulse());
    EXPECT_EQ(caller_->LongestWait({}), stated > 0ms ? stated : 180ms);
    EXPECT_EQ(caller_->LongestWait(other), 180ms);
  }
}

TEST_F(OneLink, EachSideOfAStagedChangeHasItsOwnDeadline) {
  v1::RankResponse response = ServingPulse();
  v1::Deadlines::Product& told = *response.mutable_pulse()->mutable_deadlines()->add_products();
  told.set_name("default");
  told.set_deadline_us(40'000);
  told.set_staged_deadline_us(150'000);
  told.set_staged_share(0.5);
  told.set_salt(9);
  Hear(response);
  for (uint64_t user = 1; user <= 50; ++user) {
    v1::RankRequest request;
    request.set_user_id(user);
    EXPECT_EQ(caller_->LongestWait(request), (UserDraw{9, 0.5}.Has(user) ? 150ms : 40ms));
  }
  for (int anonymous = 0; anonymous < 5; ++anonymous) {
    const Duration longest = caller_->LongestWait({});
    Ask(1s);
    EXPECT_NEAR(Millis(longest - Await()), 5, 4);
  }
}

TEST_F(OneLink, OnlyTheKindThatAGatewayNamesIsKeptBack) {
  v1::RankResponse response = ServingPulse();
  response.mutable_pulse()->set_shed_share(0.5);
  v1::ShedShares::Kind& kind = *response.mutable_pulse()->mutable_shed_shares()->add_kinds();
  kind.set_surface("bulk");
  kind.set_share(0.5);
  Hear(response);
  std::map<std::string, int> kept_back;
  uint64_t sent = 0;
  for (int turn = 0; turn < 200; ++turn) {
    v1::RankRequest request;
    request.set_surface(turn % 10 == 0 ? "feed" : "bulk");
    request.set_value(turn % 10 == 0 ? 1 : 1000);
    response_.reset();
    v1::RankResponse answer;
    answer.mutable_answer();
    answer.set_tag(caller_->Rank(now_, request, now_ + 180ms,
                                 [this](Time, v1::RankResponse&& got) { response_ = got; }));
    kept_back[request.surface()] += response_ ? 1 : 0;
    answer.set_received(sent += response_ ? 0 : 1);
    Hear(answer);
  }
  EXPECT_EQ(kept_back["feed"], 0);
  EXPECT_NEAR(kept_back["bulk"], 90, 5);
}

TEST_F(OneLink, ARequestHasTheLeastOfItsTimeoutItsTimeLeftAndThePolicysDeadline) {
  Ask(180ms, 40ms);
  EXPECT_LT(Await(), 40ms);
  Ask(1s);
  EXPECT_LT(Await(), 180ms);
}

class OneLongLink : public OneLink {
 protected:
  OneLongLink() : OneLink(200ms) {}
};

TEST_F(OneLongLink, ACallerWithTimeToSpareHasItsRoundTripBesideThePolicysDeadline) {
  Ask(1s);
  const Duration taken = Await();
  EXPECT_GT(taken, 340ms);
  EXPECT_LT(taken, 380ms);
  Ask(180ms);
  EXPECT_LT(Await(), 180ms);
}

TEST_F(OneLink, ARequestWhoseTimeRunsOutIsRefusedForThatAndIsNotMalformed) {
  for (const Duration timeout : {-100us, 500us}) {
    Ask(timeout, 600us);
    Await();
    EXPECT_EQ(response_->refusal().reason(), v1::Refusal::NO_TIME) << timeout.count();
  }
  Ask(180ms, 0us);
  EXPECT_TRUE(response_->has_error());
}

TEST_F(OneLink, ABaselineThatStandsInForALostGatewaysAnswerSaysSo) {
  v1::RankResponse baseline;
  baseline.set_tag(Ask(180ms));
  baseline.set_provisional(true);
  baseline.mutable_answer()->mutable_explanation()->set_stop(v1::Explanation::DEADLINE);
  Hear(baseline);
  caller_->OnClose(now_, LinkId{1});
  EXPECT_EQ(response_->answer().explanation().stop(), v1::Explanation::FAILURE);
}

TEST_F(OneLink, AGatewayThatSpeaksButIsBehindIsNotUnreachable) {
  for (const bool speaks : {false, true}) {
    Ask(180ms);
    v1::RankResponse behind;
    behind.mutable_pulse()->set_serving(true);
    behind.mutable_pulse()->set_deadline_us(180'000);
    while (!response_) {
      if (speaks) Hear(behind);
      caller_->OnWake(now_ += 1ms);
    }
    EXPECT_EQ(response_->refusal().reason(), speaks ? v1::Refusal::OVERLOADED : v1::Refusal::UNREACHABLE);
  }
}

// So does one that works off a burst on a busy machine.
TEST_F(OneLink, AGatewayThatIsBehindAndSpeaksOnlyNowAndThenIsNotUnreachable) {
  Ask(180ms);
  v1::RankResponse behind;
  behind.mutable_pulse()->set_serving(true);
  behind.mutable_pulse()->set_deadline_us(180'000);
  for (int waited_ms = 0; !response_; ++waited_ms) {
    if (waited_ms % 60 == 0) Hear(behind);
    caller_->OnWake(now_ += 1ms);
  }
  EXPECT_EQ(response_->refusal().reason(), v1::Refusal::OVERLOADED);
}

TEST_F(OneLink, AGatewayThatIsQuietUnderAFloodIsNotUnreachable) {
  for (int count = 0; count < 2000; ++count) Ask(100ms);
  Await();
  EXPECT_EQ(response_->refusal().reason(), v1::Refusal::OVERLOADED);
}

TEST_F(OneLink, ACancelledRequestLeavesNothing) {
  caller_->Cancel(Ask(180ms));
  EXPECT_TRUE(caller_->Drained());
  EXPECT_FALSE(response_.has_value());
}

TEST_F(OneLink, AFewStallsEndRequestsEarlyWithOrWithoutAnAnswer) {
  for (int stall = 0; stall < 3; ++stall) caller_->OnWake(now_ = caller_->NextWake() + 10ms);
  v1::RankResponse baseline;
  baseline.set_tag(Ask(45ms));
  baseline.set_provisional(true);
  baseline.mutable_answer();
  Hear(baseline);
  EXPECT_LT(Await(), 35ms);
  Ask(45ms);
  EXPECT_LT(Await(), 35ms);
}

TEST_F(OneLink, WhatIsKeptBackForStallsDoesNotMakeANewRequestStale) {
  for (int stall = 0; stall < 3; ++stall) caller_->OnWake(now_ = caller_->NextWake() + 10ms);
  v1::RankResponse news;
  news.mutable_pulse()->set_serving(true);
  news.mutable_pulse()->set_deadline_us(180'000);
  for (const float shed : {0.01F, 0.F}) {
    news.mutable_pulse()->set_shed_share(shed);
    Hear(news);
  }
  Ask(30ms);
  EXPECT_FALSE(response_.has_value());
}

TEST_F(OneLink, ALongWayIsNotRuledOutByWhatIsKeptBackForStalls) {
  for (int pings = 0; pings < 12; ++pings) {
    caller_->OnWake(now_ += 250ms);
    v1::RankResponse pong;
    pong.set_tag(uint64_t{1} << 63 | static_cast<uint64_t>(Stamp(now_ - 130ms)));
    pong.mutable_pulse()->set_serving(true);
    pong.mutable_pulse()->set_deadline_us(180'000);
    Hear(pong);
    caller_->OnWake(now_ = caller_->NextWake() + 60ms);
  }
  Ask(180ms);
  EXPECT_GT(Await(), 130ms);
}

}  // namespace
}  // namespace tariff
