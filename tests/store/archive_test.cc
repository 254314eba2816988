#include "tariff/store/archive.h"

#include "store/harness.h"
#include "tariff/policy/snapshot.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

class ArchiveTest : public testing::Test {
 protected:
  ArchiveTest() {
    members_.Create();
    Client client(members_.access());
    for (const char* mark : {"first", "second"}) client.Append(mark);
    EXPECT_TRUE(client.SaveModel(1, "of the default product").ok());
    EXPECT_TRUE(client.SaveModel(4, "of another", "search").ok());
    archive_.OnVersion(client.Newest());
    EXPECT_TRUE(Eventually([&] { return Kept() == 4; }));
  }

  size_t Kept() const { return ArchiveFolder(disk_.ArchiveOf(0)).keys().size(); }
  // The store loses all, and then gets a version with an entry by this author.
  void Refill(const std::string& author) {
    members_.KillAll(Members::kEmpty);
    members_.Create();
    wire::State state = MakeVersion(2 * kLostVersions, "refilled")->state();
    EnterInHistory(state, author, "refilled");
    const SnapshotPtr refilled = Snapshot::Make(state).value();
    ASSERT_TRUE(Eventually([&] { return Client(members_.access()).Swap(0, refilled).ok(); }));
    archive_.OnVersion(refilled);
  }

  Members members_{1};
  const LastVersion disk_ =
      LastVersion::Open(members_.folder() / "coordinator", "a", members_.access()).value();
  std::atomic<bool> reloaded_ = false;
  Archive archive_{disk_, members_.access(), [this] { reloaded_ = true; }};
};

TEST_F(ArchiveTest, GivesARefilledStoreItsHistoryAndModels) {
  Refill("a");
  ASSERT_TRUE(Eventually([&] { return reloaded_.load(); }));
  Client client(members_.access());
  EXPECT_EQ(client.History(UINT64_MAX, 9).size(), 3);
  EXPECT_EQ(MarkOf(client.History(2, 1).at(0)), "second");
  EXPECT_THAT(client.Models(), testing::ElementsAre("of the default product"));
  EXPECT_THAT(client.Models("search"), testing::ElementsAre("of another"));
  members_.KillAll();
  members_.StartAll();
  EXPECT_EQ(Client(members_.access()).History(UINT64_MAX, 9).size(), 3);
}

TEST_F(ArchiveTest, FetchesFilesAgainThatAPowerCutHasEmptied) {
  const LastVersion other = LastVersion::Open(members_.folder() / "other", "b", members_.access()).value();
  const std::filesystem::path folder = other.ArchiveOf(0);
  const std::map<std::string, size_t> whole = ArchiveFolder(disk_.ArchiveOf(0)).keys();
  ArchiveFolder emptied(folder);
  for (const auto& [key, size] : whole) ASSERT_TRUE(emptied.Put(key, ""));
  Archive restarted(other, members_.access(), [] {});
  restarted.OnVersion(Client(members_.access()).Newest());
  EXPECT_TRUE(Eventually([&] { return ArchiveFolder(folder).keys() == whole; }));
}

TEST_F(ArchiveTest, AddsNothingToARestoredBackup) {
  Refill(kStoreAuthor);
  ASSERT_TRUE(Eventually([&] { return Kept() == 1; }));
  Client client(members_.access());
  EXPECT_EQ(client.History(UINT64_MAX, 9).size(), 1);
  EXPECT_THAT(client.Models(), testing::IsEmpty());
}

}  // namespace
}  // namespace tariff::store
