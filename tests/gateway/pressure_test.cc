#include "tariff/gateway/pressure.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

namespace tariff {
namespace {

using namespace std::chrono_literals;

class UnderDelay : public ::testing::Test {
 protected:
  void Run(Duration length, const std::function<Duration()>& transit) {
    for (const Time end = now_ + length; now_ < end; now_ += 1ms) {
      pressure_.Add(now_, transit(), 180ms);
      highest_ = std::max(highest_, pressure_.Level(now_));
    }
  }

  Pressure pressure_;
  Time now_{1s};
  float highest_ = 0;
};

TEST_F(UnderDelay, StallsCostNothing) {
  for (int stall = 0; stall < 40; ++stall) {
    Run(195ms, [] { return 2ms; });
    now_ += 65ms;
    for (Duration waited = 65ms; waited > 0ms; waited -= 1ms) pressure_.Add(now_, waited, 180ms);
  }
  EXPECT_EQ(highest_, 0);
}

TEST_F(UnderDelay, AStallCostsNothingAtAShortDeadlineEither) {
  for (int stall = 0; stall < 40; ++stall) {
    now_ += 8ms;
    // Its backlog takes as long again to read.
    for (Duration waited = 10ms; waited > -100ms; waited -= 1ms) {
      pressure_.Add(now_ += 1ms, std::max<Duration>(waited, 1ms), 20ms);
      highest_ = std::max(highest_, pressure_.Level(now_));
    }
  }
  EXPECT_EQ(highest_, 0);
}

TEST_F(UnderDelay, AQueueThatLeavesTimeForBaselinesCutsOnlyDepth) {
  Run(10s, [] { return 45ms; });
  EXPECT_GT(pressure_.Level(now_), 0.4);
  EXPECT_EQ(pressure_.Shed(now_), 0);
}

TEST_F(UnderDelay, MachinesThatAreAlwaysSlowRecoverFromACollapseAsSoon) {
  Run(10s, [] { return 18ms; });
  Run(500ms, [] { return 150ms; });
  Run(1s, [] { return 18ms; });
  EXPECT_EQ(pressure_.Shed(now_), 0);
}

TEST_F(UnderDelay, RefusalsEndAsSoonWhenFewRequestsCome) {
  Run(3s, [] { return 180ms; });
  ASSERT_GT(pressure_.Shed(now_), 0.8);
  for (int sample = 0; sample < 3; ++sample) pressure_.Add(now_ += 300ms, 2ms, 180ms);
  EXPECT_EQ(pressure_.Shed(now_), 0);
}

TEST_F(UnderDelay, AfterACollapseALittleDelayTakesAllDepthAndRefusesNothing) {
  Run(2s, [] { return 2ms; });
  Run(300ms, [] { return 150ms; });
  Run(5s, [] { return 40ms; });
  EXPECT_NEAR(pressure_.Level(now_), 1, 0.01);
  Run(3s, [] { return 2ms; });
  Run(1s, [] { return 15ms; });
  EXPECT_EQ(pressure_.Level(now_), 0);
}

// Baselines alone fit, and the delay is a little above the usual.
TEST_F(UnderDelay, DepthCreepsBackWhileAShortageLastsAndReturnsOnceItEnds) {
  Run(5s, [] { return 3ms; });
  Run(300ms, [] { return 150ms; });
  Run(2s, [] { return 40ms; });
  Run(500ms, [] { return 10ms; });
  EXPECT_GT(pressure_.Level(now_), 0.9);
  Run(1500ms, [] { return 3ms; });
  EXPECT_EQ(pressure_.Level(now_), 0);
}

TEST_F(UnderDelay, DepthReturnsIfACollapseLeavesTheMachinesSlowerForGood) {
  Run(2s, [] { return 2ms; });
  Run(300ms, [] { return 150ms; });
  Run(25s, [] { return 18ms; });
  EXPECT_LT(pressure_.Level(now_), 0.01);
}

TEST_F(UnderDelay, DepthSoonReturnsAfterACollapseAtTheStart) {
  Run(500ms, [] { return 150ms; });
  Run(3s, [] { return 10ms; });
  EXPECT_EQ(pressure_.Level(now_), 0);
}

TEST_F(UnderDelay, RefusalsHoldBetweenThePeaksOfACollapse) {
  Run(2s, [] { return 2ms; });
  for (int peak = 0; peak < 5; ++peak) {
    Run(150ms, [] { return 150ms; });
    Run(400ms, [] { return 35ms; });
  }
  EXPECT_GT(pressure_.Shed(now_), 0.3);
}

// Callers avoid a gateway for some seconds after it has had trouble.
TEST_F(UnderDelay, TheEndOfAnOldShortageDoesNotRefuseAfterASilence) {
  for (Duration length = 300ms; length < 330ms; length += 1ms) {
    Run(length, [] { return 180ms; });
    now_ += 3s;
    highest_ = 0;
    Run(1s, [] { return 1ms; });
    EXPECT_EQ(highest_, 0);
  }
}

TEST(Pressure, GatewaysThatSeeTheSameDelayAgreeWhateverTheySawBefore) {
  std::array<Pressure, 2> gateways;
  Time now{1s};
  for (; now < Time(4s); now += 1ms) {
    gateways[0].Add(now, 170ms, 180ms);
    gateways[1].Add(now, now < Time(3800ms) ? 10ms : 100ms, 180ms);
  }
  for (; now < Time(7s); now += 1ms) {
    for (Pressure& gateway : gateways) gateway.Add(now, 70ms, 180ms);
  }
  EXPECT_GT(gateways[0].Shed(now), 0.05);
  EXPECT_NEAR(gateways[0].Shed(now), gateways[1].Shed(now), 0.02);
}

// The fleet has the processor time for two fifths of the requests.
TEST_F(UnderDelay, AShortageShedsWhatDoesNotFitAndEndsWithinASecond) {
  std::deque<Duration> on_the_way(60);
  double queue_ms = 0;
  double served = 0;
  const auto transit = [&] {
    queue_ms = std::clamp(queue_ms + (1 - pressure_.Shed(now_)) / 0.4 - 1, 0.0, 180.0);
    served += queue_ms < 150 ? 1 - pressure_.Shed(now_) : 0;
    on_the_way.push_back(FromMillis(queue_ms));
    on_the_way.pop_front();
    return on_the_way.front();
  };
  Run(2s, transit);
  served = 0;
  Run(8s, transit);
  EXPECT_GT(served / 8000, 0.9 * 0.4);
  Run(900ms, [] { return 2ms; });
  EXPECT_EQ(pressure_.Shed(now_), 0);
}

}  // namespace
}  // namespace tariff
