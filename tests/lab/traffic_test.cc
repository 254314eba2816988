#include "lab/traffic.h"

#include <cmath>
#include <map>
#include <set>

#include "fennel/ranker.h"
#include "lab/run_files.h"
#include "lab/small_scenario.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;

std::vector<Request> All(const Scenario& scenario, int region, int shards = 1) {
  std::vector<Request> requests;
  for (int shard = 0; shard < shards; ++shard) {
    Traffic traffic(scenario, region, shard, shards);
    while (const std::optional<Request> request = traffic.Next()) requests.push_back(*request);
  }
  return requests;
}

TEST(Traffic, FollowsRampsAndStepsWhateverTheShards) {
  const Scenario scenario = Small();
  for (const int shards : {1, 7}) {
    std::array<double, 8> counts{};
    std::set<uint64_t> ids;
    const std::vector<Request> requests = All(scenario, 1, shards);
    for (const Request& request : requests) {
      ++counts.at(request.due / 5s);
      ids.insert(request.id);
    }
    const std::array<double, 8> expected = {0, 0, 1250, 3750, 1000, 1000, 1000, 1000};
    for (size_t i = 0; i < counts.size(); ++i)
      EXPECT_NEAR(counts[i], expected[i], 4 * std::sqrt(expected[i]));
    EXPECT_EQ(ids.size(), requests.size());
  }
  EXPECT_TRUE(All(scenario, 2).empty());
}

TEST(Traffic, FieldsHaveTheStatedDistributions) {
  double ads = 0;
  double logs = 0;
  double squares = 0;
  double breadth = 0;
  const std::vector<Request> requests = All(Small("zipf = 0"), 0);
  for (const Request& request : requests) {
    breadth += request.breadth;
    ASSERT_TRUE(request.history >= 0.4 && request.history <= 3);
    if (request.surface == 0) continue;
    ++ads;
    logs += std::log(request.value / 2);
    squares += std::pow(std::log(request.value / 2), 2);
  }
  EXPECT_NEAR(ads / requests.size(), 0.2, 0.012);
  EXPECT_NEAR(logs / ads, 0, 0.08);
  EXPECT_NEAR(std::sqrt(squares / ads), 1.3, 0.06);
  EXPECT_NEAR(breadth / requests.size(), 127.5, 2);
}

TEST(Traffic, AUserRepeatsItsFieldsExceptWhileValuesAreScaled) {
  const Scenario scenario =
      Small("users = 1", "{at_s = 5, do = 'value_scale', factor = 4, surface = 'ads', for_s = 5}");
  std::map<int, double> values;
  for (const Request& request : All(scenario, 0)) {
    const double scale = request.surface == 1 && scenario.events[0].ActiveAt(request.due) ? 4 : 1;
    ASSERT_EQ(values.try_emplace(request.surface, request.value).first->second * scale, request.value);
  }
  EXPECT_NE(values[0], values[1]);
}

TEST(Zipf, MatchesItsWeights) {
  constexpr int kUsers = 20;
  constexpr int kDraws = 100'000;
  for (const double exponent : {0.0, 0.7, 1.0, 2.5}) {
    const Zipf zipf(kUsers, exponent);
    Random random(3);
    std::array<int, kUsers> counts{};
    for (int i = 0; i < kDraws; ++i) ++counts.at(zipf.Draw(random) - 1);
    double total = 0;
    for (int k = 1; k <= kUsers; ++k) total += std::pow(k, -exponent);
    for (int k = 1; k <= kUsers; ++k) {
      const double expected = kDraws * std::pow(k, -exponent) / total;
      EXPECT_NEAR(counts[k - 1], expected, 4.5 * std::sqrt(expected)) << exponent << ' ' << k;
    }
  }
}

TEST(Traffic, AnAnswerCountsOnlyIfItsOwnPayloadReachedTheRanker) {
  Scenario scenario = ParseScenario(R"(
    seed = 1
    duration_s = 20
    payload_bytes = 262144
    regions.east = { hosts = { gen2 = 1 }, rate = 10 })")
                          .value();
  const Request request{.id = 1};
  const std::string sent = ToRankRequest(scenario, request).payload();
  EXPECT_EQ(sent.size(), 262144);
  const auto outcome = [&](const std::string& reached) {
    v1::RankResponse response;
    response.mutable_answer()->set_host("east/gen2/0");
    response.mutable_answer()->set_depth("200_none");
    response.mutable_answer()->set_payload(fennel::ProofOf(reached));
    return MakeRecordRow(scenario, request, 1ms, response).outcome;
  };
  EXPECT_EQ(outcome(sent), RecordRow::Outcome::kAnswered);
  for (const std::string& other :
       {std::string(), sent.substr(1), ToRankRequest(scenario, {.id = 2}).payload()}) {
    EXPECT_EQ(outcome(other), RecordRow::Outcome::kLost);
  }
}

}  // namespace
}  // namespace tariff::lab
