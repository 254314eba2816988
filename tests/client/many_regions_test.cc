#include <gtest/gtest.h>

#include <array>
#include <map>
#include <set>
#include <string>

#include "tariff/client/caller.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

// Ten regions along a line, 10 ms apart, with two gateways each. Gateway N has link N + 1.
class TenRegions : public testing::Test, private Network {
 protected:
  TenRegions() {
    CallerConfig config;
    config.seed = 1;
    config.discover = false;
    for (int first = 0; first < 20; first += 2)
      config.gateways.push_back({std::to_string(first), std::to_string(first + 1)});
    caller_ = MakeCaller(config, *this);
    caller_->Start(now_);
    caller_->OnWake(now_);
    for (uint64_t link = 1; link <= 20; ++link) caller_->OnOpen(now_, LinkId{link}, {});
    Run(1s);
    pings_ = {};
  }

  void Run(Duration length) {
    for (const Time end = now_ + length; now_ < end; caller_->OnWake(now_ += 1ms)) {
      while (!pongs_.empty() && pongs_.begin()->first <= now_) {
        auto [link, pong] = std::move(pongs_.extract(pongs_.begin()).mapped());
        caller_->OnMessage(now_, link, std::move(pong));
      }
    }
  }
  void AskInOneTurn(int requests) {
    for (; requests > 0; --requests) caller_->Rank(now_, {}, now_ + 180ms, [](Time, v1::RankResponse&&) {});
    written_.clear();
  }
  // Of requests that are sent one by one, and cancelled before they can time out.
  double ShareOfTheFirstRegion() {
    constexpr int kRequests = 400;
    requests_ = {};
    for (int sent = 0; sent < kRequests; ++sent, written_.clear())
      caller_->Cancel(caller_->Rank(now_, {}, now_ + 180ms, [](Time, v1::RankResponse&&) {}));
    return static_cast<double>(requests_[0] + requests_[1]) / kRequests;
  }

  size_t first_serving_ = 0;
  std::array<int, 20> pings_{};
  std::array<int, 20> requests_{};

 private:
  LinkId Dial(const std::string& address) override { return LinkId{std::stoul(address) + 1}; }
  void Send(LinkId link, wire::Message&& message) override {
    const size_t gateway = static_cast<size_t>(link) - 1;
    ++(message.call().ping() ? pings_ : requests_)[gateway];
    if (!message.call().ping()) {
      written_.insert(link);
      return;
    }
    wire::Message pong;
    pong.mutable_response()->set_tag(message.call().tag());
    pong.mutable_response()->mutable_pulse()->set_serving(gateway >= first_serving_);
    pong.mutable_response()->mutable_pulse()->set_deadline_us(180'000);
    pongs_.emplace(now_ + 1ms + 10ms * static_cast<int>(gateway / 2), std::pair(link, pong));
  }
  bool Writing(LinkId link) const override { return written_.contains(link); }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId link) override { ADD_FAILURE() << "closed " << static_cast<int>(link); }

  std::multimap<Time, std::pair<LinkId, wire::Message>> pongs_;
  std::set<LinkId> written_;
  std::unique_ptr<Caller> caller_;
  Time now_{1s};
};

TEST_F(TenRegions, OnlyTheNearestThreeThatServeArePingedOften) {
  Run(9s);
  EXPECT_NEAR(pings_[5], 36, 2);
  EXPECT_NEAR(pings_[6], 4, 2);
  first_serving_ = 2;
  Run(1s);
  pings_ = {};
  Run(9s);
  EXPECT_NEAR(pings_[6], 36, 2);
  EXPECT_NEAR(pings_[8], 4, 2);
}

TEST_F(TenRegions, OneThatComesBackGetsItsRequestsBackOverASecond) {
  first_serving_ = 2;
  Run(1s);
  EXPECT_EQ(ShareOfTheFirstRegion(), 0);
  Run(2s);
  first_serving_ = 0;
  Run(300ms);
  EXPECT_EQ(ShareOfTheFirstRegion(), 0);
  Run(500ms);
  EXPECT_NEAR(ShareOfTheFirstRegion(), 0.5, 0.1);
  Run(500ms);
  EXPECT_EQ(ShareOfTheFirstRegion(), 1);
}

TEST_F(TenRegions, OneTurnsRequestsShareAWriteButABurstIsSpread) {
  AskInOneTurn(10);
  EXPECT_EQ(std::max(requests_[0], requests_[1]), 10);
  AskInOneTurn(10);
  EXPECT_EQ(requests_[0], requests_[1]);
  AskInOneTurn(1000);
  EXPECT_NEAR(requests_[0], requests_[1], 32);
}

}  // namespace
}  // namespace tariff
