#include "tariff/models/turns.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace tariff::models {
namespace {

// The names reach every process of the machine.
std::string Server() { return "test-" + std::to_string(getpid()); }

constexpr Time kStart = Time() + std::chrono::hours(1);

TEST(RetryLease, OnlyOneHoldsItUntilItIsReleased) {
  RetryLease first(Server());
  RetryLease second(Server());
  ASSERT_TRUE(first.Hold(kStart, FromMillis(50)));
  ASSERT_TRUE(first.Hold(kStart + FromMillis(40), FromMillis(50)));
  const Time later = kStart + FromMillis(90);
  EXPECT_FALSE(second.Hold(later, FromMillis(50)));
  EXPECT_TRUE(RetryLease::IsHeld(Server(), later));
  EXPECT_FALSE(RetryLease::IsHeld("other " + Server(), later));
  first.Release();
  EXPECT_TRUE(second.Hold(later, FromMillis(50)));
}

TEST(RetryLease, APausedHolderLosesIt) {
  RetryLease paused(Server());
  RetryLease other(Server());
  ASSERT_TRUE(paused.Hold(kStart, std::chrono::hours(1)));
  const Time later = kStart + RetryLease::kLongest + RetryLease::kTick;
  EXPECT_FALSE(RetryLease::IsHeld(Server(), later));
  EXPECT_TRUE(other.Hold(later, FromMillis(50)));
  EXPECT_FALSE(paused.Hold(later, FromMillis(50)));
}

}  // namespace
}  // namespace tariff::models
