#include <gtest/gtest.h>

#include "tariff/client/caller.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

// One gateway, whose link holds as much as it can carry.
class BackedUpLink : public testing::Test, private Network {
 protected:
  BackedUpLink() {
    caller_->Start(now_);
    caller_->OnWake(now_);
    caller_->OnOpen(now_, LinkId{1}, {});
    wire::Message message;
    message.mutable_response()->set_tag(ping_);
    message.mutable_response()->mutable_pulse()->set_serving(true);
    message.mutable_response()->mutable_pulse()->set_deadline_us(180'000);
    caller_->OnMessage(now_, LinkId{1}, std::move(message));
    caller_->Rank(now_, {}, now_ + 180ms, [this](Time, v1::RankResponse&& response) { result_ = response; });
  }

  void Run(Duration length) {
    const Time end = now_ + length;
    while (caller_->NextWake() <= end) caller_->OnWake(now_ = std::max(now_, caller_->NextWake()));
  }

  bool backed_up_ = true;
  int sent_ = 0;
  v1::RankResponse result_;

 private:
  LinkId Dial(const std::string& /*address*/) override { return LinkId{1}; }
  void Send(LinkId /*link*/, wire::Message&& message) override {
    if (message.call().ping()) ping_ = message.call().tag();
    if (!message.call().ping()) ++sent_;
  }
  bool BackedUp(LinkId /*link*/) const override { return backed_up_; }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

  uint64_t ping_ = 0;
  std::unique_ptr<Caller> caller_ = MakeCaller({.gateways = {{"127.0.0.1:1"}}, .seed = 1}, *this);
  Time now_{1s};
};

TEST_F(BackedUpLink, ABurstWaitsForRoom) {
  Run(30ms);
  EXPECT_EQ(sent_, 0);
  backed_up_ = false;
  Run(15ms);
  EXPECT_EQ(sent_, 1);
  EXPECT_FALSE(result_.has_refusal());
}

TEST_F(BackedUpLink, ALastingOverloadIsRefusedEarlyAndNothingStaleIsSent) {
  Run(60ms);
  EXPECT_EQ(result_.refusal().reason(), v1::Refusal::OVERLOADED);
  EXPECT_EQ(sent_, 0);
}

}  // namespace
}  // namespace tariff
