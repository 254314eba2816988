#include <gtest/gtest.h>

#include <deque>

#include "control/paper_fleet.h"
#include "tariff/control/coordinator.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

constexpr LinkId kLink{1};
constexpr uint64_t kFleet = 7;
constexpr uint64_t kOtherFleet = 8;
// For so long after its start, it waits for routers to show a lost change.
constexpr Duration kWarmUp = FromMillis(1500);

// One coordinator, whose network and store do only what the test says.
class LoneCoordinator : public testing::Test, public Network, public Store {
 protected:
  struct Write {
    Version expected{};
    SnapshotPtr next;
    Callback<absl::Status> done;
  };

  LoneCoordinator() {
    const std::string rate = "rate = 1";
    policy_ = PaperFleet(FourRegions({rate, rate, rate, rate})).snapshot().policy();
    coordinator_ = Make({.name = "only", .region = "east", .first_policy = policy_});
  }

  // Its folder is empty, and saves at once.
  std::unique_ptr<Coordinator> Make(CoordinatorConfig config) {
    config.load = [](std::optional<uint64_t>) { return nullptr; };
    config.save = [this](const SnapshotPtr&, const Callback<bool>& done) { done(now_, true); };
    return MakeCoordinator(std::move(config), *this, *this);
  }

  LinkId Dial(const std::string& /*address*/) override { return {}; }
  void Send(LinkId /*link*/, wire::Message&& message) override {
    if (!message.has_hello() && !message.has_beat()) sent_.push_back(std::move(message));
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& snapshot) override { offered_ = snapshot->version(); }
  void Close(LinkId link) override { closed_.push_back(link); }
  Time ReceivedAt(LinkId /*link*/) const override { return std::min(now_, bytes_end_); }
  void Read(Callback<absl::StatusOr<SnapshotPtr>> done) override { reads_.push_back(std::move(done)); }
  void Probe(Callback<absl::StatusOr<SnapshotPtr>> done) override {
    ++probes_;
    Read(std::move(done));
  }
  void Swap(VersionId expected, SnapshotPtr next, Callback<absl::Status> done) override {
    writes_.push_back({expected.number, std::move(next), std::move(done)});
  }
  void History(Version, int, Callback<absl::StatusOr<std::vector<SnapshotPtr>>>) override {}
  void SaveModel(const std::string&, uint64_t, std::string, uint64_t, Callback<absl::Status>) override {}
  void ReadModels(const std::string&, Callback<absl::StatusOr<std::vector<std::string>>>) override {}
  void Watch(Callback<SnapshotPtr> on_version) override { watcher_ = std::move(on_version); }

  SnapshotPtr At(uint64_t version, uint64_t fleet = kFleet) const {
    wire::State state = FirstState(policy_);
    state.set_fleet(fleet);
    state.set_version(version);
    return Snapshot::Make(state).value();
  }
  void FinishRead(const SnapshotPtr& stored) {
    ASSERT_FALSE(reads_.empty());
    const auto done = std::move(reads_.front());
    reads_.pop_front();
    done(now_, stored);
  }
  void Tick() { coordinator_->OnWake(now_ = coordinator_->NextWake()); }
  void ConnectMatcher(uint64_t version = 0, uint64_t fleet = 0) {
    Connect(Credential::Kind::kRouter, wire::Hello::MATCHER, version, fleet);
  }
  void ConnectColleague(const SnapshotPtr& state) {
    Connect(Credential::Kind::kCoordinator, wire::Hello::COORDINATOR, state->state().version(),
            state->state().fleet());
    coordinator_->OnState(now_, kLink, state);
  }
  void Connect(Credential::Kind credential, wire::Hello::Kind kind, uint64_t version, uint64_t fleet) {
    coordinator_->OnOpen(now_, kLink, {credential, "peer"});
    wire::Message message;
    message.mutable_hello()->set_protocol(kProtocol);
    message.mutable_hello()->set_release(kRelease);
    message.mutable_hello()->set_kind(kind);
    message.mutable_hello()->set_version(version);
    message.mutable_hello()->set_fleet(fleet);
    coordinator_->OnMessage(now_, kLink, std::move(message));
  }
  // Runs the coordinator beside a store that holds this.
  void RunWith(const SnapshotPtr& stored, Duration span) {
    for (const Time end = now_ + span; now_ < end; Tick()) {
      while (!reads_.empty()) FinishRead(stored);
    }
  }
  void AwaitServing() {
    while (!coordinator_->Serving()) Tick();
  }
  void AskForCut(Credential::Kind kind, LinkId link = kLink) {
    coordinator_->OnOpen(now_, link, {kind, "someone"});
    wire::Message message;
    message.mutable_admin_request()->mutable_change()->mutable_budget()->set_share(0.5);
    coordinator_->OnMessage(now_, link, std::move(message));
  }

  wire::Policy policy_;
  Time now_;
  // Until then, parts of a message arrive on every link.
  Time bytes_end_ = kLongAgo;
  std::unique_ptr<Coordinator> coordinator_;
  std::vector<wire::Message> sent_;
  std::vector<LinkId> closed_;
  Version offered_{};
  std::deque<Callback<absl::StatusOr<SnapshotPtr>>> reads_;
  int probes_ = 0;
  std::vector<Write> writes_;
  Callback<SnapshotPtr> watcher_;
};

TEST_F(LoneCoordinator, KeepsALinkWhileAColleaguesVersionIsStillArriving) {
  coordinator_->Start(now_);
  Connect(Credential::Kind::kCoordinator, wire::Hello::COORDINATOR, 9, kFleet);
  bytes_end_ = now_ + 5 * kDeadAfter;
  RunWith(At(5), 5 * kDeadAfter);
  EXPECT_TRUE(closed_.empty());
  RunWith(At(5), 2 * kDeadAfter);
  EXPECT_EQ(closed_, std::vector{kLink});
}

TEST_F(LoneCoordinator, AnswersAReadRequestOnlyFromALaterReadAndSendsTheStateFirst) {
  coordinator_->Start(now_);
  ConnectMatcher();
  wire::Message message;
  message.mutable_read_request()->set_id(9);
  coordinator_->OnMessage(now_, kLink, std::move(message));
  FinishRead(At(4));
  EXPECT_TRUE(sent_.empty());
  FinishRead(At(5));
  ASSERT_EQ(sent_.size(), 1);
  EXPECT_EQ(sent_[0].read_reply().id(), 9);
  EXPECT_EQ(sent_[0].read_reply().version(), 5);
  EXPECT_EQ(offered_, Version{5});
}

TEST_F(LoneCoordinator, ProbesOnlyWhereNobodyWillVouchForTheAnswer) {
  coordinator_->Start(now_);
  while (reads_.size() < 2) Tick();
  while (!reads_.empty()) FinishRead(At(4));
  ConnectMatcher();
  wire::Message message;
  message.mutable_read_request()->set_id(9);
  coordinator_->OnMessage(now_, kLink, std::move(message));
  FinishRead(At(4));
  EXPECT_EQ(probes_, 0);
  while (reads_.empty()) Tick();
  EXPECT_EQ(probes_, 1);
}

TEST_F(LoneCoordinator, KeepsAskingWhileReadsHang) {
  coordinator_->Start(now_);
  FinishRead(At(4));
  ConnectMatcher();
  const Time until = now_ + std::chrono::seconds(2);
  Time asked_at = now_;
  while (now_ < until) {
    const size_t before = reads_.size();
    wire::Message message;
    message.mutable_read_request();
    coordinator_->OnMessage(now_, kLink, std::move(message));
    Tick();
    if (reads_.size() > before) asked_at = now_;
    ASSERT_LE(now_ - asked_at, FromMillis(500));
  }
}

TEST_F(LoneCoordinator, AcknowledgesAChangeOnlyOnceItIsStored) {
  coordinator_->Start(now_);
  FinishRead(At(4));
  now_ += kWarmUp;
  AskForCut(Credential::Kind::kOperator);
  ASSERT_EQ(writes_.size(), 1);
  EXPECT_EQ(writes_[0].expected, Version{4});
  EXPECT_TRUE(sent_.empty());
  writes_[0].done(now_, absl::OkStatus());
  ASSERT_EQ(sent_.size(), 1);
  EXPECT_EQ(sent_[0].admin_response().changed().version(), 5);
}

TEST_F(LoneCoordinator, CountsNoColleagueOfAnotherHistoryAsHoldingAChange) {
  coordinator_ = Make({.name = "only", .region = "east", .peers = {"a:1", "b:1"}});
  coordinator_->Start(now_);
  FinishRead(At(4));
  now_ += kWarmUp;
  ConnectColleague(At(4));
  const auto colleague_holds = [&](const wire::LineageTip& tip) {
    wire::Message message;
    message.mutable_beat()->set_version(tip.version());
    message.mutable_beat()->set_saved_version(tip.version());
    message.mutable_beat()->set_echo_us(Stamp(now_));
    *message.mutable_beat()->mutable_tip() = tip;
    coordinator_->OnMessage(now_, kLink, std::move(message));
    return std::ranges::any_of(sent_, &wire::Message::has_admin_response);
  };
  colleague_holds(TipOf(At(4)->state()));
  AskForCut(Credential::Kind::kOperator, LinkId{99});
  ASSERT_EQ(writes_.size(), 1);
  writes_[0].done(now_, absl::OkStatus());
  const wire::LineageTip own = TipOf(writes_[0].next->state());
  wire::LineageTip other = own;
  other.set_run(own.run() + 1);
  wire::LineageTip only_plans;
  only_plans.set_version(9);
  EXPECT_FALSE(colleague_holds(other));
  EXPECT_FALSE(colleague_holds(only_plans));
  EXPECT_TRUE(colleague_holds(own));
}

TEST_F(LoneCoordinator, WritesAChangeAgainAsSoonAsAPlanHasBeatenIt) {
  coordinator_->Start(now_);
  FinishRead(At(4));
  now_ += kWarmUp;
  AskForCut(Credential::Kind::kOperator);
  watcher_(now_, At(5));
  ASSERT_EQ(writes_.size(), 2);
  EXPECT_EQ(writes_[1].expected, Version{5});
  writes_[0].done(now_, absl::AbortedError("another version came first"));
  watcher_(now_, writes_[1].next);
  ASSERT_EQ(writes_.size(), 2);
  writes_[1].done(now_, absl::OkStatus());
  ASSERT_EQ(sent_.size(), 1);
  EXPECT_EQ(sent_[0].admin_response().changed().version(), 6);
}

TEST_F(LoneCoordinator, RefusesAChangeFromAnyoneButAnOperator) {
  coordinator_->Start(now_);
  FinishRead(At(4));
  AskForCut(Credential::Kind::kClient);
  EXPECT_TRUE(writes_.empty());
  ASSERT_EQ(sent_.size(), 1);
  EXPECT_EQ(sent_[0].admin_response().code(), static_cast<int>(absl::StatusCode::kPermissionDenied));
}

TEST_F(LoneCoordinator, FillsAWipedStoreFromAColleagueAndSaysSoInTheHistory) {
  coordinator_->Start(now_);
  ConnectColleague(At(40));
  FinishRead(nullptr);
  Tick();
  ASSERT_EQ(writes_.size(), 1);
  const wire::State& refill = writes_[0].next->state();
  EXPECT_EQ(writes_[0].expected, Version{});
  EXPECT_GT(refill.version(), 40);
  EXPECT_EQ(refill.fleet(), kFleet);
  EXPECT_EQ(refill.change().version(), refill.version());
  EXPECT_EQ(refill.change().summary(), "refilled from the coordinator's version 40; the store had none");
}

TEST_F(LoneCoordinator, RefillsOverAFirstPolicyThatARestartedColleagueWroteAlone) {
  coordinator_->Start(now_);
  wire::State planned = At(40)->state();
  planned.mutable_plan()->set_planner("only");
  FinishRead(Snapshot::Make(planned).value());
  RunWith(At(1, kOtherFleet), FromSeconds(1));
  std::exchange(writes_, {})
      .at(0)
      .done(now_, absl::FailedPreconditionError("its claim of office found version 1"));
  RunWith(At(1, kOtherFleet), FromSeconds(1));
  ASSERT_FALSE(writes_.empty());
  EXPECT_EQ(writes_[0].expected, Version{1});
  EXPECT_EQ(writes_[0].next->state().fleet(), kFleet);
}

TEST_F(LoneCoordinator, BuildsOnNoStateFromARouter) {
  coordinator_->Start(now_);
  FinishRead(At(4));
  ConnectMatcher();
  coordinator_->OnState(now_, kLink, At(40));
  EXPECT_EQ(closed_, std::vector{kLink});
  RunWith(At(4), FromSeconds(3));
  ASSERT_EQ(writes_.size(), 1);
  EXPECT_EQ(writes_[0].next->version(), Version{5});
}

TEST_F(LoneCoordinator, HearsNoRouterThatIsAheadOfTheStore) {
  coordinator_->Start(now_);
  FinishRead(At(4));
  ConnectMatcher(40, kFleet);
  wire::Message message;
  message.mutable_cell_report();
  coordinator_->OnMessage(now_, kLink, wire::Message(message));
  EXPECT_TRUE(sent_.at(0).has_read_request()) << "it asks for that version";
  now_ += kDeadAfter;
  coordinator_->OnMessage(now_, kLink, std::move(message));
  EXPECT_EQ(closed_, std::vector{kLink});
}

TEST_F(LoneCoordinator, RefusesAPeerOfAnotherFleetBeforeOfferingItAnything) {
  coordinator_->Start(now_);
  FinishRead(At(4));
  ConnectMatcher(2, kOtherFleet);
  EXPECT_EQ(closed_, std::vector{kLink});
  EXPECT_EQ(offered_, Version{});
}

TEST_F(LoneCoordinator, TakesItsFleetFromTheStoreThoughAColleagueSpokeFirst) {
  coordinator_->Start(now_);
  ConnectColleague(At(40, kOtherFleet));
  FinishRead(At(4));
  EXPECT_EQ(closed_, std::vector{kLink});
  RunWith(At(4), FromSeconds(3));
  ASSERT_EQ(writes_.size(), 1);
  EXPECT_EQ(writes_[0].next->state().fleet(), kFleet);
}

TEST_F(LoneCoordinator, WritesNothingToTheStoreOfAnotherFleet) {
  coordinator_->Start(now_);
  ConnectColleague(At(40, kOtherFleet));
  AwaitServing();
  uint64_t link = 10;
  for (const uint64_t fleet : {kFleet, uint64_t{0}}) {
    for (const uint64_t version : {4, 40, 400}) {
      AskForCut(Credential::Kind::kOperator, LinkId{++link});
      RunWith(At(version, fleet), FromSeconds(3));
    }
  }
  EXPECT_TRUE(writes_.empty());
}

TEST_F(LoneCoordinator, GivesAStoreAnIdentityBeforePassingOnAnyOfItsVersions) {
  coordinator_->Start(now_);
  ConnectMatcher();
  watcher_(now_, At(4, 0));
  FinishRead(At(4, 0));
  EXPECT_EQ(offered_, Version{});
  ASSERT_EQ(writes_.size(), 1);
  EXPECT_EQ(writes_[0].expected, Version{4});
  EXPECT_EQ(writes_[0].next->bytes(), At(5, CoordinatorConfig().new_fleet)->bytes());

  writes_[0].done(now_, absl::AbortedError("a colleague came first"));
  watcher_(now_, At(5));
  EXPECT_EQ(offered_, Version{5});
}

TEST_F(LoneCoordinator, KeepsItsIdentityWhenABackupWithoutOneIsRestored) {
  coordinator_->Start(now_);
  FinishRead(At(4));
  while (reads_.empty()) Tick();
  FinishRead(At(1000, 0));
  ASSERT_FALSE(writes_.empty());
  EXPECT_EQ(writes_.back().next->bytes(), At(1001)->bytes());
}

TEST_F(LoneCoordinator, GivesItsColleaguesIdentityToARestoredBackupOfTheirCells) {
  const std::string rate = "rate = 1";
  const lab::Scenario scenario = lab::ParseScenario(FourRegions({rate, rate, rate, rate})).value();
  lab::ListCells(scenario, lab::Layout(scenario), policy_);
  coordinator_->Start(now_);
  ConnectColleague(At(40));
  AwaitServing();
  wire::State restored = At(1000, 0)->state();
  EnterInHistory(restored, "store", "restored");
  wire::State foreign = restored;
  for (wire::Policy::Cell& cell : *foreign.mutable_policy()->mutable_cells())
    cell.set_name("x" + cell.name());
  RunWith(Snapshot::Make(foreign).value(), FromSeconds(1));
  EXPECT_TRUE(writes_.empty());
  RunWith(Snapshot::Make(restored).value(), FromSeconds(1));
  ASSERT_EQ(writes_.size(), 1);
  EXPECT_EQ(writes_[0].next->state().fleet(), kFleet);
}

}  // namespace
}  // namespace tariff
