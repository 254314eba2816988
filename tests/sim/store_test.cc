#include "lab/sim/store.h"

#include <gmock/gmock.h>

#include "lab/layout.h"
#include "tariff/policy/succession.h"

namespace tariff::lab::sim {
namespace {

using namespace std::chrono_literals;

// Members 0 to 2 and a client.
class StoreTest : public ::testing::Test {
 protected:
  StoreTest() {
    for (int machine = 0; machine <= kClient; ++machine) engine_.Start(engine_.Add({}));
    cluster_.emplace(engine_, std::vector<MachineId>{0, 1, 2});
    store_ = cluster_->Connect(engine_.machine(kClient));
  }

  static SnapshotPtr State(uint64_t version) {
    const Scenario scenario = ReadScenario(TARIFF_SOURCE_DIR "/scenarios/steady.toml").value();
    wire::State state = FirstState(FirstPolicy(scenario, Layout(scenario)));
    state.set_version(version);
    return Snapshot::Make(state).value();
  }

  absl::StatusCode Write(uint64_t version) {
    std::vector<absl::StatusCode> codes;
    engine_.Call(kClient, [&](Time) {
      store_->Swap({Version{version - 1}}, State(version),
                   [&](Time, const absl::Status& status) { codes.push_back(status.code()); });
    });
    Wait(3s);
    EXPECT_EQ(codes.size(), 1);
    return codes.at(0);
  }
  void Wait(Duration duration) { engine_.RunUntil(engine_.now() + duration); }

  static constexpr MachineId kClient = 3;
  Engine engine_{1};
  std::optional<StoreCluster> cluster_;
  std::unique_ptr<Store> store_;
};

TEST_F(StoreTest, OnlyOneWriteOfAVersionSucceeds) {
  EXPECT_EQ(Write(1), absl::StatusCode::kOk);
  EXPECT_EQ(Write(1), absl::StatusCode::kAborted);
}

TEST_F(StoreTest, AnotherMemberTakesOverAfterAnElection) {
  engine_.Kill(*cluster_->leader());
  EXPECT_EQ(Write(1), absl::StatusCode::kUnavailable);
  EXPECT_EQ(Write(1), absl::StatusCode::kOk);
}

TEST_F(StoreTest, AMemberWithoutItsDiskMakesNoMajority) {
  engine_.Kill(0);
  cluster_->LoseDisk(1);
  Wait(10s);
  EXPECT_EQ(Write(1), absl::StatusCode::kUnavailable);
  engine_.Start(0);
  Wait(5s);
  engine_.Kill(0);
  Wait(5s);
  EXPECT_EQ(Write(1), absl::StatusCode::kOk);
}

TEST_F(StoreTest, AWriteCanLandThoughItsCallerHearsAnError) {
  engine_.At(1ms, [this] {
    engine_.paths().SetLoss([](MachineId from, MachineId) { return from == kClient ? 1 : 0; });
  });
  EXPECT_EQ(Write(1), absl::StatusCode::kUnavailable);
  EXPECT_EQ(cluster_->versions().size(), 1);
}

TEST_F(StoreTest, AWatchCatchesUpAfterACut) {
  std::vector<uint64_t> seen;
  store_->Watch([&](Time, const SnapshotPtr& state) { seen.push_back(Number(state->version())); });
  ASSERT_EQ(Write(1), absl::StatusCode::kOk);
  engine_.At(engine_.now() + 1ms, [this] {
    engine_.paths().SetLoss([](MachineId from, MachineId) { return from == kClient ? 1 : 0; });
  });
  Write(2);
  EXPECT_THAT(seen, ::testing::ElementsAre(1));
  engine_.paths().SetLoss(nullptr);
  Wait(2s);
  EXPECT_THAT(seen, ::testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace tariff::lab::sim
