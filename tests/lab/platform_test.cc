// Scenarios with products, handoffs, returning users and caches.
#include <gmock/gmock.h>

#include <cmath>
#include <map>

#include "absl/strings/str_replace.h"
#include "lab/abilities.h"
#include "lab/layout.h"
#include "lab/small_scenario.h"
#include "lab/traffic.h"
#include "tariff/economy/pipelines.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(Platform, AScenarioSurvivesBeingWritten) {
  const Scenario scenario = ParseScenario(FormatScenario(PublicScenario("platform/everything"))).value();
  const int sponsored = scenario.ProductOf(scenario.FindSurface("sponsored").value());
  EXPECT_EQ(scenario.Deadline(sponsored), 70ms);
  EXPECT_EQ(scenario.Deadline(0), 160ms);
  EXPECT_EQ(scenario.products[sponsored].models.salt, 12);
  EXPECT_THAT(scenario.products[sponsored].models.cost, ElementsAre(0.6, 2, 7, 0));
  EXPECT_THAT(scenario.classes[2].held, ElementsAre(true, false, false, true, false));
  EXPECT_EQ(scenario.HardwareOf(1).products.size(), 3);
  EXPECT_TRUE(scenario.handoffs);
  EXPECT_EQ(scenario.returning->after, 1200ms);
  EXPECT_EQ(scenario.cache->warm, 0.4);
  EXPECT_EQ(FormatScenario(Small("products = {}\ncache = {}\nreturning = {}")), FormatScenario(Small()));
}

TEST(Platform, ErrorsNameTheCause) {
  const std::string text = FormatScenario(PublicScenario("platform/everything"));
  for (const auto& [from, to, error] : std::vector<std::array<std::string, 3>>{
           {"salt = 12", "salt = 11", "timeline and sponsored each need a salt of their own"},
           {"deadline_ms = 70", "deadline_ms = 161",
            "deadline_ms must be a number of at least 1 and at most 160"},
           {"light = 0.6", "light = 0", "light must be a number above 0"},
           {R"(without = ["rerank"])", R"(without = ["light"])",
            "lacks must be one of: medium, large, rerank"},
           {R"(product = "clips")", "", "surfaces.clips needs `product`"},
           {R"(["timeline", "shopping"])", R"(["feed"])", "a product must be one of: timeline, sponsored"},
           {"warm = 0.4", "warm = 1", "warm must be a number above 0 and below 1"},
           {", after_s = 1.2", "", "returning needs `after_s`"},
           {"handoffs = true", "handoffs = 1", "handoffs must be true or false"},
           {"batch_items = 400", "batch_items = 6000", "on older: over half the deadline of shopping"},
       }) {
    const auto changed = ParseScenario(absl::StrReplaceAll(text, {{from, to}}));
    EXPECT_THAT(std::string(changed.status().message()), HasSubstr(error));
  }
  EXPECT_THAT(std::string(ParseScenario(SmallText("products = { a = {} }")).status().message()),
              HasSubstr("products need [surfaces]"));
}

TEST(Platform, UsersReturnAsOftenAndAsSoonAsStated) {
  const Scenario scenario = Small("zipf = 0\nusers = 1e12\nreturning = { share = 0.1, after_s = 0.5 }");
  Traffic traffic(scenario, 0);
  std::map<uint64_t, std::vector<Request>> by_user;
  double requests = 0;
  for (; const std::optional<Request> request = traffic.Next(); ++requests)
    by_user[request->user].push_back(*request);
  double gaps = 0;
  double returners = 0;
  for (const auto& [user, its] : by_user) {
    if (its.size() != 2) continue;
    EXPECT_EQ(std::pair(its[0].surface, its[0].value), std::pair(its[1].surface, its[1].value));
    gaps += Seconds(its[1].due - its[0].due);
    ++returners;
  }
  EXPECT_NEAR(1 - static_cast<double>(by_user.size()) / requests, 0.1, 0.01);
  EXPECT_NEAR(gaps / returners, 0.5, 0.05);
}

TEST(Platform, TheOnlyProductIsThePolicysLadder) {
  Scenario scenario = PublicScenario("platform/warm");
  scenario.products[0].models.cost[fennel::kRerank] = 0;
  scenario.products[0].deadline = 90ms;
  const wire::Policy policy = FirstPolicy(scenario, Layout(scenario));
  EXPECT_EQ(policy.deadline_ms(), 90);
  EXPECT_EQ(policy.depths_size(), 15);
  EXPECT_EQ(policy.scorers(1).item_cost_us(), 150);
}

TEST(Platform, SeveralProductsEachHaveATableAndRequestsNameThem) {
  Scenario scenario = PublicScenario("platform/everything");
  scenario.disabled = {"large"};
  const Pipelines pipelines(FirstPolicy(scenario, Layout(scenario)), nullptr);
  ASSERT_EQ(pipelines.all().size(), 5);
  const Pipeline& ads = *pipelines.Named("sponsored");
  EXPECT_EQ(ads.deadline(), 70ms);
  EXPECT_EQ(ads.catalog().scorer_count(), 3);
  EXPECT_EQ(ads.catalog().enabled() & ads.catalog().Using(2), 0);
  const Request request{.surface = scenario.FindSurface("sponsored").value()};
  EXPECT_EQ(ToRankRequest(scenario, request).product(), "sponsored");
}

TEST(Platform, TheLabSaysWhatAnAllocatorCannotPlayOrLeavesUnused) {
  const Scenario everything = PublicScenario("platform/everything");
  const auto why_not = [&](Abilities abilities) {
    return std::string(CheckPlayable(everything, abilities).message());
  };
  EXPECT_THAT(why_not({.products = false}), HasSubstr("several products, and the scenario has 5"));
  EXPECT_EQ(why_not({}), "");
  EXPECT_THAT(UnusedFeatures(everything, {.handoffs = false, .affinity = true}), ElementsAre("handoffs"));
  EXPECT_THAT(UnusedFeatures(Small(), {}), ElementsAre());
}

}  // namespace
}  // namespace tariff::lab
