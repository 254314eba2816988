#include "tariff/mesh/dialer.h"

#include <gmock/gmock.h>

namespace tariff {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class DialerTest : public testing::Test, public Network {
 protected:
  DialerTest() { dialer_.Want(now_, {"a:1"}); }

  LinkId Dial(const std::string& /*address*/) override { return LinkId{++dials_}; }
  void Send(LinkId /*link*/, wire::Message&& /*message*/) override {}
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId link) override { closed_.push_back(link); }

  void Wait(Duration time) {
    now_ += time;
    while (dialer_.NextWake() <= now_) dialer_.OnWake(dialer_.NextWake());
  }

  // Ends every attempt at once, and counts them.
  uint64_t EndAll(Duration time, bool after_handshake) {
    const uint64_t before = dials_;
    for (const Time end = now_ + time; now_ < end;) {
      Wait(10ms);
      if (after_handshake) dialer_.OnOpen(LinkId{dials_});
      dialer_.OnClose(now_, LinkId{dials_});
    }
    return dials_ - before;
  }

  Time now_{1h};
  uint64_t dials_ = 0;
  std::vector<LinkId> closed_;
  Dialer dialer_{*this, 1};
};

TEST_F(DialerTest, ASlowHandshakeGetsNoRival) {
  Wait(2s);
  EXPECT_EQ(dialer_.OnOpen(LinkId{1}), "a:1");
  Wait(10s);
  EXPECT_EQ(dials_, 1);
  EXPECT_THAT(closed_, ElementsAre());
}

TEST_F(DialerTest, AStuckOneIsReplaced) {
  Wait(2400ms);
  EXPECT_THAT(closed_, ElementsAre(LinkId{1}));
  EXPECT_EQ(dialer_.OnOpen(LinkId{2}), "a:1");
}

TEST_F(DialerTest, ARefusalIsNotRepeatedAtOnce) {
  Wait(1ms);
  dialer_.OnClose(now_, LinkId{1});
  Wait(190ms);
  EXPECT_EQ(dials_, 1);
  Wait(120ms);
  EXPECT_EQ(dials_, 2);
}

TEST_F(DialerTest, BacksOffFromAPeerThatKeepsRefusingAfterTheHandshake) {
  EXPECT_GE(EndAll(2s, true), 7);
  EndAll(60s, true);
  EXPECT_NEAR(EndAll(100s, true), 20, 4);
}

TEST_F(DialerTest, DoesNotBackOffFromAPeerThatIsDown) {
  EndAll(60s, true);
  EndAll(6s, false);
  EXPECT_NEAR(EndAll(100s, false), 400, 30);
}

TEST_F(DialerTest, ALinkThatLastedIsDialledAgainAtOnce) {
  EndAll(60s, true);
  Wait(dialer_.NextWake() - now_);
  const uint64_t accepted = dials_;
  ASSERT_EQ(dialer_.OnOpen(LinkId{accepted}), "a:1");
  Wait(1200ms);
  dialer_.OnClose(now_, LinkId{accepted});
  EXPECT_GE(EndAll(2s, true), 7);
}

}  // namespace
}  // namespace tariff
