// Who loses what when lanes or processors run short, or one surface takes more than its share.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

bool Refused(const RecordRow& row) { return row.outcome != RecordRow::Outcome::kAnswered; }
bool Deep(const RecordRow& row) { return !Refused(row) && (row.candidates > 200 || row.model != 0); }

std::vector<RecordRow> Between(const Trial& trial, Duration from, Duration to,
                               std::optional<int> surface = {}) {
  std::vector<RecordRow> rows;
  std::ranges::copy_if(trial.records(), std::back_inserter(rows), [&](const RecordRow& row) {
    return row.request.due >= from && row.request.due < to &&
           row.request.surface == surface.value_or(row.request.surface);
  });
  return rows;
}

double ShareOf(std::span<const RecordRow> rows, bool (*which)(const RecordRow&)) {
  return static_cast<double>(std::ranges::count_if(rows, which)) / static_cast<double>(rows.size());
}

// The share refused in each quarter of the values, lowest first.
std::array<double, 4> RefusedByQuartile(std::vector<RecordRow> rows) {
  std::ranges::sort(rows, {}, [](const RecordRow& row) { return row.request.value; });
  std::array<double, 4> shares{};
  const size_t quarter = rows.size() / shares.size();
  for (size_t index = 0; index < shares.size(); ++index)
    shares[index] = ShareOf(std::span(rows).subspan(index * quarter, quarter), Refused);
  return shares;
}

// Six hosts fit 1,800 baselines a second.
TEST(Shedding, AtTheHardLimitTheLeastWorthIsRefusedFirst) {
  Trial trial(Script(8s, "regions.east = { hosts = { gen2 = 6 }, rate = [[2, 300], [2.1, 3000]] }"));
  trial.FinishAndCheck();
  const std::array refused = RefusedByQuartile(Between(trial, 4s, 8s));
  EXPECT_GT(refused[0], 0.95);
  EXPECT_LT(refused[2], 0.03);
  EXPECT_LT(refused[3], 0.01);
}

// On the worst of six seeds.
double RefusedOfTheMostValuable(const std::string& settings) {
  double most = 0;
  for (uint64_t seed = 101; seed < 700; seed += 100) {
    Scenario scenario = Script(
        8s,
        absl::StrCat(settings, "regions.east = { hosts = { gen2 = 6 }, rate = [[2, 300], [2.1, 3000]] }"));
    scenario.seed = seed;
    Trial trial(scenario);
    trial.run().Finish();
    most = std::max(most, RefusedByQuartile(Between(trial, 4s, 8s))[3]);
  }
  return most;
}

TEST(Shedding, AtTheHardLimitTheMostValuableAreServed) { EXPECT_LT(RefusedOfTheMostValuable(""), 0.01); }

TEST(Shedding, AtTheHardLimitTheMostValuableAreServedUnderAShortDeadline) {
  EXPECT_LT(RefusedOfTheMostValuable("deadline_ms = 80\n"), 0.01);
}

// The cap fits 860 baselines a second, and a host could spend a second's allowance in less than half of it.
TEST(Shedding, UnderACapTheMostValuableAreServed) {
  for (const auto& [deadline_ms, most] : {std::pair(180, 0.01), std::pair(50, 0.04)}) {
    Trial trial(Script(
        8s, absl::StrCat(
                "deadline_ms = ", deadline_ms,
                "\nregions.east = { hosts = { gen2 = 6 }, budget = 0.42, rate = [[2, 100], [2.1, 1500]] }")));
    trial.FinishAndCheck();
    const std::vector rows = Between(trial, 4s, 8s);
    EXPECT_LT(RefusedByQuartile(rows)[3], most) << deadline_ms;
    EXPECT_LT(ShareOf(rows, Refused), 0.46) << deadline_ms;
  }
}

// The most valuable quarter alone needs 0.85 of the cap.
TEST(KnownBug, ASevereOverloadOfASmallCapRefusesSomeOfTheMostValuable) {
  Trial trial(Script(8s, R"(
      deadline_ms = 50
      regions.east = { hosts = { gen2 = 6 }, budget = 0.2, rate = [[2, 50], [2.1, 1400]] })"));
  trial.run().Finish();
  const double of_the_best = RefusedByQuartile(Between(trial, 4s, 8s))[3];
  EXPECT_LT(of_the_best, 0.3);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(of_the_best, 0.01), "of_the_best");
}

TEST(Shedding, UnderALongDeadlineTheLeastWorthIsStillRefusedFirst) {
  Trial trial(Script(16s, "deadline_ms = 2500\nregions.east = { hosts = { gen2 = 2 }, rate = 900 }"));
  trial.run().Finish();
  const std::array refused = RefusedByQuartile(Between(trial, 9s, 16s));
  EXPECT_GT(refused[0], 0.6);
  EXPECT_LT(refused[3], 0.05);
}

class Squeeze : public ::testing::Test {
 protected:
  // The fleet uses about 1.1 cores.
  void Run(double cores) {
    sim::Options options;
    options.machines = sim::Machines::kOne;
    options.on_response = [this](const Request&, Duration, const v1::RankResponse& response) {
      if (response.has_refusal()) ++reasons_[response.refusal().reason()];
    };
    trial_.emplace(Script(11s, "regions.east = { hosts = { gen1 = 24, gen2 = 24, gen3 = 12 }, rate = 3000 }",
                          absl::StrCat(R"({ at_s = 3, for_s = 6, do = "squeeze", cores = )", cores, " }")),
                   options);
    trial_->FinishAndCheck();
    EXPECT_LT(trial_->Figure("work_run_twice_10s"), 0.05);
    EXPECT_EQ(trial_->Unanswered(10s), 0);
    EXPECT_EQ(reasons_[v1::Refusal::OVER_HARD_LIMIT], 0);
  }

  std::optional<Trial> trial_;
  std::map<v1::Refusal::Reason, int> reasons_;
};

// Hosts hold their answers to share writes, which saves enough.
TEST_F(Squeeze, ASlightOneCostsOnlyLatency) {
  Run(0.8);
  const std::vector rows = Between(*trial_, 4s, 9s);
  EXPECT_LT(ShareOf(rows, Refused), 0.001);
  EXPECT_GT(ShareOf(rows, Deep), 0.9 * ShareOf(Between(*trial_, 2s, 3s), Deep));
}

TEST_F(Squeeze, AMildOneCostsDepthAndFewAnswers) {
  Run(0.65);
  const std::vector rows = Between(*trial_, 4s, 9s);
  EXPECT_LT(ShareOf(rows, Refused), 0.1);
  EXPECT_LT(ShareOf(rows, Deep), 0.8 * ShareOf(Between(*trial_, 2s, 3s), Deep));
}

TEST_F(Squeeze, AHardOneServesWhatTheCoresAreWorthAndTheMostValuableFirst) {
  Run(0.3);
  const std::vector rows = Between(*trial_, 4s, 9s);
  EXPECT_GT(1 - ShareOf(rows, Refused), 0.9 * 0.3 / 1.1);
  EXPECT_LT(ShareOf(rows, Deep), 0.02);
  const std::array refused = RefusedByQuartile(rows);
  EXPECT_GT(refused[0], 0.9);
  EXPECT_LT(refused[3], 0.4);
  EXPECT_GT(reasons_[v1::Refusal::OVERLOADED], 0.8 * static_cast<double>(trial_->Unanswered()));
}

std::vector<RecordRow> SqueezedUnderLoss(double loss) {
  Trial trial(
      Script(8s, "regions.east = { hosts = { gen1 = 24, gen2 = 24, gen3 = 12 }, rate = 3000 }",
             absl::StrCat(R"({ at_s = 2, do = "isolate", from = "everyone", role = "router", loss = )", loss,
                          R"( },
                        { at_s = 3, do = "squeeze", cores = 0.45 })")),
      {{.machines = sim::Machines::kOne}});
  trial.run().Finish();
  return Between(trial, 4s, 8s);
}

TEST(SqueezeAndLoss, SlightPacketLossDoesNotTurnSheddingOff) {
  const std::vector rows = SqueezedUnderLoss(0.002);
  EXPECT_LT(ShareOf(rows, Deep), 0.05);
  EXPECT_LT(RefusedByQuartile(rows)[3], 0.15);
}

TEST(KnownBug, MorePacketLossInAShortageRefusesTheMostValuableToo) {
  const double of_the_best = RefusedByQuartile(SqueezedUnderLoss(0.01))[3];
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(of_the_best, 0.15), "of_the_best");
}

constexpr int kFeed = 0;
constexpr int kBatch = 1;

// Feed's 300 requests a second could fill all six hosts with depth.
Scenario FeedAndBatch(double rate, double value) {
  return Script(8s, absl::StrCat("surfaces.feed = { share = ", 300 / (300 + rate),
                                 ", value_median = 1, value_sigma = 0.9 }\n", "surfaces.batch = { share = ",
                                 rate / (300 + rate), ", value_median = ", value, ", value_sigma = 0.9 }\n",
                                 "regions.east = { hosts = { gen2 = 6 }, rate = ", 300 + rate, " }"));
}

sim::Options WithBatchShare(std::optional<double> share) {
  sim::Options options;
  options.edit_policy = [share](wire::Policy& policy) {
    if (share) (*policy.mutable_shares())["surface/batch"] = *share;
  };
  return options;
}

Trial BesideFeed(double rate, double value, std::optional<double> share) {
  return Trial(FeedAndBatch(rate, value), WithBatchShare(share));
}

TEST(Shares, ASurfaceThatOverstatesItsValuesLeavesTheOthersTheirDepth) {
  Trial without = BesideFeed(200, 1000, std::nullopt);
  Trial with = BesideFeed(200, 1000, 0.3);
  for (Trial* trial : {&without, &with}) trial->run().Finish();
  EXPECT_LT(ShareOf(Between(without, 4s, 8s, kFeed), Deep), 0.05);
  EXPECT_GT(ShareOf(Between(with, 4s, 8s, kFeed), Deep), 0.5);
  EXPECT_EQ(with.Unanswered(), 0);
}

class Understating final : public ValueModel {
 public:
  Understating(ValueModel& truth, float factor) : truth_(truth), factor_(factor) {}

  void Adopt(const Catalog& catalog) override { truth_.Adopt(catalog); }
  absl::Status Estimate(const v1::RankRequest& request, std::span<float> quality,
                        std::span<float> item_cost_us) override {
    absl::Status estimated = truth_.Estimate(request, quality, item_cost_us);
    for (float& cost : item_cost_us) cost /= request.surface() == "batch" ? factor_ : 1;
    return estimated;
  }

 private:
  ValueModel& truth_;
  float factor_;
};

// Lanes that the surface's requests kept busy from second 3 on.
double LanesOf(int surface, const Scenario& scenario, const sim::Options& options,
               const std::function<void(sim::Simulation&)>& begin = {}) {
  struct Sink final : RunSink {
    void Add(const RecordRow& row) override { surfaces[row.request.id] = row.request.surface; }
    void Add(const GrantRow& row) override {
      spent[row.request_id] += row.start >= 3s ? Seconds(row.duration) : 0;
    }
    void Add(const ChangeRow& /*row*/) override {}
    void Add(const VictimRow& /*row*/) override {}

    std::map<uint64_t, int> surfaces;
    std::map<uint64_t, double> spent;
  } sink;
  sim::Simulation run(scenario, options, {&sink});
  if (begin) begin(run);
  run.Finish();
  double spent = 0;
  for (const auto& [id, its] : sink.surfaces) spent += its == surface ? sink.spent[id] : 0;
  return spent / Seconds(scenario.duration - 3s);
}

TEST(Shares, ASurfaceWhoseCostsTheValueModelUnderstatesIsHeldToItsShare) {
  sim::Options options = WithBatchShare(0.3);
  options.wrap_value_model = [](const Node&, ValueModel& truth) {
    return std::make_unique<Understating>(truth, 4);
  };
  const double honest = LanesOf(kBatch, FeedAndBatch(200, 1000), WithBatchShare(0.3));
  const double understated = LanesOf(kBatch, FeedAndBatch(200, 1000), options);
  EXPECT_NEAR(honest, 0.3 * 6 * 0.9, 0.2);
  EXPECT_LT(understated, 1.2 * honest);
}

// One gateway cannot reach the hosts' matcher, and feeds them through its standby.
TEST(Shares, HoldAcrossTwoMatchersThatFeedTheSameHosts) {
  const auto split = [](sim::Simulation& run) {
    run.RunUntil(1s);
    const std::vector<NodeId> matchers = run.fleet().layout().Find(Kind::kMatcher);
    const std::vector<NodeId> gateways = run.fleet().layout().Find(Kind::kGateway);
    run.fleet().engine().paths().SetLoss([=](sim::MachineId from, sim::MachineId to) {
      const auto parts = [&](int pair) {
        return std::minmax(from, to) == std::minmax<sim::MachineId>(matchers[pair], gateways[pair]);
      };
      return parts(0) || parts(1) ? 1.0 : 0.0;
    });
  };
  EXPECT_NEAR(LanesOf(kBatch, FeedAndBatch(200, 1000), WithBatchShare(0.3), split), 0.3 * 6 * 0.9, 0.2);
}

// Its baselines take a third of its share, and its requests are worth no depth.
TEST(Shares, ASurfaceWhoseBaselinesAreCheaperThanForecastIsNotRefused) {
  sim::Options options = WithBatchShare(0.1);
  options.wrap_value_model = [](const Node&, ValueModel& truth) {
    return std::make_unique<Understating>(truth, 0.125F);
  };
  Trial trial(FeedAndBatch(60, 0.001), options);
  trial.run().Finish();
  EXPECT_EQ(ShareOf(Between(trial, 2s, 8s, kBatch), Refused), 0);
}

TEST(Shares, ASurfaceThatFloodsLosesOnlyItsOwnBaselines) {
  Trial trial = BesideFeed(4000, 1000, 0.3);
  trial.run().Finish();
  EXPECT_EQ(ShareOf(Between(trial, 2s, 8s, kFeed), Refused), 0);
  EXPECT_GT(ShareOf(Between(trial, 4s, 8s, kFeed), Deep), 0.5);
  // Its share fits 540 baselines a second.
  EXPECT_NEAR(4000 * (1 - ShareOf(Between(trial, 4s, 8s, kBatch), Refused)), 540, 80);
}

TEST(Shares, WhatTheOthersLeaveIsNotWasted) {
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { (*policy.mutable_shares())["surface/feed"] = 0.1; };
  Trial trial(Script(6s, "surfaces.feed = { share = 1, value_median = 1, value_sigma = 0.9 }\n" +
                             std::string(kOneRegion)),
              options);
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.95);
}

}  // namespace
}  // namespace tariff::lab
