// Coordinators that are given another store one at a time, while operators make changes.
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "control/small_fleet.h"
#include "failures/known.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

// What the first store keeps beside its versions.
struct Tombstone {
  Version moved_at{};
  // The first store answers no coordinator that has moved.
  bool out_of_reach = false;
};

// A second store. It borrows the first one's delays and faults.
class OtherStore final : public Store {
 public:
  // With `newest` null, it is the first store.
  OtherStore(Store& first, SnapshotPtr* newest, uint64_t identity, Tombstone& tombstone)
      : first_(first), newest_(newest), identity_(identity), tombstone_(tombstone) {}

  uint64_t identity() const override { return identity_; }
  Generation generation() const override {
    if (newest_ != nullptr) return {};
    return {.id = 1, .complete = tombstone_.moved_at == Version{}, .moved_at = tombstone_.moved_at};
  }
  void MarkComplete(uint64_t /*generation*/) override { tombstone_.moved_at = {}; }
  std::vector<std::string> members() const override { return {newest_ == nullptr ? "first" : "second"}; }
  void MarkFormer(const std::vector<std::string>& /*members*/, uint64_t /*fleet*/, Version moved_at,
                  Callback<absl::Status> done) override {
    Read([=, this](Time now, const absl::StatusOr<SnapshotPtr>& /*read*/) {
      if (tombstone_.out_of_reach) return done(now, absl::UnavailableError("first: no answer"));
      tombstone_.moved_at = moved_at;
      done(now, absl::OkStatus());
    });
  }
  void Read(Callback<absl::StatusOr<SnapshotPtr>> done) override {
    first_.Read([this, done = std::move(done)](Time now, const absl::StatusOr<SnapshotPtr>& read) {
      done(now, read.ok() && newest_ != nullptr ? *newest_ : read);
    });
  }
  void Swap(VersionId expected, SnapshotPtr next, Callback<absl::Status> done) override {
    if (newest_ == nullptr) return first_.Swap(expected, std::move(next), std::move(done));
    Read([=, this](Time now, const absl::StatusOr<SnapshotPtr>& read) {
      if (!read.ok() || IdOf(*read) != expected) return done(now, absl::AbortedError("another came first"));
      *newest_ = next;
      done(now, absl::OkStatus());
    });
  }
  void OnDoubt(const Callback<Assurance>& ask) override { on_doubt = ask; }
  void Watch(Callback<SnapshotPtr> on_version) override {
    if (newest_ == nullptr) first_.Watch(std::move(on_version));
  }
  void History(Version, int, Callback<absl::StatusOr<std::vector<SnapshotPtr>>>) override {}
  void SaveModel(const std::string&, uint64_t, std::string, uint64_t, Callback<absl::Status>) override {}
  void ReadModels(const std::string&, Callback<absl::StatusOr<std::vector<std::string>>>) override {}

  Callback<Assurance> on_doubt;

 private:
  Store& first_;
  SnapshotPtr* newest_;
  uint64_t identity_;
  Tombstone& tombstone_;
};

struct Stores {
  lab::sim::Options With(lab::sim::Options options) {
    options.parts.coordinator = [this](CoordinatorConfig config, Network& network, Store& first) {
      if (new_peers) {
        config.name += "/new";
        config.peers = *new_peers;
      }
      OtherStore& store =
          clients.emplace_back(first, moving ? &second : nullptr, moving && told_apart ? 2 : 1, tombstone);
      std::unique_ptr<Coordinator> made = MakeCoordinator(std::move(config), network, store);
      client_of[made.get()] = &store;
      return made;
    };
    return options;
  }

  std::deque<OtherStore> clients;
  std::map<const Role*, OtherStore*> client_of;
  SnapshotPtr second;
  Tombstone tombstone;
  // Coordinators that start get the second.
  bool moving = false;
  bool told_apart = true;
  // If set, coordinators that start get new names, and this list.
  std::optional<std::vector<std::string>> new_peers;
};

class TwoStores : protected Stores, public SmallFleet, public testing::WithParamInterface<int> {
 protected:
  TwoStores() : SmallFleet("", With(Options())) { moving = true; }

  void SetCaps(int count) {
    for (int step = 0; step < count; ++step) {
      wire::AdminRequest request;
      const std::string name = "cap" + std::to_string(++caps_);
      request.mutable_change()->set_id(random_.Next());
      request.mutable_change()->mutable_set_cap()->set_name(name);
      request.mutable_change()->mutable_set_cap()->set_share(0.99);
      run_.Ask(request, [this, name](Time, const wire::AdminResponse& response) {
        if (response.has_changed()) acknowledged_.insert(name);
      });
      RunFor(FromMillis(200 * random_.Uniform()));
    }
  }
  static std::set<std::string> CapsIn(const SnapshotPtr& version) {
    std::set<std::string> names;
    for (const auto& cap : version->policy().power_caps()) names.insert(cap.name());
    return names;
  }

  Random random_{static_cast<uint64_t>(GetParam())};
  int caps_ = 0;
  std::set<std::string> acknowledged_;
};
INSTANTIATE_TEST_SUITE_P(, TwoStores, testing::Values(1, 2, 3));

TEST_P(TwoStores, AMoveLosesNoChangeAndAMinorityStoresNothing) {
  for (const NodeId node : coordinators_) {
    Restart({node});
    SetCaps(50);
    if (node == coordinators_[0] || node == coordinators_[1]) {
      EXPECT_EQ(second, nullptr);
    }
  }
  RunFor(10s);
  ASSERT_NE(second, nullptr);
  EXPECT_GT(acknowledged_.size(), 50);
  EXPECT_TRUE(std::ranges::includes(CapsIn(second), acknowledged_));
  EXPECT_NE(SetBudget(0.5), 0);
}

TEST_P(TwoStores, InAMoveNoBackupOfAStoreThatLacksChangesIsConfirmed) {
  size_t of_first = 0;
  size_t of_second = 0;
  for (const NodeId node : coordinators_) {
    Restart({node});
    RunFor(3s);
    SetCaps(3);
    RunFor(2s);
    const auto check = [&](uint64_t /*fleet*/, const wire::LineageTip& newest) {
      for (const SnapshotPtr& stored : {store().newest(), second}) {
        if (!stored || !Replaces(stored->state(), newest)) continue;
        EXPECT_TRUE(std::ranges::includes(CapsIn(stored), acknowledged_));
        ++(stored == second ? of_second : of_first);
      }
    };
    for (const NodeId asked : coordinators_) {
      engine().Call(asked,
                    [=, this](Time now) { client_of[run_.fleet().role(asked)]->on_doubt(now, check); });
    }
    RunFor(2s);
  }
  EXPECT_GE(of_first + of_second, coordinators_.size());
  EXPECT_GT(of_first, 0);
  EXPECT_GT(of_second, 0);
  EXPECT_FALSE(std::ranges::includes(CapsIn(store().newest()), acknowledged_));
}

// As after a copy of etcd's folders. Whatever is acknowledged stays in a store until an operator has chosen.
TEST_P(TwoStores, ThatLookAlikeLoseNoChangeEither) {
  told_apart = false;
  second = store().newest();
  Restart({coordinators_[0]});
  SetCaps(200);
  RunFor(10s);
  std::set<std::string> stored = CapsIn(second);
  stored.merge(CapsIn(store().newest()));
  EXPECT_FALSE(acknowledged_.empty());
  EXPECT_TRUE(std::ranges::includes(stored, acknowledged_));
}

// It answers reads from the old store, so a host that reboots beside it would go back.
TEST_P(TwoStores, AMoveWaitsForACoordinatorThatIsCutOff) {
  const auto& nodes = run_.fleet().layout().nodes;
  std::set<NodeId> apart;
  Cut([&](NodeId a, NodeId b) {
    return apart.contains(a) && !apart.contains(b) && b < std::ssize(nodes) && !Is(b, Kind::kStore);
  });
  for (const int index : {1, 2, 3, 4}) {
    Restart({coordinators_[index]});
    if (index == 3) apart.insert(coordinators_[0]);
    RunFor(4s);
  }
  EXPECT_EQ(second, nullptr);
  apart.clear();
  RunFor(4s);
  EXPECT_EQ(second, nullptr);
  Restart({coordinators_[0]});
  RunFor(5s);
  EXPECT_NE(SetBudget(0.5), 0);
}

class Moves : public TwoStores {
 protected:
  void MoveAll() {
    for (const NodeId node : coordinators_) {
      Restart({node});
      RunFor(2s);
    }
  }
  // So many machines return with their flags and folders of before the move, while the others are away.
  void MoveAndGoBack(std::ptrdiff_t count) {
    MoveAll();
    ASSERT_NE(SetBudget(0.5), 0);
    for (const Kind kind : {Kind::kCoordinator, Kind::kGateway, Kind::kMatcher, Kind::kHost}) {
      for (const NodeId node : All(kind)) engine().Kill(node);
    }
    const std::vector<NodeId> old(coordinators_.begin(), coordinators_.begin() + count);
    RewindFolders(old, store().versions().size());
    moving = false;
    Restart(old);
    RunFor(5s);
  }
};
INSTANTIATE_TEST_SUITE_P(, Moves, testing::Values(1));

TEST_P(Moves, AFormerStoreThatRunsOnVouchesForNoOldFolder) {
  MoveAndGoBack(3);
  SetCaps(1);
  RunFor(10s);
  EXPECT_THAT(acknowledged_, testing::IsEmpty());
  EXPECT_TRUE(StatusAt(coordinators_[0]).hears_too_few());
}

TEST_P(Moves, NotEvenForAllOfThemUntilTheOperatorSaysSo) {
  MoveAndGoBack(std::ssize(coordinators_));
  EXPECT_THAT(StatusAt(coordinators_[0]).majority_awaits(), testing::HasSubstr("has moved to another store"));
  const Version stored = store().newest()->version();
  ASSERT_TRUE(RestoreCopy(stored).has_changed());
  EXPECT_NE(SetBudget(0.7), 0);
}

TEST_P(Moves, WaitForTheFormerStore) {
  tombstone.out_of_reach = true;
  MoveAll();
  RunFor(3s);
  EXPECT_EQ(second, nullptr);
  EXPECT_THAT(
      StatusAt(coordinators_[0]).store_awaits(),
      testing::AllOf(testing::HasSubstr("first: no answer"), testing::HasSubstr("tariff policy restore")));
  tombstone.out_of_reach = false;
  RunFor(3s);
  EXPECT_NE(SetBudget(0.5), 0);
}

TEST_P(Moves, OrForTheOperator) {
  tombstone.out_of_reach = true;
  MoveAll();
  ASSERT_TRUE(RestoreCopy(store().newest()->version()).has_changed());
  EXPECT_NE(SetBudget(0.5), 0);
}

using KnownBugOfNewNames = TwoStores;
INSTANTIATE_TEST_SUITE_P(, KnownBugOfNewNames, testing::Values(1));

// To the old coordinators and the host, this is just like a region that was cut off and has rebooted.
TEST_P(KnownBugOfNewNames, OldCoordinatorsThatRunOnTakeARebootedHostBack) {
  const lab::Layout& layout = run_.fleet().layout();
  const auto in_the_east = [&](Kind kind) { return layout.Find(kind, 0); };
  const auto is_east = [&](NodeId node) { return node < layout.size() && layout.nodes[node].region == 0; };
  Cut([&](NodeId a, NodeId b) {
    return is_east(a) && !is_east(b) && b < layout.size() && !Is(a, Kind::kStore) && !Is(b, Kind::kStore);
  });
  second = Snapshot::Make(RestoredState(store().newest()->state(), Version{uint64_t{1} << 40})).value();
  new_peers.emplace();
  for (const NodeId node : in_the_east(Kind::kCoordinator)) new_peers->push_back(layout.nodes[node].address);
  Restart(in_the_east(Kind::kCoordinator));
  RunFor(10s);
  const NodeId host = in_the_east(Kind::kHost).front();
  const auto versions = [&] { return Metric(Kind::kHost, "tariff_version"); };
  const double restored = versions();
  ASSERT_GT(restored, 3 * 0x1p40);

  for (const NodeId node : in_the_east(Kind::kCoordinator)) engine().Kill(node);
  for (const NodeId node : in_the_east(Kind::kHost)) {
    engine().Kill(node);
    run_.fleet().ClearMemory(node);
  }
  for (const Kind kind : {Kind::kGateway, Kind::kMatcher, Kind::kHost}) Restart(in_the_east(kind));
  Heal();
  RunFor(15s);
  KNOWN_TO_FAIL(EXPECT_TRUE(!run_.fleet().role(host)->Serving() || versions() >= restored));
}

}  // namespace
}  // namespace tariff
