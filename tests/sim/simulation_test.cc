#include "lab/sim/simulation.h"

#include <gmock/gmock.h>

#include "lab/random_faults.h"
#include "lab/sim/processor_time.h"
#include "sim/small_fleet.h"

namespace tariff::lab::sim {
namespace {

using namespace std::chrono_literals;

// Of every row that a client or a lane made, in order.
class Digest final : public RunSink {
 public:
  void Add(const RecordRow& row) override {
    Mix({row.request.id, static_cast<uint64_t>(row.received.count()), row.version, row.items[0]});
  }
  void Add(const GrantRow& row) override { Mix({row.request_id, static_cast<uint64_t>(row.start.count())}); }
  void Add(const ChangeRow& row) override { Mix({row.version}); }
  void Add(const VictimRow& /*row*/) override {}

  uint64_t value = 0;

 private:
  void Mix(std::initializer_list<uint64_t> numbers) {
    for (const uint64_t number : numbers) value = Random::Mix(value + number);
  }
};

uint64_t DigestOf(uint64_t seed, int threads, Machines machines = Machines::kFree) {
  Scenario scenario = SmallFleet(12s);
  scenario.seed = seed;
  AddRandomFaults(scenario, 1);
  if (machines != Machines::kFree) AddRandomPressure(scenario, 1);
  Options options;
  options.machines = machines;
  options.threads = threads;
  options.noise.between_racks = 2ms;
  Digest digest;
  Simulation(scenario, options, {&digest}).Finish();
  return digest.value;
}

TEST(Simulation, ASeedRepeatsWithAnyNumberOfThreads) {
  const uint64_t first = DigestOf(1, 1);
  EXPECT_EQ(DigestOf(1, 1), first);
  EXPECT_EQ(DigestOf(1, 3), first);
  EXPECT_NE(DigestOf(2, 1), first);
}

TEST(Simulation, AlsoOnMachinesThatStallAndRunShort) {
  EXPECT_EQ(DigestOf(1, 1, Machines::kSeparate), DigestOf(1, 2, Machines::kSeparate));
}

// The figures of real processes are in journal/simulator.md.
TEST(Simulation, ARequestCostsAboutWhatItDoesOnRealProcesses) {
  Options options;
  options.machines = Machines::kOne;
  Simulation run(SmallFleet(4s), options);
  const ProcessorTime time(run.fleet());
  run.RunUntil(4s);
  const Duration each = time.OfRequestPath() / run.series().Sum(0s, 4s).offered;
  EXPECT_THAT(each, ::testing::AllOf(::testing::Gt(300us), ::testing::Lt(1200us)));
}

TEST(Simulation, TheSeriesAccountsForEveryRequestAndTheBudget) {
  Simulation run(SmallFleet(8s), {});
  run.Finish();
  const Series::Point sum = run.series().Sum(4s, 8s);
  EXPECT_NEAR(sum.offered, 4 * 1000, 300);
  EXPECT_EQ(sum.inflow, sum.offered);
  EXPECT_NEAR(Seconds(sum.spend), 4 * 20 * 0.9, 4);
  EXPECT_GT(sum.worth, 1.3 * sum.baseline_worth);
}

TEST(Simulation, AnOperatorsChangeGoesThroughACoordinatorToTheStore) {
  Simulation run(SmallFleet(8s), {});
  run.fleet().engine().Kill(run.fleet().layout().Find(Node::Kind::kCoordinator).at(1));
  wire::AdminRequest request;
  request.mutable_change()->mutable_budget()->set_share(0.5);
  uint64_t version = 0;
  run.Ask(request,
          [&](Time, const wire::AdminResponse& response) { version = response.changed().version(); });
  run.RunUntil(2s);
  EXPECT_EQ(run.fleet().store().newest()->state().change().version(), version);
  EXPECT_EQ(run.fleet().store().newest()->policy().fleet_budget(), 0.5);
  EXPECT_LE(run.fleet().Scrape(Node::Kind::kHost).Sum("tariff_host_allowance"), 20 * 0.501);
}

}  // namespace
}  // namespace tariff::lab::sim
