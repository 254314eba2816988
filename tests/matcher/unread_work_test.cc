#include "tariff/matcher/unread_work.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

TEST(UnreadWork, SumsWhatIsNeitherReadNorCancelled) {
  UnreadWork unread;
  for (const uint64_t ticket : {1, 2, 4, 8}) unread.Add(ticket, {static_cast<float>(ticket)}, {0.5});
  unread.OnRead(1);
  for (const uint64_t ticket : {1, 3, 4, 4}) unread.Cancel(ticket);
  EXPECT_EQ(unread.cost().amount, 10);
  EXPECT_EQ(unread.baseline_cost().amount, 1);
  unread.OnRead(5);
  EXPECT_EQ(unread.cost().amount, 8);
  unread.OnRead(8);
  EXPECT_EQ(unread.baseline_cost().amount, 0);
}

TEST(UnreadWork, KeepsItsSumsWhileAHostStaysBehind) {
  UnreadWork unread;
  for (uint64_t ticket = 1; ticket <= 1000; ++ticket) {
    unread.Add(ticket, {2}, {1});
    if (ticket <= 5) continue;
    unread.OnRead(ticket - 5);
    unread.Cancel(ticket - 5);
    ASSERT_EQ(unread.size(), 5);
    ASSERT_EQ(unread.cost().amount, 10);
  }
  unread.Cancel(998);
  EXPECT_EQ(unread.baseline_cost().amount, 4);
}

}  // namespace
}  // namespace tariff
