#include <fstream>

#include <csignal>
#include <future>
#include <thread>
#include "store/harness.h"
#include "tariff/disk/files.h"
#include "tariff/policy/lineage.h"
#include "tariff/store/guard/holdings.h"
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

TEST(Restore, WaitsForAMemberThatHasYetToListen) {
  Members members(1);
  members.Create();
  const auto file = members.folder() / "backup";
  Client(members.access()).Append("saved");
  ASSERT_TRUE(BackUpAlone(members.access(), file).ok());
  members.KillAll(Members::kEmpty);
  std::jthread restore([&] { EXPECT_EQ(Restore(members.access(), file, {}).status(), absl::OkStatus()); });
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  members.StartAll();
}

TEST(Restore, VersionsRiseAboveAllThatFollowedTheBackup) {
  Members members(3);
  members.Create();
  const auto file = members.folder() / "backup";
  Client(members.access()).Append("saved");
  ASSERT_EQ(BackUpAlone(members.access(), file).value(), Version{1});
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
  ASSERT_TRUE(BackUpAlone(members.access(), file).ok());
  StartEmpty(members);
  const Version refilled{Number(Restore(members.access(), file, {}).value()) + (1 << 20)};
  std::this_thread::sleep_for(std::chrono::seconds(1));
  StartEmpty(members);
  EXPECT_GT(Restore(members.access(), file, {}).value(), refilled);
}

// The third member is missing at first, which keeps the others from founding.
TEST(Restore, FailsIfTheMembersMakeAnEmptyStoreInstead) {
  Members members(3);
  members.Create();
  const auto file = members.folder() / "backup";
  Client(members.access()).Append("saved");
  ASSERT_TRUE(BackUpAlone(members.access(), file).ok());
  const auto start_first = [&](const Command& flags) {
    members.KillAll(Members::kEmpty);
    members.Start(0, flags);
    ASSERT_TRUE(Eventually([&] { return members.ReportOf(0).phase() == Report::WAITING; }));
  };
  start_first({"--new"});
  EXPECT_THAT(Why(Restore(members.Only(0), file, {})), HasSubstr("without --new"));

  start_first({});
  auto restored = std::async(std::launch::async, Restore, members.Only(0), file, Version{});
  ASSERT_TRUE(Eventually([&] { return members.ReportOf(0).has_backup(); }));
  members.KillAll(Members::kEmpty);
  members.Create();
  EXPECT_THAT(Why(restored.get()), HasSubstr("did not carry out the order"));
}

TEST(Restore, RefusesADamagedFile) {
  Members members(1);
  members.Create();
  const auto file = members.folder() / "backup";
  ASSERT_TRUE(BackUpAlone(members.access(), file).ok());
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

TEST(Recover, WhatIsAcknowledgedAfterwardsOutranksTheAbsentMembersLaterGeneration) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("first");
  Client(members.Only(0)).Newest();
  members.SaveDisk(0);
  for (int restart = 0; restart < 2; ++restart) {
    members.KillAll();
    members.StartAll();
    Client(members.access()).Append("given up");
  }
  ASSERT_TRUE(
      Eventually([&] { return TakeStockOfFile(members.DatabaseOf(2)).value_or(Holdings()).version() == 3; }));
  members.Kill(0, Members::kOld);
  members.Kill(1, Members::kEmpty);
  members.Kill(2);
  for (const int member : {0, 1}) members.Start(member);
  ASSERT_TRUE(Eventually([&] { return Recover(members.access(), true, {}).ok(); }));
  Client(members.access()).Append("acknowledged");
  members.KillAll();
  members.StartAll();
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "acknowledged");
  EXPECT_TRUE(members.Keeps(2, "other-"));
}

TEST(Recover, WaitsForMembersThatHaveYetToReadTheirDisks) {
  Members members(2);
  members.Create();
  Client(members.access()).Append("kept");
  members.KillAll();
  members.List({members.access().members[0]});
  // The guard asks etcd for its version before it reads its disk.
  const auto slow = members.folder() / "etcd";
  std::ofstream(slow) << "#!/bin/sh\n[ $1 = --version ] && sleep 2\nPATH=" << std::getenv("PATH")
                      << " exec etcd \"$@\"\n";
  std::filesystem::permissions(slow, std::filesystem::perms::owner_all);
  members.wrapper = {"env", "PATH=" + members.folder().string() + ":" + std::getenv("PATH")};
  members.Start(0);
  ASSERT_TRUE(Eventually([&] { return !members.ReportOf(0).address().empty(); }));
  EXPECT_EQ(Recover(members.access(), true, {}).status(), absl::OkStatus());
}

TEST(Backup, NeverReplacesOneOfALaterVersion) {
  Members members(1);
  members.Create();
  const auto file = members.folder() / "backup";
  for (const char* mark : {"first", "second"}) {
    Client(members.access()).Append(mark);
    ASSERT_TRUE(BackUpAlone(members.access(), file).ok());
  }
  const std::string saved = ReadFile(file).value();
  members.KillAll(Members::kEmpty);
  members.Create();
  EXPECT_THAT(Why(BackUpAlone(members.access(), file)), HasSubstr("holds version 2, and the store only 0"));
  EXPECT_EQ(ReadFile(file).value(), saved);
}

TEST(Backup, NeverReplacesAFileThatItCannotRead) {
  Members members(1);
  members.Create();
  const auto file = members.folder() / "backup";
  ASSERT_TRUE(WriteFile(file, "what is left of the only backup").ok());
  EXPECT_THAT(Why(BackUpAlone(members.access(), file)), HasSubstr("is damaged, or is not a backup"));
  // Permissions would not stop root.
  std::filesystem::resize_file(file, uint64_t{513} << 20);
  EXPECT_THAT(Why(BackUpAlone(members.access(), file)), HasSubstr("cannot be read"));
  std::filesystem::resize_file(file, 0);
  EXPECT_TRUE(BackUpAlone(members.access(), file).ok());
}

TEST(Backup, NeverReplacesOneWithAChangeThatTheStoreHasCountedPast) {
  Members members(1);
  const auto file = members.folder() / "backup";
  const auto back_up = [&](uint64_t number) {
    members.Create();
    wire::State state = MakeVersion(number)->state();
    state.mutable_lineage()->add_runs(number);
    state.mutable_lineage()->add_run_versions(number);
    EXPECT_TRUE(Client(members.access()).Swap(0, Snapshot::Make(state).value()).ok());
    return BackUpAlone(members.access(), file);
  };
  ASSERT_TRUE(back_up(5).ok());
  members.KillAll(Members::kEmpty);
  EXPECT_THAT(Why(back_up(9)), HasSubstr("a change that the store has lost"));
}

// Has the client speak for coordinators that hold `state`.
void Countersign(Client& client, const wire::State& state) {
  client.store().OnDoubt(
      [state](Time, const Store::Assurance& assure) { assure(state.fleet(), TipOf(state)); });
}

TEST(Backup, FailsWhileTheStoreIsKnownToLackAVersion) {
  Members members(1);
  members.Create();
  const auto file = members.folder() / "backup";
  wire::State state = MakeVersion(1)->state();
  Client coordinator(members.access());
  Countersign(coordinator, state);
  EXPECT_THAT(Why(Backup(members.access(), file)), HasSubstr("the store has lost versions"));
  wire::LineageTip& lost = (*state.mutable_lost_versions())["east/gen2/0"];
  lost.set_run(7);
  lost.set_change(2);
  ASSERT_TRUE(Client(members.access()).Swap(0, Snapshot::Make(state).value()).ok());
  EXPECT_THAT(Why(Backup(members.access(), file)), HasSubstr("the store has lost versions"));
  EXPECT_FALSE(std::filesystem::exists(file));
  EXPECT_TRUE(Backup(members.access(), file, /*accept_loss=*/true).ok());
}

TEST(Backup, NeedsTheCoordinatorsWordEachTime) {
  Members members(3);
  members.Create();
  const auto file = members.folder() / "backup";
  std::optional<Client> coordinator(members.access());
  coordinator->Append("kept");
  Countersign(*coordinator, coordinator->Newest()->state());
  members.Kill(0);
  EXPECT_EQ(coordinator->Newest()->version(), Version{1});
  EXPECT_EQ(Backup(members.access(), file).value(), Version{1});
  coordinator.reset();
  EXPECT_THAT(Why(Backup(members.access(), file)), HasSubstr("no majority of coordinators answered"));
}

TEST(Backup, ManyAtOnceAreConfirmedBesideAStrayCoordinator) {
  Members members(1);
  members.Create();
  Client coordinator(members.access());
  coordinator.Append("kept");
  wire::State state = coordinator.Newest()->state();
  Countersign(coordinator, state);
  Client stray(members.access());
  stray.Newest();
  state.set_fleet(state.fleet() + 1);
  Countersign(stray, state);
  std::vector<std::future<absl::StatusOr<Version>>> backups;
  for (const char* name : {"a", "b", "c", "d", "e", "f"})
    backups.push_back(std::async([&, name] { return Backup(members.access(), members.folder() / name); }));
  for (auto& backup : backups) EXPECT_EQ(Why(backup.get()), "OK");
}

TEST(Restore, OfTwoAtOnceOnlyOneSucceeds) {
  Members members(1);
  members.Create();
  for (const char* name : {"first", "second"}) {
    Client(members.access()).Append(name);
    ASSERT_TRUE(BackUpAlone(members.access(), members.folder() / name).ok());
  }
  StartEmpty(members);
  const auto restore = [&](const char* name) {
    return Restore(members.access(), members.folder() / name, {}).ok();
  };
  std::future<bool> first = std::async(std::launch::async, restore, "first");
  const bool second = restore("second");
  EXPECT_NE(first.get(), second);
}

TEST(Recover, KnowsMembersByTheirOwnNames) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("kept");
  members.KillAll();
  for (const int member : {0, 1}) members.Start(member);
  StoreAccess renamed = members.access();
  for (std::string& member : renamed.members) member.insert(member.rfind(':') + 1, "0");
  ASSERT_EQ(Recover(renamed, true, {}).status(), absl::OkStatus());
  Client(members.access()).Append("later");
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

TEST(Upkeep, ShortensAHistoryThatWouldFillTheQuota) {
  Members members(1, Members::kGuarded, {"--quota-mb=4"});
  members.Create();
  Client client(members.access());
  for (int i = 1; i <= 60; ++i) {
    client.Append(std::to_string(i) + Noise(100'000));
    ASSERT_FALSE(HasFailure()) << i;
  }
  EXPECT_GE(client.History(60, 60).size(), 15);
}

TEST(Upkeep, BoundsTheHistory) {
  Members members(1);
  members.Create();
  Client client(members.access());
  for (int i = 0; i < kHistoryLength + 10; ++i) client.Append("change");
  EXPECT_TRUE(Eventually([&] { return client.History(10, 99).empty(); }));
  EXPECT_EQ(client.History(999, 999).size(), kHistoryLength);
}

TEST(Upkeep, KeepsThePlannersEntriesBesides) {
  Members members(1);
  members.Create();
  Client client(members.access());
  for (uint64_t number = 1; number <= kHistoryLength + 10; ++number) {
    wire::State state = MakeVersion(number, "change", true, number - 1)->state();
    state.mutable_change()->add_planner_entries(5);
    ASSERT_TRUE(
        Eventually([&] { return !absl::IsUnavailable(client.Swap(number - 1, *Snapshot::Make(state))); }));
  }
  EXPECT_TRUE(Eventually([&] { return client.History(5, 99).empty(); }));
  EXPECT_EQ(client.History(10, 99).size(), 5);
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

  void Leave(uintmax_t bytes) const {
    for (std::ofstream out(disk_ / "filler", std::ios::app); std::filesystem::space(disk_).available > bytes;)
      out << block_ << std::flush;
  }

  const std::string block_ = std::string(1 << 16, 'x');
  std::filesystem::path disk_;
};

TEST_F(FullDisk, LeavesTheOnlyCopyAndAnEarlierBackupReadable) {
  Members members(1);
  CreateOnSmallDisk(members, 0);
  Client client(members.access());
  client.Append("saved");
  ASSERT_TRUE(BackUpAlone(members.access(), disk_ / "backup").ok());
  const std::string backup = ReadFile(disk_ / "backup").value();
  Fill();
  EXPECT_THAT(Why(BackUpAlone(members.access(), disk_ / "backup")), HasSubstr("No space left"));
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

TEST_F(FullDisk, TheMemberLetsAnotherFound) {
  Members members(3);
  members.Start(1, {"--new"});
  members.Start(2, {"--new"});
  CreateOnSmallDisk(members, 0);
  members.wrapper.clear();
  Client(members.access()).Append("kept");
  for (int member = 0; member < 3; ++member) Client(members.Only(member)).Newest();
  Leave(100 << 20);
  members.Signal(0, SIGSTOP);
  for (const int member : {1, 2}) members.Kill(member);
  members.Signal(0, SIGCONT);
  members.StartAll();
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "kept");
  EXPECT_TRUE(members.Says(0, "the disk is full"));
}

TEST_F(FullDisk, OneOfAPairGoesOnOnceThereIsRoom) {
  Members members(3);
  members.Start(0, {"--new"});
  members.Start(2, {"--new"});
  CreateOnSmallDisk(members, 1);
  Client(members.access()).Append("kept");
  members.Kill(2);
  ASSERT_TRUE(Eventually([&] { return members.ReportOf(0).holds_all() && members.ReportOf(1).holds_all(); }));
  Leave(100 << 20);
  kill(members.EtcdPid(1), SIGKILL);
  ASSERT_TRUE(members.Says(1, "the disk is full"));
  std::filesystem::remove(disk_ / "filler");
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "kept");
}

TEST_F(FullDisk, TheRoomThatAMemberAsksForIncludesTheDatabase) {
  Members members(3);
  members.Start(0, {"--new"});
  members.Start(1, {"--new"});
  CreateOnSmallDisk(members, 2);
  Client client(members.access());
  for (int i = 0; i < 12; ++i) client.Append(std::to_string(i) + Noise(1'000'000));
  Leave(100 << 20);
  kill(members.EtcdPid(2), SIGKILL);
  ASSERT_TRUE(members.Says(2, "the disk is full"));
  EXPECT_THAT(members.ReportOf(2).note(),
              testing::ContainsRegex("needs (1[6][5-9]|1[7-9][0-9]|2[0-9][0-9])"));
}

TEST_F(FullDisk, OneThatIsReadOnlyIsNamedAndTheMemberTakesNoSeat) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("kept");
  members.Kill(0);
  members.wrapper = {"unshare",
                     "-rm",
                     "sh",
                     "-c",
                     R"(mount --bind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@")",
                     members.DiskOf(0)};
  members.Start(0);
  EXPECT_TRUE(members.Says(0, "Read-only file system"));
  EXPECT_EQ(members.ReportOf(0).member_id(), 0);
  members.wrapper.clear();
  for (const int member : {1, 2}) members.Kill(member);
  members.StartAll();
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "kept");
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
