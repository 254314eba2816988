#include "tariff/membership/attachment.h"

#include <gtest/gtest.h>

#include <vector>

namespace tariff::membership {
namespace {

using Candidates = std::vector<Attachment::Candidate>;

const Time kStart;

TEST(Attachment, GoesDownTheListAtOnceAndBackAfterAWait) {
  Attachment host(1);
  Candidates candidates = {{"a", true, true}, {"b", false, true}, {"c", true, true}};
  EXPECT_TRUE(host.Update(kStart, candidates));
  candidates[0].answers = false;
  EXPECT_TRUE(host.Update(kStart, candidates));
  EXPECT_EQ(host.matcher(), "c");
  candidates[0].answers = true;
  EXPECT_FALSE(host.Update(kStart, candidates));
  EXPECT_LE(host.NextWake(), kStart + kMoveHold + kMoveSpread);
  EXPECT_TRUE(host.Update(host.NextWake(), candidates));
  EXPECT_EQ(host.matcher(), "a");
  EXPECT_EQ(host.NextWake(), kNever);
}

TEST(Attachment, GoesBackAtOnceUnlessItHasSettled) {
  Attachment host(1);
  host.Update(kStart, Candidates{{"b", true, true}});
  EXPECT_FALSE(host.Update(kStart, Candidates{{"a", true, false}, {"b", true, true}}, /*settled=*/false));
  EXPECT_TRUE(host.Update(kStart, Candidates{{"a", true, true}, {"b", true, true}}, /*settled=*/false));
  EXPECT_EQ(host.matcher(), "a");
}

TEST(Attachment, WaitsForItsOwnMatcherWhileNoOtherCanFeedIt) {
  Attachment host(1);
  EXPECT_TRUE(host.Update(kStart, Candidates{{"a", true, false}, {"b", true, false}}));
  EXPECT_FALSE(host.Update(kStart, Candidates{{"a", false, false}, {"b", true, false}}));
  EXPECT_EQ(host.matcher(), "a");
}

TEST(Attachment, LeavesAMatcherThatIsCutOffFromThePlannerForOneThatIsNot) {
  Attachment host(1);
  const Candidates candidates = {{"a", true, false}, {"b", true, true}};
  host.Update(kStart, candidates);
  host.Update(kStart, candidates);
  EXPECT_TRUE(host.Update(host.NextWake(), candidates));
  EXPECT_EQ(host.matcher(), "b");
}

TEST(Attachment, StaysWhenAllMatchersLoseThePlannerOneAfterAnother) {
  Attachment host(1);
  host.Update(kStart, Candidates{{"a", true, true}, {"b", true, true}});
  EXPECT_FALSE(host.Update(kStart, Candidates{{"a", true, false}, {"b", true, true}}));
  EXPECT_FALSE(host.Update(kStart + kMoveHold / 2, Candidates{{"a", true, false}, {"b", true, false}}));
  EXPECT_EQ(host.NextWake(), kNever);
}

TEST(Attachment, HostsReturnAFewAtATime) {
  int early = 0;
  for (uint64_t key = 1; key <= 1000; ++key) {
    Attachment host(key);
    host.Update(kStart, Candidates{{"b", true, true}});
    host.Update(kStart, Candidates{{"a", true, true}, {"b", true, true}});
    early += host.NextWake() < kStart + kMoveHold + kMoveSpread / 10 ? 1 : 0;
  }
  EXPECT_NEAR(early, 100, 35);
}

}  // namespace
}  // namespace tariff::membership
