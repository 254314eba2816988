// An adversary pauses nodes and cuts them off while allowance is lent, and restarts others on the side that
// knows nothing of it.

#include "failures/trial.h"
#include "tariff/economy/random.h"

namespace tariff::lab {
namespace {

// Two cells under one cap. Nodes are on the mainland, with the store, or on an island. Users reach both.
class Adversary {
 public:
  struct Harm {
    double spend_peak = 0;
    double reversions = 0;

    bool any() const { return spend_peak > 1.05 || reversions > 0; }
  };

  Adversary(uint64_t seed, Duration duration) : random_(Random::Mix(seed)), trial_(Fleet(seed, duration)) {
    island_.resize(trial_.run().fleet().layout().size());
    trial_.engine().paths().SetLoss([this](sim::MachineId from, sim::MachineId to) {
      const bool crosses = std::max(from, to) < std::ssize(island_) && island_[from] != island_[to];
      return crosses && open_from_island_ != island_[from] ? 1.0 : 0.0;
    });
  }

  const Cell& cell() { return trial_.run().fleet().layout().cells[0]; }
  NodeId gateway() { return trial_.Find(Kind::kGateway); }
  NodeId coordinator(int index) { return trial_.Find(Kind::kCoordinator, index); }
  void Move(NodeId node, bool to_island) { island_[node] = to_island; }
  void Restart(NodeId node, bool on_island, Duration down) {
    trial_.engine().Kill(node);
    Wait(down);
    Move(node, on_island);
    trial_.engine().Start(node);
  }
  void SetBudget(double share) {
    wire::AdminRequest request;
    request.mutable_change()->mutable_budget()->set_share(share);
    trial_.run().Ask(request, [](Time, const wire::AdminResponse&) {});
  }
  void Wait(Duration length) {
    for (const Duration end = trial_.run().now() + length; trial_.run().now() < end;)
      trial_.run().RunUntil(trial_.run().now() + 10ms);
  }

  void PlayEpisode() {
    constexpr int kSteps = 5;
    std::vector<NodeId> others = {coordinator(0), coordinator(1)};
    open_from_island_ = Chance(0.3) ? std::optional(Chance(0.5)) : std::nullopt;
    Move(others[Below(2)], Chance(0.5));
    if (Chance(0.5)) Wait(Between(1, 2.5));
    const double share = 0.25 * (1 + Below(4));
    for (const NodeId host : cell().hosts) Move(host, Chance(share));
    Move(cell().matchers[Below(2)], Chance(0.3));
    Move(gateway(), true);
    if (Chance(0.5)) SetBudget(Chance(0.5) ? 0.3 : 1);
    others.insert(others.end(), cell().hosts.begin(), cell().hosts.end());
    const NodeId sleeper = Chance(0.4) ? cell().matchers[Below(2)] : others[Below(std::ssize(others))];
    const int wakes_at_step = Below(kSteps);
    if (Chance(0.5)) trial_.engine().Pause(sleeper);
    Wait(Between(0.2, 4.5));
    for (int step = 0; step < kSteps; ++step) {
      if (step == wakes_at_step) trial_.engine().Resume(sleeper);
      const NodeId node = Chance(0.45) ? cell().matchers[Below(2)] : others[Below(std::ssize(others))];
      if (Chance(0.85)) {
        Restart(node, Chance(0.8), Between(0.01, 0.2));
      } else {
        Move(node, !island_[node]);
      }
      Wait(Between(0.02, 0.8));
    }
    Wait(1500ms);
    island_.assign(island_.size(), false);
    Wait(3s);
  }

  // The trial also holds the subleases to their cap at every instant.
  Harm Finish() {
    trial_.Finish();
    return {trial_.Figure("region_spend_peak"), trial_.Figure("host_version_reversions")};
  }

 private:
  static Scenario Fleet(uint64_t seed, Duration duration) {
    Scenario scenario =
        Script(duration, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 400, budget = 0.4 }");
    scenario.seed = seed;
    return scenario;
  }

  int Below(int64_t limit) { return static_cast<int>(random_.Next() % limit); }
  bool Chance(double share) { return random_.Uniform() < share; }
  Duration Between(double least_s, double most_s) {
    return FromSeconds(std::lerp(least_s, most_s, random_.Uniform()));
  }

  Random random_;
  std::vector<bool> island_;
  // Which way the cut lets packets pass, if either.
  std::optional<bool> open_from_island_;
  Trial trial_;
};

Adversary::Harm Play(uint64_t seed) {
  constexpr int kEpisodes = 4;
  Adversary adversary(seed, 2s + kEpisodes * 17s);
  adversary.Wait(2s);
  for (int episode = 0; episode < kEpisodes; ++episode) adversary.PlayEpisode();
  return adversary.Finish();
}

constexpr int kSeeds = 24;

class Amnesia : public ::testing::TestWithParam<int> {};

TEST_P(Amnesia, SpendsNothingThatWasLentAndLowersNoVersion) {
  const Adversary::Harm harm = Play(GetParam());
  EXPECT_LE(harm.spend_peak, 1.05);
  EXPECT_EQ(harm.reversions, 0);
}

INSTANTIATE_TEST_SUITE_P(, Amnesia, ::testing::Range(1, kSeeds + 1));

// The owner confirms a cut and restarts. The standby, which has not heard of the cut, vouches for the new
// owner, and then leaves it to confirm the cut too.
Adversary::Harm ConfirmInTurn() {
  Adversary adversary(1, 16s);
  const auto [owner, standby] = std::pair(adversary.cell().matchers[0], adversary.cell().matchers[1]);
  adversary.Wait(2s);
  for (const NodeId host : adversary.cell().hosts) adversary.Move(host, true);
  adversary.Move(standby, true);
  adversary.Move(adversary.gateway(), true);
  adversary.SetBudget(0.3);
  adversary.Wait(5s);
  adversary.Restart(owner, true, 100ms);
  adversary.Wait(1s);
  adversary.Move(standby, false);
  adversary.Wait(7s);
  return adversary.Finish();
}

TEST(ConfirmingInTurn, ReleasesNothing) { EXPECT_FALSE(ConfirmInTurn().any()); }

// Allowance is lent without a coordinator, which then meets the silent hosts and a restarted matcher.
TEST(ALostCoordinator, HoldsUpNoLendingAndVouchesForNothing) {
  Adversary adversary(1, 14s);
  adversary.Wait(2s);
  adversary.Move(adversary.coordinator(1), true);
  adversary.Wait(3s);
  for (const NodeId node : {adversary.cell().hosts[0], adversary.cell().hosts[1], adversary.gateway()})
    adversary.Move(node, true);
  adversary.Wait(4s);
  adversary.Restart(adversary.cell().matchers[0], true, 100ms);
  adversary.Wait(4s);
  EXPECT_FALSE(adversary.Finish().any());
}

// Both matchers agree to a cut that their hosts and one coordinator never hear of. Then one restarts among
// those.
Adversary::Harm RestartAmongHalf() {
  Adversary adversary(1, 16s);
  adversary.Wait(2s);
  for (const NodeId host : adversary.cell().hosts) adversary.Move(host, true);
  adversary.Move(adversary.coordinator(1), true);
  adversary.Move(adversary.gateway(), true);
  adversary.Wait(2s);
  adversary.SetBudget(0.3);
  adversary.Wait(5s);
  adversary.Restart(adversary.cell().matchers[0], true, 100ms);
  adversary.Wait(6s);
  return adversary.Finish();
}

TEST(PartialRead, SpendsNothingThatWasGivenAway) { EXPECT_FALSE(RestartAmongHalf().any()); }

}  // namespace
}  // namespace tariff::lab
