// Processes that pay for their work, on cores that they share.
#include <gmock/gmock.h>

#include "lab/sim/engine.h"
#include "lab/sim/idle_role.h"

namespace tariff::lab::sim {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::Ge;
using ::testing::Le;

class Counter final : public IdleRole {
 public:
  void OnMessage(Time /*now*/, LinkId /*link*/, wire::Message&& /*message*/) override { ++heard; }
  Duration BatchPeriod() const override { return batch; }

  int heard = 0;
  Duration batch{};
};

// A sender whose work is free, and two receivers that share a machine.
class CpuTest : public ::testing::Test {
 protected:
  void Build(double cores, double us_a_message, double second_weight = 1) {
    cpu_.emplace(cores);
    engine_.Start(engine_.Add(
        {.cpu = &senders_cpu_, .costs = {}, .boot = [](Machine&) { return std::make_shared<IdleRole>(); }}));
    ByChore costs{};
    costs[kMessage] = us_a_message;
    for (int side = 0; side < 2; ++side) {
      const std::string address = std::to_string(side);
      engine_.Start(engine_.Add({.address = address,
                                 .cpu = &*cpu_,
                                 .weight = side == 0 ? 1 : second_weight,
                                 .costs = costs,
                                 .boot = [this, side](Machine&) { return receivers_[side]; }}));
      links_[side] = engine_.machine(0).network().Dial(address);
    }
    engine_.RunUntil(1s);
  }
  // In one turn of the sender's.
  void Send(int side, int count) {
    engine_.Call(0, [this, side, count](Time) {
      for (int sent = 0; sent < count; ++sent) engine_.machine(0).network().Send(links_[side], {});
    });
  }
  // Each has far more than it can do, in writes of their own.
  void Swamp() {
    for (int write = 0; write < 3000; ++write) {
      for (int side = 0; side < 2; ++side) Send(side, 1);
      engine_.RunUntil(engine_.now() + 5us);
    }
  }
  int Heard(int side) const { return receivers_[side]->heard; }
  double Done(MachineId machine, Chore chore) const { return engine_.machine(machine).chores()[chore]; }

  std::array<std::shared_ptr<Counter>, 2> receivers_ = {std::make_shared<Counter>(),
                                                        std::make_shared<Counter>()};
  std::array<LinkId, 2> links_{};
  Cpu senders_cpu_{1};
  std::optional<Cpu> cpu_;
  Engine engine_{1, {.stalls_per_second = 0}};
};

TEST_F(CpuTest, TheMessagesOfOneTurnShareAWriteAReadAndAWakeUp) {
  Build(1, 10);
  const ByChore sender = engine_.machine(0).chores();
  const ByChore receiver = engine_.machine(1).chores();
  EXPECT_EQ(receiver[kHandshake], 1);
  Send(0, 50);
  engine_.RunUntil(2s);
  EXPECT_EQ(Heard(0), 50);
  EXPECT_EQ(Done(0, kWrite) - sender[kWrite], 1);
  EXPECT_EQ(Done(1, kRead) - receiver[kRead], 1);
  EXPECT_EQ(Done(1, kWakeUp) - receiver[kWakeUp], 1);
}

TEST_F(CpuTest, BusyProcessesShareACoreByTheirWeights) {
  Build(1, 100, /*second_weight=*/3);
  Swamp();
  engine_.RunUntil(1200ms);
  EXPECT_NEAR(Heard(0), 500, 40);
  EXPECT_NEAR(Heard(0) + Heard(1), 2000, 10);
}

TEST_F(CpuTest, AWaitCountsAsOneForACoreUnlessTheProcessStoodStill) {
  Build(1, 100);
  Duration core_wait{};
  const auto ask = [&] {
    engine_.Call(1, [&](Time now) { core_wait = engine_.machine(1).network().CoreWait(now, 50ms); });
  };
  ask();
  engine_.RunUntil(1010ms);
  engine_.Pause(1);
  ask();
  engine_.RunUntil(1060ms);
  engine_.Resume(1);
  engine_.RunUntil(1100ms);
  EXPECT_LT(core_wait, 1ms);
  // It runs for half of this time, and waits for the rest.
  Swamp();
  ask();
  engine_.RunUntil(2s);
  EXPECT_GT(core_wait, 49ms);
}

TEST_F(CpuTest, ASqueezeTakesCoresAwayUntilItEnds) {
  Build(4, 100);
  Swamp();
  const auto heard_in_100ms = [this] {
    const int before = Heard(0) + Heard(1);
    engine_.RunUntil(engine_.now() + 100ms);
    return Heard(0) + Heard(1) - before;
  };
  EXPECT_NEAR(heard_in_100ms(), 2000, 10);
  cpu_->Limit(0.25);
  EXPECT_NEAR(heard_in_100ms(), 250, 10);
  cpu_->Limit(std::nullopt);
  EXPECT_NEAR(heard_in_100ms(), 2000, 10);
}

TEST_F(CpuTest, ALightProcessWaitsAtMostASliceBehindABusyOne) {
  Build(1, 100);
  for (int write = 0; write < 3000; ++write) {
    Send(0, 1);
    engine_.RunUntil(engine_.now() + 5us);
  }
  Send(1, 1);
  engine_.RunUntil(engine_.now() + 3500us);
  EXPECT_EQ(Heard(1), 1);
  EXPECT_LT(Heard(0), 300);
}

TEST_F(CpuTest, ABusyRouterWakesOnceInItsBatchPeriod) {
  Build(2, 1);
  receivers_[0]->batch = 4ms;
  for (int step = 0; step < 5000; ++step) {
    for (int side = 0; side < 2; ++side) Send(side, 1);
    engine_.RunUntil(engine_.now() + 200us);
  }
  EXPECT_THAT(Done(1, kWakeUp), AllOf(Ge(250), Le(500)));
  EXPECT_GT(Done(2, kWakeUp), 4900);
}

TEST_F(CpuTest, AStalledProcessReadsNothingAndThenEverything) {
  Build(2, 1);
  const Stalls stalls({50ms, 50ms, 0.5}, 1, 1s, 10s);
  engine_.machine(1).Add(stalls);
  engine_.RunUntil(stalls.from());
  for (int side = 0; side < 2; ++side) Send(side, 3);
  engine_.RunUntil(stalls.until());
  EXPECT_EQ(Heard(0), 0);
  EXPECT_EQ(Heard(1), 3);
  engine_.RunUntil(stalls.until() + 1ms);
  EXPECT_EQ(Heard(0), 3);
}

}  // namespace
}  // namespace tariff::lab::sim
