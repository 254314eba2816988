// Products share the hosts that hold them.
#include <map>

#include "absl/strings/str_cat.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

Scenario FeedAndAds(Duration duration, const std::string& fleet, std::string_view events = "") {
  return Script(duration,
                absl::StrCat(R"(
      products.feed = { salt = 1 }
      products.ads = { salt = 2, deadline_ms = 40 }
      surfaces.home = { product = "feed", share = 0.7, value_median = 1, value_sigma = 0.9 }
      surfaces.ads = { product = "ads", share = 0.3, value_median = 4, value_sigma = 0.9 }
      )",
                             fleet),
                events);
}

bool IsAds(const Scenario& scenario, const RecordRow& row) {
  return scenario.surfaces[row.request.surface].name == "ads";
}

constexpr const char* kFewHoldAds = R"(
    classes.common = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed"] }
    classes.both = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
    )";

TEST(ScarceModel, MakesItsPoolDearerAndOtherWorkLeaves) {
  const Scenario scenario = FeedAndAds(
      6s, absl::StrCat(kFewHoldAds, "regions.east = { hosts = { common = 5, both = 1 }, rate = 1000 }"));
  Trial trial(scenario);
  trial.FinishAndCheck();
  std::map<bool, double> prices;
  std::map<bool, int> answers;
  int strays = 0;
  for (const RecordRow& row : trial.records()) {
    if (row.request.due < 3s) continue;
    prices[IsAds(scenario, row)] += row.price;
    ++answers[IsAds(scenario, row)];
    strays += !IsAds(scenario, row) && scenario.classes.at(row.host.hardware).name == "both" ? 1 : 0;
  }
  EXPECT_GT(prices[true] / answers[true], 3 * prices[false] / answers[false]);
  EXPECT_LT(strays, answers[false] / 50);
}

// Alone on these hosts, under a fleet's deadline of 40 ms, ads get 0.876.
TEST(MixedDeadlines, CostAShortProductNeitherAnswersNorWorth) {
  Trial trial(
      FeedAndAds(8s, absl::StrCat(kFewHoldAds, "regions.east = { hosts = { both = 5 }, rate = 1000 }")));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.876);
}

TEST(IdleProduct, IsServedOnceItsRequestsComeThoughAnothersBaselinesNearlyFillTheCap) {
  const Scenario scenario = Script(9s, R"(
      fleet_budget = 0.2
      products.feed = { salt = 1 }
      products.ads = { salt = 2 }
      surfaces.home = { product = "feed", share = 0.98, value_median = 1, value_sigma = 0.9 }
      surfaces.ads = { product = "ads", share = 0.02, value_median = 1, value_sigma = 0.9 }
      classes.one = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed"] }
      classes.two = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["ads"] }
      regions.east = { hosts = { one = 8, two = 2 }, rate = 450 })");
  sim::Options options;
  options.traffic = [&](int region, int shard, int shards) {
    return [&, traffic = std::make_shared<Traffic>(scenario, region, shard, shards)] {
      std::optional<Request> next = traffic->Next();
      while (next && next->due < 5s && scenario.surfaces[next->surface].name == "ads") next = traffic->Next();
      return next;
    };
  };
  Trial trial(scenario, options);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(6s), 0);
}

TEST(MixedProducts, NeverShareACall) {
  Trial trial(FeedAndAds(5s, R"(
      classes.card = { lanes = 2, call_us = 1000, batch_items = 4000, speed = { light = 10, medium = 20, large = 30, rerank = 30 } }
      regions.east = { hosts = { card = 2 }, rate = 1500 })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Figure("calls_that_mix_products"), 0);
  EXPECT_LT(trial.Metric(Kind::kHost, "tariff_host_calls_total"),
            trial.Metric(Kind::kHost, "tariff_host_answers_total"));
}

TEST(ScarceModel, ThatIsOverloadedCostsNoOtherProductARequest) {
  const Scenario scenario = FeedAndAds(
      4s, absl::StrCat(kFewHoldAds, "regions.east = { hosts = { common = 6, both = 1 }, rate = 5500 }"));
  Trial trial(scenario);
  trial.run().Finish();
  std::map<bool, int> refused;
  int dear_ads = 0;
  int dear_ads_refused = 0;
  for (const RecordRow& row : trial.records()) {
    const int lost = row.outcome != RecordRow::Outcome::kAnswered ? 1 : 0;
    refused[IsAds(scenario, row)] += lost;
    if (!IsAds(scenario, row) || row.request.value < 8 || row.request.due < 2s) continue;
    ++dear_ads;
    dear_ads_refused += lost;
  }
  EXPECT_GT(refused[true], 1000);
  EXPECT_EQ(refused[false], 0);
  EXPECT_LT(dear_ads_refused, dear_ads / 8) << "a quarter of all ads are";
}

// Ads have most of the requests, a fifth of the hosts and little value.
TEST(CappedProducts, KeepTheirBaselinesBesideDearerDepthWithAPlannerAndWithout) {
  Trial trial(Script(16s, R"(fleet_budget = 0.2
      products.feed = { salt = 1 }
      products.ads = { salt = 2 }
      surfaces.home = { product = "feed", share = 0.2, value_median = 20, value_sigma = 0.9 }
      surfaces.ads = { product = "ads", share = 0.8, value_median = 1, value_sigma = 0.9 }
      classes.common = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed"] }
      classes.own = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["ads"] }
      regions.east = { hosts = { common = 38, own = 10 }, rate = 1500 })",
                     R"({ at_s = 7, do = "kill", role = "control" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(4s, 7s), 0);
  EXPECT_EQ(trial.Unanswered(7s), 0);
}

}  // namespace
}  // namespace tariff::lab
