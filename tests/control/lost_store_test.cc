// A store that comes back empty or old, beside a running fleet.
#include "control/small_fleet.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {
namespace {

using testing::HasSubstr;

class LostStore : public SmallFleet {};

TEST_F(LostStore, IsNotRefilledByACoordinatorThatMissedAChange) {
  const NodeId lagging = coordinators_.back();
  Cut([&](NodeId a, NodeId) { return a == lagging; });
  RunFor(3s);
  const uint64_t cut = SetBudget(0.5);
  Cut([&](NodeId a, NodeId b) {
    return Is(a, Kind::kCoordinator) && a != lagging && (b == lagging || Is(b, Kind::kStore));
  });
  RunFor(100ms);
  store().Rewind(0);
  RunFor(20s);
  EXPECT_EQ(store().newest(), nullptr);
  EXPECT_THAT(FormatStatus(StatusAt(lagging)), HasSubstr("THE STORE HAS LOST VERSIONS"));
  Heal();
  RunFor(3s);
  ASSERT_NE(store().newest(), nullptr);
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
  EXPECT_GT(Number(store().newest()->version()), cut);
}

TEST_F(LostStore, IsRefilledByAMajorityWhileOneCoordinatorIsDead) {
  SetBudget(0.5);
  engine().Kill(coordinators_.front());
  store().Rewind(1);
  RunFor(4s);
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
  EXPECT_NE(SetBudget(0.6), 0);
}

TEST_F(LostStore, NamesAndKeepsRefusingRoutersWhoseVersionsNumberIsUsedAgain) {
  const size_t old_disk = store().versions().size();
  for (int step = 0; step < 12; ++step) SetBudget(0.99 - step * 0.001);
  for (const NodeId node : coordinators_) engine().Kill(node);
  RunFor(1s);
  const double held = Metric(Kind::kMatcher, "tariff_version") / 4;
  store().Rewind(old_disk);
  Restart(coordinators_);
  RunFor(4s);
  for (uint64_t version = 0; static_cast<double>(version) < held + 2;) {
    version = SetBudget(0.95);
    ASSERT_NE(version, 0);
    RunFor(1500ms);
    ASSERT_THAT(DescribeLacking(StatusAt(coordinators_[0]), Version{version}),
                testing::ContainsRegex("matcher/0 is at version [0-9]+ that the store has lost"));
  }
  EXPECT_EQ(Metric(Kind::kMatcher, "tariff_version") / 4, held);

  wire::State restored = store().newest()->state();
  restored.set_version(uint64_t{1} << 50);
  store().Restore(Snapshot::Make(restored).value());
  const uint64_t version = SetBudget(0.96);
  RunFor(3s);
  EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), Version{version}), "");
  EXPECT_EQ(StatusAt(coordinators_[0]).laggard_count(), 0);
}

class LostModels : public SmallFleet {
 protected:
  LostModels() : SmallFleet("value_model = 'none'\noutcomes = { share = 1, delay_s = 1, noise = 0.2 }") {
    RunFor(15s);
    model_ = InForce();
    EXPECT_GT(model_, 0);
    EXPECT_TRUE(Freeze(model_).has_changed());
    RunFor(3s);
  }

  uint64_t InForce() {
    return static_cast<uint64_t>(Metric(Kind::kGateway, "tariff_gateway_model")) / All(Kind::kGateway).size();
  }
  wire::AdminResponse Freeze(uint64_t model) {
    wire::AdminRequest request;
    request.mutable_change()->mutable_freeze()->set_model(model);
    return Ask(request);
  }
  uint64_t NewestStored() {
    wire::AdminRequest request;
    request.mutable_models();
    const wire::StoredModels stored = Ask(request).models();
    wire::Model model;
    return !stored.models().empty() && model.ParseFromString(stored.models(0)) ? model.origin() : 0;
  }

  uint64_t model_ = 0;
};

TEST_F(LostModels, TheModelInForceIsStoredAgain) {
  for (int round = 0; round < 4; ++round) {
    store().Rewind(0);
    EXPECT_EQ(NewestStored(), model_);
    RunFor(1s + round * 130ms);
  }
}

TEST_F(LostModels, ARestartedPlannerGetsTheModelFromAColleague) {
  wire::State backup = store().newest()->state();
  backup.set_version(uint64_t{1} << 50);
  const NodeId planner =
      *std::ranges::find_if(coordinators_, [&](NodeId it) { return run_.fleet().Leads(it); });
  store().Rewind(0);
  store().Restore(Snapshot::Make(backup).value());
  Restart({planner});
  RunFor(8s);
  EXPECT_EQ(InForce(), model_);
  EXPECT_EQ(NewestStored(), model_);
}

TEST_F(LostModels, AFreezeAtAModelThatTheStoreLacksIsRejected) {
  EXPECT_THAT(Freeze(model_ + 50).error(), HasSubstr("the store holds no model"));
  EXPECT_EQ(store().newest()->policy().learning().frozen_model(), model_);
}

TEST_F(LostModels, StatusSaysThatTheFrozenModelIsGone) {
  wire::State backup = store().newest()->state();
  backup.set_version(uint64_t{1} << 50);
  backup.mutable_policy()->mutable_learning()->set_frozen_model(77);
  store().Restore(Snapshot::Make(backup).value());
  RunFor(4s);
  for (const NodeId node : coordinators_)
    EXPECT_THAT(FormatStatus(StatusAt(node)), HasSubstr("model 77, which"));
}

}  // namespace
}  // namespace tariff
