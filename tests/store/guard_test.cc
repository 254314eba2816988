#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "store/harness.h"
#include "tariff/disk/files.h"
#include "tariff/net/certificates.h"
#include "tariff/store/etcd_api.h"

namespace tariff::store {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Members 0 and 1 acknowledge a write. Then 0 is down, 1 is back on an old disk, and 2 has missed the write.
void LeaveOneHolderDown(Members& members, Members::Disk disk) {
  members.Create();
  Client(members.access()).Append("first");
  for (const int member : {1, 2}) Client(members.Only(member)).Newest();
  members.SaveDisk(1);
  members.Kill(2);
  Client(members.access()).Append("acknowledged");
  members.Kill(0);
  members.Kill(1, disk);
  members.Start(1);
  members.Start(2);
}

TEST(WithoutGuard, AnOldDiskLosesAWriteAndItsVersionIsUsedAgain) {
  Members members(3, Members::kBare);
  LeaveOneHolderDown(members, Members::kOld);
  Client client(members.access());
  EXPECT_EQ(MarkOf(client.Newest()), "first");
  client.Append("another");
  EXPECT_EQ(client.Newest()->version(), Version{2});
}

class GuardWithDisk : public testing::TestWithParam<Members::Disk> {};
INSTANTIATE_TEST_SUITE_P(, GuardWithDisk, testing::Values(Members::kKept, Members::kEmpty, Members::kOld));

TEST_P(GuardWithDisk, WaitsForTheLastHolderOfAWrite) {
  Members members(3);
  LeaveOneHolderDown(members, GetParam());
  EXPECT_TRUE(members.Says(1, "waiting for " + members.access().members[0]));
  EXPECT_FALSE(Client(members.access()).Read().ok());
  members.Start(0);
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "acknowledged");
}

TEST_P(GuardWithDisk, AMinorityRejoinsAtOnceAndThenHoldsEveryWrite) {
  Members members(5);
  members.Create();
  for (const int member : {0, 1}) members.SaveDisk(member);
  for (const int member : {0, 1}) members.Kill(member, GetParam());
  Client(members.access()).Append("while down");
  members.StartAll();
  ASSERT_TRUE(Eventually([&] { return members.AllVoting(); }));
  for (const int member : {3, 4}) members.Kill(member);
  EXPECT_EQ(MarkOf(Client(members.Only(0)).Newest()), "while down");
  Client(members.access()).Append("with the votes of both");
  EXPECT_EQ(members.ReportOf(0).founding().generation(), 1);

  for (const int member : {1, 2, 3, 4}) members.Kill(member, Members::kEmpty);
  members.Kill(0);
  members.StartAll();
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "with the votes of both");
}

TEST(Guard, SurvivesRestartsOfAllWithEarlierGenerationsOnSomeDisks) {
  Members members(3);
  members.Create();
  members.SaveDisk(0);
  for (const std::string mark : {"a", "b", "c"}) {
    Client(members.access()).Append(mark);
    members.Kill(0, Members::kOld);
    members.KillAll();
    members.StartAll();
    EXPECT_EQ(MarkOf(Client(members.access()).Newest()), mark);
    ASSERT_TRUE(Eventually([&] { return members.AllVoting(); }));
  }
  EXPECT_EQ(Client(members.access()).History(9, 9).size(), 3);
}

bool ArePaired(const Members& members) {
  return Eventually([&] { return members.ReportOf(0).holds_all() && members.ReportOf(1).holds_all(); });
}

TEST(Guard, TwoOfThreeRestartInTurnWhileTheThirdIsGone) {
  Members members(3);
  members.Create();
  members.Kill(2);
  for (const int member : {0, 1}) {
    ASSERT_TRUE(ArePaired(members));
    members.SaveDisk(member);
    const std::string mark = "before " + std::to_string(member);
    Client(members.access()).Append(mark);
    members.Kill(member, Members::kOld);
    members.Start(member);
    EXPECT_EQ(MarkOf(Client(members.access()).Newest()), mark);
  }
  members.Start(2);
  EXPECT_TRUE(Eventually([&] { return members.AllVoting(); }));
  EXPECT_EQ(MarkOf(Client(members.Only(2)).Newest()), "before 1");
}

TEST(Guard, OneOfAPairThatMissedTheThirdsReturnWaitsForIt) {
  Members members(3);
  members.Create();
  members.Kill(2);
  ASSERT_TRUE(ArePaired(members));
  members.SaveDisk(1);
  // Its etcd lets the third back in, unseen by its guard, and then misses a write.
  const pid_t etcd = members.EtcdPid(0);
  kill(members.GuardPid(0), SIGSTOP);
  members.Start(2);
  ASSERT_TRUE(Eventually([&] { return members.ReportOf(2).phase() == Report::VOTING; }));
  kill(etcd, SIGKILL);
  Client(members.Only(2)).Append("acknowledged");
  members.Kill(2);
  members.Kill(1, Members::kOld);
  members.Start(1);
  kill(members.GuardPid(0), SIGCONT);
  EXPECT_TRUE(members.Says(0, "waiting for " + members.access().members[2]));
  EXPECT_FALSE(Client(members.access()).Read().ok());
  members.Start(2);
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "acknowledged");
}

TEST(Guard, OneOfAPairThatMissedARecoveryDoesNotUndoIt) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("before");
  members.Kill(2);
  ASSERT_TRUE(ArePaired(members));
  members.SaveDisk(1);
  members.Signal(0, SIGSTOP);
  members.Kill(1);
  for (const int member : {1, 2}) members.Start(member);
  ASSERT_TRUE(Eventually([&] { return Recover(members.access(), true, {}).ok(); }));
  Client(members.Only(2)).Append("acknowledged");
  members.Kill(2);
  members.Kill(1, Members::kOld);
  members.Start(1);
  members.Signal(0, SIGCONT);
  EXPECT_TRUE(members.Says(1, members.access().members[2] + ", which may hold a change"));
  members.Start(2);
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "acknowledged");
}

// That is all that it would see of a recovery behind a firewall which rejects connections.
TEST(Guard, OneOfAPairWhosePartnerHasLongRefusedConnectionsWaitsForTheThird) {
  Members members(3);
  members.Create();
  members.Kill(2);
  ASSERT_TRUE(ArePaired(members));
  members.Kill(1);
  ASSERT_TRUE(Eventually([&] { return !members.ReportOf(0).holds_all(); }));
  members.Start(1);
  EXPECT_TRUE(members.Says(1, "waiting for " + members.access().members[2]));
  EXPECT_FALSE(Client(members.access()).Read().ok());
}

// The partner returns from a long absence, and `client` speaks for coordinators that hold `version`.
void RebootBesideALostMember(Members& members, Client& client, uint64_t version) {
  client.Append("kept");
  members.Kill(2);
  ASSERT_TRUE(ArePaired(members));
  members.Kill(1);
  ASSERT_TRUE(Eventually([&] { return !members.ReportOf(0).former_partner().empty(); }));
  members.Start(1);
  client.store().OnDoubt([version](Time, const Store::Assurance& assure) {
    wire::LineageTip tip;
    tip.set_version(version);
    assure(/*fleet=*/0, tip);
  });
}

TEST(Guard, APairGoesOnAfterARebootIfItHasTheCoordinatorsVersion) {
  Members members(3);
  members.Create();
  Client client(members.access());
  RebootBesideALostMember(members, client, 1);
  EXPECT_EQ(MarkOf(client.Newest()), "kept");
  client.Append("later");
  members.KillAll();
  members.StartAll();
  EXPECT_EQ(MarkOf(client.Newest()), "later");
}

TEST(Guard, APairThatLacksTheCoordinatorsVersionWaitsForTheThird) {
  Members members(3);
  members.Create();
  Client client(members.access());
  RebootBesideALostMember(members, client, 2);
  ASSERT_TRUE(
      Eventually([&] { return members.ReportOf(0).lacks_version() || members.ReportOf(1).lacks_version(); }));
  for (const int member : {0, 1})
    EXPECT_TRUE(members.Says(member, "waiting for " + members.access().members[2]));
  members.Start(2);
  EXPECT_EQ(MarkOf(client.Newest()), "kept");
}

TEST(Guard, ASurvivorStopsToCompareLogsWhenAMajorityRestarts) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("kept");
  Client(members.Only(2)).Newest();
  for (const int member : {0, 1}) members.Kill(member, Members::kEmpty);
  members.StartAll();
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "kept");
}

// So stands a follower whose leader acknowledged a write and then lost its disk.
TEST(Guard, KeepsEntriesThatTheBestLogDoesNotKnowToBeCommitted) {
  Members members(3, Members::kGuarded, {"--election-ms=3000"});
  members.Create();
  const int leader = members.Leader();
  {
    Client client(members.Only(leader));
    client.Append("committed");
    for (const int step : {1, 2}) members.Kill((leader + step) % 3);
    EXPECT_FALSE(client.Swap(1, MakeVersion(2, "only logged")).ok());
  }
  members.Kill(leader);
  members.StartAll();
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "only logged");
}

TEST(Guard, ReadsALogOfSeveralFilesWithATornEnd) {
  Members members(1);
  members.Create();
  {
    Client client(members.access());
    const std::string noise = Noise(1'200'000);
    for (int i = 0; i < 150; ++i) client.Append(std::to_string(i) + noise, false);
    client.Append("last");
  }
  members.Kill(0);
  std::set<std::filesystem::path> files;
  for (const auto& file : std::filesystem::recursive_directory_iterator(members.DiskOf(0))) {
    if (file.path().extension() == ".wal") files.insert(file.path());
  }
  ASSERT_GE(files.size(), 3);
  const size_t end = (ReadFile(*files.rbegin())->find_last_not_of('\0') + 8) / 8 * 8;
  std::fstream(*files.rbegin()).seekp(static_cast<std::streamoff>(end)).write("\x40\0\0\0\0\0\0\0half", 12);
  members.Start(0);
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "last");
}

TEST(Guard, SetsAsideACopyWhoseLogCannotBeRead) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("kept");
  members.Kill(0);
  for (const auto& file : std::filesystem::recursive_directory_iterator(members.DiskOf(0))) {
    if (file.path().extension() == ".wal") std::filesystem::resize_file(file, 3);
  }
  members.Start(0);
  EXPECT_EQ(MarkOf(Client(members.Only(0)).Newest()), "kept");
  const auto is_aside = [](const auto& entry) {
    return entry.path().filename().string().starts_with("damaged-");
  };
  EXPECT_TRUE(Eventually([&] {
    return std::ranges::count_if(std::filesystem::directory_iterator(members.DiskOf(0)), is_aside) == 1;
  }));
}

TEST(Guard, EmptyDisksAreNotAFirstStart) {
  Members members(3);
  members.Start(0, {"--new"});
  members.StartAll();
  for (const int member : {0, 1, 2}) EXPECT_TRUE(members.Says(member, "every disk is empty"));
}

TEST(Guard, AForgottenNewFlagDoesNotEmptyTheStore) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("kept");
  Client(members.Only(2)).Newest();
  members.Kill(2);
  for (const int member : {0, 1}) members.Kill(member, Members::kEmpty);
  members.Create();
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "kept");
}

TEST(Guard, ReplacesAnEtcdThatDies) {
  Members members(1);
  members.Create();
  Client(members.access()).Append("kept");
  const pid_t etcd = members.EtcdPid(0);
  ASSERT_NE(etcd, 0);
  kill(etcd, SIGKILL);
  EXPECT_TRUE(Eventually([&] { return members.ReportOf(0).founding().generation() == 2; }));
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "kept");
}

TEST(Guard, AMemberKilledWhileJoiningDoesNotHoldUpAnother) {
  Members members(5);
  members.Create();
  for (const int member : {0, 1}) members.Kill(member, Members::kEmpty);
  members.Start(0);
  while (members.ReportOf(0).phase() < Report::JOINING) std::this_thread::yield();
  members.Kill(0);
  members.Start(1);
  EXPECT_TRUE(Eventually([&] { return members.ReportOf(1).phase() == Report::VOTING; }));
  members.Start(0);
  EXPECT_TRUE(Eventually([&] { return members.AllVoting(); }));
}

TEST(Guard, AMemberKilledJustAsItGetsItsVoteLeavesAQuorum) {
  Members members(3);
  members.Create();
  Rpc rpc(members.access());
  const auto roster = [&] {
    const auto list = rpc.Await(UrlOf(members.access().members[0], Port::kClient), kMemberList, {}, 30s);
    return RosterOf({.access = members.access(), .listen = {}, .data = {}}, list.value());
  };
  const std::vector<Seat> before = roster();
  const auto is_new_voter = [&](const Seat& seat) {
    return !seat.learner && std::ranges::count(before, seat.id, &Seat::id) == 0;
  };
  members.Kill(2, Members::kEmpty);
  members.Start(2);
  while (std::ranges::none_of(roster(), is_new_voter)) std::this_thread::yield();
  members.Signal(2, SIGKILL);
  Client(members.access()).Append("by the other two");
}

// With more voters than members, one that died would count twice.
TEST(Guard, TwoMembersThatRejoinAtOnceNeverHaveMoreVotesThanTwo) {
  Members members(5);
  members.Create();
  Rpc rpc(members.access());
  const GuardOptions options{.access = members.access(), .listen = {}, .data = {}};
  const std::string url = UrlOf(members.access().members[4], Port::kClient);
  const auto roster = [&] { return RosterOf(options, rpc.Await(url, kMemberList, {}, 30s).value()); };
  for (const int member : {0, 1}) members.Kill(member, Members::kEmpty);
  Client(members.Only(4)).Append("by the other three");
  // As their guards do, if both read the membership before either has changed it.
  for (const Seat& seat : roster()) {
    if (seat.member == members.access().members[0] || seat.member == members.access().members[1])
      rpc.Await(url, kMemberUpdate, Retirement(options, seat, /*alone=*/true), 30s).IgnoreError();
  }
  EXPECT_LE(std::ranges::count_if(roster(), &Seat::retired), 1);
  members.StartAll();
  std::atomic<bool> rejoined = false;
  std::jthread await([&] {
    EXPECT_TRUE(Eventually([&] { return members.AllVoting(); }));
    rejoined = true;
  });
  while (!rejoined) ASSERT_LE(std::ranges::count(roster(), false, &Seat::learner), 5);
}

TEST(Guard, TakesUpANewAuthorityWhileAMemberIsDown) {
  Members members(3);
  members.Create();
  members.Kill(2);
  Client(members.access()).Append("before");
  StoreAccess access = members.access();
  access.certs = members.folder() / "new";
  ASSERT_TRUE(MakeCertificates(access.certs, {.operators = {}, .hosts = {"localhost"}}).ok());
  const std::filesystem::path files[] = {access.certs / "store-ca.crt",
                                         members.access().certs / "store-ca.crt"};
  const std::string both = ReadFile(files[0]).value() + ReadFile(files[1]).value();
  for (const std::filesystem::path& file : files) ASSERT_TRUE(WriteFile(file, both).ok());
  Client fresh(access);
  ASSERT_TRUE(Eventually([&] { return fresh.Read().ok(); }));
  members.Start(2);
  EXPECT_EQ(MarkOf(fresh.Newest()), "before");
  fresh.Append("after");
  EXPECT_TRUE(Eventually([&] { return members.AllVoting(); }));
  EXPECT_EQ(MarkOf(Client(members.Only(2)).Newest()), "after");
}

TEST(Guard, SurvivesKillsAndPausesInTheMiddleOfFounding) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("kept");
  members.KillAll();
  members.StartAll();
  for (int round = 0; round < 12; ++round) {
    const int member = round % 3;
    std::this_thread::sleep_for(round * 60ms);
    members.Signal((member + 1) % 3, SIGSTOP);
    members.Kill(member);
    members.Start(member);
    std::this_thread::sleep_for(100ms);
    members.Signal((member + 1) % 3, SIGCONT);
  }
  EXPECT_EQ(MarkOf(Client(members.access()).Newest()), "kept");
  EXPECT_TRUE(Eventually([&] { return members.AllVoting(); }));
}

TEST(Guard, RefusesAFolderInUse) {
  Members members(2);
  members.Start(0);
  ASSERT_TRUE(members.Says(0, "waiting"));
  members.Kill(1);
  std::filesystem::create_directory_symlink(members.DiskOf(0), members.DiskOf(1));
  members.Start(1);
  EXPECT_THAT(members.AwaitEnd(1).ToString(), HasSubstr("another member is running in"));
}

}  // namespace
}  // namespace tariff::store
