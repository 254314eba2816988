// A tenant is charged the lane time that it took, however its requests end.
#include <gtest/gtest.h>

#include "absl/strings/str_format.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr int kBatch = 1;

bool Sound(uint64_t request_id) { return Random::Mix(request_id) % 10 == 0; }

// Ends the other requests of the surface `batch` before they take any lane time.
class Choosy final : public Ranker {
 public:
  Choosy(Ranker& ranker, absl::Status status) : ranker_(ranker), status_(std::move(status)) {}

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    if (request.surface() == "batch" && !Sound(request.request_id())) return status_;
    return ranker_.Begin(request, catalog);
  }

 private:
  Ranker& ranker_;
  absl::Status status_;
};

// The share fits 180 baselines a second, and 60 are sound.
TEST(Shares, AreNotUsedUpByRequestsThatNeverRun) {
  for (const absl::Status& status : {absl::InvalidArgumentError("bad"), absl::InternalError("failed")}) {
    sim::Options options;
    options.edit_policy = [](wire::Policy& policy) { (*policy.mutable_shares())["surface/batch"] = 0.1; };
    options.wrap_ranker = [&](const Node&, Ranker& ranker) {
      return std::make_unique<Choosy>(ranker, status);
    };
    Trial trial(Script(5s, R"(
        surfaces.feed = { share = 0.4, value_median = 1, value_sigma = 0.9 }
        surfaces.batch = { share = 0.6, value_median = 1, value_sigma = 0.9 }
        regions.east = { hosts = { gen2 = 6 }, rate = 1000 })"),
                options);
    trial.run().Finish();
    int sound = 0;
    int answered = 0;
    for (const RecordRow& row : trial.records()) {
      if (row.request.surface != kBatch || !Sound(row.request.id)) continue;
      ++sound;
      answered += row.outcome == RecordRow::Outcome::kAnswered ? 1 : 0;
    }
    EXPECT_GT(sound, 200);
    EXPECT_EQ(answered, sound) << status;
  }
}

// The tenant's baselines take several times its share, and the others' sound requests little.
TEST(Shares, HoldNothingBackForOthersRequestsThatNeverRun) {
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { (*policy.mutable_shares())["surface/feed"] = 0.05; };
  options.wrap_ranker = [&](const Node&, Ranker& ranker) {
    return std::make_unique<Choosy>(ranker, absl::InvalidArgumentError("bad"));
  };
  Trial trial(Script(6s, R"(
      surfaces.feed = { share = 0.6, value_median = 1, value_sigma = 0.9 }
      surfaces.batch = { share = 0.4, value_median = 1, value_sigma = 0.9 }
      regions.east = { hosts = { gen2 = 6 }, rate = 600 })"),
              options);
  trial.run().Finish();
  EXPECT_EQ(std::ranges::count_if(trial.records(),
                                  [](const RecordRow& row) {
                                    return row.request.surface != kBatch &&
                                           row.outcome != RecordRow::Outcome::kAnswered;
                                  }),
            0);
}

// The part of the allowance that the depth of a tenant with a share of 0.2 and far higher values takes.
double PartOfAValuableTenant(double depth_ms) {
  constexpr double kMediumMs = 6;
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { (*policy.mutable_shares())["surface/batch"] = 0.2; };
  Scenario scenario = Script(14s, absl::StrFormat(R"(
      classes.own = { lanes = 1, speed = { light = 30, medium = %g, large = 1, rerank = 1 } }
      surfaces.feed = { share = 0.5, value_median = 1, value_sigma = 1, history_sigma = 0 }
      surfaces.batch = { share = 0.5, value_median = 300, value_sigma = 1, history_sigma = 0 }
      regions.east = { hosts = { own = 3 }, rate = 160 })",
                                                  kMediumMs / depth_ms));
  scenario.disabled = {"large", "rerank"};
  Trial trial(scenario, options);
  trial.run().Finish();
  const auto deep = std::ranges::count_if(trial.records(), [](const RecordRow& row) {
    return row.request.surface == kBatch && row.model != 0 && row.request.due > 4s;
  });
  return static_cast<double>(deep) * depth_ms / (10'000 * 3 * 0.9);
}

// Such lanes never fill, so what the others take says little of what they want.
TEST(Shares, HoldWhereADepthTakesMuchOfTheDeadline) {
  EXPECT_LT(PartOfAValuableTenant(30), 0.25);
  EXPECT_LT(PartOfAValuableTenant(110), 0.25);
}

}  // namespace
}  // namespace tariff::lab
