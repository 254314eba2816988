#include "tariff/client/caller.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tariff
