#include "tariff/client/backlog.h"

#include <gtest/gtest.h>

#include <deque>

#include "tariff/client/caller.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

constexpr Duration kDeadline = FromMillis(180);

struct Outcome {
  Duration longest_wait{};
  int read = 0;
  int kept_back = 0;
  float mean_rank = 0;
};

// The last of three seconds at a gateway that reads 100 requests a millisecond.
Outcome Offer(int a_millisecond, bool sheds) {
  Backlog backlog;
  Upstream gateway;
  Random random(1);
  std::deque<std::pair<Time, float>> unread;
  Outcome outcome;
  for (int ms = 0; ms < 3000; ++ms) {
    const Time now = Time(FromMillis(1000 + ms));
    if (ms == 2000) outcome = {};
    for (int count = 0; count < a_millisecond; ++count) {
      const auto rank = static_cast<float>(random.Uniform());
      const bool goes = !backlog.Binds(now, gateway) || backlog.Admits(gateway, kDeadline, rank);
      if (goes) unread.emplace_back(now, rank);
      goes ? static_cast<void>(++gateway.sent) : static_cast<void>(++outcome.kept_back);
    }
    for (int count = 0; count < 100 && !unread.empty(); ++count, ++gateway.read, unread.pop_front()) {
      outcome.longest_wait = std::max(outcome.longest_wait, now - unread.front().first);
      outcome.mean_rank += (unread.front().second - outcome.mean_rank) / static_cast<float>(++outcome.read);
    }
    backlog.OnHeard(now, gateway, sheds && ms > 100, kDeadline);
  }
  return outcome;
}

TEST(Backlog, KeepsAnOverloadedGatewayBusyWithTheMostValuableWhileTheyHaveTime) {
  for (const int offered : {200, 1000}) {
    const Outcome outcome = Offer(offered, true);
    EXPECT_EQ(outcome.read, 100'000);
    EXPECT_LT(outcome.longest_wait, kDeadline / 2);
    EXPECT_GT(outcome.mean_rank, 0.7);
  }
}

TEST(Backlog, KeepsNothingBackFromAGatewayThatKeepsUpOrDoesNotShed) {
  EXPECT_EQ(Offer(95, true).kept_back, 0);
  EXPECT_EQ(Offer(200, false).kept_back, 0);
}

// A gateway that reads 20 requests a millisecond, answers those that have half their time, and never sheds.
class SlowReader final : public Network {
 public:
  LinkId Dial(const std::string& /*address*/) override { return kLink; }
  void Send(LinkId /*link*/, wire::Message&& message) override { unread_.push_back(message.call()); }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

  void ReadSome(Time now, Caller& caller) {
    for (int count = 0; count < 20 && !unread_.empty(); unread_.pop_front()) {
      const v1::RankRequest& request = unread_.front();
      if (request.cancel()) continue;
      wire::Message message;
      v1::RankResponse& response = *message.mutable_response();
      if (request.ping()) {
        response.mutable_pulse()->set_serving(true);
        response.mutable_pulse()->set_deadline_us(kDeadline.count());
      } else if (request.sent_us() + request.time_left_us() > Stamp(now + kDeadline / 2)) {
        response.mutable_answer();
      } else {
        response.mutable_refusal()->set_reason(v1::Refusal::NO_TIME);
      }
      count += request.ping() ? 0 : 1;
      response.set_received(received_ += request.ping() ? 0 : 1);
      response.set_tag(request.tag());
      response.set_sent_us(Stamp(now));
      caller.OnMessage(now, kLink, std::move(message));
    }
  }

  static constexpr LinkId kLink{1};

 private:
  std::deque<v1::RankRequest> unread_;
  uint64_t received_ = 0;
};

TEST(Backlog, LetsALibraryThatOffersTwiceTooMuchGetNearlyAllThatItsGatewayCanServe) {
  SlowReader gateway;
  const auto caller = MakeCaller({.gateways = {{"127.0.0.1:1"}}, .seed = 1}, gateway);
  Time now(FromSeconds(1));
  caller->Start(now);
  caller->OnWake(now);
  caller->OnOpen(now, SlowReader::kLink, {});
  Random random(1);
  int answers = 0;
  for (int ms = 0; ms < 4000; ++ms, now += FromMillis(1)) {
    if (ms == 1000) answers = 0;
    gateway.ReadSome(now, *caller);
    caller->OnWake(now);
    for (int count = 0; count < 40; ++count) {
      v1::RankRequest request;
      request.set_value(random.Uniform());
      caller->Rank(now, request, now + kDeadline,
                   [&](Time, v1::RankResponse&& response) { answers += response.has_answer() ? 1 : 0; });
    }
  }
  EXPECT_GT(answers, 0.9 * 3000 * 20);
}

}  // namespace
}  // namespace tariff
