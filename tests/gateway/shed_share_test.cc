// What a gateway that sheds asks each of its callers to keep back.
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "tariff/economy/random.h"
#include "tariff/gateway/streams.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

// The gateway refuses what stands below 0.25, and its callers keep back what they are told to.
class Shedding : public testing::Test, public Network {
 protected:
  struct Source {
    LinkId link{};
    float lowest = 0;
    float highest = 0;
    std::string surface{};
    int a_millisecond = 1;
  };

  Shedding() { streams_.Announce(now_, {.serving = true, .sheds = true}); }

  void Run(const std::vector<Source>& sources) {
    for (const Time end = now_ + 3s; now_ < end; now_ += 1ms) {
      for (const Source& source : sources) {
        for (int request = 0; request < source.a_millisecond; ++request) Offer(source);
      }
    }
  }
  void Offer(const Source& source) {
    const auto rank = static_cast<float>(ranks_.Next());
    if (rank < Told(source.link, source.surface)) return;
    Judge(source.link, source.surface, /*refused=*/std::lerp(source.lowest, source.highest, rank) < 0.25);
  }
  void Judge(LinkId link, const std::string& surface, bool refused) {
    const frame::Call call{.provisional = true, .request = {.surface = surface}};
    streams_.OnRequest(now_, link, call);
    streams_.OnJudged(now_, link, call.request, {refused ? -1.F : 0.F, 50ms, /*rank=*/0.5});
  }
  float Told(LinkId link, const std::string& surface = "") {
    for (const v1::ShedShares::Kind& kind : told_[link].shed_shares().kinds()) {
      if (kind.surface() == surface) return kind.share();
    }
    return told_[link].has_shed_shares() ? 0 : told_[link].shed_share();
  }
  float AfterAPing(LinkId link) {
    streams_.OnPing(now_, link, {}, {});
    return told_[link].shed_share();
  }

  LinkId Dial(const std::string& /*address*/) override { return {}; }
  void Send(LinkId link, wire::Message&& message) override { told_[link] = message.response().pulse(); }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

  Time now_{100s};
  EvenSequence ranks_{1};
  std::map<LinkId, v1::Pulse> told_;
  Streams streams_{*this};
};

// Of what a caller sends, a twentieth is left for the gateway to refuse.
constexpr double kHalfLessSurplus = 1 - 0.5 * 1.05;

TEST_F(Shedding, EachCallerKeepsBackOnlyWhatTheGatewayWouldRefuse) {
  Run({{LinkId{1}, 0.9, 1}, {LinkId{2}, 0, 0.5, "", 10}, {LinkId{3}, 0, 0.1}});
  EXPECT_NEAR(AfterAPing(LinkId{1}), 0, 1e-4);
  EXPECT_NEAR(AfterAPing(LinkId{2}), kHalfLessSurplus, 0.02);
  EXPECT_FLOAT_EQ(Told(LinkId{3}), 0.98) << "it is told unasked, and some always come";
  now_ += kWindow;
  EXPECT_NEAR(AfterAPing(LinkId{3}), 0, 1e-4) << "its values may have changed";
}

TEST_F(Shedding, ACallerKeepsBackNoLowValueThatItsSurfaceMakesHigh) {
  streams_.SetWeighted(true);
  Run({{LinkId{1}, 0.9, 0.9, "checkout"}, {LinkId{1}, 0, 0.5, "feed", 10}});
  EXPECT_NEAR(AfterAPing(LinkId{1}), 0, 1e-4) << "for a caller that knows no kinds";
  EXPECT_EQ(Told(LinkId{1}, "checkout"), 0);
  EXPECT_NEAR(Told(LinkId{1}, "feed"), kHalfLessSurplus, 0.02);
}

TEST_F(Shedding, ACallerWhoseSurfacesRankAsTheirValuesDoIsToldOneShare) {
  const LinkId link{1};
  for (const Time end = now_ + 3s; now_ < end; now_ += 1ms) {
    for (int request = 0; request < 10; ++request) {
      const double rank = ranks_.Next();
      if (rank >= Told(link)) Judge(link, rank < 0.5 ? "feed" : "checkout", /*refused=*/rank < 0.5);
    }
  }
  EXPECT_NEAR(AfterAPing(link), kHalfLessSurplus, 0.02);
}

TEST(ShedShare, AFloodOfOneKindHasNoOtherKindKeptBack) {
  ShedShare share;
  Time now(100s);
  frame::Request request{.surface = "feed"};
  share.Add(now, request, {0, 50ms}, true);
  request.surface = "bulk";
  for (int flood = 0; flood < 500; ++flood) share.Add(now += 100us, request, {-1, 50ms}, true);
  const v1::ShedShares told = share.ByKind(now).value_or(v1::ShedShares());
  ASSERT_EQ(told.kinds_size(), 1);
  EXPECT_EQ(told.kinds(0).surface(), "bulk");
}

}  // namespace
}  // namespace tariff
