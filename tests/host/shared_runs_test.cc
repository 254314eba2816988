#include "tariff/host/shared_runs.h"

#include <gmock/gmock.h>

namespace tariff {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr Job::Origin kFirst{LinkId{1}, 10, 7};
constexpr Job::Origin kCopy{LinkId{2}, 20, 7};
constexpr Time kStart{};
constexpr Time kDue = kStart + FromMillis(100);

wire::Reply Answer(bool provisional) {
  wire::Reply reply;
  reply.mutable_answer();
  reply.set_provisional(provisional);
  return reply;
}

class SharedRun : public ::testing::Test {
 protected:
  SharedRun() { runs_.Open(kStart, kFirst, work_, false, kDue); }

  const wire::Reply* Join(Time now = kStart) { return runs_.Join(now, kCopy, work_, true); }

  wire::Work work_;
  SharedRuns runs_;
};

TEST_F(SharedRun, ACopyIsOwedEachLaterReplyAndGetsTheLatest) {
  EXPECT_THAT(runs_.OnReply(kFirst, Answer(true)), IsEmpty());
  ASSERT_NE(Join(), nullptr);
  EXPECT_THAT(runs_.OnReply(kFirst, Answer(false)), ElementsAre(Field(&Job::Origin::id, kCopy.id)));
  const wire::Reply* latest = Join();
  ASSERT_NE(latest, nullptr);
  EXPECT_TRUE(latest->has_answer() && !latest->provisional());
  EXPECT_EQ(Join(kDue), nullptr);
}

TEST_F(SharedRun, AnotherRequestWithTheSameIdGetsNoneOfItsAnswers) {
  EXPECT_EQ(runs_.Join(kStart, kCopy, work_, false), nullptr);
  wire::Work other = work_;
  other.mutable_request()->set_payload("other");
  EXPECT_EQ(runs_.Join(kStart, kCopy, other, true), nullptr);

  ASSERT_NE(Join(), nullptr);
  const Job::Origin namesake{kFirst.link, 11, 7};
  runs_.Open(kStart, namesake, other, true, kDue);
  EXPECT_THAT(runs_.OnReply(namesake, Answer(false)), IsEmpty());
  EXPECT_EQ(runs_.OnReply(kFirst, Answer(false)).size(), 1);
}

TEST(SharedRuns, ACellWithRoomKeepsRecordsOnlyAfterACopy) {
  SharedRuns runs;
  wire::Work work;
  work.set_may_bounce(true);
  runs.Open(kStart, kFirst, work, false, kDue);
  EXPECT_EQ(runs.Join(kStart, kCopy, work, true), nullptr);
  runs.Open(kStart, {kCopy.link, 21, 8}, work, true, kDue);
  runs.Open(kStart, kFirst, work, false, kDue);
  EXPECT_NE(runs.Join(kStart, kCopy, work, true), nullptr);
}

TEST_F(SharedRun, ARefusalIsPassedOnButNotKept) {
  Join();
  wire::Reply refusal;
  refusal.mutable_refusal();
  EXPECT_EQ(runs_.OnReply(kFirst, refusal).size(), 1);
  EXPECT_EQ(Join(), nullptr);
}

TEST_F(SharedRun, CopiesAreHandedBackIfTheFirstOnesLinkCloses) {
  Join();
  EXPECT_THAT(runs_.Abandon(kCopy.link), IsEmpty());
  EXPECT_THAT(runs_.Abandon(kFirst.link), ElementsAre(Pair(Field(&Job::Origin::id, kCopy.id), true)));
  EXPECT_EQ(Join(), nullptr);
}

}  // namespace
}  // namespace tariff
