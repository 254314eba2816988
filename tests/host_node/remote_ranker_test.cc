#include "tariff/node/host/remote_ranker.h"

#include <gmock/gmock.h>

#include "host_node/parse.h"

namespace tariff {
namespace {

using testing::ElementsAre;

class RemoteRankingTest : public testing::Test {
 protected:
  absl::Status Take(int stage, int begin, int end, const std::string& response) {
    return ranking_.Take(stage, begin, end, false, Parse<v1::ScoreResponse>(response)).status();
  }

  v1::ScoreRequest Ask(int stage, int begin, int end) {
    v1::ScoreRequest call;
    ranking_.Ask(stage, begin, end, call);
    return call;
  }

  Catalog catalog_{Parse<wire::Policy>(R"(
      scorers { name: "a" } scorers { name: "b" }
      depths { name: "two" stages { scorer: "a" items: 2 } }
      depths { name: "deep" stages { scorer: "a" items: 5 } stages { scorer: "b" items: 3 } })")};
  const Depth& two_ = catalog_.depths()[0];
  const Depth& deep_ = catalog_.depths()[1];
  v1::DescribeResponse ranker_ = Parse<v1::DescribeResponse>("answer_items: 2");
  RemoteRanking ranking_{Parse<v1::RankRequest>("request_id: 4 payload: 'query' tag: 9"), catalog_, ranker_,
                         77};
};

TEST_F(RemoteRankingTest, GoesOnFromWhatAnotherHostKept) {
  RemoteRanking first({}, catalog_, ranker_, 1);
  first.Open(deep_, 0);
  ASSERT_TRUE(
      first
          .Take(0, 0, 5, false, Parse<v1::ScoreResponse>("ids: [10, 11, 12, 13, 14] scores: [1, 5, 5, 9, 0]"))
          .ok());
  ASSERT_TRUE(ranking_.Resume(deep_, 1, first.Kept(deep_, 1)).ok());
  const v1::ScoreRequest call = Ask(1, 0, 3);
  EXPECT_EQ(call.scorer(), "b");
  EXPECT_EQ(call.request().payload(), "query");
  EXPECT_THAT(call.items().ids(), ElementsAre(13, 11, 12));
  ASSERT_TRUE(Take(1, 0, 3, "ids: [12, 11, 13] scores: [2, 2, 1]").ok());
  EXPECT_THAT(ranking_.Conclude(deep_).items, ElementsAre(11, 12));

  RemoteRanking listed(Parse<v1::RankRequest>("candidates { ids: [11, 12] }"), catalog_, ranker_, 2);
  EXPECT_FALSE(listed.Resume(deep_, 1, first.Kept(deep_, 1)).ok());
}

TEST_F(RemoteRankingTest, DoublesThatWouldTieAsFloatsPickEachStageAndTheAnswer) {
  ranking_.Open(deep_, 0);
  ASSERT_TRUE(Take(0, 0, 2, "ids: [10, 11] scores: [1, 1]").ok());
  ASSERT_TRUE(
      Take(0, 2, 5, "ids: [12, 13, 14] double_scores: [0.9999999999, 1.0000000001, 1.0000000002]").ok());
  ranking_.Open(deep_, 1);
  EXPECT_THAT(Ask(1, 0, 3).items().ids(), ElementsAre(14, 13, 10));
  EXPECT_FALSE(Take(1, 0, 3, "ids: [14, 13, 10] double_scores: [1, nan, 2]").ok());
  EXPECT_FALSE(Take(1, 0, 3, "ids: [14, 13, 10] scores: [1, 2, 3] double_scores: [1, 2]").ok());
  ASSERT_TRUE(Take(1, 0, 3, "ids: [14, 13, 10] double_scores: [1e300, 1e301, 1e302]").ok());
  EXPECT_THAT(ranking_.Conclude(deep_).items, ElementsAre(10, 13));
}

TEST_F(RemoteRankingTest, AScorersLimitIsTheLowestThatNamesIt) {
  const auto limits = Parse<v1::DescribeResponse>(R"(batch_items: 100
      scorer_batch_items { key: "*/b" value: 50 } scorer_batch_items { key: "b" value: 20 })");
  EXPECT_EQ(RemoteRanker(limits).BatchItemsOf(catalog_, 0), 100);
  EXPECT_EQ(RemoteRanker(limits).BatchItemsOf(catalog_, 1), 20);
  EXPECT_EQ(RemoteRanker(limits, "ads").BatchItemsOf(catalog_, 1), 50);
}

TEST_F(RemoteRankingTest, PassesOnWhichScorersWereWarm) {
  ranking_.Open(deep_, 0);
  ASSERT_TRUE(Take(0, 0, 5, "ids: [10] scores: [1]").ok());
  ranking_.Open(deep_, 1);
  ASSERT_TRUE(Take(1, 0, 3, "ids: [10] scores: [1] warm: true").ok());
  EXPECT_FALSE(ranking_.WasWarm(0));
  EXPECT_TRUE(ranking_.WasWarm(1));
}

TEST_F(RemoteRankingTest, PicksEachStageAndTheAnswerFromScoresThatComeInAnyOrder) {
  ranking_.Open(two_, 0);
  const v1::ScoreRequest first = Ask(0, 2, 5);
  EXPECT_EQ(first.request().payload(), "query");
  EXPECT_EQ(first.positions().first(), 2U);
  EXPECT_EQ(first.positions().count(), 3U);
  ASSERT_TRUE(Take(0, 2, 5, "ids: [12, 13, 14] scores: [5, 9, 0]").ok());
  ASSERT_TRUE(Take(0, 0, 2, "ids: [10, 11] scores: [1, 5]").ok());
  EXPECT_THAT(ranking_.Conclude(two_).items, ElementsAre(11, 10));
  EXPECT_FALSE(ranking_.Conclude(two_).quality);

  ranking_.Open(deep_, 1);
  const v1::ScoreRequest second = Ask(1, 0, 3);
  EXPECT_EQ(second.scorer(), "b");
  EXPECT_THAT(second.items().ids(), ElementsAre(13, 11, 12));
  ASSERT_TRUE(
      Take(1, 0, 3,
           "ids: [13, 11, 12] scores: [1, 2, 3] payloads: ['x', 'y', 'z'] qualities: [9, 2, 4] preface: '>'")
          .ok());
  const Ranked ranked = ranking_.Conclude(deep_);
  EXPECT_THAT(ranked.items, ElementsAre(12, 11));
  EXPECT_EQ(ranked.payload, ">zy");
  EXPECT_EQ(ranked.quality, 3);
  EXPECT_EQ(ranked.score, 2.5);

  ranker_.add_rank_weights(3);
  ranker_.add_rank_weights(1);
  EXPECT_EQ(ranking_.Conclude(deep_).quality, 3.5);
}

TEST(RemoteRanker, GivesEachProductItsOwnAnswerAndListwiseScorers) {
  RemoteRanker ranker(Parse<v1::DescribeResponse>(R"(
      scorers: ["a", "feed/*"] listwise_scorers: "a" answer_items: 2
      products { key: "feed" value { answer_items: 1 } })"),
                      "ads");
  for (const std::string product : {"ads", "feed"}) {
    const Catalog catalog(Parse<wire::Policy::Product>(
        "name: '" + product +
        "' scorers { name: 'a' } depths { name: 'd' stages { scorer: 'a' items: 3 } }"));
    const std::unique_ptr<Ranking> begun = ranker.Begin({}, catalog).value();
    auto& ranking = static_cast<RemoteRanking&>(*begun);
    EXPECT_EQ(ranking.Listwise(0), product == "ads");
    ranking.Open(catalog.depths()[0], 0);
    v1::ScoreRequest call;
    ranking.Ask(0, 0, 3, call);
    EXPECT_EQ(call.request().product(), product);
    EXPECT_EQ(call.scorer(), "a");
    ASSERT_TRUE(
        ranking.Take(0, 0, 3, false, Parse<v1::ScoreResponse>("ids: [1, 2, 3] scores: [1, 2, 3]")).ok());
    EXPECT_EQ(ranking.Conclude(catalog.depths()[0]).items.size(), product == "ads" ? 2 : 1);
  }
}

TEST_F(RemoteRankingTest, AShortRetrievalListGivesAShortAnswer) {
  ranking_.Open(deep_, 0);
  ASSERT_TRUE(Take(0, 0, 5, "ids: 7 scores: 1").ok());
  ranking_.Open(deep_, 1);
  EXPECT_TRUE(Ask(1, 1, 3).items().ids().empty());
  ASSERT_TRUE(Take(1, 0, 1, "ids: 7 scores: 2").ok());
  EXPECT_THAT(ranking_.Conclude(deep_).items, ElementsAre(7));
}

TEST_F(RemoteRankingTest, KeepsNothingOfAResponseThatMakesNoSense) {
  ranking_.Open(two_, 0);
  for (const char* response :
       {"ids: [1, 2, 3] scores: [1, 2, 3]", "ids: [1, 2] scores: 1", "ids: 1 scores: nan",
        "ids: [1, 2] scores: [1, 2] payloads: 'x'", "ids: 1 scores: 1 qualities: [1, 2]"}) {
    EXPECT_FALSE(Take(0, 0, 2, response).ok()) << response;
  }
  EXPECT_TRUE(ranking_.Conclude(two_).items.empty());
}

TEST_F(RemoteRankingTest, OmitsAPayloadThatTheRankerKeepsUntilItIsForgotten) {
  ranking_.Open(deep_, 0);
  ASSERT_TRUE(Take(0, 0, 1, "ids: 1 scores: 1").ok());
  EXPECT_EQ(Ask(0, 1, 2).request().payload(), "query");
  ASSERT_TRUE(Take(0, 1, 2, "ids: 2 scores: 2 payload_kept: true").ok());
  const v1::ScoreRequest light = Ask(0, 2, 3);
  EXPECT_TRUE(light.payload_omitted());
  EXPECT_EQ(light.payload_key(), 77U);
  EXPECT_EQ(light.request().payload(), "");

  // These scores come from a ranker that has no payload.
  EXPECT_EQ(*ranking_.Take(0, 2, 3, true, Parse<v1::ScoreResponse>("ids: 9 scores: 9")), 0);
  EXPECT_EQ(Ask(0, 2, 3).request().payload(), "query");
  ASSERT_TRUE(Take(0, 2, 3, "ids: 3 scores: 3 payload_kept: true").ok());
  EXPECT_FALSE(Ask(0, 3, 4).payload_omitted());
  ranking_.Open(deep_, 1);
  EXPECT_THAT(Ask(1, 0, 3).items().ids(), ElementsAre(3, 2, 1));
}

TEST_F(RemoteRankingTest, IgnoresTheErrorOfARankerThatHasForgottenThePayload) {
  ranking_.Open(two_, 0);
  const absl::StatusOr<int> done = ranking_.Take(0, 0, 2, true, Parse<v1::ScoreResponse>("error_code: 3"));
  EXPECT_EQ(done.value_or(-1), 0);
  EXPECT_EQ(Ask(0, 0, 2).request().payload(), "query");
}

TEST_F(RemoteRankingTest, PlacesALaterStagesItemsByTheirIdsWhateverTheRankerDropsOrReorders) {
  ranking_.Open(deep_, 0);
  ASSERT_TRUE(Take(0, 0, 5, "ids: [10, 11, 12] scores: [3, 2, 1]").ok());
  Depth shallower = deep_;
  shallower.stages[1].items = 2;
  const auto answer = [&](const std::string& response, const Depth& depth) {
    ranking_.Open(deep_, 1);
    EXPECT_TRUE(Take(1, 0, 3, response).ok());
    return ranking_.Conclude(depth).items;
  };
  EXPECT_THAT(answer("ids: [12, 11, 10] scores: [9, 2, 1]", shallower), ElementsAre(11, 10));
  EXPECT_THAT(answer("ids: [11, 12] scores: [1, 9]", shallower), ElementsAre(11));
  EXPECT_THAT(answer("ids: [12, 11, 10] scores: [1, 1, 1]", deep_), ElementsAre(10, 11));
}

TEST_F(RemoteRankingTest, ARepeatedIdIsRankedOnce) {
  ranking_.Open(deep_, 0);
  ASSERT_TRUE(Take(0, 0, 2, "ids: [7, 7] scores: [8, 9]").ok());
  ASSERT_TRUE(Take(0, 2, 5, "ids: [8, 7, 9] scores: [1, 7, 2]").ok());
  EXPECT_THAT(ranking_.Conclude(two_).items, ElementsAre(7));
  EXPECT_THAT(ranking_.Conclude(two_).scores, ElementsAre(9));
  ranking_.Open(deep_, 1);
  EXPECT_THAT(Ask(1, 0, 3).items().ids(), ElementsAre(7, 9, 8));
}

TEST_F(RemoteRankingTest, SendsEachCallOnlyItsOwnCandidates) {
  RemoteRanking ranking(Parse<v1::RankRequest>(R"(answer_items: 3 candidates { ids: [10, 11, 12, 13, 14, 15]
                          features { key: "x" value { floats: [0, 1, 2, 3, 4, 5] } } })"),
                        catalog_, ranker_, 77);
  const auto take = [&](int stage, int end, const std::string& response) {
    return ranking.Take(stage, 0, end, false, Parse<v1::ScoreResponse>(response)).ok();
  };
  v1::ScoreRequest call;
  ranking.Open(deep_, 0);
  ranking.Ask(0, 2, 5, call);
  EXPECT_THAT(call.items().ids(), ElementsAre(12, 13, 14));
  EXPECT_FALSE(take(0, 5, "ids: 99 scores: 1"));
  ASSERT_TRUE(take(0, 5, "ids: [10, 11, 12, 13, 14] scores: [3, 0, 0, 4, 5]"));

  ranking.Open(deep_, 1);
  call.Clear();
  ranking.Ask(1, 0, 3, call);
  EXPECT_THAT(call.request().candidates().ids(), ElementsAre(14, 13, 10));
  EXPECT_THAT(call.request().candidates().features().at("x").floats(), ElementsAre(4, 3, 0));
  ASSERT_TRUE(take(1, 3, "ids: [14, 13, 10] scores: [1, 2, 3]"));
  const Ranked ranked = ranking.Conclude(deep_);
  EXPECT_THAT(ranked.items, ElementsAre(10, 13, 14));
  EXPECT_THAT(ranked.scores, ElementsAre(3, 2, 1));
  EXPECT_EQ(ranked.warning, "there are 6 candidates, and no depth scores more than the first 5");
}

TEST(RemoteRanker, NeedsAWellFormedAddress) {
  EXPECT_TRUE(absl::IsInvalidArgument(RemoteRanker::Describe("fenel").status()));
}

}  // namespace
}  // namespace tariff
