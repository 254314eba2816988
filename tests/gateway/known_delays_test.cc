// Open bugs of a gateway's Admission, after a collapse and between the peaks of one.
#include <gtest/gtest.h>

#include <map>

#include "failures/known.h"
#include "tariff/economy/random.h"
#include "tariff/gateway/admission.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

class KnownBugUnderDelay : public ::testing::Test {
 protected:
  // A request comes each millisecond. If it is admitted, it waits that long for a core.
  void Run(Duration length, Duration wait) {
    for (const Time end = now_ + length; now_ < end; now_ += 1ms) {
      while (!replies_.empty() && replies_.begin()->first <= now_) {
        const Duration waited = replies_.extract(replies_.begin()).mapped();
        admission_.OnReply(now_, 0, nullptr, {waited, waited});
        admission_.OnEnd(now_, 0, /*missed=*/false);
      }
      const Admission::Request request{{}, 180ms, 180ms, static_cast<float>(random_.Uniform())};
      admission_.OnArrival(now_, request);
      const bool admitted = admission_.Room(now_, 0, request) >= 0;
      if (admission_.Binds(now_)) admission_.OnJudged(now_, admitted, 1);
      if (!admitted) continue;
      admission_.OnSend(now_, 0);
      replies_.emplace(now_ + wait, wait);
    }
  }

  float Level() const { return admission_.Level(now_, 0); }
  float Shed() const { return admission_.Shortage(now_, 0) - Level(); }

 private:
  Admission admission_;
  Time now_{1s};
  Random random_{1};
  std::multimap<Time, Duration> replies_;
};

// Baselines alone fit, and the delay is a little above the usual.
TEST_F(KnownBugUnderDelay, DepthCreepsBackWhileAShortageLastsAndReturnsOnceItEnds) {
  Run(5s, 3ms);
  EXPECT_EQ(Level(), 0);
  Run(300ms, 150ms);
  Run(2s, 40ms);
  Run(500ms, 10ms);
  EXPECT_GT(Level(), 0.9);
  Run(1500ms, 3ms);
  KNOWN_TO_FAIL(EXPECT_EQ(Level(), 0));
  Run(1s, 3ms);
  EXPECT_EQ(Level(), 0);
}

TEST_F(KnownBugUnderDelay, RefusalsHoldBetweenThePeaksOfACollapse) {
  Run(2s, 2ms);
  for (int peak = 0; peak < 5; ++peak) {
    Run(150ms, 150ms);
    Run(400ms, 35ms);
  }
  KNOWN_TO_FAIL(EXPECT_GT(Shed(), 0.3));
  // A peak that lasts does shed.
  Run(1s, 150ms);
  EXPECT_GT(Shed(), 0.3);
}

}  // namespace
}  // namespace tariff
