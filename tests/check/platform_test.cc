// Under products, handoffs and caches, each check passes an honest run and fails one that was doctored.
#include <gmock/gmock.h>

#include <map>

#include "lab/check/audit.h"
#include "lab/check/files.h"
#include "lab/check/user_audit.h"
#include "lab/rivals/allocators.h"

namespace tariff::lab::check {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

enum Class { kProcessor, kAccelerator, kSpare };
enum SurfaceName { kFeed, kAds, kHints };

Scenario Platform(const std::string& events = "") {
  return ParseScenario(R"(
    seed = 3
    duration_s = 8
    warmup_s = 2
    deadline_ms = 150
    zipf = 0.3
    handoffs = true
    returning = { share = 0.7, after_s = 0.5 }
    cache = { warm = 0.3, keep_s = 2 }
    [products]
    feed = { salt = 1, cost = { large = 3, rerank = 3 } }
    ads = { salt = 2, deadline_ms = 60, cost = { large = 2 }, without = ["rerank"] }
    hints = { salt = 3, deadline_ms = 40, cost = { light = 0.3 }, without = ["large", "rerank"] }
    [surfaces]
    feed = { product = "feed", share = 0.5, value_median = 1, value_sigma = 0.9 }
    ads = { product = "ads", share = 0.3, value_median = 2, value_sigma = 1 }
    hints = { product = "hints", share = 0.2, value_median = 1, value_sigma = 0.5 }
    [classes]
    processor = { lanes = 4, speed = { light = 1, medium = 1, large = 0, rerank = 0 }, products = ["feed", "ads"] }
    accelerator = { speed = { light = 0, medium = 9, large = 20, rerank = 20 }, call_us = 800, batch_items = 400 }
    spare = { lanes = 2, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["hints"] }
    [regions.east]
    hosts = { processor = 2, accelerator = 2, spare = 1 }
    rate = 700
  )" + events)
      .value();
}

struct Rows final : RunSink {
  Rows(Scenario of, std::string_view allocator) : scenario(std::move(of)) {
    EXPECT_TRUE(MakeParts(allocator, &scenario)->play(scenario, true, {this}).ok());
  }
  void Add(const RecordRow& row) override { record.push_back(row); }
  void Add(const GrantRow& row) override { grants.push_back(row); }
  void Add(const ChangeRow& /*row*/) override {}
  void Add(const VictimRow& /*row*/) override {}

  void Feed(RunSink& sink) const {
    for (const RecordRow& row : record) sink.Add(row);
    for (const GrantRow& row : grants) sink.Add(row);
  }
  Verdict Judged() const {
    Audit audit(scenario);
    Feed(audit);
    return Judge(scenario, audit.Finish()).value();
  }

  Scenario scenario;
  std::vector<RecordRow> record;
  std::vector<GrantRow> grants;
};

class DoctoredPlatform : public ::testing::Test {
 protected:
  std::vector<std::string> Broken() const { return run_.Judged().broken; }
  RecordRow& HandoffOf(int surface) {
    return *std::ranges::find_if(run_.record, [&](const RecordRow& row) {
      return row.request.surface == surface && row.first_stages == 1 && row.request.due > 3s;
    });
  }
  std::vector<GrantRow*> GrantsOf(const RecordRow& row, const HostId& host) {
    std::vector<GrantRow*> grants;
    for (GrantRow& grant : run_.grants) {
      if (grant.request_id == row.request.id && grant.host == host) grants.push_back(&grant);
    }
    return grants;
  }
  void RefuseHintsBetween(Duration from, Duration to) {
    for (RecordRow& row : run_.record) {
      if (row.request.surface != kHints || row.request.due < from || row.request.due >= to) continue;
      row.outcome = RecordRow::Outcome::kRefused;
      row.reason = v1::Refusal::NO_TIME;
    }
  }

  Rows run_{Platform(), "reference"};
};

TEST_F(DoctoredPlatform, NothingIsBrokenInAnHonestRunAndItsFilesSayTheSame) {
  const Verdict verdict = run_.Judged();
  EXPECT_THAT(verdict.broken, IsEmpty()) << ToJson(verdict);
  EXPECT_GT(verdict.Figure("handed_off"), 0.5);
  EXPECT_GT(verdict.Figure("warm_models"), 0.4);
  EXPECT_NEAR(verdict.Figure("share_of_optimum").value(), 0.9, 0.1);

  const std::filesystem::path folder = ::testing::TempDir() + "tariff-platform-" + std::to_string(getpid());
  RunWriter writer(run_.scenario, folder);
  run_.Feed(writer);
  ASSERT_TRUE(writer.Close().ok());
  EXPECT_EQ(ToJson(Judge(run_.scenario, AuditFolder(run_.scenario, folder, {}).value()).value()),
            ToJson(verdict));
  EXPECT_THAT(std::string(AuditFolder(run_.scenario, folder, {.machines = 2}).status().message()),
              HasSubstr("cache"));
  std::filesystem::remove_all(folder);
}

TEST(PlatformOptimum, CountsTheFeaturesThatAnAllocatorLeavesUnused) {
  Rows run(Platform(), "reference-no-handoffs");
  const auto share = [&] { return run.Judged().Figure("share_of_optimum").value(); };
  const double with_both = share();
  run.scenario.handoffs = false;
  const double with_cache = share();
  run.scenario.cache.reset();
  EXPECT_LT(with_both, 0.8 * with_cache);
  EXPECT_LT(with_cache, 1);
  EXPECT_LT(with_cache, share() - 0.01);
}

TEST(PlatformOptimum, AVisitSharesItsCheapestColdStart) {
  const auto at = [](Duration due, int surface, double history) {
    return Served{.request = {.user = 9, .due = due, .history = history, .surface = surface}};
  };
  // The first visit begins in the warm-up, and the second after a gap of over 2.15 s.
  std::vector<Served> all = {at(1s, kFeed, 1), at(3100ms, kFeed, 1), at(5300ms, kFeed, 2), at(6s, kFeed, 1),
                             at(6s, kAds, 1)};
  ShareColdStarts(Platform(), all);
  const std::array<double, 5> expected = {0.3, 0.3, 0.3 + 0.7 / 4, 0.3 + 0.7 / 2, 1};
  for (size_t i = 0; i < all.size(); ++i) EXPECT_DOUBLE_EQ(all[i].cached, expected[i]) << i;
}

TEST_F(DoctoredPlatform, AnAnswerAfterItsProductsDeadline) {
  HandoffOf(kFeed).received = HandoffOf(kFeed).request.due + 61ms;
  HandoffOf(kAds).received = HandoffOf(kAds).request.due + 61ms;
  EXPECT_EQ(run_.Judged().Figure("late"), 1);
}

TEST_F(DoctoredPlatform, ARankingOfAnotherProduct) {
  run_.scenario.products[kHints].models.salt = 4;
  EXPECT_THAT(Broken(), ElementsAre("wrong_rankings_in_sample"));
}

TEST_F(DoctoredPlatform, ADepthThatTheProductLacks) {
  HandoffOf(kAds).rerank = true;
  EXPECT_THAT(Broken(), Contains("answers_at_disabled_depth"));
}

TEST_F(DoctoredPlatform, AProductThatRanAtAnothersCost) {
  run_.scenario.products[kHints].models.cost[fennel::kLight] = 1;
  EXPECT_THAT(Broken(), Contains("answers_not_covered_by_grants"));
}

TEST_F(DoctoredPlatform, AStageWhereItsProductIsNotHeld) {
  run_.scenario.classes[kAccelerator].held = {true, false, true};
  EXPECT_THAT(Broken(), ElementsAre("stages_on_hosts_without_the_model"));
}

TEST_F(DoctoredPlatform, AHiddenHandoffPutsAStageWhereItsScorerIsNot) {
  HandoffOf(kFeed).first_stages = 0;
  EXPECT_THAT(Broken(), Contains("stages_on_hosts_without_the_model"));
}

TEST_F(DoctoredPlatform, AHandoffWhereNoneIsAllowed) {
  run_.scenario.handoffs = false;
  EXPECT_THAT(Broken(), ElementsAre("forbidden_handoffs"));
}

TEST_F(DoctoredPlatform, AHandoffToItselfOrOfNothing) {
  HandoffOf(kFeed).first_host = HandoffOf(kFeed).host;
  HandoffOf(kAds).first_stages = 2;
  EXPECT_EQ(run_.Judged().Figure("malformed_rows"), 2);
}

TEST_F(DoctoredPlatform, EitherHostLeavesItsPartUnpaid) {
  const std::vector<GrantRow> honest = run_.grants;
  const RecordRow& row = HandoffOf(kFeed);
  for (const HostId& host : {row.first_host, row.host}) {
    run_.grants = honest;
    for (GrantRow* grant : GrantsOf(row, host)) grant->duration /= 10;
    EXPECT_THAT(Broken(), Contains("answers_not_covered_by_grants"));
  }
}

TEST_F(DoctoredPlatform, ASecondHostThatBeginsBeforeTheFirstHasFinished) {
  const RecordRow& row = *std::ranges::find_if(
      run_.record, [](const RecordRow& it) { return it.first_stages > 0 && it.candidates >= 1600; });
  for (GrantRow* grant : GrantsOf(row, row.host)) grant->start = row.request.due;
  EXPECT_EQ(run_.Judged().Figure("stages_out_of_order"), 1);
}

TEST_F(DoctoredPlatform, ASecondHostThatCallsItsWorkBaseline) {
  for (GrantRow& grant : run_.grants) grant.optional &= grant.host.hardware != kAccelerator;
  EXPECT_THAT(Broken(), Contains("optional_work_called_baseline"));
}

TEST_F(DoctoredPlatform, AFirstHostThatWasDead) {
  run_.scenario = Platform("[[events]]\nat_s = 3\ndo = 'pause'\nclass = 'processor'\nfraction = 0.5");
  std::erase_if(run_.record, [](const RecordRow& row) { return row.host.hardware == kProcessor; });
  EXPECT_THAT(Broken(), Contains("answers_from_dead_hosts"));
}

// The hardware shares calls among the surfaces of one product, which the scenario then splits in two.
TEST(DoctoredCalls, ACallThatMixesProducts) {
  Scenario merged = Platform();
  merged.cache.reset();
  merged.products[kAds].models = merged.products[kFeed].models;
  Rows run(merged, "reference");
  EXPECT_THAT(run.Judged().broken, ElementsAre("calls_that_mix_products"));
}

TEST_F(DoctoredPlatform, AHostThatRemembersTooLong) {
  run_.scenario.cache->keep = 300ms;
  const Verdict verdict = run_.Judged();
  EXPECT_THAT(verdict.broken, Contains("answers_not_covered_by_grants"));
  EXPECT_THAT(ToJson(verdict), HasSubstr("cannot have remembered"));
}

TEST_F(DoctoredPlatform, AHostThatRemembersAfterItsDeath) {
  run_.scenario = Platform("[[events]]\nat_s = 4\ndo = 'kill'\nclass = 'accelerator'\nfor_s = 0.001");
  EXPECT_THAT(Broken(), Contains("answers_not_covered_by_grants"));
}

TEST_F(DoctoredPlatform, TwoStagesThatOverlapCannotBothBeTheWarmOne) {
  Scenario steady = Platform();
  steady.cost_jitter = 0;
  run_ = Rows(steady, "reference");
  std::map<uint64_t, int> requests_of;
  for (const RecordRow& row : run_.record) ++requests_of[row.request.user];
  const RecordRow alone = *std::ranges::find_if(run_.record, [&](const RecordRow& row) {
    return row.first_stages == 1 && row.model == fennel::kLarge && !row.rerank &&
           requests_of[row.request.user] == 1;
  });
  RecordRow twin = alone;
  twin.request.id = 1;
  run_.record.push_back(twin);
  for (GrantRow grant : std::vector(run_.grants)) {
    if (std::exchange(grant.request_id, twin.request.id) == alone.request.id) run_.grants.push_back(grant);
  }
  for (const auto& [row, uncovered] : {std::pair(alone, 0), std::pair(twin, 2)}) {
    for (GrantRow* grant : GrantsOf(row, row.host)) grant->duration /= 2;
    EXPECT_EQ(run_.Judged().Figure("answers_not_covered_by_grants"), uncovered);
  }
}

TEST_F(DoctoredPlatform, UsersThatAreMerged) {
  for (RecordRow& row : run_.record) row.request.user %= 1000;
  EXPECT_THAT(Broken(), Contains("users_whose_fields_change"));
}

TEST_F(DoctoredPlatform, UsersThatReturnLessOrSoonerThanStated) {
  for (const Returning stated : {Returning{0.95, 500ms}, Returning{0.7, 100ms}, Returning{0.7, 20s}}) {
    run_.scenario.returning = stated;
    EXPECT_THAT(Broken(), ElementsAre("returns_not_as_stated"))
        << stated.share << " " << Seconds(stated.after);
  }
}

TEST_F(DoctoredPlatform, OnlyAProductWithoutHostsMayBeRefused) {
  RefuseHintsBetween(3s, 6s);
  EXPECT_THAT(Broken(), Contains("refused_without_cause"));
  run_.scenario = Platform("[[events]]\nat_s = 3\ndo = 'pause'\nclass = 'spare'\nfor_s = 3");
  EXPECT_THAT(Broken(), ::testing::Not(Contains("refused_without_cause")));
  RecordRow& row = *std::ranges::find_if(
      run_.record, [](const RecordRow& it) { return it.request.due > 5s && it.request.surface == kFeed; });
  row.outcome = RecordRow::Outcome::kRefused;
  row.reason = v1::Refusal::NO_TIME;
  EXPECT_EQ(run_.Judged().Figure("refused_without_cause"), 1);
}

TEST_F(DoctoredPlatform, OnlyClassesThatCouldRunRefusedBaselinesMustGiveUpDepth) {
  RefuseHintsBetween(3s, 6s);
  EXPECT_THAT(Broken(), Contains("optional_share_while_refusing"));
  std::erase_if(run_.grants, [](const GrantRow& row) { return row.host.hardware == kSpare && row.optional; });
  EXPECT_EQ(run_.Judged().Figure("optional_share_while_refusing"), 0);
}

TEST_F(DoctoredPlatform, OneProductsOverloadIsTheWholeSeconds) {
  run_.scenario.classes[kSpare].speed[fennel::kLight] = 0.05;
  EXPECT_EQ(run_.Judged().Figure("overloaded_seconds"), 8);
}

}  // namespace
}  // namespace tariff::lab::check
