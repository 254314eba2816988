#include "tariff/mesh/silence.h"

#include <gmock/gmock.h>

#include "tariff/mesh/link_clock.h"

namespace tariff {
namespace {

constexpr Rhythm kRhythm = Rhythm::For(FromMillis(180));
constexpr Duration kTrip = FromMillis(60);

constexpr Time At(double ms) { return Time(FromMillis(ms)); }

TEST(Watchdog, WaitsARoundTripForTheFirstSignAndOnlyItsPatienceAfterThat) {
  Watchdog watchdog;
  EXPECT_EQ(watchdog.SilentAt(kTrip, kRhythm), kNever);
  const uint64_t ticket = watchdog.Sent(At(0), 7);
  EXPECT_EQ(watchdog.SilentAt(kTrip, kRhythm), At(90));
  watchdog.Heard(At(70), 1);
  EXPECT_EQ(watchdog.SilentAt(kTrip, kRhythm), At(100));
  watchdog.Settle(ticket);
  EXPECT_EQ(watchdog.SilentAt(kTrip, kRhythm), kNever);
}

TEST(Watchdog, ChatterDoesNotHideACutOfTheOutwardDirection) {
  Watchdog watchdog;
  watchdog.Sent(At(0), 7);
  watchdog.Sent(At(10), 8);
  watchdog.Heard(At(95), 1);
  EXPECT_EQ(watchdog.SilentAt(kTrip, kRhythm), At(100));
  EXPECT_THAT(watchdog.GiveUp(At(100)), testing::ElementsAre(7, 8));
  watchdog.Heard(At(110), 1);
  EXPECT_TRUE(watchdog.suspect());
  watchdog.Heard(At(500), 2);
  EXPECT_FALSE(watchdog.suspect());
  EXPECT_FALSE(watchdog.Flaky(At(500)));
  watchdog.GiveUp(At(600));
  EXPECT_TRUE(watchdog.Flaky(At(700)));
}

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

TEST(StandingDelay, CountsOnceItHasStoodAndFadesWithinASecond) {
  StandingDelay standing;
  Time now;
  // A backlog is read in one go.
  for (int ms = 500; ms >= 0; --ms) standing.Add(now += Duration(2), FromMillis(ms));
  EXPECT_LT(standing.get(now), FromMillis(1.1));
  for (int ms = 0; ms <= 25; ++ms) standing.Add(now += FromMillis(1), FromMillis(25));
  EXPECT_EQ(standing.get(now), FromMillis(25));
  standing.Add(now += FromMillis(200), {});
  EXPECT_EQ(standing.get(now), FromMillis(20));
  EXPECT_EQ(standing.get(now + FromMillis(800)), Duration::zero());
}

TEST(Lag, IsNotForgottenAfterAFewPromptBeats) {
  Lag lag;
  for (int ms = 0; ms < 3000; ++ms) lag.Add(At(ms), FromMillis(8));
  for (int ms = 6000; ms < 7000; ms += 125) lag.Add(At(ms), {});
  EXPECT_GT(Millis(lag.get()), 5);
}

}  // namespace
}  // namespace tariff
