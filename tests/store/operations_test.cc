#include <fstream>

#include <thread>
#include "store/harness.h"
#include "tariff/disk/files.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

using testing::HasSubstr;

std::string Why(const absl::StatusOr<Version>& result) { return result.status().ToString(); }

void StartEmpty(Members& members) {
  members.KillAll(Members::kEmpty);
  members.StartAll();
  for (int member = 0; member < members.size(); ++member) {
    ASSERT_TRUE(Eventually([&] { return members.ReportOf(member).phase() == Report::WAITING; }));
  }
}

TEST(Restore, VersionsRiseAboveAllThatFollowedTheBackup) {
  Members members(3);
  members.Create();
  const auto file = members.folder() / "backup";
  Client(members.access()).Append("saved");
  ASSERT_EQ(Backup(members.access(), file).value(), Version{1});
  EXPECT_THAT(Why(Restore(members.access(), file, {})), HasSubstr("holds data"));

  for (int time = 0; time < 2; ++time) {
    Client(members.access()).Append("lost");
    const Version lost = Client(members.access()).Newest()->version();
    StartEmpty(members);
    const Version restored = Restore(members.access(), file, {}).value();
    EXPECT_GT(restored, lost);
    const auto history = Client(members.access()).History(Number(restored), 9);
    ASSERT_EQ(history.size(), 2);
    EXPECT_THAT(MarkOf(history[0]), HasSubstr("restored from version 1"));
    EXPECT_EQ(MarkOf(history[1]), "saved");
  }
}

TEST(Restore, LandsAboveARefillThatFollowedAnEarlierRestore) {
  Members members(1);
  members.Create();
  const auto file = members.folder() / "backup";
  Client(members.access()).Append("saved");
  ASSERT_TRUE(Backup(members.access(), file).ok());
  StartEmpty(members);
  const Version refilled{Number(Restore(members.access(), file, {}).value()) + (1 << 20)};
  std::this_thread::sleep_for(std::chrono::seconds(1));
  StartEmpty(members);
  EXPECT_GT(Restore(members.access(), file, {}).value(), refilled);
}

TEST(Restore, RefusesADamagedFile) {
  Members members(1);
  members.Create();
  const auto file = members.folder() / "backup";
  ASSERT_TRUE(Backup(members.access(), file).ok());
  std::fstream(file).seekp(100).put('x');
  EXPECT_THAT(Why(Restore(members.access(), file, {})), HasSubstr("is damaged"));
  EXPECT_THAT(Why(Restore(members.access(), members.folder() / "absent", {})), HasSubstr("cannot read"));
}

TEST(Recover, WarnsThenGoesOnAboveTheLostVersionAndTakesTheMemberBack) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("kept");
  Client(members.Only(2)).Newest();
  EXPECT_THAT(Why(Recover(members.access(), true, {})), HasSubstr("has a quorum"));
  members.Kill(2);
  Client(members.access()).Append("lost");
  members.Kill(0);
  members.Kill(1, Members::kEmpty);
  members.Start(2);
  ASSERT_TRUE(Eventually([&] { return members.ReportOf(2).phase() == Report::WAITING; }));
  EXPECT_THAT(Why(Recover(members.access(), true, {})), HasSubstr("a majority"));

  members.Start(1);
  ASSERT_TRUE(Eventually([&] { return members.ReportOf(1).phase() == Report::WAITING; }));
  EXPECT_THAT(Why(Recover(members.access(), false, {})), HasSubstr("--accept-loss"));
  constexpr Version kAbove{uint64_t{1} << 50};
  const Version recovered = Recover(members.access(), true, kAbove).value();
  EXPECT_GT(recovered, kAbove);
  members.Start(0);
  EXPECT_EQ(Client(members.Only(0)).Newest()->version(), recovered);
}

TEST(Recover, IsNeededToDropAMemberFromTheList) {
  Members members(2);
  members.Create();
  Client(members.access()).Append("kept");
  members.KillAll();
  members.List({members.access().members[0]});
  members.Start(0);
  ASSERT_TRUE(
      Eventually([&] { return members.ReportOf(0).note().find("no longer listed") != std::string::npos; }));
  EXPECT_TRUE(Recover(members.access(), true, {}).ok());
}

TEST(Upkeep, OutlastsASpaceAlarmAndShrinksTheDatabase) {
  Members members(3, Members::kGuarded, {"--quota-mb=4"});
  members.Create();
  Client client(members.access());
  // Ten times the quota, far faster than it is compacted.
  for (int i = 0; i < 40; ++i) client.Append(std::to_string(i) + Noise(370'000), false);
  EXPECT_EQ(client.Newest()->version(), Version{40});
  Rpc rpc(members.access());
  for (const std::string& member : members.access().members) {
    EXPECT_TRUE(Eventually([&] {
      const auto status = rpc.Await(UrlOf(member, Port::kClient), kStatus, {});
      return status.ok() && status->errors().empty() && status->db_size() < (2 << 20);
    }));
  }
}

TEST(Upkeep, BoundsTheHistory) {
  Members members(1);
  members.Create();
  Client client(members.access());
  for (int i = 0; i < kHistoryLength + 10; ++i) client.Append("change");
  EXPECT_TRUE(Eventually([&] { return client.History(10, 99).empty(); }));
  EXPECT_EQ(client.History(999, 999).size(), kHistoryLength);
}

class FullDisk : public testing::Test {
 protected:
  void SetUp() override {
    if (!Child::Start({"unshare", "-rm", "true"}, STDERR_FILENO).value()->Wait().ok()) {
      GTEST_SKIP() << "this system allows no user namespace";
    }
  }

  void CreateOnSmallDisk(Members& members, int member) {
    std::filesystem::create_directories(members.DiskOf(member));
    members.wrapper = {"unshare",
                       "-rm",
                       "sh",
                       "-c",
                       R"(mount -t tmpfs -o size=300m none "$0" && exec "$@")",
                       members.DiskOf(member)};
    members.Start(member, {"--new"});
    ASSERT_TRUE(Eventually([&] { return members.AllVoting(); }));
    disk_ = "/proc/" + std::to_string(members.GuardPid(member)) + "/cwd";
  }
  void Fill() const {
    for (std::ofstream out(disk_ / "filler", std::ios::app); out;) out << block_;
  }

  const std::string block_ = std::string(1 << 16, 'x');
  std::filesystem::path disk_;
};

TEST_F(FullDisk, LeavesTheOnlyCopyAndAnEarlierBackupReadable) {
  Members members(1);
  CreateOnSmallDisk(members, 0);
  Client client(members.access());
  client.Append("saved");
  ASSERT_TRUE(Backup(members.access(), disk_ / "backup").ok());
  const std::string backup = ReadFile(disk_ / "backup").value();
  Fill();
  EXPECT_THAT(Why(Backup(members.access(), disk_ / "backup")), HasSubstr("No space left"));
  EXPECT_EQ(ReadFile(disk_ / "backup").value(), backup);

  uint64_t acknowledged = 1;
  while (client.Swap(acknowledged, MakeVersion(acknowledged + 1, block_)).ok()) ++acknowledged;
  EXPECT_TRUE(Eventually([&] {
    Fill();
    return members.ReportOf(0).note().find("the disk is full") != std::string::npos;
  }));
  std::filesystem::remove(disk_ / "filler");
  EXPECT_GE(client.Newest()->version(), Version{acknowledged});
  EXPECT_EQ(MarkOf(client.History(1, 1).at(0)), "saved");
}

TEST_F(FullDisk, TheMemberSaysSoAndRejoinsOnceThereIsRoom) {
  Members members(3);
  members.Start(0, {"--new"});
  members.Start(1, {"--new"});
  CreateOnSmallDisk(members, 2);
  Client client(members.access());
  int writes = 0;
  ASSERT_TRUE(Eventually([&] {
    Fill();
    client.Append(std::to_string(++writes) + block_);
    return members.ReportOf(2).note().find("the disk is full") != std::string::npos;
  }));
  client.Append("while full");
  std::filesystem::remove(disk_ / "filler");
  EXPECT_EQ(MarkOf(Client(members.Only(2)).Newest()), "while full");
}

}  // namespace
}  // namespace tariff::store
