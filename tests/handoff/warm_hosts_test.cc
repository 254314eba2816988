// Users are kept on the hosts that remember them, where that saves compute.
#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "failures/trial.h"
#include "lab/random_faults.h"

namespace tariff::lab {
namespace {

constexpr const char* kCache = "cache = { warm = 0.3, keep_s = 2 }\n";
constexpr const char* kReturning = "zipf = 0.5\nreturning = { share = 0.8, after_s = 0.5 }\n";
constexpr const char* kTwelveHosts = "regions.east = { hosts = { gen2 = 6, gen3 = 6 }, rate = 700 }\n";

// Of the requests in [from, to) that ran a model within a second of their user's last: the share on its host.
double Loyalty(const Trial& trial, Duration from, Duration to) {
  std::map<uint64_t, const RecordRow*> last;
  double returns = 0;
  double stays = 0;
  for (const RecordRow& row : trial.records()) {
    if (row.model == 0) continue;
    const RecordRow* before = std::exchange(last[row.request.user], &row);
    const Duration at = row.request.due;
    if (before == nullptr || at < from || at >= to || at > before->request.due + 1s) continue;
    ++returns;
    stays += row.host == before->host ? 1 : 0;
  }
  EXPECT_GT(returns, 100);
  return stays / returns;
}

// Of the requests in [from, to) whose model ran for their user in the last 2 s: the share on a host where it
// did.
double Hits(const Trial& trial, Duration from, Duration to) {
  std::map<std::pair<uint64_t, int>, std::vector<const RecordRow*>> runs;
  double returns = 0;
  double hits = 0;
  for (const RecordRow& row : trial.records()) {
    if (row.model == 0) continue;
    std::vector<const RecordRow*>& earlier = runs[{row.request.user, row.model}];
    const Duration at = row.request.due;
    std::erase_if(earlier, [&](const RecordRow* run) { return at > run->request.due + 2s; });
    if (!earlier.empty() && at >= from && at < to) {
      ++returns;
      hits += std::ranges::count(earlier, row.host, &RecordRow::host) > 0 ? 1 : 0;
    }
    earlier.push_back(&row);
  }
  EXPECT_GT(returns, 100);
  return hits / returns;
}

TEST(WarmHosts, KeepTheirUsers) {
  Trial trial(Script(8s, absl::StrCat(kCache, kReturning, kTwelveHosts)));
  trial.FinishAndCheck();
  EXPECT_GT(Loyalty(trial, 3s, 8s), 0.7);
  EXPECT_GT(trial.Figure("warm_models"), 0.6);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.975);
}

TEST(WarmHosts, ThatSaveNothingKeepNobody) {
  Trial trial(Script(6s, absl::StrCat("cache = { warm = 0.999, keep_s = 2 }\n", kReturning, kTwelveHosts)));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Metric(Kind::kMatcher, "tariff_matcher_warm_answers_total"), 200);
  EXPECT_LT(Loyalty(trial, 1s, 6s), 0.25);
}

TEST(WarmHosts, ShareAUserWithATenthOfTheTraffic) {
  // All are worth alike, so that the busiest user buys as much as others.
  Trial trial(Script(6s, absl::StrCat(kCache, R"(
      zipf = 1.1
      surfaces.feed = { share = 1, value_median = 1, value_sigma = 0.01, breadth = [100, 100], ambiguity = [200, 200] }
      regions.east = { hosts = { gen2 = 24 }, rate = 1200 })")));
  trial.FinishAndCheck();
  struct Sums {
    double requests = 0;
    double of_the_user = 0;
    double price = 0;
  };
  Sums all;
  std::map<int, Sums> by_host;
  for (const RecordRow& row : trial.records()) {
    if (row.request.due < 2s) continue;
    for (Sums* sums : {&all, &by_host[row.host.number]}) {
      ++sums->requests;
      sums->of_the_user += row.request.user == 1 ? 1 : 0;
      sums->price += row.price;
    }
  }
  EXPECT_GT(all.of_the_user, all.requests / 10);
  for (const auto& [host, sums] : by_host) {
    EXPECT_LT(sums.of_the_user, all.of_the_user / 2) << host;
    // A host's price rises with its backlog.
    EXPECT_LT(sums.price / sums.requests, 1.15 * all.price / all.requests) << host;
  }
  EXPECT_EQ(trial.Unanswered(), 0);
  // Without affinity it is 0.79.
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.96);
}

TEST(WarmHosts, ThatComeAndGoMoveFewOfTheOthersUsers) {
  Trial trial(Script(9s, absl::StrCat(kCache, kReturning, kTwelveHosts),
                     R"({ at_s = 5, do = "kill", fraction = 0.16, for_s = 2 })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(Loyalty(trial, 3s, 5s), 0.7);
  EXPECT_GT(Loyalty(trial, 5s, 9s), Loyalty(trial, 3s, 5s) - 0.05);
}

constexpr const char* kDivided = R"(
  handoffs = true
  classes.cpu = { lanes = 2, speed = { light = 1, medium = 1, large = 0, rerank = 0 } }
  classes.gpu = { speed = { light = 0, medium = 2, large = 2, rerank = 2 }, call_us = 300, batch_items = 400 }
)";

TEST(WarmHosts, KeepTheirUsersAsSecondHosts) {
  Trial trial(Script(8s, absl::StrCat(kCache, kReturning, kDivided,
                                      "regions.east = { hosts = { cpu = 4, gpu = 8 }, rate = 700 }")));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("handed_off"), 0.5);
  EXPECT_GT(Loyalty(trial, 3s, 8s), 0.7);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.96);
}

// By how many hosts there are: one shard, or five.
class WarmHostsOfADeadMatcher : public ::testing::TestWithParam<int> {};

TEST_P(WarmHostsOfADeadMatcher, KeepTheirUsers) {
  Trial trial(Script(5s, absl::StrCat(kCache, kReturning, "cell_hosts = 40\nregions.east = { hosts.gen3 = ",
                                      GetParam(), ", rate = ", 50 * GetParam(), " }")));
  trial.run().RunUntil(4s);
  const auto answers = [&](int index) {
    return trial.Metric(trial.Find(Kind::kMatcher, index), "tariff_matcher_warm_answers_total");
  };
  const int busier = answers(0) > answers(1) ? 0 : 1;
  ASSERT_GT(answers(busier), 500);
  trial.engine().Kill(trial.Find(Kind::kMatcher, busier));
  trial.Finish();
  EXPECT_GT(Hits(trial, 3s, 4s), 0.8);
  EXPECT_GT(Hits(trial, 4200ms, 4700ms), Hits(trial, 3s, 4s) - 0.05);
}

INSTANTIATE_TEST_SUITE_P(, WarmHostsOfADeadMatcher, ::testing::Values(20, 80));

Scenario TwoWarmRegions(bool west_restarts, uint64_t seed = 1) {
  Scenario scenario =
      Script(14s, absl::StrCat(kCache, kReturning, R"(
      fleet_budget = 0.6
      regions.east = { hosts = { gen2 = 4, gen3 = 4 }, rate = 400, rtt_ms = { west = 30 } }
      regions.west = { hosts = { gen2 = 4, gen3 = 4 }, rate = 400 })"),
             west_restarts ? R"({ at_s = 4, do = "kill", role = "all", region = "west", for_s = 3 })" : "");
  scenario.seed = seed;
  return scenario;
}

TEST(WarmHosts, OfARegionThatReturnsColdWarmUpWithinTheBudget) {
  Trial undisturbed(TwoWarmRegions(false));
  undisturbed.FinishAndCheck();
  Trial trial(TwoWarmRegions(true));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(5s), 0);
  EXPECT_GT(trial.Answers(trial.Find(Kind::kHost, 0, kWest), 12s, 14s), 20);
  EXPECT_GT(Loyalty(undisturbed, 12s, 14s), 0.6);
  EXPECT_GT(Hits(trial, 12s, 14s), 0.9);
}

// One seed's figure varies by several points. journal/review-of-tests.md has the limits.
TEST(WarmHosts, OfARegionThatReturnsColdRegainTheirLiftOverSeeds) {
  constexpr int kSeeds = 8;
  double mean = 0;
  double loyalty = 0;
  int whole = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    Trial undisturbed(TwoWarmRegions(false, seed));
    undisturbed.run().Finish();
    Trial trial(TwoWarmRegions(true, seed));
    trial.FinishAndCheck();
    const double regained = trial.Lift(12s, 14s) / undisturbed.Lift(12s, 14s);
    mean += regained / kSeeds;
    loyalty += (Loyalty(trial, 12s, 14s) - Loyalty(undisturbed, 12s, 14s)) / kSeeds;
    whole += regained > 0.99 ? 1 : 0;
  }
  EXPECT_GE(whole, 4);
  EXPECT_GT(mean, 0.9695);
  EXPECT_GT(loyalty, -0.04);
}

class WarmHandoffsUnderRandomFaults : public ::testing::TestWithParam<int> {};

TEST_P(WarmHandoffsUnderRandomFaults, BreakNoPromiseAndRecover) {
  Scenario scenario = Script(20s, absl::StrCat(kCache, kReturning, kDivided, R"(
      regions.east = { hosts = { cpu = 3, gpu = 3 }, rate = 300, rtt_ms = { west = 40, north = 30 } }
      regions.west = { hosts = { cpu = 3, gpu = 3 }, rate = 300, rtt_ms = { north = 50 } }
      regions.north = { hosts = { cpu = 3, gpu = 2 }, rate = 300 })"));
  scenario.seed = GetParam();
  AddRandomFaults(scenario, scenario.seed);
  Trial trial(scenario);
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("handed_off"), 0.1);
  EXPECT_GT(trial.Figure("warm_models"), 0.5);
  EXPECT_EQ(trial.Unanswered(18s), 0);
  EXPECT_EQ(trial.run().fleet().Scrape().Sum("tariff_open_requests"), 0);
}

INSTANTIATE_TEST_SUITE_P(, WarmHandoffsUnderRandomFaults, ::testing::Range(11, 19));

}  // namespace
}  // namespace tariff::lab
