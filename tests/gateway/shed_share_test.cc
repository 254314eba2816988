// What a gateway that sheds asks each of its callers to keep back.
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "tariff/gateway/streams.h"

namespace tariff {
namespace {

constexpr Time kNow{std::chrono::seconds(100)};

class Shedding : public testing::Test, public Network {
 protected:
  Shedding() { streams_.Announce(kNow, {.serving = true, .shed_share = 0.25}); }

  // Sends 64 requests, whose values and ranks rise evenly.
  void Call(LinkId link, float lowest_rank, float highest_rank, const std::string& surface = "") {
    for (int at = 0; at < 64; ++at)
      CallOnce(link, at, std::lerp(lowest_rank, highest_rank, static_cast<float>(at) / 63), surface);
  }
  void CallOnce(LinkId link, double value, float rank, const std::string& surface) {
    wire::Message message;
    message.mutable_call()->set_provisional(true);
    message.mutable_call()->set_value(value);
    message.mutable_call()->set_surface(surface);
    streams_.OnRequest(kNow, link, message);
    streams_.OnRanked(kNow, link, message.call(), rank);
  }
  float AfterAPing(LinkId link, Time now = kNow) {
    streams_.OnPing(now, link, {}, {});
    return told_[link];
  }

  LinkId Dial(const std::string& /*address*/) override { return {}; }
  void Send(LinkId link, wire::Message&& message) override {
    told_[link] = message.response().pulse().shed_share();
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

  std::map<LinkId, float> told_;
  Streams streams_{*this};
};

TEST_F(Shedding, EachCallerKeepsBackOnlyWhatTheGatewayWouldRefuse) {
  Call(LinkId{1}, 0.9, 1);
  Call(LinkId{2}, 0, 0.5);
  Call(LinkId{3}, 0, 0.1);
  EXPECT_NEAR(AfterAPing(LinkId{1}), 0, 1e-4);
  EXPECT_NEAR(AfterAPing(LinkId{2}), 0.5, 0.02);
  EXPECT_FLOAT_EQ(told_[LinkId{3}], 0.95) << "it is told unasked, and some always come";
  EXPECT_NEAR(AfterAPing(LinkId{3}, kNow + kWindow), 0, 1e-4) << "its values may have changed";
}

TEST_F(Shedding, ACallerKeepsBackNoLowValueThatItsSurfaceMakesHigh) {
  for (int at = 0; at < 32; ++at) {
    CallOnce(LinkId{1}, 1, 0.9, "checkout");
    CallOnce(LinkId{1}, 2, 0.1, "feed");
    CallOnce(LinkId{2}, 3, 0.9, "checkout");
    CallOnce(LinkId{2}, 2, 0.1, "feed");
  }
  EXPECT_NEAR(AfterAPing(LinkId{1}), 0, 1e-4);
  EXPECT_NEAR(AfterAPing(LinkId{2}), 0.5, 0.02);
}

TEST(ShedShare, AFloodOfOneKindHasNoOtherKindKeptBack) {
  ShedShare share;
  v1::RankRequest request;
  request.set_surface("feed");
  share.Add(kNow, request, 0.9);
  request.set_surface("bulk");
  for (int flood = 0; flood < 500; ++flood) share.Add(kNow, request, 0.1);
  const v1::ShedShares told = share.ByKind(kNow, 0.25).value_or(v1::ShedShares());
  ASSERT_EQ(told.kinds_size(), 1);
  EXPECT_EQ(told.kinds(0).surface(), "bulk");
}

}  // namespace
}  // namespace tariff
