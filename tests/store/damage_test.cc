// Disks that come back with other contents than were written.
#include <fstream>

#include "store/harness.h"
#include "tariff/disk/files.h"
#include "tariff/economy/random.h"
#include "tariff/store/guard/wal.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr size_t kSector = 512;

fs::path Find(const fs::path& folder, const std::string& ending) {
  for (const auto& file : fs::recursive_directory_iterator(folder)) {
    if (file.path().string().ends_with(ending)) return file.path();
  }
  return {};
}

// Returns once every database holds the version, and not only every log.
void AppendEverywhere(Members& members, const std::vector<int>& holders, const std::string& mark) {
  Client(members.access()).Append(mark);
  for (const int member : holders) {
    ASSERT_TRUE(Eventually([&] {
      return ReadFile(Find(members.DiskOf(member), "snap/db")).value_or("").find(mark) != std::string::npos;
    }));
    Client(members.Only(member)).Newest();
  }
}

enum class Harm { kBitInLog, kLogGone, kBitInLabel, kLabelGone, kBitInFormat };

void Inflict(Harm harm, const fs::path& disk) {
  if (harm == Harm::kBitInLog) Garble(Find(disk, ".wal"), "earlier");
  if (harm == Harm::kLogGone) fs::remove(Find(disk, ".wal"));
  if (harm == Harm::kBitInLabel) Garble(Find(disk, "label"), "127.");
  if (harm == Harm::kBitInFormat) std::fstream(Find(disk, "label")).seekp(1).put(3);
  if (harm == Harm::kLabelGone) fs::remove(Find(disk, "label"));
}

class Damaged : public testing::TestWithParam<Harm> {};
INSTANTIATE_TEST_SUITE_P(, Damaged,
                         testing::Values(Harm::kBitInLog, Harm::kLogGone, Harm::kBitInLabel, Harm::kLabelGone,
                                         Harm::kBitInFormat));

TEST_P(Damaged, TheLastHolderOfAWriteHoldsUpTheRestUntilAnOperatorDecides) {
  Members members(3);
  members.Create();
  AppendEverywhere(members, {0, 1, 2}, "earlier");
  members.Kill(2);
  AppendEverywhere(members, {0}, "acknowledged");
  members.Kill(0);
  members.Kill(1, Members::kEmpty);
  Inflict(GetParam(), members.DiskOf(0));
  members.StartAll();
  for (const int member : {0, 1, 2})
    EXPECT_TRUE(members.Says(member, members.access().members[0] + " is damaged"));
  EXPECT_THAT(Recover(members.access(), false, {}).status().ToString(), HasSubstr("the damaged log of"));

  const Version recovered = Recover(members.access(), true, {}).value();
  const auto history = Client(members.access()).History(Number(recovered), 9);
  // Only a log that can still be placed is known to be the best.
  EXPECT_EQ(MarkOf(history.at(1)), GetParam() == Harm::kBitInLog ? "acknowledged" : "earlier");
  EXPECT_TRUE(members.Keeps(0, "damaged-"));
}

TEST_P(Damaged, AMemberThatIsNoBetterThanAnIntactMajorityHoldsUpNobody) {
  Members members(3);
  members.Create();
  AppendEverywhere(members, {0, 1, 2}, "earlier");
  AppendEverywhere(members, {0, 1, 2}, "acknowledged");
  members.KillAll();
  Inflict(GetParam(), members.DiskOf(0));
  members.StartAll();
  EXPECT_EQ(MarkOf(Client(members.Only(0)).Newest()), "acknowledged");
  EXPECT_TRUE(members.Keeps(0, "damaged-"));
}

TEST(DamagedDatabase, IsNotMadeTheSeedOfTheOthers) {
  for (const char* mark : {"earlier", "newest"}) {
    Members members(3);
    members.Create();
    AppendEverywhere(members, {0, 1, 2}, "earlier");
    AppendEverywhere(members, {0, 1, 2}, "newest");
    // Among equal logs, the first member's has the first turn.
    members.KillAll();
    Garble(Find(members.DiskOf(0), "snap/db"), mark);
    members.StartAll();
    const auto history = Client(members.Only(0)).History(9, 9);
    ASSERT_EQ(history.size(), 2);
    EXPECT_EQ(MarkOf(history[0]) + MarkOf(history[1]), "newestearlier");
  }
}

TEST(AnotherLineage, NeverReplacesTheStoreThoughItsGenerationIsHigher) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("of the former store");
  members.KillAll();
  members.StartAll();
  ASSERT_TRUE(Eventually([&] { return members.AllVoting(); }));
  members.Kill(0);
  fs::rename(members.DiskOf(0), members.DiskOf(0) += ".old");
  members.KillAll(Members::kEmpty);
  members.Create();
  Client(members.access()).Append("acknowledged");

  members.Kill(0, Members::kOld);
  members.Start(0);
  EXPECT_TRUE(members.Keeps(0, "other-"));
  members.Kill(0, Members::kOld);
  members.KillAll();
  members.StartAll();
  EXPECT_TRUE(members.Says(1, "two different stores"));
  members.Kill(0, Members::kEmpty);
  members.Start(0);
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "acknowledged");
}

// A real log, without its reserved space but for two sectors.
class RealLog : public testing::Test {
 protected:
  RealLog() {
    members_.Create();
    {
      Client client(members_.access());
      for (int write = 0; write < 8; ++write) client.Append("write " + std::to_string(write));
      client.Append("last" + std::string(3 * kSector, '.'));
    }
    members_.Kill(0);
    file_ = Find(members_.DiskOf(0), ".wal");
    bytes_ = ReadFile(file_).value();
    used_ = bytes_.find_last_not_of('\0') + 1;
    bytes_.resize(used_ + 2 * kSector);
    end_ = Read(bytes_);
  }

  LogEnd Read(const std::string& bytes) const {
    EXPECT_TRUE(WriteFile(file_, bytes).ok());
    return ReadLogEnd(file_.parent_path() / "../..");
  }
  // The log must show its true end, or say that it cannot.
  bool Misleads(const std::string& bytes) const {
    const LogEnd read = Read(bytes);
    return read.damage != Report::END_LOST && (read.term != end_.term || read.index != end_.index);
  }

  Members members_{1};
  fs::path file_;
  std::string bytes_;
  size_t used_ = 0;
  LogEnd end_;
};

TEST_F(RealLog, NoFlippedBitPassesForAnEarlierEnd) {
  ASSERT_EQ(end_.damage, Report::INTACT);
  Random random(1);
  // Every bit of the last records, whose loss is the easiest to miss, and a sample of the rest.
  for (size_t bit = 0; bit < 8 * used_; bit += bit / 8 + 200 < used_ ? 1 + random.Next() % 80 : 1) {
    std::string flipped = bytes_;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << bit % 8));
    ASSERT_FALSE(Misleads(flipped)) << "bit " << bit << " of " << 8 * used_;
  }
}

TEST_F(RealLog, NoLostSectorBeforeTheLastWritesPassesForATornEnd) {
  for (size_t at = 0; at < bytes_.find("write 6"); at += kSector) {
    ASSERT_FALSE(Misleads(std::string(bytes_).replace(at, kSector, kSector, '\0'))) << at;
  }
}

TEST_F(RealLog, AWriteThatACrashCutShortIsNoDamage) {
  for (size_t at = kSector; at < used_; at += kSector) {
    EXPECT_EQ(Read(bytes_.substr(0, at)).damage, Report::INTACT) << at;
    EXPECT_EQ(Read(bytes_.substr(0, at) + std::string(8 * kSector, '\0')).damage, Report::INTACT) << at;
  }
  // Sectors may reach the disk in any order.
  std::string torn = bytes_.substr(0, bytes_.rfind("last") + 3 * kSector);
  const size_t hole = (bytes_.find("last") / kSector + 1) * kSector;
  EXPECT_EQ(Read(torn.replace(hole, kSector, kSector, '\0') + std::string(8 * kSector, '\0')).damage,
            Report::INTACT);
}

TEST(StoredVersion, NoFlippedBitPassesForAnotherState) {
  const google::protobuf::LogSilencer of_bad_strings;
  const SnapshotPtr version = MakeVersion(7, "mark");
  const etcd::TxnRequest write = WriteVersion({}, *version, 0);
  const std::string number = write.success(0).put().value();
  const std::string value = write.success(1).put().value();
  for (size_t bit = 0; bit < 8 * value.size(); ++bit) {
    std::string flipped = value;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << bit % 8));
    ASSERT_FALSE(IsVersion(flipped, number)) << bit;
  }
}

TEST(StoredVersion, ALargeOneIsPackedAndAsWellSealed) {
  const google::protobuf::LogSilencer of_bad_strings;
  const SnapshotPtr version = MakeVersion(7, std::string(200'000, 'x'));
  const etcd::TxnRequest write = WriteVersion({}, *version, 0);
  const std::string value = write.success(1).put().value();
  ASSERT_LT(value.size(), 2000);
  EXPECT_TRUE(Stores(value, *version));
  EXPECT_EQ(ParseStored(value).value()->bytes(), version->bytes());
  const std::string number = write.success(0).put().value();
  EXPECT_TRUE(IsVersion(value, number));
  for (size_t bit = 0; bit < 8 * version->Record().size(); ++bit) {
    std::string stored = value;
    stored[bit / 8] = static_cast<char>(stored[bit / 8] ^ (1 << bit % 8));
    ASSERT_FALSE(IsVersion(stored, number)) << bit;
  }
}

TEST(StoredVersion, OneThatTheFirstReleaseWroteAfterASealedOneIsRead) {
  wire::State state;
  ASSERT_TRUE(state.ParseFromString(WriteVersion({}, *MakeVersion(7), 0).success(1).put().value()));
  state.set_version(8);
  EXPECT_EQ(ParseStored(state.SerializeAsString()).value()->version(), Version{8});
}

}  // namespace
}  // namespace tariff::store
