#include <csignal>
#include <map>
#include <mutex>
#include <thread>

#include <future>
#include "store/harness.h"
#include "tariff/net/loop.h"
#include "tariff/store/guard/desk.h"
#include "tariff/store/guard/upkeep.h"
#include "tariff/store/schema.h"
#include "tariff/store/seal.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

// The newest version that a client's watch has reported.
std::shared_ptr<std::atomic<uint64_t>> Follow(Client& client) {
  auto seen = std::make_shared<std::atomic<uint64_t>>(0);
  client.store().Watch([seen](Time, const SnapshotPtr& snapshot) {
    EXPECT_LT(seen->exchange(Number(snapshot->version())), Number(snapshot->version()));
  });
  return seen;
}

TEST(EtcdStore, SwapsOnlyFromTheNewestVersionAndKeepsOperatorsChanges) {
  Members members(1);
  members.Create();
  Client client(members.access());
  EXPECT_EQ(client.Newest(), nullptr);
  EXPECT_TRUE(client.Swap(0, MakeVersion(1, "a")).ok());
  EXPECT_TRUE(absl::IsAborted(client.Swap(0, MakeVersion(1, "b"))));
  EXPECT_TRUE(client.Swap(1, MakeVersion(2, "plan", false)).ok());
  EXPECT_TRUE(client.Swap(2, MakeVersion(10, "c")).ok());
  EXPECT_TRUE(absl::IsInvalidArgument(client.Swap(10, MakeVersion(10))));
  EXPECT_THAT(client.Swap(10, MakeVersion(11, Noise(2 * kMaxStateBytes))).ToString(), HasSubstr("limit"));

  const auto marks = [&](uint64_t at_most, int limit) {
    std::string all;
    for (const SnapshotPtr& snapshot : client.History(at_most, limit)) all += MarkOf(snapshot);
    return all;
  };
  EXPECT_EQ(marks(10, 5), "ca");
  EXPECT_EQ(marks(10, 1), "c");
  EXPECT_EQ(marks(9, 5), "a");
  EXPECT_EQ(marks(10, 0), "");
}

TEST(EtcdStore, RefusesAVersionThatCouldNotBeReadAgain) {
  const google::protobuf::LogSilencer of_bad_strings;
  Members members(1);
  members.Create();
  Client client(members.access());
  client.Append("readable");
  for (const std::string& padding : {std::string(), std::string(200'000, '.')})
    EXPECT_THAT(client.Swap(1, MakeVersion(2, "Zo\xEB" + padding)).ToString(), HasSubstr("not UTF-8"));
  EXPECT_EQ(MarkOf(Client(members.access()).Read().value_or(nullptr)), "readable");
}

TEST(EtcdStore, ListsTheChangesOfALargeHistoryInPages) {
  Members members(1);
  members.Create();
  Client client(members.access());
  constexpr int kEntries = 40;
  const std::string noise = Noise(400'000);
  for (int entry = 1; entry <= kEntries; ++entry) client.Append(std::to_string(entry) + noise);
  Rpc rpc(members.access());
  const auto logged = [&] {
    return rpc.Await(UrlOf(members.access().members[0], Port::kClient), kStatus, {}, 30s)
        .value()
        .raft_index();
  };
  const uint64_t before = logged();
  // The second time, they are remembered.
  for (int time = 0; time < 2; ++time) {
    absl::StatusOr<std::vector<wire::Change>> changes;
    ASSERT_TRUE(Eventually([&] {
      const auto result = std::make_shared<std::promise<decltype(changes)>>();
      client.store().Changes(Version{kEntries - 1}, 30,
                             [result](Time, auto read) { result->set_value(std::move(read)); });
      return (changes = result->get_future().get()).ok();
    }));
    ASSERT_EQ(changes->size(), 30);
    for (int index = 0; index < 30; ++index) EXPECT_EQ(changes->at(index).version(), kEntries - 1 - index);
  }
  // 10 MB come in several reads.
  EXPECT_GE(logged() - before, 5);
}

TEST(EtcdStore, KeepsTheLatestModelsAndNeverReplacesOne) {
  Members members(1);
  members.Create();
  Client client(members.access());
  EXPECT_TRUE(client.Models().empty());
  EXPECT_TRUE(client.SaveModel(1, "a").ok());
  EXPECT_TRUE(client.SaveModel(2, "b").ok());
  EXPECT_TRUE(absl::IsAlreadyExists(client.SaveModel(2, "other")));
  EXPECT_TRUE(client.SaveModel(1000, "c", "default", 2).ok());
  EXPECT_THAT(client.Models(), testing::ElementsAre("c", "b"));
}

TEST(EtcdStore, EachProductNumbersAndKeepsItsOwnModels) {
  Members members(1);
  members.Create();
  Client client(members.access());
  for (const char* product : {"default", "ads", "ads-2"})
    EXPECT_TRUE(client.SaveModel(1, product, product).ok());
  EXPECT_TRUE(client.SaveModel(2, "newer", "ads", 2).ok());
  EXPECT_THAT(client.Models("ads"), testing::ElementsAre("newer"));
  EXPECT_THAT(client.Models("ads-2"), testing::ElementsAre("ads-2"));
  EXPECT_THAT(client.Models(), testing::ElementsAre("default"));
}

SnapshotPtr Marked(uint64_t number, uint64_t mark, size_t padding) {
  wire::State state = MakeVersion(number, Noise(padding), false)->state();
  state.set_mark(mark);
  return Snapshot::Make(state).value();
}

TEST(EtcdStore, AWriteFailsOnAnotherVersionOfTheNumberThatItExpects) {
  Members members(1);
  members.Create();
  Client client(members.access());
  Rpc rpc(members.access());
  uint64_t number = 0;
  uint64_t stored = 0;
  // The longer versions are stored packed.
  for (const size_t padding : {0, 200'000}) {
    for (const uint64_t mark : {uint64_t{7}, UINT64_MAX - 1}) {
      ASSERT_TRUE(client.Swap(number, Marked(number + 1, mark, padding), stored).ok());
      stored = mark;
      ++number;
      for (const uint64_t other : {uint64_t{0}, mark - 1, mark + 1})
        EXPECT_TRUE(absl::IsFailedPrecondition(client.Swap(number, Marked(number + 1, 9, padding), other)));
    }
    // As release 0.4.0 stores it.
    const etcd::TxnRequest former =
        WriteValue(kStateKey, Sealed(Marked(number, stored, padding)->Record(), number));
    ASSERT_TRUE(rpc.Await(UrlOf(members.access().members[0], Port::kClient), kTxn, former, 30s).ok());
    EXPECT_TRUE(absl::IsFailedPrecondition(client.Swap(number, Marked(number + 1, 9, padding), 8)));
  }
  EXPECT_TRUE(client.Swap(number, Marked(number + 1, 9, 0), stored).ok());
}

TEST(EtcdStore, ARepeatedWriteKnowsItsOwnSuccessAfterLaterWrites) {
  Members members(1);
  members.Create();
  Rpc rpc(members.access());
  const auto write = [&](uint64_t token) {
    const auto response = rpc.Await(UrlOf(members.access().members[0], Port::kClient), kTxn,
                                    WriteVersion({}, *MakeVersion(1), token), 30s);
    return OutcomeIn(response.value(), {}, Version{1}, token);
  };
  EXPECT_TRUE(write(7).ok());
  Client(members.access()).Append("later");
  EXPECT_TRUE(write(7).ok());
  EXPECT_TRUE(absl::IsAborted(write(8)));
}

// etcd's own linearizable reads can be stale after a leader's pause.
TEST(EtcdStore, ReadsGoThroughTheLogAndChangeNothing) {
  Members members(1);
  members.Create();
  Client client(members.access());
  client.Append("kept");
  Rpc rpc(members.access());
  const auto status = [&] {
    return rpc.Await(UrlOf(members.access().members[0], Port::kClient), kStatus, {}, 30s).value();
  };
  constexpr int kTurns = 10;
  const etcd::StatusResponse before = status();
  for (int turn = 0; turn < kTurns; ++turn) {
    EXPECT_EQ(MarkOf(client.Newest()), "kept");
    EXPECT_EQ(client.History(1, 1).size(), 1);
  }
  const etcd::StatusResponse after = status();
  EXPECT_GE(after.raft_index(), before.raft_index() + 2 * kTurns);
  EXPECT_EQ(after.header().revision(), before.header().revision());
}

TEST(EtcdStore, AWatchResumesPastACompaction) {
  Members members(3);
  members.Create();
  Client writer(members.access());
  Client watcher(members.Only(2));
  const auto seen = Follow(watcher);
  writer.Append("seen");
  EXPECT_TRUE(Eventually([&] { return *seen == 1; }));
  members.Kill(2);
  for (int i = 0; i < 5; ++i) writer.Append("missed");
  Rpc rpc(members.access());
  const std::string url = UrlOf(members.access().members[0], Port::kClient);
  ASSERT_TRUE(
      Compact(rpc, url, rpc.Await(url, kRange, ReadVersion(), 30s).value().header().revision(), 30s).ok());
  members.Start(2);
  EXPECT_TRUE(Eventually([&] { return *seen == 6; }));
  writer.Append("live again");
  EXPECT_TRUE(Eventually([&] { return *seen == 7; }));
}

// Those that are open, or wait to be accepted.
size_t ConnectionsTo(const std::string& member) {
  const auto ss = Child::Start({"ss", "-Htn", "src", member}, STDERR_FILENO, ".", Child::kQuiet).value();
  EXPECT_EQ(ss->Wait(), absl::OkStatus());
  return std::ranges::count(ss->Output(), '\n');
}

TEST(EtcdStore, AStalledMemberFindsNoCrowdOfHandshakesWaiting) {
  Members members(1);
  members.Create();
  Client client(members.access());
  client.Append("first");
  members.Signal(0, SIGSTOP);
  const size_t before = ConnectionsTo(members.access().members[0]);
  for (int call = 0; call < 20; ++call) client.store().Read([](Time, const auto&) {});
  EXPECT_FALSE(client.Read().ok());
  // The watch dials again after each silence.
  EXPECT_LE(ConnectionsTo(members.access().members[0]), before + 4);
  members.Signal(0, SIGCONT);
  EXPECT_EQ(MarkOf(client.Newest()), "first");
}

TEST(EtcdStore, ShowsWhenEveryDiskHasLostAVersion) {
  Members members(1);
  members.Create();
  Client witness(members.access());
  const auto seen = Follow(witness);
  witness.Append("old");
  members.SaveDisk(0);
  witness.Append("newest");
  members.Kill(0, Members::kOld);
  members.Start(0);
  EXPECT_EQ(MarkOf(witness.Newest()), "old");
  EXPECT_TRUE(absl::IsFailedPrecondition(witness.Swap(2, MakeVersion(3))));
  EXPECT_EQ(*seen, 2);
}

TEST(EtcdStore, NoOtherCredentialReachesEtcdOrAGuard) {
  Members members(1);
  members.Create();
  const std::string& member = members.access().members[0];
  for (const std::string name : {"store-client", "host", "router", "client"}) {
    const fs::path certs = members.folder() / name;
    fs::create_directory(certs);
    fs::copy(members.access().certs / "store-ca.crt", certs);
    for (const std::string kind : {".crt", ".key"}) {
      fs::copy(members.access().certs / (name + kind), certs / ("store-client" + kind));
    }
    Rpc rpc({{member}, certs, ""});
    EXPECT_EQ(rpc.Await(UrlOf(member, Port::kClient), kRange, ReadState(), 30s).ok(), name == "store-client");
    EXPECT_EQ(rpc.Await(UrlOf(member, Port::kGuard), kReport, {}, 30s).ok(), name == "store-client");
  }
}

TEST(EtcdStore, NamesABadAddressOrAMissingFile) {
  const auto why = [](const StoreAccess& access) {
    return MakeEtcdStore(access, nullptr).status().ToString();
  };
  EXPECT_THAT(why({}), HasSubstr("at least one member"));
  EXPECT_THAT(why({{"portless"}, "", ""}), HasSubstr("portless"));
  EXPECT_THAT(why({{"127.0.0.1:65535"}, "", ""}), HasSubstr("65533"));
  EXPECT_THAT(why({{"127.0.0.1:1", "127.0.0.1:1"}, "", ""}), HasSubstr("twice"));
  EXPECT_THAT(why({{"127.0.0.1:1"}, "/nowhere", ""}), HasSubstr("/nowhere/store-ca.crt"));
}

struct Operation {
  bool is_write;
  Time began, ended;
  absl::Status status;
  SnapshotPtr version;
};

// Versions order the operations, so a history is linearizable if each number has one content, which was
// written and not aborted, and no operation goes behind one that ended before it began.
void ExpectLinearizable(const std::vector<Operation>& history) {
  std::map<std::string, const Operation*> writes;
  for (const Operation& operation : history) {
    if (operation.is_write) writes[MarkOf(operation.version)] = &operation;
  }
  std::map<Version, std::string> contents;
  for (const Operation& operation : history) {
    EXPECT_FALSE(absl::IsFailedPrecondition(operation.status));
    if (!operation.status.ok()) continue;
    const Version version = operation.version->version();
    const std::string mark = MarkOf(operation.version);
    EXPECT_EQ(contents.try_emplace(version, mark).first->second, mark);
    if (version != Version{1}) {
      EXPECT_FALSE(absl::IsAborted(writes.at(mark)->status));
      EXPECT_LE(writes.at(mark)->began, operation.ended);
    }
    for (const Operation& earlier : history) {
      if (!earlier.status.ok() || earlier.ended >= operation.began) continue;
      ASSERT_GE(Number(version), Number(earlier.version->version()) + (operation.is_write ? 1 : 0));
    }
  }
}

TEST(EtcdStore, IsLinearizableWhileMembersArePausedAndKilled) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("first");
  std::mutex mutex;
  std::vector<Operation> history;
  const auto record = [&](const Operation& operation) {
    const std::lock_guard lock(mutex);
    history.push_back(operation);
  };
  std::vector<std::jthread> clients;
  // Three clients know one member each, so that a member which wakes from a pause is asked at once.
  for (const StoreAccess& access : {members.Only(0), members.Only(1), members.Only(2), members.access()}) {
    clients.emplace_back(
        [&record, access, name = std::to_string(clients.size())](const std::stop_token& stop) {
          Client client(access);
          Follow(client);
          for (int turn = 0; !stop.stop_requested(); ++turn, std::this_thread::sleep_for(20ms)) {
            const Time began = Now();
            const absl::StatusOr<SnapshotPtr> read = client.Read();
            record({false, began, Now(), read.status(), read.value_or(nullptr)});
            if (!read.ok()) continue;
            const uint64_t number = Number((*read)->version());
            const SnapshotPtr next = MakeVersion(number + 1, name + "/" + std::to_string(turn), false);
            const Time sent = Now();
            const absl::Status status = client.Swap(number, next);
            record({true, sent, Now(), status, next});
          }
        });
  }
  for (int round = 0; round < 4; ++round) {
    const int leader = members.Leader();
    if (round % 2 == 0) members.Signal(leader, SIGSTOP);
    if (round == 1) members.Kill(leader, Members::kEmpty);
    if (round == 3) members.KillAll();
    std::this_thread::sleep_for(2500ms);
    if (round % 2 == 0) members.Signal(leader, SIGCONT);
    members.StartAll();
    ASSERT_TRUE(Eventually([&] { return members.AllVoting(); }));
    std::this_thread::sleep_for(300ms);
  }
  clients.clear();
  const Time began = Now();
  const SnapshotPtr last = Client(members.access()).Newest();
  record({false, began, Now(), absl::OkStatus(), last});
  EXPECT_GT(last->version(), Version{10});
  ExpectLinearizable(history);
}

}  // namespace
}  // namespace tariff::store
