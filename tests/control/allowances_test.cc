#include "tariff/policy/allowances.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "control/paper_fleet.h"
#include "tariff/control/census.h"
#include "tariff/control/returns.h"
#include "tariff/policy/former_budgets.h"
#include "tariff/policy/loans.h"
#include "tariff/policy/places.h"

namespace tariff {
namespace {

constexpr double kRounding = 1e-6;

wire::Policy SmallPolicy(const std::string& top = "") {
  const std::string hosts = "rate = 1\nhosts = { gen1 = 6, gen2 = 5 }";
  lab::Scenario scenario = lab::ParseScenario(FourRegions({hosts, hosts, hosts, hosts}, top)).value();
  scenario.cell_hosts = 6;
  return lab::FirstPolicy(scenario, lab::Layout(scenario));
}

std::vector<wire::Plan::Cell> AllAt(const wire::State& state, double allowance) {
  std::vector<wire::Plan::Cell> cells(state.plan().cells().begin(), state.plan().cells().end());
  for (wire::Plan::Cell& cell : cells) {
    for (wire::Plan::Pool& pool : *cell.mutable_pools()) pool.set_allowance(allowance);
  }
  return cells;
}

// What one cell may be spending, by host: its highest planned share, and the most that it may have been lent.
struct Exposure {
  static constexpr size_t kNumbers = 64;
  using ByHost = std::array<double, 2 * kNumbers>;
  ByHost planned{};
  ByHost reach{};

  void Add(const Snapshot& version, int cell, bool lends) {
    const auto& pools = version.policy().cells(cell).pools();
    for (int pool = 0; pool < pools.size(); ++pool) {
      for (uint32_t number = pools[pool].first(); number < pools[pool].first() + pools[pool].count();
           ++number) {
        const size_t host = 2 * number + pool;
        const double share = version.Allowance({cell, pool}, number);
        planned.at(host) = std::max(planned.at(host), share);
        reach[host] = std::max(reach[host], lends ? version.policy().host_budget() : share);
      }
    }
  }
};

// The greatest flow from the cells' totals to their hosts, as the least cut.
double MostSpent(const std::map<std::string, Exposure>& cells) {
  double least = std::numeric_limits<double>::infinity();
  for (uint32_t by_hosts = 0; by_hosts < 1U << cells.size(); ++by_hosts) {
    double lanes = 0;
    Exposure::ByHost reach{};
    for (uint32_t bits = by_hosts; const auto& [name, cell] : cells) {
      if (std::exchange(bits, bits / 2) % 2 == 0) {
        lanes = std::accumulate(cell.planned.begin(), cell.planned.end(), lanes);
      } else {
        std::ranges::transform(reach, cell.reach, reach.begin(), std::ranges::max);
      }
    }
    least = std::min(least, std::accumulate(reach.begin(), reach.end(), lanes));
  }
  return least;
}

// Operators, a planner that wants anything at all, and cells that confirm when they please. It keeps every
// version, and so knows without the holds what each host may be spending.
class Chaos {
 public:
  // With `silent`, the planner also takes cuts for missed, and cells return what they had before a restore.
  explicit Chaos(uint64_t seed, bool silent = false) : random_(seed), silent_(silent) {
    Store(FirstState(SmallPolicy()));
  }

  void Step() {
    const double draw = random_.Uniform();
    if (draw < 0.2) return ChangePolicy();
    if (draw < 0.5) return Plan();
    if (draw < 0.51) return Restore();
    auto cell = std::next(fed_.begin(), Below(fed_.size()));
    uint64_t& fed = cell->second[Below(2)];
    fed = draw < 0.8 ? versions_.size() : fed + Below(versions_.size() - fed + 1);
  }

  // The most that the hosts may be spending is within the loosest budget that may still be in force.
  void Check() const {
    uint64_t oldest = versions_.size();
    std::array<std::map<std::string, Exposure>, 4> cells;  // by region and name
    for (const SnapshotPtr& version : versions_) {
      for (int index = 0; index < version->policy().cells_size(); ++index) {
        const wire::Policy::Cell& cell = version->policy().cells(index);
        if (Number(version->version()) < std::ranges::min(fed_.at(cell.name()))) continue;
        oldest = std::min(oldest, Number(version->version()));
        cells[version->RegionOf(index)][cell.name()].Add(*version, index,
                                                         lends_[Number(version->version()) - 1][index]);
      }
    }
    LaneTotals spend;
    for (const auto& region : cells) spend.fleet += spend.regions.emplace_back(MostSpent(region));
    LaneTotals loosest{std::vector<double>(4)};
    for (const SnapshotPtr& version : std::span(versions_).subspan(oldest - 1)) {
      const LaneTotals budgets = Budgets(version->policy());
      loosest.fleet = std::max(loosest.fleet, budgets.fleet);
      for (int region = 0; region < 4; ++region) {
        loosest.regions[region] = std::max(loosest.regions[region], budgets.regions[region]);
      }
    }
    ASSERT_LE(spend.fleet, loosest.fleet + kRounding);
    for (int region = 0; region < 4; ++region) {
      ASSERT_LE(spend.regions[region], loosest.regions[region] + kRounding);
    }
  }

  int raises() const { return raises_; }

 private:
  int Below(size_t bound) { return static_cast<int>(random_.Next() % bound); }
  const wire::State& newest() const { return versions_.back()->state(); }

  void Store(const wire::State& state) {
    versions_.push_back(Snapshot::Make(state).value());
    std::vector<bool>& lends = lends_.emplace_back();
    for (int cell = 0; cell < state.policy().cells_size(); ++cell)
      lends.push_back(MayLend(state.policy(), state.plan(), cell));
    for (const auto& cell : state.policy().cells()) fed_.try_emplace(cell.name(), std::array<uint64_t, 2>{});
    const LaneTotals granted = Granted(state.policy(), state.plan());
    const LaneTotals budgets = Budgets(state.policy());
    EXPECT_LE(granted.fleet, budgets.fleet + kRounding);
    for (int region = 0; region < 4; ++region) {
      EXPECT_LE(granted.regions[region], budgets.regions[region] + kRounding);
    }
  }

  void ChangePolicy() {
    wire::Policy policy = newest().policy();
    const double share = Below(4) == 0 ? 0.2 * random_.Uniform() : 0.2 + 0.8 * random_.Uniform();
    // A region has two cells, and the second one's hosts follow the first one's.
    const int cell = 2 * Below(4);
    wire::Policy::Pool& low = *policy.mutable_cells(cell)->mutable_pools(0);
    wire::Policy::Pool& high = *policy.mutable_cells(cell + 1)->mutable_pools(0);
    const uint32_t end = high.first() + high.count();
    switch (Below(6)) {
      case 0:
        policy.set_fleet_budget(share);
        break;
      case 1:
        policy.mutable_regions(Below(4))->set_budget(share);
        break;
      case 2:
        policy.set_host_budget(std::max(share, 0.6));
        break;
      case 3:
        high.set_count(1 + Below(6));
        break;
      case 4:
        low.set_count(1 + Below(end - 1));
        high.set_first(low.count());
        high.set_count(end - low.count());
        break;
      default:
        policy.mutable_cells(cell)->set_name("cell-" + std::to_string(cell) + "-" + std::to_string(Below(3)));
    }
    wire::State next = WithPolicy(newest(), policy);
    PassOnRaises(newest(), next);
    Store(next);
  }

  void TellOfRestore(const std::string& name, wire::CellReport& report) const {
    const auto had = before_restore_.find(name);
    if (had == before_restore_.end() || had->second == 0) return;
    const Snapshot& lost = *versions_[had->second - 1];
    const std::optional<int> cell = lost.FindCell(name);
    if (!cell) return;
    wire::CellReport::BeforeRestore& before = *report.mutable_before_restore();
    before.set_restored_version(newest().plan().restored_version());
    for (const allowances::Place& place : allowances::Places(lost.policy())) {
      if (place.cell == *cell) before.set_granted(before.granted() + place.GrantedLanes(lost.plan()));
    }
    if (report.settled_version() >= before.restored_version()) before.set_returned(before.granted());
    const LaneTotals ceilings = Ceilings(lost.policy(), lost.plan());
    before.set_region(ceilings.regions[lost.RegionOf(*cell)]);
    before.set_fleet(ceilings.fleet);
  }

  void Plan() {
    ReportBook reports;
    for (const auto& [cell, seats] : fed_) {
      wire::CellReport report;
      report.set_cell(cell);
      report.set_settled_version(std::ranges::min(seats));
      if (silent_) TellOfRestore(cell, report);
      reports.Add(Time{}, report);
    }
    wire::State next = newest();
    next.set_version(next.version() + 1);
    ReleaseHolds(next.policy(), reports, *next.mutable_plan());
    if (silent_) {
      CountReturns(Time{}, *versions_.back(), reports, /*guess=*/false, *next.mutable_plan());
      if (Below(2) == 0) MarkMissedCuts(newest().plan(), *next.mutable_plan());
    }
    std::vector<wire::Plan::Cell> wanted(next.plan().cells().begin(), next.plan().cells().end());
    for (int cell = 0; cell < std::ssize(wanted); ++cell) {
      for (int index = 0; index < wanted[cell].pools_size(); ++index) {
        if (Below(3) > 0) continue;
        wire::Plan::Pool& pool = *wanted[cell].mutable_pools(index) = {};
        const wire::Policy::Pool& hosts = next.policy().cells(cell).pools(index);
        pool.set_allowance(1.3 * random_.Uniform());
        if (Below(3) == 0) pool.add_excluded(hosts.first() + Below(hosts.count()));
      }
    }
    for (wire::Plan::Region& region : *next.mutable_plan()->mutable_regions()) {
      region.set_demand(Below(3000));
      region.clear_baseline_yields();
      for (int index = 0; index < next.policy().classes_size(); ++index)
        region.add_baseline_yields(100 * Below(5));
    }
    Grant(wanted, next);
    if (Granted(next.policy(), next.plan()).fleet > Granted(next.policy(), newest().plan()).fleet) ++raises_;
    Store(next);
  }

  // From a backup that is several plans old.
  void Restore() {
    size_t backup = versions_.size() - 1;
    while (backup > 0 &&
           versions_[backup - 1]->policy().SerializeAsString() == newest().policy().SerializeAsString()) {
      --backup;
    }
    for (const auto& [cell, seats] : fed_) before_restore_[cell] = seats[0];
    Store(RestoredState(versions_[backup]->state(), Version{versions_.size() + 1}));
  }

  Random random_;
  bool silent_;
  std::map<std::string, uint64_t> before_restore_;  // by cell
  std::vector<SnapshotPtr> versions_;
  std::vector<std::vector<bool>> lends_;                // by version and cell
  std::map<std::string, std::array<uint64_t, 2>> fed_;  // by cell and seat
  int raises_ = 0;
};

// Returns how many plans raised the fleet's allowance.
int PlayChaos(uint64_t seed, bool silent) {
  Chaos chaos(seed, silent);
  for (int step = 0; step < 200 && !testing::Test::HasFailure(); ++step) {
    SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
    chaos.Step();
    chaos.Check();
  }
  return chaos.raises();
}

TEST(Allowances, FitTheBudgetsUnderAnyMixOfVersions) {
  constexpr int kSeeds = 200;
  int raises = 0;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) raises += PlayChaos(seed, /*silent=*/false);
  EXPECT_GT(raises, 5 * kSeeds);
}

TEST(Allowances, FitTheBudgetsWhileCellsMissCutsAndRestores) {
  for (uint64_t seed = 0; seed < 200; ++seed) PlayChaos(seed, /*silent=*/true);
}

// Each of these once passed a budget.
TEST(Allowances, FitTheBudgetsInRareHistories) {
  for (const uint64_t seed : {471, 584, 680, 1633, 1923, 5600}) PlayChaos(seed, /*silent=*/false);
  for (const uint64_t seed : {351, 429, 488, 602, 2041, 2092, 2670, 3579, 4434, 4596, 5356, 5592})
    PlayChaos(seed, /*silent=*/true);
}

TEST(Allowances, AnOperatorsCutAppliesInTheSameVersion) {
  const wire::State first = FirstState(SmallPolicy());
  wire::Policy policy = first.policy();
  policy.mutable_regions(1)->set_budget(0.45);
  const wire::State cut = WithPolicy(first, policy);
  EXPECT_NEAR(Granted(policy, cut.plan()).regions[1], 0.45 * 11, kRounding);
  EXPECT_NEAR(Granted(policy, cut.plan()).regions[0], 0.9 * 11, kRounding);
  EXPECT_NEAR(Ceilings(policy, cut.plan()).regions[1], 0.9 * 11, kRounding);
}

TEST(Allowances, AddedHostsWaitForThePlannerAndOthersKeepTheirs) {
  const wire::State first = FirstState(SmallPolicy());
  wire::Policy policy = first.policy();
  wire::Policy::Pool& hosts = *policy.mutable_cells(1)->mutable_pools(0);
  hosts.set_count(hosts.count() + 2);
  wire::State state = WithPolicy(first, policy);
  EXPECT_EQ(state.plan().cells(1).pools(0).excluded_size(), 2);
  EXPECT_NEAR(Granted(policy, state.plan()).fleet, 0.9 * 44, kRounding);
  std::vector<wire::Plan::Cell> wanted = AllAt(state, 0.9);
  wanted[1].mutable_pools(0)->clear_excluded();
  Grant(wanted, state);
  EXPECT_NEAR(Granted(policy, state.plan()).fleet, 0.9 * 46, kRounding);
}

TEST(Allowances, HoldsStayBoundedWhileNothingIsConfirmed) {
  wire::State state = FirstState(SmallPolicy());
  for (int round = 1; round < 80; ++round) {
    state.set_version(state.version() + 1);
    Grant(AllAt(state, 0.9 - 0.01 * round), state);
  }
  EXPECT_LE(state.plan().holds_size(), 4 * 16);
  EXPECT_NEAR(Ceilings(state.policy(), state.plan()).fleet, 0.9 * 44, kRounding);
}

TEST(Allowances, AStreamOfCutsKeepsHoldsBounded) {
  wire::State state = FirstState(SmallPolicy());
  wire::Policy policy = state.policy();
  const auto budget_at = [](uint64_t version) { return 0.91 - 0.01 * static_cast<double>(version); };
  while (state.version() < 80) {
    policy.set_fleet_budget(budget_at(state.version() + 1));
    state = WithPolicy(state, policy);
    ASSERT_LE(state.plan().holds_size(), 4 * 16);
  }
  EXPECT_NEAR(Ceilings(policy, state.plan()).fleet, 0.9 * 44, kRounding);
}

TEST(Allowances, CutsThatNobodyConfirmsLeaveAHugeFleetOneHoldAPool) {
  constexpr int kCells = 3000;
  wire::Policy policy = SmallPolicy();
  const wire::Policy::Cell pattern = policy.cells(0);
  policy.clear_cells();
  for (int index = 0; index < kCells; ++index) {
    wire::Policy::Cell& cell = *policy.add_cells() = pattern;
    cell.set_name("cell-" + std::to_string(index));
    for (wire::Policy::Pool& pool : *cell.mutable_pools()) pool.set_first(index * pool.count());
  }
  wire::State state = FirstState(policy);
  const double first = Granted(policy, state.plan()).fleet;
  for (const double budget : {0.7, 0.5, 0.3}) {
    policy.set_fleet_budget(budget);
    state = WithPolicy(state, policy);
    EXPECT_EQ(state.plan().holds_size(), kCells * pattern.pools_size());
  }
  EXPECT_NEAR(Ceilings(policy, state.plan()).fleet, first, 1e-3);
}

// Fields 9 and 10 of a hold once let baselines keep it for a while after a cut.
TEST(Allowances, AStoredHoldWithFieldsOfAnEarlierReleaseCountsUntilItIsConfirmed) {
  wire::Policy policy = SmallPolicy();
  const wire::State first = FirstState(policy);
  policy.set_fleet_budget(0.3);
  wire::State cut = WithPolicy(first, policy);
  ReportBook reports;
  for (wire::Plan::Hold& hold : *cut.mutable_plan()->mutable_holds())
    ASSERT_TRUE(hold.MergeFromString("\x48\x01\x50\x02"));
  for (const wire::Policy::Cell& cell : policy.cells()) {
    wire::CellReport report;
    report.set_cell(cell.name());
    for (const wire::Policy::Pool& hosts : cell.pools()) {
      wire::CellReport::Pool& pool = *report.add_pools();
      pool.set_hardware(hosts.hardware());
      pool.set_acknowledged_version(cut.version());
    }
    reports.Add(Time{}, report);
  }
  const SnapshotPtr stored = Snapshot::Parse(cut.SerializeAsString()).value();
  EXPECT_NEAR(stored->SliceFor(0)->Allowance({0, 0}, 0), 0.3, kRounding);
  wire::Plan plan = stored->plan();
  EXPECT_NEAR(Ceilings(policy, plan).fleet, 0.9 * 44, kRounding);
  ReleaseHolds(policy, reports, plan);
  EXPECT_NEAR(Ceilings(policy, plan).fleet, 0.3 * 44, kRounding);
}

TEST(Allowances, AnOperatorsRaiseAppliesInTheSameVersionButNotInALostRegion) {
  wire::State first = FirstState(SmallPolicy("fleet_budget = 0.2"));
  first.mutable_plan()->mutable_regions(3)->set_lost(true);
  wire::Policy policy = first.policy();
  policy.set_fleet_budget(0.6);
  wire::State raised = WithPolicy(first, policy);
  PassOnRaises(first, raised);
  EXPECT_NEAR(Granted(policy, raised.plan()).regions[0], 0.6 * 11, kRounding);
  EXPECT_NEAR(Granted(policy, raised.plan()).regions[3], 0.2 * 11, kRounding);
}

TEST(Allowances, ARaiseThatLeavesNothingToDivideReachesEveryPool) {
  wire::Policy policy = SmallPolicy();
  policy.set_fleet_budget(0.2);
  wire::State first = FirstState(policy);
  first.mutable_plan()->mutable_regions(0)->set_stranded(1);
  first.mutable_plan()->mutable_cells(1)->mutable_pools(0)->set_allowance(0);
  policy.set_fleet_budget(1);
  wire::State raised = WithPolicy(first, policy);
  PassOnRaises(first, raised);
  EXPECT_NEAR(Granted(policy, raised.plan()).fleet, 0.9 * 44, kRounding);
}

TEST(Allowances, ARestoreStopsOnlyHostsWhoseBudgetIsDivided) {
  wire::Policy policy = SmallPolicy();
  policy.mutable_regions(2)->set_budget(0.5);
  wire::State state = RestoredState(FirstState(policy), Version{1000});
  Grant(AllAt(state, 0.9), state);
  EXPECT_EQ(Granted(policy, state.plan()).regions[2], 0);
  EXPECT_NEAR(Granted(policy, state.plan()).regions[0], 0.9 * 11, kRounding);
}

}  // namespace
}  // namespace tariff
