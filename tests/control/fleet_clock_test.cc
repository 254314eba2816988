#include "tariff/control/fleet_clock.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kNoonMs = 1'900'000'000'000;
constexpr int64_t kHourMs = 3'600'000;

// A fleet of three coordinators.
class FleetClockTest : public testing::Test {
 protected:
  int64_t TrueMs() const { return kNoonMs + (now_ - Time()) / 1ms; }
  FleetClock Start(const char* name, int64_t error_ms) {
    return {name, [this, error_ms] { return TrueMs() + error_ms; }};
  }
  void Tell(const FleetClock& from, FleetClock& to) const {
    wire::Control control;
    from.Tell(now_, 2, control);
    to.Hear(now_, control);
  }

  Time now_;
};

TEST_F(FleetClockTest, AStoppedCoordinatorStillOutvotesOneThatStartsLater) {
  FleetClock right = Start("b", 0);
  Tell(Start("a", 0), right);
  now_ += 600s;
  for (const int64_t error : {kHourMs, -kHourMs}) {
    FleetClock wrong = Start("c", error);
    EXPECT_EQ(wrong.Read(now_, 2).reached_ms(), 0);
    Tell(right, wrong);
    const wire::FleetTime time = wrong.Read(now_, 2);
    for (const int64_t figure : {time.reached_ms(), time.passed_ms(), time.latest_ms()})
      EXPECT_EQ(figure, TrueMs());
  }
}

TEST_F(FleetClockTest, TwoThatDisagreeGoByTheEarlierAndCountLengthsFromTheLater) {
  FleetClock fast = Start("a", kHourMs);
  Tell(Start("b", 0), fast);
  const wire::FleetTime time = fast.Read(now_, 2);
  EXPECT_EQ(time.reached_ms(), TrueMs());
  EXPECT_EQ(time.passed_ms(), TrueMs());
  EXPECT_EQ(time.latest_ms(), TrueMs() + kHourMs);
}

TEST_F(FleetClockTest, CoordinatorsThatWereReplacedLoseTheirVotes) {
  FleetClock right = Start("a", 0);
  for (const char* name : {"b", "c"}) Tell(Start(name, kHourMs), right);
  now_ += 1s;
  for (const char* name : {"d", "e"}) Tell(Start(name, 0), right);
  EXPECT_EQ(right.Read(now_, 2).latest_ms(), TrueMs());
}

}  // namespace
}  // namespace tariff
