#include <gtest/gtest.h>

#include <map>

#include "tariff/client/caller.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

// A caller of two regions, each with one gateway that answers pings.
class Place : public testing::Test, private Network {
 protected:
  Place() { caller_->Start(now_); }

  void RunFor(Duration time) {
    for (const Time end = now_ + time; now_ < end; now_ += 10ms) {
      caller_->OnWake(now_);
      for (; opened_ < addresses_.size(); ++opened_) caller_->OnOpen(now_, LinkId{opened_ + 1}, {});
      for (const auto& [link, ping] : std::exchange(pings_, {})) Answer(link, ping);
    }
  }

  static constexpr double kDealt = 0.25;
  bool home_serves_ = true;
  // By address: the places that it was asked for.
  std::map<std::string, std::vector<double>> asked_;

 private:
  void Answer(LinkId link, const v1::RankRequest& ping) {
    const std::string& address = addresses_.at(static_cast<size_t>(link) - 1);
    wire::Message message;
    message.mutable_response()->set_tag(ping.tag());
    v1::Pulse& pulse = *message.mutable_response()->mutable_pulse();
    pulse.set_serving(home_serves_ || address != "home:1");
    pulse.set_deadline_us(180'000);
    if (ping.has_place()) {
      asked_[address].push_back(ping.place());
      pulse.mutable_gateways()->set_place(ping.place() > 0 ? ping.place() : kDealt);
      pulse.mutable_gateways()->add_addresses(address);
    }
    caller_->OnMessage(now_, link, std::move(message));
  }
  LinkId Dial(const std::string& address) override {
    addresses_.push_back(address);
    return LinkId{addresses_.size()};
  }
  void Send(LinkId link, wire::Message&& message) override { pings_.emplace_back(link, message.call()); }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

  std::vector<std::string> addresses_;  // by link
  size_t opened_ = 0;
  std::vector<std::pair<LinkId, v1::RankRequest>> pings_;
  std::unique_ptr<Caller> caller_ = MakeCaller({.gateways = {{"home:1"}, {"abroad:1"}}, .seed = 1}, *this);
  Time now_{1s};
};

TEST_F(Place, IsDealtByTheFirstRegionAloneAndHoldsInTheOthers) {
  home_serves_ = false;
  RunFor(1s);
  ASSERT_FALSE(asked_["abroad:1"].empty());
  home_serves_ = true;
  RunFor(2s);
  ASSERT_FALSE(asked_["home:1"].empty());
  EXPECT_EQ(asked_["home:1"].front(), 0);
  EXPECT_EQ(std::ranges::count(asked_["abroad:1"], 0), 0);
  EXPECT_EQ(asked_["abroad:1"].back(), kDealt);
}

}  // namespace
}  // namespace tariff
