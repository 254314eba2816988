// First caps and changes of their unit, amid random faults.
#include <algorithm>
#include <cmath>
#include <map>

#include "failures/reshaping.h"
#include "lab/random_faults.h"
#include "tariff/admin/diff.h"
#include "tariff/policy/lane_weights.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kFleet = R"(
  classes.card = { lanes = 1, watts = 200, speed = { light = 2, medium = 3, large = 4, rerank = 4 } }
  classes.cpu = { lanes = 2, watts = 50, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
  regions.east = { hosts = { card = 2, cpu = 3 }, rate = 150, rtt_ms = { west = 20 } }
  regions.west = { hosts = { card = 2, cpu = 3 }, rate = 150 }
)";
constexpr double kCapLanes = 7;
constexpr double kCapWatts = 700;

// Half of the fleet in either unit, with a class that the policy may understate.
struct Cap {
  bool in_watts = false;
  bool by_region = false;
  uint32_t cpu_lanes = 2;

  static Cap Draw(Random& random) {
    return {random.Uniform() < 0.5, random.Uniform() < 0.3, random.Uniform() < 0.3 ? 1U : 2U};
  }
  void State(wire::Policy& policy) const {
    for (auto& hardware : *policy.mutable_classes()) {
      in_watts ? hardware.set_watts(hardware.name() == "card" ? 200 : 50) : hardware.clear_watts();
      if (hardware.name() == "cpu") hardware.set_lanes(cpu_lanes);
    }
    policy.clear_fleet_budget_kw();
    policy.clear_fleet_budget_lanes();
    if (!by_region)
      in_watts ? policy.set_fleet_budget_kw(kCapWatts / 1000) : policy.set_fleet_budget_lanes(kCapLanes);
    for (auto& region : *policy.mutable_regions()) {
      region.clear_budget_kw();
      region.clear_budget_lanes();
      if (by_region)
        in_watts ? region.set_budget_kw(kCapWatts / 2000) : region.set_budget_lanes(kCapLanes / 2);
    }
  }
  // The highest second, as a share of the cap.
  double Peak(const Trial& trial, Duration from, Duration to) const {
    double most = 0;
    for (; from + 1s <= to; from += 250ms) {
      const Series::Point sum = trial.Sum(from, from + 1s);
      most = std::max(most, in_watts ? sum.joules / kCapWatts : Seconds(sum.spend) / kCapLanes);
    }
    return most;
  }
};

// Asks again until the cap is stored, and returns at once then.
void Set(const Cap& cap, Reshaping& trial) {
  wire::AdminRequest request;
  wire::ChangeRequest::Apply& apply = *request.mutable_change()->mutable_apply();
  apply.set_exact(true);
  cap.State(*apply.mutable_policy() = trial.newest().policy());
  request.mutable_change()->set_id(trial.run().now().count());
  for (int step = 0; step < 6000 && !Diff(trial.newest().policy(), apply.policy()).empty(); ++step) {
    if (step % 200 == 0) trial.run().Ask(request, [](Time, const wire::AdminResponse&) {});
    trial.Until(trial.run().now() + 5ms);
  }
}

class RandomCaps : public testing::TestWithParam<int> {
 protected:
  Random random_{Random::Mix(GetParam())};
};

// Within moments of each change, nodes die. Some stay dead, but never a region's last matcher or over one of
// its hosts. So the silent hosts cannot be spending all of the cap.
TEST_P(RandomCaps, HoldAndServeWhateverDiesBesideThem) {
  Scenario scenario = Script(44s, kFleet);
  scenario.seed = GetParam();
  Reshaping trial(scenario);
  std::vector<NodeId> doomed;
  for (const int region : {kEast, kWest}) {
    if (random_.Uniform() < 0.6)
      doomed.push_back(trial.Find(Kind::kMatcher, static_cast<int>(random_.Next() % 2), region));
    if (random_.Uniform() < 0.3) doomed.push_back(trial.Find(Kind::kHost, 4, region));
  }
  std::optional<Cap> cap;
  Duration set_at{};
  for (const Duration around : {6s, 24s}) {
    std::multimap<Duration, std::function<void()>> steps;
    const auto near = [&] { return around + FromSeconds(std::pow(2 * random_.Uniform() - 1, 3)); };
    if (!cap) steps.emplace(near(), [&] { trial.Kill(doomed); });
    for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher, Kind::kHost}) {
      const double share = std::clamp(3 * random_.Uniform() - 1.2, 0.0, 1.0);
      std::vector<NodeId> nodes = trial.All(kind);
      std::erase_if(
          nodes, [&](NodeId id) { return random_.Uniform() >= share || std::ranges::count(doomed, id) > 0; });
      // Coordinators are back at once, or no change could be stored.
      const Duration at = near();
      steps.emplace(at, [&trial, nodes] { trial.Kill(nodes); });
      steps.emplace(at + FromSeconds(kind == Kind::kCoordinator ? 0 : 2 * random_.Uniform()),
                    [&trial, nodes] { trial.Start(nodes); });
    }
    steps.emplace(around, [&] {
      if (cap) {
        EXPECT_LE(cap->Peak(trial, set_at + 5s, around - 1s), 1.05);
      }
      Set(cap.emplace(Cap::Draw(random_)), trial);
      set_at = trial.run().now();
    });
    for (const auto& [at, step] : steps) {
      trial.Until(std::max(at, trial.run().now()));
      step();
    }
  }
  trial.run().Finish();
  EXPECT_LE(cap.value().Peak(trial, set_at + 5s, 44s), 1.05);
  EXPECT_LT(trial.Unanswered(20s, 23s), 9) << "of 900";
  EXPECT_LT(trial.Unanswered(41s), 9) << "of 900";
}

TEST_P(RandomCaps, HoldAndAreSpentOnceTheUsualFaultsHaveEnded) {
  Scenario scenario = Script(24s, kFleet);
  scenario.seed = GetParam();
  AddRandomFaults(scenario, scenario.seed);
  std::erase_if(scenario.events, [](const Event& event) { return event.IsChange(); });
  scenario.duration = 38s;
  Reshaping trial(scenario);
  Cap cap;
  for (int change = 0; change < 3; ++change) {
    trial.Until(std::max(trial.run().now(), FromSeconds(2 + 5 * (change + random_.Uniform()))));
    Set(cap = Cap::Draw(random_), trial);
  }
  const Duration calm = std::max<Duration>(trial.run().now(), 18s) + 5s;
  trial.run().Finish();
  EXPECT_EQ(StatesWatts(trial.newest().policy()), cap.in_watts);
  EXPECT_LE(cap.Peak(trial, calm, 38s), 1.05);
  EXPECT_GT(cap.Peak(trial, 35s, 38s), 0.8);
  EXPECT_EQ(trial.Unanswered(35s), 0);
}

INSTANTIATE_TEST_SUITE_P(, RandomCaps, testing::Range(0, 8));

}  // namespace
}  // namespace tariff::lab
