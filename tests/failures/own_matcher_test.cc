// Gateways that prefer a matcher each, as those of routers do.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoShards = R"(
  regions.east = { hosts = { gen2 = 32 }, rate = 1600 }
)";

// Gateway n prefers matcher `matchers[n]`, if that is listed.
sim::Options Preferring(std::vector<int> matchers) {
  sim::Options options;
  options.parts.gateway = [matchers = std::move(matchers)](GatewayConfig config, Network& network,
                                                           ValueModel* model) {
    if (config.number < matchers.size())
      config.own_matcher = "east-0-matcher-" + std::to_string(matchers[config.number]) + ":1";
    return MakeGateway(std::move(config), network, model);
  };
  return options;
}

double Kept(Trial& trial) {
  return trial.Metric(Kind::kGateway, "tariff_gateway_kept_total") /
         static_cast<double>(trial.records().size());
}

TEST(OwnMatcher, GetsMostOfItsGatewaysWorkAndNoMoreThanItsHostsShare) {
  Trial plain(Script(8s, kTwoShards));
  plain.FinishAndCheck();
  for (const std::vector<int>& matchers : {std::vector{0, 1}, {0}, {1, 1}}) {
    SCOPED_TRACE(testing::PrintToString(matchers));
    Trial trial(Script(8s, kTwoShards), Preferring(matchers));
    trial.FinishAndCheck();
    EXPECT_GT(trial.Lift(3s, 8s), 0.99 * plain.Lift(3s, 8s));
    const auto answers = [](Trial& of) {
      return of.Metric(of.Find(Kind::kMatcher), "tariff_matcher_answers_total");
    };
    EXPECT_NEAR(answers(trial) / answers(plain), 1, 0.15);
    if (matchers == std::vector{0, 1}) {
      EXPECT_GT(Kept(trial), 0.7);
    }
  }
}

TEST(OwnMatcher, ThatStopsOrLosesItsHostsCostsNoAnswer) {
  for (const char* event : {R"({ at_s = 3, do = "pause", role = "router", fraction = 0.5, for_s = 2 })",
                            R"({ at_s = 3, do = "kill", fraction = 0.5, for_s = 2 })"}) {
    SCOPED_TRACE(event);
    Trial trial(Script(8s, kTwoShards, event), Preferring({0, 1}));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(), 0);
  }
}

}  // namespace
}  // namespace tariff::lab
