#include "tariff/client/gateways.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

TEST(Gateways, OnlyUrgentRequestsAvoidOneThatLaggedInTheLastSecond) {
  const Rhythm rhythm = Rhythm::For(180ms);
  Gateways gateways(1, 1);
  for (const LinkId link : {LinkId{1}, LinkId{2}}) {
    Gateways::Gateway& gateway = gateways.Add(link, 0);
    gateway.serving = true;
    gateway.round_trip.Add(100ms);
  }
  Gateways::Gateway& slow = *gateways.Find(LinkId{1});
  const Time start = Time{} + 1000ms;
  slow.OnLag(start, 8, rhythm);
  slow.OnLag(start + 100ms, 4, rhythm);

  const auto turns_of_ten = [&](Time now, Duration time_left) {
    for (const auto& gateway : gateways.all()) gateway->heard_at = now;
    int turns = 0;
    for (int i = 0; i < 10; ++i)
      turns += gateways.Choose(now, time_left, false, rhythm, [](const auto&) { return true; }) == &slow;
    return turns;
  };
  EXPECT_EQ(turns_of_ten(start + 900ms, 140ms), 0);
  EXPECT_EQ(turns_of_ten(start + 900ms, 175ms), 5);
  EXPECT_EQ(turns_of_ten(start + 1100ms, 140ms), 5);
}

}  // namespace
}  // namespace tariff
