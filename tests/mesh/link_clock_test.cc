#include "tariff/mesh/link_clock.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

constexpr Time At(double ms) { return Time(FromMillis(ms)); }

TEST(Lateness, CoversMostDelaysAndShrugsOffAPause) {
  Lateness lateness;
  int later = 0;
  for (int sample = 0; sample < 10'000; ++sample) {
    const Duration delay = FromMillis(sample * 37 % 100 / 10.0);
    later += delay > lateness.get() ? 1 : 0;
    lateness.Add(delay);
  }
  EXPECT_LT(later, 2500);
  for (int sample = 0; sample < 3000; ++sample) lateness.Add({});
  lateness.Add(FromSeconds(5));
  EXPECT_LT(lateness.get(), FromMillis(0.5));
}

TEST(LinkClock, TellsTheWaitWhateverTheClocksSay) {
  LinkClock clock;
  constexpr int64_t kSkew = 987'654'321'000;
  for (int second = 0; second < 100; ++second) {
    // The sender's clock runs 0.1% slow.
    EXPECT_LT(clock.Observe(At(1000 * second + 30), kSkew + int64_t{999'000} * second), FromMillis(0.1));
  }
  EXPECT_NEAR(Millis(clock.Observe(At(105'030), kSkew + 99'900'000)), 5000, 20);
}

TEST(Lag, FollowsLastingDelayButNotOneStallAndFadesWhenIdle) {
  Lag lag;
  for (int ms = 0; ms < 3000; ++ms) lag.Add(At(ms), FromMillis(ms < 2960 ? 0 : 3000 - ms));
  EXPECT_LT(Millis(lag.get()), 1);
  for (int ms = 3000; ms < 6000; ++ms) lag.Add(At(ms), FromMillis(15));
  EXPECT_NEAR(Millis(lag.get()), 15, 1);
  // An idle router still reads beats.
  for (int ms = 6000; ms < 15000; ms += 100) lag.Add(At(ms), {});
  EXPECT_LT(Millis(lag.get()), 1);
}

TEST(Lag, IsNotForgottenAfterAFewPromptBeats) {
  Lag lag;
  for (int ms = 0; ms < 3000; ++ms) lag.Add(At(ms), FromMillis(8));
  for (int ms = 6000; ms < 7000; ms += 125) lag.Add(At(ms), {});
  EXPECT_GT(Millis(lag.get()), 5);
}

TEST(LinkClock, ALinkThatHasBecomeSlowerIsChargedOnce) {
  using namespace std::chrono_literals;
  for (const auto& [there, back] : {std::pair(60ms, 60ms), {60ms, 1ms}, {1ms, 60ms}}) {
    LinkClock sender, receiver;
    Time now{10s};
    const auto ping = [&](Duration way_there, Duration way_back) {
      now += 250ms;
      receiver.Observe(now + 1h + way_there, Stamp(now));
      sender.Observe(now + way_there + way_back, Stamp(now + 1h + way_there));
      sender.OnEcho(now + way_there + way_back, Stamp(now));
    };
    ping(1ms, 1ms);
    for (int pings = 1; pings < 200; ++pings) {
      ping(there, back);
      if (pings < 8) continue;
      ASSERT_NEAR(Millis(sender.UnchargedTrip() + receiver.waited()), Millis(there + back), 6) << pings;
    }
  }
}

TEST(Queueing, IsNotTheTimeForWhichLossSilencedTheLink) {
  // The last of a link's messages has waited for 200 ms, and comes `gap_ms` after the others.
  const auto queued_ms = [](float gap_ms, float loss) {
    Queueing queueing;
    Time now{};
    for (int message = 0; message < 500; ++message) queueing.Of(now += FromMillis(1), {}, loss);
    return Millis(queueing.Of(now + FromMillis(gap_ms), FromMillis(200), loss));
  };
  EXPECT_NEAR(queued_ms(200, 0.05F), 0, 0.01);
  EXPECT_NEAR(queued_ms(1, 0.05F), 100, 0.01);
  EXPECT_NEAR(queued_ms(200, 0.005F), 170, 0.01);
  EXPECT_NEAR(queued_ms(200, 0), 200, 0.01);
}

TEST(Detour, IsADelayThatComesAtOnceAndStaysTheSame) {
  const auto after = [](std::initializer_list<int> waits_ms) {
    Detour detour;
    Time now{};
    for (const int ms : waits_ms) detour.Add(now += FromMillis(250), FromMillis(1 + ms), FromMillis(ms));
    return Millis(detour.get());
  };
  EXPECT_FLOAT_EQ(after({0, 50, 100, 101, 130, 100}), 100);
  EXPECT_FLOAT_EQ(after({0, 50, 100, 101, 130, 100, 160, 0}), 0);
  // Queues build up, or swing.
  EXPECT_FLOAT_EQ(after({0, 20, 40, 60, 60, 60, 60, 60, 60, 60, 60, 60, 60}), 0);
  EXPECT_FLOAT_EQ(after({0, 60, 70, 55, 80, 62, 50, 66, 58}), 0);
}

}  // namespace
}  // namespace tariff
