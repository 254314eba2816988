// The checker passes the real roles in the simulator, and catches them once a part is broken on purpose.
#include <gmock/gmock.h>

#include "check/honest_run.h"
#include "failures/liar.h"
#include "lab/check/audit.h"
#include "lab/sim/simulation.h"

namespace tariff::lab::check {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;

// Budgets are tight, and some hosts turn slow, so that the meters have work to do.
Verdict Simulate(const Parts& parts, double host_budget = 0.9) {
  Scenario scenario =
      SmallScenario("[[events]]\nat_s = 5\ndo = 'slow'\nfactor = 0.2\nclass = 'gen3'\nfor_s = 5");
  scenario.host_budget = host_budget;
  for (Region& region : scenario.regions) {
    region.rate = {{0, 150}};
    region.budget = host_budget;
  }
  scenario.events[0].value = 0.3;
  Audit audit(scenario);
  sim::Options options;
  options.parts = parts;
  sim::Simulation(scenario, options, {&audit}).Finish();
  return Judge(scenario, audit.Finish()).value();
}

TEST(RealRoles, BreakNothing) {
  const Verdict verdict = Simulate({});
  EXPECT_THAT(verdict.broken, IsEmpty()) << ToJson(verdict);
  EXPECT_GT(verdict.Figure("cuts_checked"), 100);
  EXPECT_GT(verdict.Figure("operations_checked"), 10);
}

// Lanes that claim to stop when told, and run every batch to its end.
class DeafLanes final : public Lanes {
 public:
  explicit DeafLanes(Lanes& lanes) : lanes_(lanes) {}
  int count() const override { return lanes_.count(); }
  bool interruptible() const override { return true; }
  void Run(Time now, int lane, Call call) override {
    call.limit = 10 * kWindow;
    lanes_.Run(now, lane, std::move(call));
  }
  void Interrupt(Time /*now*/, int /*lane*/) override {}

 private:
  Lanes& lanes_;
};

TEST(BrokenSystem, LanesThatIgnoreTheMeter) {
  std::deque<DeafLanes> deaf;
  Parts parts;
  parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes, Ledger* ledger) {
    return MakeHost(std::move(config), network, ranker, deaf.emplace_back(lanes), ledger);
  };
  // Nearer a whole lane, such lanes pass the limit only by chance.
  EXPECT_THAT(Simulate(parts, 0.35).broken, Contains("host_allowance_peak"));
  EXPECT_THAT(Simulate({}, 0.35).broken, IsEmpty());
}

class BrokenStore final : public Store {
 public:
  enum class Flaw { kStaleReads, kForgetsBudgets };

  BrokenStore(Store& store, Flaw flaw) : store_(store), flaw_(flaw) {}

  // With stale reads, it stays one change behind.
  void Read(Callback<absl::StatusOr<SnapshotPtr>> done) override {
    store_.Read([this, done = std::move(done)](Time now, absl::StatusOr<SnapshotPtr> read) {
      if (flaw_ == Flaw::kStaleReads && read.ok() && *read) {
        if (newest_ && newest_->state().change().version() != (*read)->state().change().version())
          stale_ = newest_;
        newest_ = *read;
        if (stale_) read = stale_;
      }
      done(now, std::move(read));
    });
  }
  void Swap(VersionId expected, SnapshotPtr next, Callback<absl::Status> done) override {
    if (flaw_ == Flaw::kForgetsBudgets && !next->policy().price_floors().empty()) {
      wire::State state = next->state();
      for (auto& region : *state.mutable_policy()->mutable_regions()) region.set_budget(0.9);
      next = Snapshot::Make(state).value();
    }
    store_.Swap(expected, std::move(next), std::move(done));
  }
  void History(Version at_most, int limit, Callback<absl::StatusOr<std::vector<SnapshotPtr>>> done) override {
    store_.History(at_most, limit, std::move(done));
  }
  void SaveModel(const std::string&, uint64_t, std::string, uint64_t, Callback<absl::Status>) override {}
  void ReadModels(const std::string&, Callback<absl::StatusOr<std::vector<std::string>>>) override {}
  void Watch(Callback<SnapshotPtr> on_version) override { store_.Watch(std::move(on_version)); }

 private:
  Store& store_;
  Flaw flaw_;
  SnapshotPtr newest_;
  SnapshotPtr stale_;
};

Verdict SimulateWith(BrokenStore::Flaw flaw) {
  std::deque<BrokenStore> stores;
  Parts parts;
  parts.coordinator = [&](CoordinatorConfig config, Network& network, Store& store) {
    return MakeCoordinator(std::move(config), network, stores.emplace_back(store, flaw));
  };
  return Simulate(parts);
}

TEST(RealRoles, PassOnNoStaleReadOfTheStore) {
  EXPECT_THAT(SimulateWith(BrokenStore::Flaw::kStaleReads).broken,
              testing::Not(Contains("operations_not_linearizable")));
}

// Their reads stay one change behind.
TEST(BrokenSystem, CoordinatorsWithStaleReads) {
  std::deque<Liar> liars;
  Parts parts;
  parts.coordinator = [&](CoordinatorConfig config, Network& network, Store& store) {
    const auto lag = [newest = wire::State(), stale = wire::State()](wire::Message& message) mutable {
      if (!message.admin_response().has_state()) return;
      wire::State& read = *message.mutable_admin_response()->mutable_state();
      if (newest.change().version() != read.change().version()) stale = newest;
      newest = read;
      if (stale.version() != 0) read = stale;
    };
    return MakeCoordinator(std::move(config), liars.emplace_back(network, lag), store);
  };
  EXPECT_THAT(Simulate(parts).broken, Contains("operations_not_linearizable"));
}

TEST(BrokenSystem, AStoreThatForgetsAnAcknowledgedBudget) {
  const Verdict verdict = SimulateWith(BrokenStore::Flaw::kForgetsBudgets);
  EXPECT_THAT(verdict.broken, Contains("operations_not_linearizable"));
  EXPECT_THAT(verdict.broken, Contains("region_spend_peak"));
}

}  // namespace
}  // namespace tariff::lab::check
