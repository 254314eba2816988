#include "fennel/ranker.h"

#include <gmock/gmock.h>
#include <google/protobuf/struct.pb.h>
#include <google/protobuf/util/json_util.h>

#include <cmath>
#include <fstream>
#include <sstream>

#include "fennel/fixtures.h"
#include "fennel/quality_table.h"
#include "tariff/economy/random.h"

namespace fennel {
namespace {

using testing::HasSubstr;

// Scores each stage in pieces of random size, last piece first, as several lanes might.
void ScoreInPieces(tariff::Ranking& ranking, const tariff::Depth& depth, tariff::Random& random) {
  for (int stage = 0; stage < std::ssize(depth.stages); ++stage) {
    ranking.Open(depth, stage);
    for (int end = depth.stages[stage].items; end > 0;) {
      const int begin = static_cast<int>(random.Next() % end);
      ASSERT_TRUE(ranking.Score(stage, begin, end).ok());
      end = begin;
    }
  }
}

TEST(FennelRanker, MatchesTheTestVectors) {
  std::stringstream text;
  text << std::ifstream(TARIFF_SOURCE_DIR "/tests/fennel/vectors.json").rdbuf();
  google::protobuf::ListValue vectors;
  ASSERT_TRUE(google::protobuf::util::JsonStringToMessage(text.str(), &vectors).ok());
  ASSERT_GE(vectors.values_size(), 50);
  tariff::Random random(1);
  for (const auto& vector : vectors.values()) {
    const auto& fields = vector.struct_value().fields();
    const auto whole = [&](const char* name) { return static_cast<int>(fields.at(name).number_value()); };
    const uint64_t id = std::stoull(fields.at("request_id").string_value());
    const Features features{whole("breadth"), whole("ambiguity"), fields.at("history").number_value()};
    const int index = *FindDepth(std::to_string(whole("candidates")) + "_" +
                                 fields.at("model").string_value() + (whole("rerank") != 0 ? "_rerank" : ""));
    std::vector<uint64_t> items;
    for (const auto& item : fields.at("items").list_value().values()) items.push_back(item.number_value());

    const auto ranking = *Ranker().Begin(Request(id, features), OwnCatalog());
    ScoreInPieces(*ranking, OwnCatalog().depths()[index], random);
    const tariff::Ranked ranked = ranking->Conclude(OwnCatalog().depths()[index]);
    EXPECT_EQ(ranked.items, items);
    EXPECT_NEAR(*ranked.quality, fields.at("quality").number_value(), 1e-5);
    EXPECT_EQ(Rank(id, features, Depths()[index]).items, items);

    double us = 0;
    for (const tariff::Stage& stage : Depths()[index].stages) {
      us += stage.items * TrueItemUs(id, features.history, static_cast<ScorerId>(stage.scorer), 0.2);
    }
    EXPECT_NEAR(us, fields.at("gen2_us").number_value(), 0.01);
  }
}

TEST(FennelRanker, BestAgreesWithSorting) {
  tariff::Random random(2);
  for (int round = 0; round < 2000; ++round) {
    // Few distinct scores make many ties.
    const uint64_t scores = 1 + random.Next() % (round % 2 == 0 ? 3 : 20'000);
    std::vector<Key> keys(random.Next() % 700);
    for (int position = 0; position < std::ssize(keys); ++position) {
      keys[position] = (static_cast<int>(random.Next() % scores) - 10'000) * kMaxCandidates + position;
    }
    const int count = static_cast<int>(random.Next() % 400);
    const std::vector<Key> best = Best(keys, count);
    std::vector<Key> unsorted(count);
    unsorted.resize(BestUnsorted(keys, unsorted).size());
    std::ranges::sort(unsorted, std::greater());
    std::ranges::sort(keys, std::greater());
    keys.resize(std::min<size_t>(count, keys.size()));
    ASSERT_EQ(best, keys);
    ASSERT_EQ(unsorted, keys);
  }
}

TEST(FennelRanker, AStageMayGrowAndEarlierDepthsStillConclude) {
  const Features features{200, 100, 1};
  const auto ranking = *Ranker().Begin(Request(7, features), OwnCatalog());
  const auto depth = [](const char* name) { return OwnCatalog().depths()[*FindDepth(name)]; };
  ranking->Open(depth("200_none"), 0);
  ASSERT_TRUE(ranking->Score(0, 0, 200).ok());
  ASSERT_TRUE(ranking->Score(0, 200, 1000).ok());
  ranking->Open(depth("800_large_rerank"), 1);
  ASSERT_TRUE(ranking->Score(1, 0, 100).ok());
  ranking->Open(depth("800_large_rerank"), 2);
  ASSERT_TRUE(ranking->Score(2, 0, 3).ok());
  for (const char* name : {"200_none", "800_none", "800_large"}) {
    EXPECT_EQ(ranking->Conclude(depth(name)).items, Rank(7, features, Depths()[*FindDepth(name)]).items)
        << name;
  }
}

TEST(FennelRanker, ALaterStageThatIsCutShortHasTheBestItems) {
  tariff::wire::Policy policy;
  for (const char* name : {"light", "large"}) policy.add_scorers()->set_name(name);
  AddDepth(policy, "few", {{"light", 500}, {"large", 20}});
  AddDepth(policy, "many", {{"light", 500}, {"large", 100}});
  const tariff::Catalog catalog(policy);
  const Features features{100, 255, 1};
  const auto ranking = *Ranker().Begin(Request(9, features), catalog);
  tariff::Random random(3);
  ScoreInPieces(*ranking, catalog.depths()[1], random);
  EXPECT_EQ(ranking->Conclude(catalog.depths()[0]).items,
            Rank(9, features, {"few", 500, "large", false, {{kLight, 500}, {kLarge, 20}}}).items);
}

TEST(FennelRanker, ServesAnyCatalogOfItsScorers) {
  tariff::wire::Policy policy;
  for (const char* name : {"rerank", "huge", "light"}) policy.add_scorers()->set_name(name);
  AddDepth(policy, "wide", {{"light", 60'000}, {"rerank", 300}});
  AddDepth(policy, "foreign", {{"huge", 10}});
  const tariff::Catalog catalog(policy);
  const Features features{0, 255, 1};
  const auto ranking = *Ranker().Begin(Request(9, features), catalog);
  tariff::Random random(3);
  ScoreInPieces(*ranking, catalog.depths()[0], random);
  EXPECT_EQ(ranking->Conclude(catalog.depths()[0]).items,
            Rank(9, features, {"wide", 60'000, "none", true, {{kLight, 60'000}, {kRerank, 300}}}).items);
  ranking->Open(catalog.depths()[1], 0);
  EXPECT_FALSE(ranking->Score(0, 0, 10).ok());
}

TEST(FennelRanker, EchoesThePayload) {
  tariff::v1::RankRequest request = Request(1, {});
  request.set_payload(std::string("a\0b", 3));
  const auto ranking = *Ranker().Begin(request, OwnCatalog());
  tariff::Random random(4);
  ScoreInPieces(*ranking, OwnCatalog().depths()[0], random);
  EXPECT_EQ(ranking->Conclude(OwnCatalog().depths()[0]).payload, request.payload());
  std::string large(9000, 'x');
  const std::string proof = ProofOf(large);
  large[4321] = 'y';
  EXPECT_EQ(proof.size(), 16);
  EXPECT_NE(ProofOf(large), proof);
}

TEST(FennelRanker, NamesTheBadFeature) {
  const std::vector<std::pair<std::vector<double>, std::string>> cases = {
      {{}, "there are 0"},          {{1, 1, 1, 1}, "there are 4"}, {{256, 0, 1}, "breadth"},
      {{1.5, 0, 1}, "breadth"},     {{0, -1, 1}, "ambiguity"},     {{0, NAN, 1}, "ambiguity"},
      {{0, 1e300, 1}, "ambiguity"}, {{0, 0, 0.39}, "history"},     {{0, 0, NAN}, "history"}};
  for (const auto& [features, cause] : cases) {
    tariff::v1::RankRequest request;
    request.mutable_features()->Add(features.begin(), features.end());
    const absl::Status status = Ranker().Begin(request, OwnCatalog()).status();
    EXPECT_TRUE(absl::IsInvalidArgument(status));
    EXPECT_THAT(std::string(status.message()), HasSubstr(cause));
  }
}

TEST(FennelRanker, WithoutScoringReportsTheExpectedQuality) {
  const auto ranking = *Ranker(Ranker::Mode::kSkipScoring).Begin(Request(1, {30, 40, 1}), OwnCatalog());
  const tariff::Ranked ranked = ranking->Conclude(OwnCatalog().depths()[13]);
  EXPECT_TRUE(ranked.items.empty());
  EXPECT_EQ(ranked.quality, ExpectedQuality(30, 40)[13]);
}

}  // namespace
}  // namespace fennel
