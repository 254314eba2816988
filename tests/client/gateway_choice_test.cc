// Which gateways may have a report, or a request at the limit.
#include <gmock/gmock.h>

#include "tariff/client/caller.h"
#include "tariff/client/request_size.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// A caller with links 1 and 2 to two gateways.
class GatewayChoice : public testing::Test, public Network {
 protected:
  GatewayChoice() {
    caller_->Start(now_);
    caller_->OnWake(now_);
    for (const uint64_t link : {1, 2}) caller_->OnOpen(now_, LinkId{link}, {});
  }

  void Hear(uint64_t link, bool serving, uint64_t envelope_room = 0) {
    wire::Message message;
    v1::RankResponse& pong = *message.mutable_response();
    pong.set_tag(uint64_t{1} << 63 | static_cast<uint64_t>(Stamp(now_ - 1ms)));
    pong.set_received(received_);
    pong.mutable_pulse()->set_shed_share(shed_share_);
    pong.mutable_pulse()->set_serving(serving);
    pong.mutable_pulse()->set_deadline_us(180'000);
    pong.mutable_pulse()->set_envelope_room(envelope_room);
    caller_->OnMessage(now_, LinkId{link}, std::move(message));
  }
  // The links that it went to, if it is sent four times.
  std::vector<uint64_t> Ask(const v1::RankRequest& request) {
    for (int turn = 0; turn < 4; ++turn) {
      caller_->Rank(now_, request, now_ + 180ms,
                    [this](Time, v1::RankResponse&& response) { error_ = response.error(); });
    }
    return std::exchange(sent_to_, {});
  }
  void AwaitASend() {
    while (sent_to_.empty() && caller_->NextWake() < now_ + 180ms) caller_->OnWake(caller_->NextWake());
  }

  LinkId Dial(const std::string& /*address*/) override { return LinkId{++links_}; }
  void Send(LinkId link, wire::Message&& message) override {
    if (!message.call().ping()) sent_to_.push_back(static_cast<uint64_t>(link));
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

  uint64_t links_ = 0;
  uint64_t received_ = 0;
  float shed_share_ = 0;
  std::vector<uint64_t> sent_to_;
  std::string error_;
  const Time now_{1s};
  std::unique_ptr<Caller> caller_ =
      MakeCaller({.gateways = {{"127.0.0.1:1", "127.0.0.1:2"}}, .seed = 1}, *this);
};

TEST_F(GatewayChoice, AReportNeedsNoGatewayThatServesButPrefersOne) {
  v1::RankRequest report;
  report.mutable_report()->add_outcomes();
  Hear(1, false);
  Hear(2, false);
  EXPECT_EQ(Ask(report).size(), 4);
  EXPECT_THAT(Ask({}), ElementsAre());
  Hear(2, true);
  EXPECT_THAT(Ask(report), ElementsAre(2, 2, 2, 2));
}

TEST_F(GatewayChoice, ALargeReportWaitsUntilTheLastIsReadAndRequestsPassIt) {
  v1::RankRequest report;
  report.mutable_report()->add_outcomes()->set_receipt(std::string(500'000, 'x'));
  Hear(1, true);
  Hear(2, true);
  EXPECT_THAT(Ask(report), testing::UnorderedElementsAre(1, 2));
  EXPECT_EQ(Ask({}).size(), 4);
  received_ = 1;
  Hear(2, true);
  AwaitASend();
  EXPECT_THAT(sent_to_, ElementsAre(2));
}

TEST_F(GatewayChoice, AReportWaitsOutASpellOfShedding) {
  v1::RankRequest report;
  report.mutable_report()->add_outcomes();
  shed_share_ = 1;
  Hear(1, true);
  EXPECT_THAT(Ask(report), ElementsAre());
  shed_share_ = 0;
  Hear(1, true);
  AwaitASend();
  EXPECT_THAT(sent_to_, ElementsAre(1, 1, 1, 1));
}

TEST_F(GatewayChoice, ARequestAtTheLimitGoesOnlyWhereItWouldNotEndTheStream) {
  v1::RankRequest full;
  full.set_payload(std::string(kMaxRequestBytes - 4, 'x'));
  ASSERT_EQ(full.ByteSizeLong(), kMaxRequestBytes);
  Hear(1, true);
  Hear(2, true);
  EXPECT_THAT(Ask(full), ElementsAre());
  EXPECT_THAT(error_, testing::HasSubstr("until the gateways are upgraded"));
  Hear(2, true, 256);
  EXPECT_THAT(Ask(full), ElementsAre(2, 2, 2, 2));
}

}  // namespace
}  // namespace tariff
