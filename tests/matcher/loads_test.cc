// What a matcher makes of replies that leave out their host's load.
#include <gtest/gtest.h>

#include "matcher/lone_matcher.h"

namespace tariff {
namespace {

void Ask(LoneMatcher& matcher, int requests) {
  for (int request = 0; request < requests; ++request) matcher.Ask();
}

TEST(OmittedLoads, TheLastOneStands) {
  LoneMatcher matcher(2);
  LoneMatcher::Peer& busy = matcher.host(0);
  Ask(matcher, 20);
  const uint64_t taken = busy.received;
  ASSERT_GT(taken, 0);
  busy.load.backlog = busy.load.backlog * 3;
  matcher.Wait(LoneMatcher::kHeld * 2 / 3);
  busy.states_load = false;
  matcher.Wait(LoneMatcher::kHeld);
  ASSERT_EQ(matcher.answers(), 20);

  Ask(matcher, 20);
  EXPECT_EQ(busy.received, taken);
  EXPECT_EQ(matcher.attempts(), 40);
}

// A host's stated backlog drains with time, so without those charges it would soon look idle and get all.
TEST(OmittedLoads, WorkSinceTheLastOneStaysCharged) {
  LoneMatcher matcher(2);
  matcher.host(0).states_load = false;
  for (int turn = 0; turn < 200; ++turn) {
    Ask(matcher, 20);
    matcher.Turn();
  }
  matcher.Wait(2 * LoneMatcher::kHeld);
  EXPECT_EQ(matcher.answers(), 4000);
  EXPECT_EQ(matcher.attempts(), 4000);
  EXPECT_GT(matcher.host(0).received, 1000);
  EXPECT_GT(matcher.host(1).received, 1000);
}

TEST(OmittedLoads, OneInEachWriteIsAsGoodAsOneInEachReply) {
  const auto shares = [](bool by_turn) {
    LoneMatcher matcher(3);
    for (int host = 0; host < 3; ++host) matcher.host(host).load_by_turn = by_turn;
    for (int turn = 0; turn < 400; ++turn) {
      Ask(matcher, 30);
      matcher.Turn();
    }
    return std::vector{matcher.host(0).received, matcher.host(1).received, matcher.host(2).received};
  };
  EXPECT_EQ(shares(true), shares(false));
}

}  // namespace
}  // namespace tariff
