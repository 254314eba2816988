// While most coordinators' folders take no writes, no change comes into force, and nodes serve what was
// saved.
#include <algorithm>
#include <functional>
#include <iterator>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "control/small_fleet.h"
#include "failures/known.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {
namespace {

// The parameter says which of the five folders fill, a bit for each.
class FullFolders : public SmallFleet, public testing::WithParamInterface<int> {
 protected:
  explicit FullFolders(const lab::sim::Options& options = Options()) : SmallFleet("", options) {
    for (const NodeId node : coordinators_) run_.fleet().folder(node).lasts = true;
    SetBudget(0.9);
    RunFor(5s);
  }
  void SetFull(bool full) {
    for (size_t index = 0; index < coordinators_.size(); ++index)
      run_.fleet().folder(coordinators_[index]).full = full && (GetParam() >> index & 1) != 0;
  }
  void AskInVain(double budget) {
    wire::AdminRequest request;
    request.mutable_change()->mutable_budget()->set_share(budget);
    const auto acknowledged = std::make_shared<bool>();
    run_.Ask(request,
             [=](Time, const wire::AdminResponse& response) { *acknowledged = response.has_changed(); });
    RunFor(10s);
    EXPECT_FALSE(*acknowledged);
  }
  void StoreAnUnsavedChange() {
    SetFull(true);
    AskInVain(0.5);
    ASSERT_EQ(store().newest()->policy().fleet_budget(), 0.5);
  }
  // With nothing in the hosts' machines, so that only reads protect their versions.
  void RestartRoutersAndHosts() {
    for (const NodeId host : All(Kind::kHost)) {
      engine().Kill(host);
      run_.fleet().ClearMemory(host);
    }
    for (const Kind kind : {Kind::kGateway, Kind::kMatcher, Kind::kHost}) Restart(All(kind));
    RunFor(10s);
  }
  void ExpectAllServe(double budget) {
    EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
    EXPECT_NEAR(Metric(Kind::kHost, "tariff_host_allowance") / 6, std::min(budget, host_budget_), 0.01);
    for (const NodeId matcher : All(Kind::kMatcher)) {
      const SnapshotPtr held = dynamic_cast<const MeshRole&>(*run_.fleet().role(matcher)).snapshot();
      ASSERT_NE(held, nullptr);
      EXPECT_EQ(held->policy().fleet_budget(), budget);
    }
  }
  void Mend() {
    SetFull(false);
    RunFor(10s);
  }

  const double host_budget_ = store().newest()->policy().host_budget();
};
INSTANTIATE_TEST_SUITE_P(, FullFolders, testing::Values(0b11111, 0b00111, 0b11100));

TEST_P(FullFolders, RestartedNodesServeWhatWasSaved) {
  SetFull(true);
  Restart(coordinators_);
  RestartRoutersAndHosts();
  ExpectAllServe(0.9);
  AskInVain(0.5);
  ExpectAllServe(0.9);
  Mend();
  EXPECT_NE(SetBudget(0.6), 0);
  RunFor(3s);
  ExpectAllServe(0.6);
}

TEST_P(FullFolders, AStoredChangeThatIsNotSavedHoldsUpNoNode) {
  StoreAnUnsavedChange();
  RestartRoutersAndHosts();
  ExpectAllServe(0.9);
  Mend();
  ExpectAllServe(0.5);
}

TEST_P(FullFolders, NorDoesOneWhoseSavesHang) {
  SetFull(true);
  for (const NodeId node : coordinators_) {
    if (std::exchange(run_.fleet().folder(node).full, false)) run_.fleet().folder(node).flush = 40s;
  }
  AskInVain(0.5);
  RestartRoutersAndHosts();
  ExpectAllServe(0.9);
  for (const NodeId node : coordinators_) run_.fleet().folder(node).flush = 2ms;
  RunFor(30s);
  ExpectAllServe(0.5);
}

using KnownBugOfFullFolders = FullFolders;
INSTANTIATE_TEST_SUITE_P(, KnownBugOfFullFolders, testing::Values(0b11111));

// It looks just like the next test's case.
TEST_P(KnownBugOfFullFolders, AnUnsavedChangeHoldsUpNodesOnceTheCoordinatorsRestart) {
  StoreAnUnsavedChange();
  Restart(coordinators_);
  RestartRoutersAndHosts();
  KNOWN_TO_FAIL(EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6));
  Mend();
  ExpectAllServe(0.5);
}

// To restarted coordinators, these folders look just like those that never saved the change.
TEST_P(FullFolders, OldOnesDoNotTakeBackAChangeThatWasInForce) {
  const size_t before = store().versions().size();
  ASSERT_NE(SetBudget(0.5), 0);
  RunFor(1s);
  SetFull(true);
  for (const NodeId node : coordinators_) {
    if (run_.fleet().folder(node).full) RewindFolders({node}, before);
  }
  Restart(coordinators_);
  RestartRoutersAndHosts();
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  Mend();
  ExpectAllServe(0.5);
}

// The first coordinator never learns that the others released the change.
TEST_F(SmallFleet, OldFullFoldersDoNotVouchForAVersionThatTheyHadPassed) {
  ASSERT_NE(SetBudget(0.9), 0);
  RunFor(3s);
  const NodeId behind = coordinators_[0];
  run_.fleet().folder(behind).full = true;
  const size_t before = store().versions().size();
  Cut([&](NodeId a, NodeId b) { return a == behind && !Is(b, Kind::kStore); });
  RunFor(3s);
  ASSERT_NE(SetBudget(0.5), 0);
  RunFor(1s);
  std::vector<NodeId> restarted = {coordinators_[1], coordinators_[2]};
  for (const NodeId node : restarted) run_.fleet().folder(node).full = true;
  RewindFolders(restarted, before);
  for (const int index : {3, 4}) engine().Kill(coordinators_[index]);
  for (const Kind kind : {Kind::kGateway, Kind::kMatcher, Kind::kHost})
    std::ranges::copy(All(kind), std::back_inserter(restarted));
  for (const NodeId host : All(Kind::kHost)) run_.fleet().ClearMemory(host);
  Restart(restarted);
  Heal();
  RunFor(15s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
}

// Those with full folders are then a minority, and the others may go on without them.
TEST_F(SmallFleet, TwoFullFoldersAnswerNoReadBehindACut) {
  const std::set<NodeId> full = {coordinators_[0], coordinators_[1]};
  for (const NodeId node : full) run_.fleet().folder(node).full = true;
  ASSERT_NE(SetBudget(0.9), 0);
  RunFor(3s);
  const auto& nodes = run_.fleet().layout().nodes;
  const auto east = [&](NodeId node) { return node < std::ssize(nodes) && nodes[node].region == 0; };
  Cut([&](NodeId a, NodeId b) {
    return east(a) && b < std::ssize(nodes) && nodes[b].IsProcess() && !east(b);
  });
  std::vector<NodeId> hosts = All(Kind::kHost);
  std::erase_if(hosts, std::not_fn(east));
  for (const NodeId host : hosts) {
    engine().Kill(host);
    run_.fleet().ClearMemory(host);
  }
  RunFor(2s);
  Restart(hosts);
  RunFor(10s);
  for (const NodeId host : hosts) EXPECT_FALSE(run_.fleet().role(host)->Serving());
}

}  // namespace
}  // namespace tariff
