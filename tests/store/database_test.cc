// Damage to etcd's database, which etcd itself does not notice.
#include <fstream>

#include "absl/strings/str_cat.h"
#include "store/harness.h"
#include "tariff/disk/files.h"
#include "tariff/economy/random.h"
#include "tariff/store/guard/holdings.h"
#include "tariff/store/guard/seed.h"
#include "tariff/store/schema.h"
#include "tariff/store/seal.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr size_t kPage = 4096;
constexpr int kChanges = 20;

std::string MarkFor(int change) { return absl::StrCat("change ", change, "."); }

void AwaitDatabases(const Members& members, uint64_t version) {
  for (int member = 0; member < members.size(); ++member) {
    ASSERT_TRUE(Eventually([&] {
      return TakeStockOfFile(members.DatabaseOf(member)).value_or(Holdings()).version() >= version;
    }));
  }
}

// Each change names the one before it, as an operator's does.
void Fill(Members& members) {
  members.Create();
  Client client(members.access());
  for (int change = 1; change <= kChanges; ++change) {
    if (change % 5 == 0) {
      const std::string product = change % 10 == 0 ? "default" : "ads";
      client.Newest();
      ASSERT_TRUE(Eventually([&] {
        const absl::Status saved =
            client.SaveModel(change, absl::StrCat("model ", change, Noise(3000)), product);
        return saved.ok() || absl::IsAlreadyExists(saved);
      }));
    }
    client.Append(MarkFor(change));
  }
  AwaitDatabases(members, kChanges);
}

std::string Everything(const StoreAccess& access) {
  Client client(access);
  std::string all = MarkOf(client.Newest());
  for (const SnapshotPtr& entry : client.History(UINT64_MAX, kHistoryLength)) all += MarkOf(entry);
  for (const char* product : {"default", "ads"}) {
    for (const std::string& model : client.Models(product)) all += model;
  }
  return all;
}

// It writes in place, as a disk does under a running etcd.
void Rewrite(const fs::path& file, const std::function<void(std::string&)>& harm) {
  const std::string before = ReadFile(file).value();
  std::string after = before;
  harm(after);
  std::fstream out(file);
  for (size_t at = 0; at < after.size(); ++at) {
    if (after[at] != before[at]) out.seekp(static_cast<std::streamoff>(at)).put(after[at]);
  }
  if (after.size() < before.size()) fs::resize_file(file, after.size());
}

// Bits of text, bits of the pages' own fields, lost sectors, and a lost end.
void Harm(std::string& bytes, Random& random) {
  const auto flip = [&](size_t at) { bytes[at] = static_cast<char>(bytes[at] ^ (1 << random.Next() % 8)); };
  const size_t page = random.Next() % (bytes.size() / kPage) * kPage;
  const uint64_t kind = random.Next() % 16;
  if (kind < 7) return flip(page + random.Next() % kPage);
  if (kind < 14) return flip(page + random.Next() % 64);
  if (kind == 14) return void(bytes.replace(page + random.Next() % 8 * 512, 512, 512, '\0'));
  bytes.resize(page);
}

TEST(Database, NoDamagePassesTheCheckUnlessAllIsStillThere) {
  Members members(1);
  Fill(members);
  // As a seed, it has no earlier transaction to fall back on.
  members.KillAll();
  members.StartAll();
  ASSERT_TRUE(Eventually([&] { return members.AllVoting(); }));
  ASSERT_TRUE(BackUpAlone(members.access(), members.folder() / "backup").ok());
  const std::string bytes = ReadFile(members.folder() / "backup").value();
  const Keyspace sound = ReadKeyspace(bytes);
  ASSERT_EQ(TakeStock(sound).harm(), Holdings::NONE);
  ASSERT_EQ(TakeStock(sound).history_size(), kChanges);
  int noticed = 0;
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    Random random(seed);
    std::string harmed = bytes;
    Harm(harmed, random);
    const Keyspace keys = ReadKeyspace(harmed);
    if (TakeStock(keys).harm() != Holdings::NONE) {
      ++noticed;
      for (const auto& [key, value] : Salvage(keys)) {
        if (!key.starts_with(kHistoryPrefix)) continue;
        ASSERT_EQ(Unsealed(value), Unsealed(sound.values.at(key))) << seed;
      }
    } else {
      ASSERT_THAT(Salvage(keys), testing::ContainerEq(Salvage(sound))) << seed;
    }
  }
  EXPECT_GT(noticed, 400);
}

TEST(Database, EverythingOutlivesRestartsOfAllWithOneDiskDamagedEachTime) {
  Members members(3);
  Fill(members);
  const std::string everything = Everything(members.access());
  for (uint64_t seed = 0; seed < 9; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    members.KillAll();
    // Among equal logs the first member's founds, so it is the likeliest to spread its damage.
    const fs::path database = members.DatabaseOf(seed % 3 == 2 ? 1 + static_cast<int>(seed % 2) : 0);
    if (seed == 1) {
      for (const auto& file : fs::directory_iterator(database.parent_path())) fs::resize_file(file, 0);
    } else if (seed == 3) {
      Garble(database, "model 20");
    } else {
      // Until it hits something.
      Rewrite(database, [&](std::string& bytes) {
        const std::string before = bytes;
        while (Salvage(ReadKeyspace(bytes)) == Salvage(ReadKeyspace(before))) Harm(bytes = before, random);
      });
    }
    members.StartAll();
    ASSERT_TRUE(Eventually([&] { return members.AllVoting(); }));
    for (int member = 0; member < 3; ++member)
      ASSERT_TRUE(Everything(members.Only(member)) == everything) << member;
  }
}

// A lone member dies with a database from before `write`, and an applied index from after it.
void ExpectKeptThoughPassedOver(const std::function<void(Members&, Client&)>& write,
                                const std::function<void(Client&)>& replayed = {}) {
  const std::string field = "consistent_index";
  Members members(1);
  Fill(members);
  const fs::path file = members.DatabaseOf(0);
  std::string lagging = ReadFile(file).value();
  Client client(members.access());
  write(members, client);
  Rpc rpc(members.access());
  const std::string later = FetchDatabase(rpc, UrlOf(members.access().members[0], Port::kClient)).value();
  std::string index;
  for (size_t at = 0; (at = later.find(field, at + 1)) != std::string::npos;)
    index = std::max(index, later.substr(at + field.size(), 8));
  if (replayed) replayed(client);
  const std::string everything = Everything(members.access());
  members.KillAll();
  for (size_t at = 0; (at = lagging.find(field, at + 1)) != std::string::npos;)
    lagging.replace(at + field.size(), index.size(), index);
  ASSERT_TRUE(WriteFile(file, lagging).ok());
  members.StartAll();
  EXPECT_TRUE(Everything(members.access()) == everything);
}

void SetAlarm(const Members& members, etcd::AlarmRequest::Action action) {
  etcd::AlarmRequest request;
  request.set_action(action);
  request.set_member_id(1);
  request.set_kind(etcd::Alarm::NOSPACE);
  Rpc rpc(members.access());
  ASSERT_TRUE(rpc.Await(UrlOf(members.access().members[0], Port::kClient), kAlarm, request).ok());
}

TEST(Database, WritesInTheLogAreKeptThoughTheDatabaseClaimsToHaveAppliedThem) {
  ExpectKeptThoughPassedOver([](Members&, Client& client) { client.Append("skipped"); });
  ExpectKeptThoughPassedOver([](Members&, Client& client) { client.Append("skipped"); },
                             [](Client& client) {
                               // This one lost the race, and must not win it in the replay.
                               ASSERT_TRUE(absl::IsAborted(
                                   client.Swap(kChanges, MakeVersion(kChanges + 1, "late", true, kChanges))));
                               client.Append("planned", false);
                             });
}

TEST(Database, AModelThatTheReplayPassesOverIsKept) {
  ExpectKeptThoughPassedOver(
      [](Members&, Client& client) { ASSERT_TRUE(client.SaveModel(kChanges + 1, "skipped").ok()); });
  ExpectKeptThoughPassedOver(
      [](Members&, Client& client) { ASSERT_TRUE(client.SaveModel(kChanges + 1, "skipped", "ads").ok()); });
}

TEST(Database, AProductsModelThatIsLostOrLiesUnderAnotherNameIsNoticed) {
  const etcd::PutRequest put = WriteModel({"ads", 1}, "model", 0).success(0).put();
  const auto under = [&](const std::string& key) {
    Keyspace keys;
    keys.whole = true;
    keys.values[key] = put.value();
    return TakeStock(keys);
  };
  EXPECT_EQ(under(put.key()).harm(), Holdings::NONE);
  EXPECT_EQ(under(ModelKey({"adr", 1})).harm(), Holdings::DAMAGED);
  EXPECT_FALSE(Covers({}, under(put.key())));
}

TEST(Database, AWriteThatTheReplayPassesOverIsKeptBesideAQuotaAlarmAndARefusedOneIsNot) {
  ExpectKeptThoughPassedOver([](Members& members, Client& client) {
    SetAlarm(members, etcd::AlarmRequest::ACTIVATE);
    // The guard may end the alarm first, and the write then counts.
    Rpc rpc(members.access());
    const SnapshotPtr refused = MakeVersion(kChanges + 1, "refused", true, kChanges);
    rpc.Await(UrlOf(members.access().members[0], Port::kClient), kTxn,
              WriteVersion({Version{kChanges}}, *refused, 1))
        .IgnoreError();
    SetAlarm(members, etcd::AlarmRequest::DEACTIVATE);
    client.Append("skipped");
  });
  ExpectKeptThoughPassedOver([](Members& members, Client& client) {
    client.Append("skipped");
    SetAlarm(members, etcd::AlarmRequest::ACTIVATE);
  });
}

TEST(Database, ALongerLogThatHasNoMoreWritesDoesNotMakeADamagedMemberTheLastHolder) {
  Members members(3, Members::kGuarded, {"--election-ms=3000"});
  Fill(members);
  const int leader = members.Leader();
  {
    Client client(members.Only(leader));
    client.Newest();
    for (const int step : {1, 2}) members.Kill((leader + step) % 3);
    EXPECT_FALSE(client.Read().ok());
  }
  members.Kill(leader);
  Garble(members.DatabaseOf(leader), MarkFor(7));
  members.StartAll();
  EXPECT_EQ(MarkOf(Client(members.Only(leader)).History(7, 1).at(0)), MarkFor(7));
}

TEST(Database, ADamagedLeaderMisleadsNoReaderBackupOrLearnerAndIsReplaced) {
  Members members(3);
  Fill(members);
  const std::string everything = Everything(members.access());
  const int leader = members.Leader();
  const int follower = (leader + 1) % 3;
  // Without it the leader cannot be spared, and so stays as it is.
  members.Kill(follower);
  for (const std::string& mark : {MarkFor(7), MarkFor(kChanges), std::string("model 10")})
    Garble(members.DatabaseOf(leader), mark);
  EXPECT_TRUE(members.Says(leader, "its database is damaged"));
  EXPECT_TRUE(Everything(members.access()) == everything);

  const fs::path file = members.folder() / "backup";
  EXPECT_THAT(BackUpAlone(members.Only(leader), file).status().ToString(), HasSubstr("is damaged"));
  StoreAccess leader_first = members.access();
  std::swap(leader_first.members[0], leader_first.members[leader]);
  ASSERT_TRUE(BackUpAlone(leader_first, file).ok());
  EXPECT_EQ(TakeStockOfFile(file).value().history_size(), kChanges);

  members.Start(follower);
  EXPECT_TRUE(Everything(members.Only(follower)) == everything);
  EXPECT_TRUE(members.Keeps(leader, "damaged-"));
  EXPECT_TRUE(Everything(members.Only(leader)) == everything);
}

TEST(Database, RecoveryLeavesOutWhatIsDamagedSoThatTheNextRestartNeedsNobody) {
  for (const int lost : {7, kChanges}) {
    Members members(1);
    Fill(members);
    members.KillAll();
    Garble(members.DatabaseOf(0), MarkFor(lost));
    members.StartAll();
    ASSERT_TRUE(members.Says(0, "is damaged"));
    ASSERT_TRUE(Recover(members.access(), true, {}).ok());
    EXPECT_TRUE(members.Keeps(0, "damaged-"));
    members.KillAll();
    members.StartAll();
    const std::string left = Everything(members.access());
    for (int change = 1; change <= kChanges; ++change)
      EXPECT_EQ(left.find(MarkFor(change)) == std::string::npos, change == lost) << change;
    EXPECT_THAT(left, HasSubstr("model 10"));
  }
}

Holdings Holding(uint64_t version, const std::vector<uint64_t>& history, uint32_t model) {
  Holdings holdings;
  holdings.set_version(version);
  for (const uint64_t entry : history) (*holdings.mutable_history())[entry] = 1;
  (*holdings.mutable_models())[1] = model;
  return holdings;
}

TEST(Witnesses, RefuteWhatOneOfThemHasMoreOfOrMostOfThemHaveOtherwise) {
  const Holdings own = Holding(9, {3, 5, 9}, 1);
  EXPECT_FALSE(Refute({own, Holding(6, {1, 3, 5}, 1)}, own));
  EXPECT_TRUE(Refute({own, Holding(10, {3, 5, 9}, 1)}, own));
  EXPECT_TRUE(Refute({own, Holding(6, {3, 4, 5}, 1)}, own));
  const Holdings other = Holding(9, {3, 5, 9}, 2);
  EXPECT_FALSE(Refute({own, other}, own));
  EXPECT_TRUE(Refute({other, other}, own));
  EXPECT_FALSE(Covers(own, other));
}

}  // namespace
}  // namespace tariff::store
