// An adversary pauses nodes and cuts them off while allowance is lent, and restarts others on the side that
// knows nothing of it.
#include <cmath>
#include <deque>

#include "failures/liar.h"
#include "failures/trial.h"
#include "tariff/economy/random.h"

namespace tariff::lab {
namespace {

// Weakens a rule from outside, by changing what one kind of node says.
struct Lie {
  std::string name;
  Kind of;
  Edit edit;
  // Each coordinator takes itself for a majority.
  bool alone = false;
  // The planner names no heirs, as in a region of many matchers. That breaks no rule.
  bool heirless = false;
};
void PrintTo(const Lie& lie, std::ostream* out) { *out << lie.name; }

void NameNoHeirs(wire::Message& message) {
  if (message.has_grant()) message.mutable_grant()->clear_heirs();
}

// The most lanes that a version lets the hosts of its only region have, with any cut that they may lack.
double Counted(const Snapshot& stored) {
  if (const wire::Census& row = stored.state().census(0); row.cut() != 0)
    return std::min(row.region_cap(), row.fleet_cap());
  return std::min(stored.RegionCap(0)->lanes, stored.FleetCap() ? stored.FleetCap()->lanes : HUGE_VAL);
}

// Two cells under one cap. Nodes are on the mainland, with the store, or on an island. Users reach both.
class Adversary {
 public:
  struct Harm {
    // Moments at which the hosts had subleases for more than the stored version counts for them.
    int on_lent = 0;
    double spend_peak = 0;
    double reversions = 0;
    // The subleases passed their cap at some instant.
    bool overleased = false;

    bool any() const { return on_lent > 0 || spend_peak > 1.05 || reversions > 0 || overleased; }
  };

  Adversary(uint64_t seed, Duration duration, const std::optional<Lie>& lie)
      : end_(duration), random_(Random::Mix(seed)), trial_(Fleet(seed, duration), Telling(lie, seed <= 24)) {
    island_.resize(trial_.run().fleet().layout().size());
    trial_.engine().paths().SetLoss([this](sim::MachineId from, sim::MachineId to) {
      const bool crosses = std::max(from, to) < std::ssize(island_) && island_[from] != island_[to];
      return crosses && open_from_island_ != island_[from] ? 1.0 : 0.0;
    });
  }

  const Cell& cell() { return trial_.run().fleet().layout().cells[cell_]; }
  // So few hosts all meet at one matcher, which need not be of the first cell.
  void AttackTheWorkingCell() { cell_ = trial_.WorkingCell(); }
  // Of that cell: the matcher that works, if either does, and the other.
  std::pair<NodeId, NodeId> matchers() {
    const int seat = cell().matchers[1] == trial_.WorkingMatcher() ? 1 : 0;
    return {cell().matchers[seat], cell().matchers[1 - seat]};
  }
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
    for (const Duration end = trial_.run().now() + length; trial_.run().now() < end;) {
      trial_.run().RunUntil(trial_.run().now() + 10ms);
      const SnapshotPtr stored = trial_.run().fleet().store().newest();
      on_lent_ += stored && trial_.run().fleet().leased_lanes() > Counted(*stored) * (1 + 1e-5) ? 1 : 0;
    }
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

  Harm Finish() {
    trial_.run().RunUntil(end_);
    if (!trial_.run().fleet().leased_peak().Fits()) return {.overleased = true};
    trial_.Finish();
    return {on_lent_, trial_.Figure("region_spend_peak"), trial_.Figure("host_version_reversions")};
  }

 private:
  static Scenario Fleet(uint64_t seed, Duration duration) {
    Scenario scenario =
        Script(duration, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 400, budget = 0.4 }");
    scenario.seed = seed;
    return scenario;
  }

  // A host that `reboots` forgets its session at each restart.
  sim::Options Telling(const std::optional<Lie>& lie, bool reboots) {
    const auto through = [this, lie](Kind kind, Network& network) -> Network& {
      if (lie && lie->heirless && kind == Kind::kCoordinator)
        return liars_.emplace_back(network, NameNoHeirs);
      return lie && lie->of == kind ? liars_.emplace_back(network, lie->edit) : network;
    };
    sim::Options options;
    options.parts.coordinator = [=](CoordinatorConfig config, Network& network, Store& store) {
      if (lie && lie->alone) {
        // Under one name, each takes itself for the only member.
        config.name = "only";
        config.peers.clear();
      }
      return MakeCoordinator(std::move(config), through(Kind::kCoordinator, network), store);
    };
    options.parts.matcher = [=](MatcherConfig config, Network& network) {
      return MakeMatcher(std::move(config), through(Kind::kMatcher, network));
    };
    options.parts.host = [=](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                             Ledger* ledger) {
      config.last_version = std::make_shared<LaxMemory>(config.last_version);
      if (reboots) config.memory = std::make_shared<budget::SessionMemory>();
      return MakeHost(std::move(config), through(Kind::kHost, network), ranker, lanes, ledger);
    };
    return options;
  }

  int Below(int64_t limit) { return static_cast<int>(random_.Next() % limit); }
  bool Chance(double share) { return random_.Uniform() < share; }
  Duration Between(double least_s, double most_s) {
    return FromSeconds(std::lerp(least_s, most_s, random_.Uniform()));
  }

  Duration end_;
  Random random_;
  std::deque<Liar> liars_;
  std::vector<bool> island_;
  // Which way the cut lets packets pass, if either.
  std::optional<bool> open_from_island_;
  int on_lent_ = 0;
  int cell_ = 0;
  Trial trial_;
};

Adversary::Harm Play(uint64_t seed, const std::optional<Lie>& lie = {}, bool working_cell = false) {
  constexpr int kEpisodes = 4;
  Adversary adversary(seed, 2s + kEpisodes * 17s, lie);
  if (working_cell) adversary.AttackTheWorkingCell();
  adversary.Wait(2s);
  for (int episode = 0; episode < kEpisodes; ++episode) adversary.PlayEpisode();
  return adversary.Finish();
}

constexpr int kSeeds = 24;

class Amnesia : public ::testing::TestWithParam<int> {};

TEST_P(Amnesia, SpendsNothingThatWasLentAndLowersNoVersion) {
  const Adversary::Harm harm = Play(GetParam(), {}, /*working_cell=*/GetParam() > kSeeds);
  EXPECT_FALSE(harm.overleased);
  EXPECT_EQ(harm.on_lent, 0);
  EXPECT_LE(harm.spend_peak, 1.05);
  EXPECT_EQ(harm.reversions, 0);
}

INSTANTIATE_TEST_SUITE_P(, Amnesia, ::testing::Range(1, kSeeds + 13));

class WeakenedRule : public ::testing::TestWithParam<Lie> {};

TEST_P(WeakenedRule, IsCaughtOnTheSameSeeds) {
  int seed = 1;
  while (seed <= kSeeds && !Play(seed, GetParam()).any()) ++seed;
  EXPECT_LE(seed, kSeeds);
}

// To a host that has restarted, it says that it has long run, and has just had that host's vow.
void MatcherVouches(wire::Message& message) {
  if (!message.has_beat()) return;
  wire::Beat& beat = *message.mutable_beat();
  beat.set_trusted(true);
  if (beat.up_us() == 0) return;
  beat.set_up_us(Duration(1h).count());
  beat.mutable_vow()->clear_matchers();
  beat.mutable_vow()->set_age_us(1);
  beat.mutable_vow()->set_version(1);
}

// It confirms a lower grant without regard to what its hosts and its predecessor may still hold.
void ConfirmAlone(wire::Message& message) {
  if (!message.has_holding()) return;
  message.mutable_holding()->clear_held();
  message.mutable_holding()->clear_young();
  message.mutable_holding()->clear_unaware();
}

// Its hosts then hand a successor a floor that the planner has long given to others.
void DepositForGood(wire::Message& message) {
  if (!message.beat().has_deposit()) return;
  wire::Deposit& deposit = *message.mutable_beat()->mutable_deposit();
  deposit.set_until_us(deposit.until_us() + Duration(1h).count());
}

INSTANTIATE_TEST_SUITE_P(, WeakenedRule,
                         ::testing::Values(Lie{"PollsNeedNoMajority", Kind::kCoordinator,
                                               [](wire::Message&) {}, true},
                                           Lie{"AMatcherConfirmsAlone", Kind::kMatcher, ConfirmAlone},
                                           Lie{"RestartedMatchersVouch", Kind::kMatcher, MatcherVouches}),
                         ::testing::PrintToStringParamName());

// The owner confirms a cut and restarts. The standby, which has not heard of the cut, vouches for the new
// owner, and then leaves it to confirm the cut too.
Adversary::Harm ConfirmInTurn(bool working_cell, const std::optional<Lie>& lie = {}) {
  Adversary adversary(1, 16s, lie);
  if (working_cell) adversary.AttackTheWorkingCell();
  const auto [owner, standby] = adversary.matchers();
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

TEST(ConfirmingInTurn, ReleasesNothing) {
  for (const bool working_cell : {false, true})
    EXPECT_FALSE(ConfirmInTurn(working_cell).any()) << working_cell;
  // Wills that the standby cannot revoke keep the island's hosts counted, which hides either lie.
  const auto harms_without_heirs = [](const Edit& edit) {
    return ConfirmInTurn(true, Lie{.name = "", .of = Kind::kMatcher, .edit = edit, .heirless = true}).any();
  };
  EXPECT_FALSE(harms_without_heirs([](wire::Message&) {}));
  EXPECT_TRUE(harms_without_heirs(ConfirmAlone));
  EXPECT_TRUE(harms_without_heirs(DepositForGood));
}

// Allowance is lent without a coordinator, which then meets the silent hosts and a restarted matcher.
TEST(ALostCoordinator, HoldsUpNoLendingAndVouchesForNothing) {
  Adversary adversary(1, 14s, {});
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
Adversary::Harm RestartAmongAMinority(bool working_cell, const std::optional<Lie>& lie = {}) {
  Adversary adversary(1, 16s, lie);
  if (working_cell) adversary.AttackTheWorkingCell();
  const NodeId owner = adversary.matchers().first;
  adversary.Wait(2s);
  for (const NodeId host : adversary.cell().hosts) adversary.Move(host, true);
  adversary.Move(adversary.coordinator(1), true);
  adversary.Move(adversary.gateway(), true);
  adversary.Wait(2s);
  adversary.SetBudget(0.3);
  adversary.Wait(5s);
  adversary.Restart(owner, true, 100ms);
  adversary.Wait(6s);
  return adversary.Finish();
}

TEST(AmongAMinority, SpendsNothingThatWasGivenAway) {
  for (const bool working_cell : {false, true})
    EXPECT_FALSE(RestartAmongAMinority(working_cell).any()) << working_cell;
  EXPECT_TRUE(RestartAmongAMinority(true, Lie{"", Kind::kMatcher, DepositForGood}).any());
}

}  // namespace
}  // namespace tariff::lab
