#include <gtest/gtest.h>

#include "tariff/client/caller.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

// A request whose first gateway was silent, and that has gone to a second.
class SecondCopy : public testing::Test, private Network {
 protected:
  SecondCopy() {
    caller_->Start(now_);
    caller_->OnWake(now_);
    for (const LinkId link : {LinkId{1}, LinkId{2}}) caller_->OnOpen(now_, link, {});
    for (const auto& [link, tag] : std::exchange(pings_, {})) {
      v1::RankResponse pulse;
      pulse.set_tag(tag);
      pulse.mutable_pulse()->set_serving(true);
      pulse.mutable_pulse()->set_deadline_us(180'000);
      Hear(link, pulse);
    }
    caller_->Rank(now_, {}, now_ + 180ms,
                  [this](Time, v1::RankResponse&& response) { result_ = response.answer().depth(); });
    while (calls_.size() < 2 && result_.empty()) Wake();
  }

  void Wake() { caller_->OnWake(now_ = std::max(now_, caller_->NextWake())); }
  void Answer(size_t attempt, const std::string& depth, bool provisional) {
    v1::RankResponse response;
    response.set_tag(calls_.at(attempt).second);
    response.set_received(1);
    response.set_provisional(provisional);
    response.mutable_answer()->set_depth(depth);
    Hear(calls_.at(attempt).first, response);
  }

  // The call that the library makes of it.
  v1::RankRequest Sent(const v1::RankRequest& request) {
    caller_->Rank(now_, request, now_ + 180ms, [](Time, v1::RankResponse&&) {});
    return last_;
  }

  std::string result_;

 private:
  void Hear(LinkId link, const v1::RankResponse& response) {
    wire::Message message;
    *message.mutable_response() = response;
    message.mutable_response()->set_sent_us(Stamp(now_));
    caller_->OnMessage(now_, link, std::move(message));
  }
  LinkId Dial(const std::string& /*address*/) override { return LinkId{++links_}; }
  void Send(LinkId link, wire::Message&& message) override {
    last_ = message.call();
    (message.call().ping() ? pings_ : calls_).emplace_back(link, message.call().tag());
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override {}

  uint64_t links_ = 0;
  v1::RankRequest last_;
  std::vector<std::pair<LinkId, uint64_t>> pings_;
  std::vector<std::pair<LinkId, uint64_t>> calls_;
  std::unique_ptr<Caller> caller_ =
      MakeCaller({.gateways = {{"127.0.0.1:1", "127.0.0.1:2"}}, .seed = 1}, *this);
  Time now_{1s};
};

TEST_F(SecondCopy, ThatEndsShallowDoesNotCutShortTheOneThatGaveTheBaseline) {
  Answer(0, "baseline", true);
  Answer(1, "shallow", false);
  EXPECT_EQ(result_, "");
  Answer(0, "deep", false);
  EXPECT_EQ(result_, "deep");
}

TEST_F(SecondCopy, IsCancelledSoTheBaselineStandsInIfThatOneNeverEnds) {
  Answer(0, "baseline", true);
  Answer(1, "second baseline", true);
  while (result_.empty()) Wake();
  EXPECT_EQ(result_, "baseline");
}

TEST_F(SecondCopy, WhoseFinalAnswerCrossedTheCancelStandsInForTheBaseline) {
  Answer(0, "baseline", true);
  Answer(1, "shallow", false);
  while (result_.empty()) Wake();
  EXPECT_EQ(result_, "shallow");
}

TEST_F(SecondCopy, ThatAnswersFirstIsNotHeldUp) {
  Answer(1, "shallow", false);
  EXPECT_EQ(result_, "shallow");
}

TEST_F(SecondCopy, ThatTheUserHasMarkedKeepsItsMarks) {
  Answer(1, "wide", false);
  v1::RankRequest copy;
  copy.set_copy_key(77);
  copy.set_duplicate(true);
  copy.set_refused_before(true);
  copy.set_casualties(1);
  const v1::RankRequest sent = Sent(copy);
  EXPECT_EQ(std::tuple(sent.copy_key(), sent.duplicate(), sent.refused_before(), sent.casualties()),
            std::tuple(77, true, true, 1));
  EXPECT_FALSE(Sent({}).duplicate());
}

}  // namespace
}  // namespace tariff
