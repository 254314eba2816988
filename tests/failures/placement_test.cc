// Classes that have only some of the scorers, and differ in what they are fast at.
#include <gtest/gtest-spi.h>

#include <set>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "failures/trial.h"
#include "fennel/quality_table.h"

namespace tariff::lab {
namespace {

constexpr Duration kSettled = 12s;
constexpr Duration kEnd = 20s;

class PartialRanker final : public Ranker {
 public:
  PartialRanker(Ranker& whole, const std::set<int>& scorers) : whole_(whole) {
    for (const int scorer : scorers) names_.emplace_back(kScorerNames[scorer]);
  }

  std::vector<std::string> Scorers() const override { return names_; }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    return whole_.Begin(request, catalog);
  }

 private:
  Ranker& whole_;
  std::vector<std::string> names_;
};

// One cell, and a policy with only some of Fennel's depths.
struct PlacedFleet {
  sim::Options Options() const;

  Scenario scenario;
  std::vector<std::set<int>> scorers;  // by class
  std::set<int> depths{kBaseline};
};

// Two or three classes, and up to three depths beyond the baseline. The first class has every scorer. The
// others have the baseline's, and each of the rest by chance. Half of the seeds divide the budget.
PlacedFleet RandomFleet(uint64_t seed) {
  Random random(seed);
  const auto between = [&](double low, double high) { return low * std::pow(high / low, random.Uniform()); };
  PlacedFleet fleet;
  std::string text;
  std::vector<std::string> hosts;
  for (uint64_t hardware = 0; hardware < 2 + seed % 2; ++hardware) {
    std::set<int>& held = fleet.scorers.emplace_back();
    std::vector<std::string> speeds;
    for (int scorer = 0; scorer < fennel::kScorerCount; ++scorer) {
      speeds.push_back(absl::StrCat(std::string(kScorerNames[scorer]), " = ", between(0.5, 16)));
      if (random.Uniform() < 0.3 || hardware == 0 || scorer == fennel::kLight) held.insert(scorer);
    }
    absl::StrAppend(&text, "classes.c", hardware, " = { speed = { ", absl::StrJoin(speeds, ", "), " } }\n");
    hosts.push_back(absl::StrCat("c", hardware, " = ", 1 + random.Next() % 3));
  }
  const double budget = seed % 4 < 2 ? 0.9 : between(0.25, 0.6);
  absl::StrAppend(&text, "regions.east = { hosts = { ", absl::StrJoin(hosts, ", "), " }, budget = ", budget);
  absl::StrAppend(&text, ", rate = ", between(25, 150), " }\n");
  fleet.scenario = Script(kEnd, text);
  for (uint64_t count = 0; count <= seed % 3; ++count)
    fleet.depths.insert(1 + static_cast<int>(random.Next() % (fennel::kDepthCount / 2)));
  return fleet;
}

// Only the card has the one deeper depth. It is the slower at the first stage, and carries 75 requests a
// second.
PlacedFleet ACardBesideProcessors(int rate) {
  return {Script(kEnd, absl::StrCat(R"(
      classes.cpu = { speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      classes.gpu = { speed = { light = 0.333, medium = 4, large = 4, rerank = 4 } }
      regions.east = { hosts = { cpu = 2, gpu = 1 }, rate = )",
                                    rate, " }")),
          {{fennel::kLight}, {fennel::kLight, fennel::kMedium}},
          {kBaseline, fennel::FindDepth("200_medium").value()}};
}

sim::Options PlacedFleet::Options() const {
  sim::Options options;
  options.wrap_ranker = [this](const Node& node, Ranker& whole) {
    return std::make_unique<PartialRanker>(whole, scorers[node.hardware]);
  };
  options.edit_policy = [this](wire::Policy& policy) {
    const wire::Policy all = policy;
    policy.clear_depths();
    for (const int depth : depths) *policy.add_depths() = all.depths(depth);
  };
  return options;
}

// The depths that a class has the scorers for, and runs in a third of the deadline.
std::vector<int> EasyDepths(const PlacedFleet& fleet, int hardware, const Request& request) {
  std::vector<int> easy;
  for (const int depth : fleet.depths) {
    double us = 0;
    bool held = true;
    for (const Stage& stage : fennel::Depths()[depth].stages) {
      held = held && fleet.scorers[hardware].contains(stage.scorer);
      us += stage.items * fennel::kItemCostUs[stage.scorer] *
            fennel::HistoryFactor(static_cast<fennel::ScorerId>(stage.scorer), request.history) /
            fleet.scenario.classes[hardware].speed[stage.scorer];
    }
    if (held && FromMillis(us / 1000) < fleet.scenario.deadline / 3) easy.push_back(depth);
  }
  return easy;
}

// Those that are under half busy, while the region has budget for more.
std::vector<int> IdleClasses(const Scenario& scenario, const wire::FleetStatus::Region& region) {
  std::vector<int> idle;
  for (const auto& hardware : region.classes()) {
    if (hardware.spend() < 0.5 * scenario.host_budget * hardware.hosts() &&
        region.spend() < 0.7 * region.budget())
      idle.push_back(scenario.FindClass(hardware.name()).value());
  }
  return idle;
}

// What the `idle` classes could easily have added, as a share of the answers' worth.
double MissedShare(const PlacedFleet& fleet, std::span<const int> idle, std::span<const RecordRow> records) {
  double missed = 0;
  double worth = 0;
  for (const RecordRow& row : records) {
    if (row.request.due < kSettled || row.outcome != RecordRow::Outcome::kAnswered) continue;
    const fennel::Qualities qualities = fennel::ExpectedQuality(row.request.breadth, row.request.ambiguity);
    const std::string depth_name =
        absl::StrCat(row.candidates, "_", std::string(kModelNames[row.model]), row.rerank ? "_rerank" : "");
    const float got = qualities[fennel::FindDepth(depth_name).value()];
    float best = got;
    for (const int hardware : idle) {
      for (const int depth : EasyDepths(fleet, hardware, row.request))
        best = std::max(best, qualities[depth]);
    }
    missed += row.request.value * (best - got);
    worth += row.request.value * got;
  }
  return missed / worth;
}

TEST(Placement, NoClassIdlesWhileItCouldRunWorkThatIsWorthBuying) {
  int with_idle_classes = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const PlacedFleet fleet = RandomFleet(seed);
    Trial trial(fleet.scenario, fleet.Options());
    trial.run().RunUntil(kEnd - 1s);
    const std::vector<int> idle = IdleClasses(fleet.scenario, trial.Status().regions(kEast));
    trial.run().Finish();
    with_idle_classes += idle.empty() ? 0 : 1;
    EXPECT_LT(MissedShare(fleet, idle, trial.records()), 0.005) << "seed " << seed;
    EXPECT_EQ(trial.Unanswered(kSettled), 0) << "seed " << seed;
  }
  EXPECT_GT(with_idle_classes, 50);
}

TEST(Placement, ACardThatIsSlowAtTheFirstStageServesAllThatItHasRoomFor) {
  const PlacedFleet fleet = ACardBesideProcessors(40);
  Trial trial(fleet.scenario, fleet.Options());
  trial.run().Finish();
  EXPECT_LT(MissedShare(fleet, std::array{1}, trial.records()), 0.005);
}

TEST(Placement, StatusBlamesAFullClassAndNotDemand) {
  const PlacedFleet fleet = ACardBesideProcessors(150);
  Trial trial(fleet.scenario, fleet.Options());
  trial.run().RunUntil(kSettled);
  EXPECT_EQ(trial.Status().regions(kEast).limit(), wire::FleetStatus::FULL_CLASS);
}

// Only the first of four like hosts has the deeper model, and the others hand off to it.
TEST(Placement, StatusKeepsNamingAModelThatTooFewHostsHave) {
  PlacedFleet fleet{Script(45s, "handoffs = true\nregions.east = { hosts = { gen2 = 4 }, rate = 120 }"),
                    {},
                    {kBaseline, fennel::FindDepth("200_medium").value()}};
  sim::Options options = fleet.Options();
  options.wrap_ranker = [](const Node& node, Ranker& whole) {
    return std::make_unique<PartialRanker>(
        whole, std::set<int>{fennel::kLight, node.number == 0 ? fennel::kMedium : fennel::kLight});
  };
  Trial trial(fleet.scenario, options);
  for (Duration at = kSettled; at < 42s; at += 1700ms) {
    trial.run().RunUntil(at);
    const wire::FleetStatus status = trial.Status();
    EXPECT_EQ(status.regions(kEast).limit(), wire::FleetStatus::SCARCE_MODEL) << Seconds(at);
    EXPECT_GT(status.regions(kEast).classes(0).plan_price(),
              status.regions(kEast).classes(0).cell_price() / 10)
        << Seconds(at);
    ASSERT_EQ(status.wanted_models_size(), 1) << Seconds(at);
    EXPECT_THAT(status.wanted_models(0).scorers(), testing::ElementsAre("medium"));
  }
}

TEST(Placement, StatusBlamesDemandWhileAModelsFewHostsSuffice) {
  const PlacedFleet fleet = ACardBesideProcessors(15);
  Trial trial(fleet.scenario, fleet.Options());
  trial.run().RunUntil(kSettled + 3s);
  EXPECT_EQ(trial.Status().regions(kEast).limit(), wire::FleetStatus::DEMAND);
}

// Which hosts rest goes by their numbers, so this gives the scorer to each in turn.
double LeastLiftWithOneHolder() {
  PlacedFleet fleet{Script(6s, "regions.east = { hosts = { gen2 = 8 }, budget = 0.1, rate = 30 }"),
                    {{fennel::kLight}},
                    {kBaseline, fennel::FindDepth("200_medium").value()}};
  double least_lift = 1;
  for (int number = 0; number < 8; ++number) {
    sim::Options options = fleet.Options();
    options.wrap_ranker = [&](const Node& node, Ranker& whole) {
      return std::cmp_equal(node.number, number) ? nullptr
                                                 : std::make_unique<PartialRanker>(whole, fleet.scorers[0]);
    };
    Trial trial(fleet.scenario, options);
    trial.run().Finish();
    least_lift = std::min(least_lift, trial.Lift(4s, 6s));
  }
  return least_lift;
}

TEST(Placement, ACrewKeepsTheOnlyHostOfItsClassThatHasAScorer) { EXPECT_GT(LeastLiftWithOneHolder(), 0.01); }

}  // namespace
}  // namespace tariff::lab
