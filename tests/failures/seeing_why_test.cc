// What status says of slow hosts, and of why prices moved.
#include "failures/trial.h"
#include "tariff/admin/price_moves.h"

namespace tariff::lab {
namespace {

using testing::HasSubstr;

wire::FleetStatus After(std::string_view events) {
  Trial trial(Script(36s, kOneRegion, events));
  trial.run().RunUntil(35s);
  return trial.Status();
}

std::string FirstCause(std::string_view events, bool rises) {
  const wire::FleetStatus status = After(events);
  if (status.price_moves().empty() || status.price_moves(0).causes().empty()) return status.DebugString();
  EXPECT_EQ(status.price_moves(0).to() > status.price_moves(0).from(), rises);
  return status.price_moves(0).causes(0).what();
}

TEST(SeeingWhy, ASteadyFleetHasNothingToExplain) {
  const wire::FleetStatus status = After("");
  EXPECT_EQ(status.slow_host_count(), 0);
  EXPECT_EQ(status.price_moves_size(), 0) << status.price_moves(0).DebugString();
}

TEST(SeeingWhy, AHostThatIsFiveTimesSlowerIsNamed) {
  const wire::FleetStatus status = After(R"({ at_s = 5, do = "slow", fraction = 0.1, factor = 0.2 })");
  ASSERT_EQ(status.slow_hosts_size(), 1);
  EXPECT_EQ(status.slow_hosts(0).name(), "east/gen2/0");
  EXPECT_NEAR(status.slow_hosts(0).times_slower(), 5, 1.5);
}

TEST(SeeingWhy, LostHostsRaiseThePrice) {
  EXPECT_EQ(FirstCause(R"({ at_s = 21, do = "kill", fraction = 0.5 })", true), "live hosts of east/gen2");
}

TEST(SeeingWhy, ACutRaisesThePriceAndIsNamed) {
  constexpr std::string_view kCut = R"({ at_s = 21, do = "budget", region = "east", value = 0.45 })";
  EXPECT_EQ(FirstCause(kCut, true), "lanes in the budget of east");
  EXPECT_THAT(After(kCut).price_moves(0).change(), HasSubstr("budget"));
}

TEST(SeeingWhy, RequestsThatLoseValueLowerThePrice) {
  EXPECT_EQ(FirstCause(R"({ at_s = 21, do = "value_scale", factor = 0.3 })", false),
            "worth of an answer of default");
}

TEST(SeeingWhy, TheProductThatSurgesIsNamedAndNotTheOneThatItCrowdsOut) {
  const auto fleet = [](double price, double ads_rate, double ads_spend) {
    wire::FleetStatus status;
    status.set_spend(10);
    status.add_regions()->add_classes()->set_plan_price(price);
    for (const auto& [name, rate, spend] :
         {std::tuple("feed", 900.0, 10 - ads_spend), {"ads", ads_rate, ads_spend}}) {
      wire::FleetStatus::Product& product = *status.add_products();
      product.set_name(name);
      product.mutable_traffic()->set_answers(rate);
      product.set_spend(spend);
      product.set_worth(100 * spend);
    }
    return status;
  };
  PriceMoves moves;
  for (Duration at = 0s; at < 15min; at += 5s) {
    wire::FleetStatus status = at < 2min ? fleet(1, 100, 2) : fleet(2, 400, 5);
    moves.Add(Time{} + at, status);
    moves.Describe(Time{} + at, status);
    ASSERT_EQ(status.price_moves_size(), at >= 2min && at < 12min ? 1 : 0) << Seconds(at);
    if (status.price_moves().empty()) continue;
    ASSERT_EQ(status.price_moves(0).causes_size(), 1);
    EXPECT_EQ(status.price_moves(0).causes(0).what(), "requests a second of ads");
  }
}

}  // namespace
}  // namespace tariff::lab
