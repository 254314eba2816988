// A request changes host once, where that pays, and the second host can cost it only depth.
#include <gtest/gtest-spi.h>

#include <stdexcept>

#include "absl/strings/str_cat.h"
#include "failures/trial.h"
#include "fennel/ranker.h"
#include "lab/random_faults.h"

namespace tariff::lab {
namespace {

using ::testing::IsEmpty;

constexpr const char* kClasses = R"(
  handoffs = true
  classes.cpu = { lanes = 2, speed = { light = 1, medium = 1, large = 0, rerank = 0 } }
  classes.gpu = { lanes = 1, speed = { light = 0, medium = 3, large = 4, rerank = 4 }, call_us = 300, batch_items = 400 }
)";

Scenario Divided(Duration duration, std::string_view events = "") {
  return Script(duration,
                absl::StrCat(kClasses, "regions.east = { hosts = { cpu = 3, gpu = 2 }, rate = 300 }"),
                events);
}

double ShareOf(const Trial& trial, Duration from, Duration to,
               const std::function<bool(const RecordRow&)>& counts) {
  double all = 0;
  double counted = 0;
  for (const RecordRow& row : trial.records()) {
    if (row.request.due < from || row.request.due >= to) continue;
    ++all;
    counted += counts(row) ? 1 : 0;
  }
  return counted / all;
}

double HandedOff(const Trial& trial, Duration from = {}, Duration to = 1h) {
  return ShareOf(trial, from, to, [](const RecordRow& row) { return row.first_stages > 0; });
}

// With every ranking recomputed.
check::Verdict Scored(const Scenario& scenario, const sim::Options& options = {}) {
  check::Audit audit(scenario, {.recompute_rankings = true});
  sim::Simulation(scenario, options, {&audit}).Finish();
  check::Verdict verdict = check::Judge(scenario, audit.Finish()).value();
  EXPECT_THAT(verdict.broken, IsEmpty());
  EXPECT_EQ(verdict.Figure("rankings_recomputed"), verdict.Figure("requests"));
  return verdict;
}

TEST(Handoffs, GiveWorkToHostsThatHoldOnlyTheHeavyModels) {
  EXPECT_GT(Scored(Divided(6s)).Figure("share_of_optimum"), 0.96);
}

TEST(Handoffs, RunEachStageWhereItIsCheapest) {
  const Scenario scenario =
      Script(6s, "handoffs = true\nregions.east = { hosts = { gen1 = 4, gen2 = 4, gen3 = 2 }, rate = 500 }");
  EXPECT_GT(Scored(scenario).Figure("share_of_optimum"), 0.98) << "whole requests get about 0.95";
}

TEST(Handoffs, AreNotMadeBetweenClassesThatAreAlikeButForSpeed) {
  Trial trial(Script(5s, R"(
      handoffs = true
      classes.slow = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      classes.fast = { lanes = 1, speed = { light = 2, medium = 2, large = 2, rerank = 2 } }
      regions.east = { hosts = { slow = 4, fast = 3 }, rate = 500 })"));
  trial.FinishAndCheck();
  EXPECT_EQ(HandedOff(trial, 1s), 0);
}

TEST(Handoffs, MayFollowAStageThatEndsNoDepth) {
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) {
    auto& depths = *policy.mutable_depths();
    depths.erase(std::remove_if(depths.begin() + 1, depths.end(),
                                [](const auto& depth) { return depth.name() != "800_large"; }),
                 depths.end());
  };
  EXPECT_GT(Scored(Divided(4s), options).Figure("handed_off"), 0.5);
}

TEST(Handoffs, ReachAPinnedDepthThatNoHostHasWhole) {
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { policy.set_pinned_depth("400_large"); };
  Trial trial(
      Script(4s, absl::StrCat(kClasses, "regions.east = { hosts = { cpu = 2, gpu = 2 }, rate = 100 }")),
      options);
  trial.FinishAndCheck();
  EXPECT_GT(ShareOf(trial, 0s, 4s,
                    [](const RecordRow& row) { return row.Depth() == fennel::FindDepth("400_large"); }),
            0.99);
}

TEST(Handoffs, DrawRequestsToTheRegionThatHasTheHeavyModels) {
  Trial trial(Script(10s, absl::StrCat(kClasses, R"(
      regions.east = { hosts = { cpu = 3, gpu = 4 }, rate = 300, rtt_ms = { west = 20 } }
      regions.west = { hosts = { cpu = 3 }, rate = 300 })")));
  trial.FinishAndCheck();
  EXPECT_GT(ShareOf(trial, 5s, 10s,
                    [](const RecordRow& row) { return row.request.origin == kWest && row.first_stages > 0; }),
            0.15);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.94);
}

TEST(Handoffs, AreExplainedAndMeasuredAcrossBothHosts) {
  int seen = 0;
  const auto inspect = [&](const auto& decision) {
    const v1::Answer& answer = decision.answer;
    if (answer.depth() != "800_large") return;
    ++seen;
    EXPECT_THAT(answer.first_host(), ::testing::StartsWith("east/cpu/"));
    EXPECT_THAT(answer.host(), ::testing::StartsWith("east/gpu/"));
    EXPECT_EQ(answer.first_stages(), 1U);
    float bought = 0;
    for (const auto& step : answer.explanation().steps()) bought += step.bought() ? step.worth() : 0;
    const float worth =
        decision.work.bid.value * decision.work.bid.gain[fennel::FindDepth("800_large").value()];
    EXPECT_NEAR(bought, worth, worth * 1e-3);
    EXPECT_GT(answer.measured().item_cost_us(fennel::kLight), 0);
    EXPECT_GT(answer.measured().item_cost_us(fennel::kLarge), 0);
  };
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { policy.set_sample_share(1); };
  options.parts.matcher = [&](MatcherConfig config, Network& network) {
    config.on_decision = inspect;
    return MakeMatcher(std::move(config), network);
  };
  Trial(Divided(3s), options).FinishAndCheck();
  EXPECT_GT(seen, 10);
}

TEST(Handoffs, UnderATightCapUseFewSecondHostsWithLongCalls) {
  Scenario scenario = Divided(15s);
  scenario.regions[0].budget = 0.3;
  scenario.warmup = 5s;
  Trial trial(scenario);
  trial.FinishAndCheck();
  const auto on = [&](int number) {
    return ShareOf(trial, 5s, 15s,
                   [&](const RecordRow& row) { return row.first_stages > 0 && row.host.number == number; });
  };
  EXPECT_EQ(std::min(on(0), on(1)), 0);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.95);
}

TEST(Handoffs, ResumeSoonInARegionThatReturns) {
  Trial trial(Script(9s, absl::StrCat(kClasses, R"(
      regions.east = { hosts = { cpu = 3, gpu = 2 }, rate = 300, rtt_ms = { west = 20 } }
      regions.west = { hosts = { cpu = 3, gpu = 2 }, rate = 300 })"),
                     R"({ at_s = 2, do = "kill", role = "all", region = "west", for_s = 5 })"));
  trial.FinishAndCheck();
  Duration first = 1h;
  for (const RecordRow& row : trial.records()) {
    if (row.request.due > 7s && row.first_stages > 0 && row.host.region == kWest)
      first = std::min(first, row.request.due);
  }
  EXPECT_LT(Seconds(first), 7.4);
}

TEST(Handoffs, AreCountedByTheMatchers) {
  Trial trial(Divided(4s, R"({ at_s = 2, for_s = 1, class = "gpu", do = "pause" })"));
  trial.FinishAndCheck();
  const double answers = trial.Metric(Kind::kMatcher, "tariff_matcher_handoff_answers_total");
  EXPECT_NEAR(answers, HandedOff(trial) * static_cast<double>(trial.records().size()), answers / 100);
  EXPECT_GT(trial.Metric(Kind::kMatcher, "tariff_matcher_handoffs_total"), answers);
}

class LostSecondHosts : public ::testing::TestWithParam<const char*> {};

TEST_P(LostSecondHosts, CostOnlyDepthAndAreUsedAgain) {
  Trial trial(Divided(9s, absl::StrCat(R"({ at_s = 3, for_s = 3, class = "gpu", )", GetParam(), " }")));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_EQ(trial.run().fleet().Scrape().Sum("tariff_open_requests"), 0);
  EXPECT_LT(
      ShareOf(trial, 3200ms, 4s, [](const RecordRow& row) { return row.received - row.request.due > 160ms; }),
      0.03)
      << "requests still wait for hosts that have timed out";
  EXPECT_GT(HandedOff(trial, 7500ms, 8s), 0.5);
}

INSTANTIATE_TEST_SUITE_P(, LostSecondHosts,
                         ::testing::Values(R"(do = "kill")", R"(do = "pause")",
                                           R"(do = "isolate", from = "everyone")"));

enum class Flaw { kCannotResume, kKeptThrows, kResumeFails, kBeginFails };

// It scores nothing, as in every Trial.
class FlawedRanker final : public Ranker {
 public:
  FlawedRanker(Ranker& inner, Flaw flaw) : inner_(inner), flaw_(flaw) {}

  std::vector<std::string> Scorers() const override { return inner_.Scorers(); }
  bool Resumes() const noexcept override { return flaw_ != Flaw::kCannotResume; }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    if (flaw_ == Flaw::kBeginFails) return absl::InternalError("no device");
    return std::make_unique<Flawed>(inner_.Begin(request, catalog).value(), flaw_);
  }

 private:
  struct Flawed final : fennel::Ranking {
    Flawed(std::unique_ptr<tariff::Ranking> sound, Flaw kind)
        : fennel::Ranking(static_cast<const fennel::Ranking&>(*sound)), inner(std::move(sound)), flaw(kind) {}

    void Open(const Depth& /*depth*/, int /*stage*/) override {}
    absl::Status Score(int /*stage*/, int /*begin*/, int /*end*/) override { return absl::OkStatus(); }
    Ranked Conclude(const Depth& depth) override { return inner->Conclude(depth); }
    std::vector<uint64_t> Kept(const Depth& /*depth*/, int /*stage*/) override {
      if (flaw == Flaw::kKeptThrows) throw std::runtime_error("no items");
      return {};
    }

    std::unique_ptr<tariff::Ranking> inner;
    Flaw flaw;
  };

  Ranker& inner_;
  Flaw flaw_;
};

class FlawedRankers : public ::testing::TestWithParam<Flaw> {};

TEST_P(FlawedRankers, AnswerEveryRequestFromOneHost) {
  sim::Options options;
  options.wrap_ranker = [](const Node&, Ranker& fennel) {
    return std::make_unique<FlawedRanker>(fennel, GetParam());
  };
  Trial trial(Divided(4s), options);
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_EQ(HandedOff(trial), 0);
  EXPECT_EQ(trial.Metric(Kind::kHost, "tariff_host_ranker_failures_total") > 0,
            GetParam() != Flaw::kCannotResume);
}

INSTANTIATE_TEST_SUITE_P(, FlawedRankers,
                         ::testing::Values(Flaw::kCannotResume, Flaw::kKeptThrows, Flaw::kResumeFails));

TEST(Handoffs, AvoidASecondHostThatFailsAtOnce) {
  sim::Options options;
  options.wrap_ranker = [](const Node& node, Ranker& fennel) -> std::unique_ptr<Ranker> {
    if (node.name != "east/gpu/0") return nullptr;
    return std::make_unique<FlawedRanker>(fennel, Flaw::kBeginFails);
  };
  Trial trial(Divided(6s), options);
  trial.FinishAndCheck();
  Trial without(Divided(6s, R"({ at_s = 1, do = "kill", class = "gpu", fraction = 0.5 })"));
  without.FinishAndCheck();
  EXPECT_GT(trial.Lift(3s, 6s), 0.98 * without.Lift(3s, 6s));
}

// Stalls make gateways send a request through both matchers, whose second hosts may be the same.
TEST(Handoffs, OfTwoCopiesEachNameTheirOwnFirstHost) {
  Trial trial(
      Script(12s, "handoffs = true\nregions.east = { hosts = { gen2 = 4, gen3 = 2 }, rate = 300 }",
             R"({ at_s = 2, do = "stall", role = "router", length_ms = [5, 65], share = 0.25, for_s = 9 })"));
  trial.Finish();
  EXPECT_GT(HandedOff(trial), 0.1);
  EXPECT_EQ(trial.Figure("stages_out_of_order"), 0);
}

Scenario WithRandomFaults(int seed) {
  const std::string divided = absl::StrCat(kClasses, R"(
      regions.east = { hosts = { cpu = 3, gpu = 2 }, rate = 300, rtt_ms = { west = 40, north = 30 } }
      regions.west = { hosts = { cpu = 3, gpu = 2 }, rate = 300, rtt_ms = { north = 50 } }
      regions.north = { hosts = { cpu = 3, gpu = 1 }, rate = 300 })");
  Scenario scenario = Script(20s, seed % 2 == 0 ? std::string_view(divided) : kThreeRegions);
  scenario.handoffs = true;
  scenario.seed = seed;
  AddRandomFaults(scenario, scenario.seed);
  return scenario;
}

void ExpectNothingLeftBehind(Trial& trial) {
  EXPECT_GT(HandedOff(trial), 0.1);
  EXPECT_EQ(trial.Unanswered(18s), 0);
  EXPECT_EQ(trial.run().fleet().Scrape().Sum("tariff_open_requests"), 0);
}

class HandoffsUnderRandomFaults : public ::testing::TestWithParam<int> {};

TEST_P(HandoffsUnderRandomFaults, BreakNoPromiseAndLeaveNothingBehind) {
  Trial trial(WithRandomFaults(GetParam()));
  trial.FinishAndCheck();
  ExpectNothingLeftBehind(trial);
}

INSTANTIATE_TEST_SUITE_P(, HandoffsUnderRandomFaults, ::testing::Values(1, 2, 3, 4, 5, 6, 7, 8));

}  // namespace
}  // namespace tariff::lab
