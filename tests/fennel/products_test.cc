// Products, placement, resuming and the cache of users, on emulated lanes.
#include <gmock/gmock.h>

#include <numeric>

#include "fennel/emulated_lanes.h"
#include "fennel/fixtures.h"

namespace fennel {
namespace {

using namespace std::chrono_literals;
using tariff::Duration;
using tariff::Time;

constexpr Features kFeatures{200, 90, 1};

const tariff::Depth& Named(std::string_view name) { return OwnCatalog().depths()[FindDepth(name).value()]; }

Hardware TwoProducts() {
  return {.lanes = 2,
          .cost_jitter = 0,
          .products = {{"feed", {.salt = 1}}, {"ads", {.salt = 2, .cost = {1, 3, 1, 0}}}},
          .cache = CacheRule{0.25, 5s}};
}

class Bench {
 public:
  explicit Bench(const Hardware& hardware = TwoProducts())
      : ranker_(Ranker::Mode::kScore, hardware), lanes_(hardware) {}

  std::shared_ptr<Ranking> Begin(const std::string& product, uint64_t user) {
    tariff::v1::RankRequest request = Request(7, kFeatures);
    request.set_product(product);
    request.set_user_id(user);
    auto ranking = ranker_.Begin(request, OwnCatalog());
    return std::shared_ptr<Ranking>(ranking.ok() ? static_cast<Ranking*>(ranking->release()) : nullptr);
  }
  // The first `items` of a depth's last stage, as after a handoff.
  tariff::Batch Last(std::string_view depth, const std::string& product, uint64_t user, int items = 100) {
    const std::vector<tariff::Stage>& stages = Named(depth).stages;
    const int stage = static_cast<int>(stages.size()) - 1;
    const std::shared_ptr<Ranking> ranking = Begin(product, user);
    std::vector<uint64_t> kept(100);
    std::iota(kept.begin(), kept.end(), 0);
    if (stage == 0) ranking->Open(Named(depth), 0);
    EXPECT_EQ(ranking->Resume(Named(depth), stage, kept).ok(), stage > 0);
    return {.ranking = ranking, .stage = stage, .end = items, .scorer = stages.back().scorer};
  }
  // Zero if the call fails.
  Duration Run(absl::InlinedVector<tariff::Batch, 1> batches) {
    lanes_.Run(now, 0, {.batches = std::move(batches), .start = now, .limit = 1s});
    const Time began = std::exchange(now, lanes_.NextFinish());
    EXPECT_EQ(lanes_.TakeFinished(now)->result.front().failed, now == began);
    return now - began;
  }

  Time now{1s};

 private:
  Ranker ranker_;
  EmulatedLanes lanes_;
};

TEST(Products, ARankingThatChangesHostIsThatOfItsDepthAndSalt) {
  const tariff::Depth& depth = Named("800_large_rerank");
  for (const int first_stages : {1, 2}) {
    std::shared_ptr<Ranking> ranking = Bench().Begin("feed", 1);
    for (int stage = 0; stage < 3; ++stage) {
      if (stage == first_stages) {
        const std::vector<uint64_t> kept = ranking->Kept(depth, stage);
        ranking = Bench().Begin("feed", 1);
        ASSERT_TRUE(ranking->Resume(depth, stage, kept).ok());
      } else {
        ranking->Open(depth, stage);
      }
      ASSERT_TRUE(ranking->Score(stage, 0, depth.stages[stage].items).ok());
    }
    const Depth& own = Depths()[FindDepth(depth.name).value()];
    EXPECT_EQ(ranking->Conclude(depth).items, Rank(7 ^ 1, kFeatures, own).items);
    EXPECT_NE(ranking->Conclude(depth).items, Rank(7, kFeatures, own).items);
  }
}

TEST(Products, AHostRunsOnlyWhatItHolds) {
  Hardware hardware = TwoProducts();
  hardware.speed[kLarge] = 0;
  Bench bench(hardware);
  EXPECT_THAT(ScorersOf(hardware),
              ::testing::ElementsAre("ads/light", "ads/medium", "feed/light", "feed/medium", "feed/rerank"));
  EXPECT_EQ(bench.Begin("video", 1), nullptr);
  EXPECT_EQ(bench.Run({bench.Last("200_large", "feed", 1)}), 0ms);
  EXPECT_EQ(bench.Run({bench.Last("200_medium_rerank", "ads", 1, 25)}), 0ms);
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "ads", 1)}), 18ms);
}

TEST(Products, ACallNeverMixesThemOrTheirScorers) {
  Hardware hardware = TwoProducts();
  hardware.batch_items = 400;
  Bench bench(hardware);
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "feed", 1), bench.Last("200_medium", "ads", 2)}), 0ms);
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "feed", 1), bench.Last("200_large", "feed", 2)}), 0ms);
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "feed", 1), bench.Last("200_medium", "feed", 2)}), 12ms);
}

TEST(UserCache, RemembersOneUserForOneModelOfOneProductForAWhile) {
  Bench bench;
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "feed", 1)}), 6ms);
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "feed", 2)}), 6ms);
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "ads", 1)}), 18ms);
  EXPECT_EQ(bench.Run({bench.Last("200_large", "feed", 1)}), 24ms);
  for (int again = 0; again < 2; ++again) {
    EXPECT_EQ(bench.Run({bench.Last("200_none", "feed", 1, 200)}), 3ms);
    bench.now += 4900ms;
    EXPECT_EQ(bench.Run({bench.Last("200_medium", "feed", 1)}), 1500us);
  }
  bench.now += 5001ms;
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "feed", 1)}), 6ms);
}

TEST(UserCache, ACutStageLeavesNothingAndAStagesFirstCallDecides) {
  Bench bench;
  tariff::Batch half = bench.Last("200_medium", "feed", 1, 50);
  EXPECT_EQ(bench.Run({half}), 3ms);
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "feed", 1, 50)}), 3ms);
  EXPECT_EQ(bench.Run({bench.Last("200_medium", "feed", 1)}), 6ms);
  half.begin = std::exchange(half.end, 100);
  EXPECT_EQ(bench.Run({half}), 3ms);
}

}  // namespace
}  // namespace fennel
