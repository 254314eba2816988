// One gateway's Admission, in front of a path whose delay is given or follows from its load.
#include "tariff/gateway/admission.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "tariff/economy/random.h"
#include "tariff/gateway/shed_share.h"
#include "tariff/mesh/value_ranks.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

class GatewayOnAPath {
 public:
  struct Counts {
    double offered = 0;
    // By the gateway, and not by their caller.
    double refused = 0;
    double answered = 0;
    // With a sixth of the deadline to spare.
    double prompt = 0;
    double deep = 0;
    double value = 0;
    float highest_level = 0;
    Duration longest{};
  };
  using Path = std::function<Admission::Delay(bool deep)>;

  static Path Fixed(Duration core_wait) {
    return [=](bool) { return Admission::Delay{core_wait, core_wait}; };
  }
  // One queue, with time for that many baselines in a millisecond. Depth costs as much again.
  Path Queue(double baselines) {
    return [=, this](bool deep) {
      free_at_ = std::max(free_at_, now_) + FromMillis((deep ? 2 : 1) / baselines);
      free_at_ = std::min(free_at_, now_ + deadline_);
      return Admission::Delay{free_at_ - now_, free_at_ - now_};
    };
  }

  // Values are even from 0 to 1. The caller hears its share two milliseconds late.
  Counts Run(Duration length, const Path& path, int a_millisecond = 1) {
    counts_ = {};
    for (const Time end = now_ + length; now_ < end; now_ += 1ms) {
      while (!replies_.empty() && replies_.begin()->first <= now_) {
        const Admission::Delay delay = replies_.extract(replies_.begin()).mapped();
        admission_.OnReply(now_, 0, nullptr, delay);
        admission_.OnEnd(now_, 0, /*missed=*/delay.whole >= deadline_);
      }
      const float kept = std::exchange(told_, admission_.Sheds(now_) ? share_.Of(now_) : 0);
      for (int request = 0; request < a_millisecond; ++request) {
        ++counts_.offered;
        if (const auto value = static_cast<float>(random_.Uniform()); value >= kept) Arrive(value, path);
      }
    }
    return counts_;
  }

  void Arrive(float value, const Path& path) {
    ranks_.Add(value);
    const Admission::Request request{
        {}, asked_.value_or(deadline_), asked_.value_or(deadline_), ranks_.Of(value)};
    admission_.OnArrival(now_, request);
    const float room = admission_.Room(now_, 0, request);
    if (admission_.Binds(now_))
      admission_.OnJudged(now_, room >= 0,
                          share_.Add(now_, {}, {room, admission_.deadline(), request.rank}, false).sent);
    counts_.highest_level = std::max(counts_.highest_level, Level());
    counts_.refused += room < 0 ? 1 : 0;
    if (room < 0) return;
    const bool deep = request.rank >= Level();
    const Admission::Delay delay = path(deep);
    admission_.OnSend(now_, 0);
    replies_.emplace(now_ + delay.whole, delay);
    counts_.longest = std::max(counts_.longest, delay.whole);
    if (delay.whole >= deadline_) return;
    ++counts_.answered;
    counts_.prompt += delay.whole < deadline_ * 5 / 6 ? 1 : 0;
    counts_.deep += deep ? 1 : 0;
    counts_.value += value;
  }

  float Level() const { return admission_.Level(now_, 0); }
  float Shed() const { return admission_.Shortage(now_, 0) - Level(); }
  bool RefusesNothing() { return !admission_.Sheds(now_) && Run(100ms, Fixed(2ms)).refused == 0; }

  Admission admission_;
  Time now_{1s};
  Duration deadline_ = 180ms;
  // What the requests ask for, if not that.
  std::optional<Duration> asked_;

 private:
  ShedShare share_;
  float told_ = 0;
  ValueRanks ranks_{1};
  Random random_{1};
  std::multimap<Time, Admission::Delay> replies_;
  Time free_at_;
  Counts counts_;
};

class UnderDelay : public ::testing::Test, public GatewayOnAPath {
 protected:
  using GatewayOnAPath::Run;
};

TEST_F(UnderDelay, StallsCostNothing) {
  for (int stall = 0; stall < 40; ++stall) {
    const Time over = now_ + 65ms;
    const Counts counts = Run(260ms, [&](bool) {
      return Admission::Delay{std::max(over, now_) - now_ + 2ms, 2ms};
    });
    EXPECT_EQ(counts.highest_level, 0);
  }
}

TEST_F(UnderDelay, StallsCostNothingEvenIfTheyCountAsWaitsForACore) {
  for (int stall = 0; stall < 40; ++stall) {
    EXPECT_EQ(Run(195ms, Fixed(2ms)).highest_level, 0);
    const Time over = now_ + 65ms;
    EXPECT_EQ(Run(65ms, [&](bool) { return Admission::Delay{over - now_, over - now_}; }).highest_level, 0);
  }
}

TEST_F(UnderDelay, AStallCostsNothingAtAShortDeadlineEither) {
  deadline_ = 20ms;
  for (int stall = 0; stall < 40; ++stall) {
    // Its backlog takes as long again to read.
    const Time over = now_ + 10ms;
    const Counts counts = Run(118ms, [&](bool) {
      const Duration wait = now_ < over ? 10ms : 1ms;
      return Admission::Delay{wait, wait};
    });
    EXPECT_EQ(counts.highest_level, 0);
  }
}

TEST_F(UnderDelay, ALastingDelayThatIsNotForLackOfCoresCostsNothingWhileItLeavesTime) {
  const Counts counts = Run(10s, [](bool) { return Admission::Delay{100ms, 2ms}; });
  EXPECT_EQ(counts.highest_level, 0);
  EXPECT_EQ(counts.answered, counts.offered);
}

TEST_F(UnderDelay, AQueueForTheNetworkIsBoundedToo) {
  const Path link = [queue = Queue(2)](bool) { return Admission::Delay{queue(false).whole, {}}; };
  Run(2s, link, 8);
  EXPECT_GT(Run(4s, link, 8).answered, 0.95 * 2 * 4000);
}

TEST_F(UnderDelay, AQueueThatLeavesTimeForBaselinesCutsOnlyDepth) {
  const Counts counts = Run(10s, Fixed(45ms));
  EXPECT_GT(Level(), 0.4);
  EXPECT_EQ(counts.answered, counts.offered);
}

TEST_F(UnderDelay, MachinesThatAreAlwaysSlowRecoverFromACollapseAsSoon) {
  Run(10s, Fixed(18ms));
  Run(500ms, Fixed(150ms));
  Run(1s, Fixed(18ms));
  const Counts counts = Run(100ms, Fixed(18ms));
  EXPECT_EQ(counts.answered, counts.offered);
}

TEST_F(UnderDelay, RefusalsEndAsSoonWhenFewRequestsCome) {
  Run(3s, Fixed(180ms));
  ASSERT_GT(admission_.Shortage(now_, 0), 1.8);
  for (int sample = 0; sample < 3; ++sample) {
    Run(299ms, Fixed(2ms), 0);
    Run(1ms, Fixed(2ms));
  }
  EXPECT_TRUE(RefusesNothing());
}

TEST_F(UnderDelay, AfterACollapseALittleDelayTakesAllDepthAndRefusesNothing) {
  Run(2s, Fixed(2ms));
  Run(300ms, Fixed(150ms));
  Run(5s, Fixed(40ms));
  EXPECT_NEAR(admission_.Shortage(now_, 0), 1, 0.01);
  Run(3s, Fixed(2ms));
  Run(1s, Fixed(15ms));
  EXPECT_EQ(Level(), 0);
}

// Baselines alone fit, and the delay is a little above the usual.
TEST_F(UnderDelay, DepthOnlyCreepsBackWhileAShortageLasts) {
  Run(5s, Fixed(3ms));
  Run(300ms, Fixed(150ms));
  Run(2s, Fixed(40ms));
  Run(500ms, Fixed(10ms));
  EXPECT_GT(Level(), 0.9);
}

TEST_F(UnderDelay, DepthReturnsIfACollapseLeavesTheMachinesSlowerForGood) {
  Run(2s, Fixed(2ms));
  Run(300ms, Fixed(150ms));
  Run(25s, Fixed(18ms));
  EXPECT_LT(Level(), 0.01);
}

TEST_F(UnderDelay, DepthSoonReturnsAfterACollapseAtTheStart) {
  Run(500ms, Fixed(150ms));
  Run(3s, Fixed(10ms));
  EXPECT_EQ(Level(), 0);
}

// Callers avoid a gateway for some seconds after it has had trouble.
TEST_F(UnderDelay, TheEndOfAnOldShortageDoesNotRefuseAfterASilence) {
  for (Duration length = 300ms; length < 330ms; length += 1ms) {
    Run(length, Fixed(180ms));
    Run(3s, Fixed(1ms), 0);
    EXPECT_EQ(Run(1s, Fixed(1ms)).highest_level, 0);
  }
}

TEST(Pressure, GatewaysThatSeeTheSameDelayAgreeWhateverTheySawBefore) {
  std::array<Pressure, 2> gateways;
  Time now{1s};
  for (; now < Time(4s); now += 1ms) {
    gateways[0].Add(now, 170ms, 180ms);
    gateways[1].Add(now, 10ms, 180ms);
  }
  for (; now < Time(20s); now += 1ms) {
    for (Pressure& gateway : gateways) gateway.Add(now, 21ms, 180ms);
  }
  EXPECT_GT(gateways[0].Level(now, {}), 0.05);
  EXPECT_NEAR(gateways[0].Level(now, {}), gateways[1].Level(now, {}), 0.02);
}

TEST(Admission, GatewaysWithTheSameShortageRefuseAsMuchWhateverTheySawBefore) {
  std::array<GatewayOnAPath, 2> gateways;
  gateways[0].Run(3s, GatewayOnAPath::Fixed(170ms));
  gateways[1].Run(2800ms, GatewayOnAPath::Fixed(10ms));
  gateways[1].Run(200ms, GatewayOnAPath::Fixed(100ms));
  for (GatewayOnAPath& gateway : gateways) gateway.Run(3s, gateway.Queue(0.4));
  EXPECT_GT(gateways[0].Shed(), 0.05);
  EXPECT_NEAR(gateways[0].Shed(), gateways[1].Shed(), 0.02);
}

TEST_F(UnderDelay, DepthFillsWhatBaselinesLeaveWithoutSawing) {
  for (const double spare : {0.1, 0.5, 0.9}) {
    Run(4s, Queue(10 * (1 + spare)), 10);
    const Counts counts = Run(4s, Queue(10 * (1 + spare)), 10);
    EXPECT_EQ(counts.answered, counts.offered) << spare;
    EXPECT_NEAR(counts.deep / counts.offered, spare, 0.03);
    EXPECT_LT(counts.longest, deadline_ / 4) << spare;
  }
}

// The fleet has the processor time for two fifths of the requests.
TEST_F(UnderDelay, AShortageShedsWhatDoesNotFitAndEndsWithinASecond) {
  Run(2s, Queue(0.4));
  EXPECT_GT(Run(8s, Queue(0.4)).prompt / 8000, 0.9 * 0.4);
  Run(900ms, Fixed(2ms));
  EXPECT_TRUE(RefusesNothing());
}

TEST_F(UnderDelay, GoodputAndValueHoldAtAnyOverloadAndTheCallerRefusesMost) {
  deadline_ = 50ms;
  for (const int times : {2, 10, 4}) {
    Run(1s, Queue(10), 10 * times);
    const Counts counts = Run(2s, Queue(10), 10 * times);
    EXPECT_GT(counts.answered, 0.98 * 10 * 2000) << times;
    EXPECT_GT(counts.value / counts.answered, 0.98 * (1 - 0.5 / times)) << times;
    EXPECT_LT(counts.refused, 0.1 * counts.answered) << times;
    EXPECT_EQ(counts.deep, 0) << times;
  }
}

TEST_F(UnderDelay, GoodputDoesNotSinkWithEachSwingOfCapacity) {
  for (const double low : {1, 2, 3}) {
    Run(3s, Fixed(2ms));
    std::vector<double> answered;
    for (int swing = 0; swing < 10; ++swing) {
      answered.push_back(Run(400ms, Queue(6), 10).answered);
      Run(150ms, Queue(low), 10);
    }
    EXPECT_GT(answered.back(), 0.9 * answered[4]) << low;
    EXPECT_GT(std::ranges::min(answered), 0.5 * 6 * 400) << low;
  }
}

TEST_F(UnderDelay, AStallOnBusyCoresRefusesNothing) {
  Run(3s, Fixed(22ms), 10);
  const Time over = now_ + 150ms;
  const Counts counts = Run(
      1s,
      [&](bool) {
        return Admission::Delay{std::max<Duration>(over - now_, 22ms), 22ms};
      },
      10);
  EXPECT_EQ(counts.answered, counts.offered);
}

TEST_F(UnderDelay, RequestsThatWaitLongForLanesAreNoQueue) {
  for (int patient = 0; patient < 9000; ++patient) admission_.OnSend(now_, 0);
  EXPECT_EQ(Run(2s, Fixed(2ms)).highest_level, 0);
  Run(2s, Queue(2), 4);
  EXPECT_GT(Run(4s, Queue(2), 4).answered, 0.98 * 2 * 4000);
}

TEST_F(UnderDelay, APatientFloodLeavesAQueueThatUrgentWorkCanPass) {
  for (int tenth = 0; tenth < 40; ++tenth) {
    asked_.reset();
    Run(1ms, Queue(2), 10);
    asked_ = 60s;
    const Counts counts = Run(99ms, Queue(2), 10);
    EXPECT_TRUE(tenth < 20 || counts.longest < deadline_ * 0.85) << Millis(counts.longest);
  }
}

}  // namespace
}  // namespace tariff
