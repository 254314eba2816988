#include "tariff/matcher/queue_deadline.h"

#include <gtest/gtest.h>

#include <list>

namespace tariff {
namespace {

TEST(QueueDeadline, FollowsShortRequestsOnlyWhileTheyWaitAndLetsALongOneOutlastThem) {
  const Duration longest = FromMillis(1000);
  QueueDeadline queue;
  const QueueDeadline::Place patient(queue, {3}, longest, false);
  EXPECT_EQ(queue.Within(longest), longest);
  std::list<QueueDeadline::Place> places;
  for (int place = 0; place < 1000; ++place) places.emplace_back(queue, Compute{3}, longest / 10, true);
  EXPECT_NEAR(Millis(queue.Within(longest)), 100, 1);
  EXPECT_TRUE(queue.Outlasts(longest));
  EXPECT_FALSE(queue.Outlasts(longest / 10));
  places.clear();
  EXPECT_EQ(queue.Within(longest), longest);
}

}  // namespace
}  // namespace tariff
