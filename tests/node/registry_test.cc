#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cerrno>
#include <string>
#include <vector>

#include "tariff/join/refusal.h"
#include "tariff/join/registry.h"
#include "tariff/join/secret.h"
#include "tariff/node/server/admission.h"
#include "tariff/node/server/departure.h"

namespace tariff::server {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Its id is its name, unless another is given.
Machine Server(const std::string& name, const std::string& id = "") {
  Machine server;
  server.set_kind(Machine::SERVER);
  server.set_id(id.empty() ? name : id);
  server.set_name(name);
  server.set_address(name + ".test:7470");
  return server;
}

// The first one votes.
Registry FleetOf(const std::vector<std::string>& names) {
  Registry registry;
  for (const std::string& name : names) EXPECT_TRUE(Admit(Server(name), /*replace=*/false, registry).ok());
  registry.mutable_machines(0)->set_votes(true);
  return registry;
}

Registry ThreeVotersAnd(std::vector<std::string> spares = {}) {
  spares.insert(spares.begin(), {"a", "b", "c"});
  Registry registry = FleetOf(spares);
  EXPECT_TRUE(GiveVotes({"b", "c"}, registry));
  return registry;
}

std::vector<std::string> VoterIds(const Registry& registry) {
  std::vector<std::string> ids;
  for (const Machine& voter : join::Voters(registry)) ids.push_back(voter.id());
  return ids;
}

absl::Status RevokeServer(const std::string& name, Registry& registry) {
  wire::joining::Request::Revoke request;
  request.set_kind(Machine::SERVER);
  request.set_name(name);
  return Revoke(request, registry);
}

TEST(Registry, VotesGoFromOneToThreeAndOnlyToServersThatRun) {
  Registry registry = FleetOf({"a", "b", "c", "d", "e"});
  EXPECT_FALSE(GiveVotes({"c"}, registry));
  EXPECT_TRUE(GiveVotes({"c", "d", "e"}, registry));
  EXPECT_FALSE(GiveVotes({"b", "c", "d", "e"}, registry));
  EXPECT_THAT(VoterIds(registry), ElementsAre("a", "c", "d"));
}

TEST(Registry, OnlyOneOfThreeVotersCanBeRevoked) {
  Registry registry = ThreeVotersAnd({"d"});
  ASSERT_TRUE(RevokeServer("a", registry).ok());
  EXPECT_TRUE(RevokeServer("a", registry).ok());
  EXPECT_EQ(registry.server_secret(), 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(RevokeServer("b", registry)));
  EXPECT_TRUE(GiveVotes({"a", "d"}, registry));
  EXPECT_THAT(VoterIds(registry), ElementsAre("b", "c", "d"));
}

TEST(Registry, AReplacementKeepsTheVotersNamesAndAddresses) {
  Registry registry = ThreeVotersAnd();
  EXPECT_FALSE(Admit(Server("b", "new"), /*replace=*/false, registry).ok());
  Machine moved = Server("b", "new");
  moved.set_address("elsewhere.test:7470");
  EXPECT_FALSE(Admit(moved, /*replace=*/true, registry).ok());
  for (int times = 0; times < 2; ++times) ASSERT_TRUE(Admit(Server("b", "new"), true, registry).ok());
  EXPECT_THAT(VoterIds(registry), ElementsAre("a", "new", "c"));
  EXPECT_TRUE(absl::IsPermissionDenied(Admit(Server("b"), /*replace=*/true, registry).status()));
}

TEST(Registry, TwoReplacementsThatServersAdmittedApartHaveOneVoteAndAreRevokedTogether) {
  Registry first = ThreeVotersAnd();
  Registry second = first;
  ASSERT_TRUE(Admit(Server("b", "one"), /*replace=*/true, first).ok());
  ASSERT_TRUE(Admit(Server("b", "two"), /*replace=*/true, second).ok());
  Registry both = join::Merged(first, second);
  EXPECT_THAT(VoterIds(both), ElementsAre("a", "one", "c"));
  Registry third = both;
  ASSERT_TRUE(Admit(Server("b", "three"), /*replace=*/true, third).ok());
  EXPECT_THAT(VoterIds(third), ElementsAre("a", "three", "c"));
  ASSERT_TRUE(RevokeServer("b", both).ok());
  EXPECT_THAT(VoterIds(both), ElementsAre("a", "c"));
}

TEST(Registry, AJoinerCannotGiveItselfAVoteOrTakeAnAddress) {
  Registry registry = FleetOf({"a"});
  Machine eager = Server("b");
  eager.set_votes(true);
  ASSERT_TRUE(Admit(eager, /*replace=*/true, registry).ok());
  EXPECT_THAT(VoterIds(registry), ElementsAre("a"));
  for (const char* address : {"a.test:7470", "127.0.0.1:7470", "c.test", ""}) {
    Machine other = Server("c");
    other.set_address(address);
    EXPECT_FALSE(Admit(other, /*replace=*/false, registry).ok()) << address;
  }
}

TEST(Registry, NoOldCopyUndoesAChangeInAnyOrder) {
  const Registry old = FleetOf({"a", "b"});
  Registry later = ThreeVotersAnd();
  ASSERT_TRUE(RevokeServer("b", later).ok());
  later.add_revocations("line\n");
  const std::string digest = join::DigestOf(join::Merged(later, {}));
  EXPECT_EQ(join::DigestOf(join::Merged(old, later)), digest);
  EXPECT_EQ(join::DigestOf(join::Merged(later, old)), digest);
  EXPECT_NE(join::DigestOf(join::Merged(old, {})), digest);
}

TEST(Registry, ASecondRevocationReplacesTheSecretsThatTheFirstKept) {
  Registry registry = ThreeVotersAnd({"d"});
  wire::joining::Request::Revoke retire;
  retire.set_kind(Machine::SERVER);
  retire.set_name("d");
  retire.set_keep_secrets(true);
  ASSERT_TRUE(Revoke(retire, registry).ok());
  EXPECT_EQ(registry.server_secret(), 0);
  for (int times = 0; times < 2; ++times) ASSERT_TRUE(RevokeServer("d", registry).ok());
  EXPECT_EQ(registry.server_secret(), 1);
  EXPECT_EQ(registry.host_secret(), 1);
}

TEST(Registry, AReplacedSecretNeitherBringsAVoterBackNorRevokesASoundOne) {
  for (const char* name : {"b", "c"}) {
    Registry stale = ThreeVotersAnd();
    Registry current = stale;
    ASSERT_TRUE(RevokeServer("c", current).ok());
    ASSERT_TRUE(AdmitProvisionally(Server(name, "0"), stale).ok());
    Registry both = join::Merged(current, stale);
    Settle(both);
    EXPECT_THAT(VoterIds(both), ElementsAre("a", "b"));
  }
}

TEST(Registry, ASettledReplacementOutlastsLaterRevocations) {
  Registry unsettled = ThreeVotersAnd({"d"});
  ASSERT_TRUE(AdmitProvisionally(Server("b", "new"), unsettled).ok());
  Registry later = unsettled;
  Settle(later);
  ASSERT_TRUE(RevokeServer("d", later).ok());
  EXPECT_THAT(VoterIds(join::Merged(unsettled, later)), ElementsAre("a", "new", "c"));
}

TEST(Registry, AFullFleetTakesNoHostButReplacesAVoter) {
  Registry registry = ThreeVotersAnd();
  while (registry.machines_size() < kMostMachines)
    registry.add_machines()->set_id(std::to_string(registry.machines_size()));
  Machine host;
  host.set_id("host");
  EXPECT_TRUE(absl::IsResourceExhausted(Admit(host, /*replace=*/false, registry).status()));
  EXPECT_TRUE(Admit(Server("b", "new"), /*replace=*/true, registry).ok());
}

TEST(Registry, HostsPartsBringBackRevocationsSecretsAndTheHostsThemselves) {
  const Registry old = join::Merged(FleetOf({"a"}), {});
  Registry later = old;
  Machine host;
  host.set_hardware("cpu");
  for (const char* name : {"gone", "stays"}) {
    host.set_id(name);
    host.set_name(name);
    (*Admit(host, /*replace=*/false, later))->add_serials(name);
  }
  wire::joining::Request::Revoke request;
  request.set_name("gone");
  ASSERT_TRUE(Revoke(request, later).ok());
  EXPECT_TRUE(join::Covers(join::Merged(old, join::PartFor(later, "stays")), later));
  EXPECT_TRUE(join::AreOfOneFleet(old, later));
  EXPECT_FALSE(join::AreOfOneFleet(FleetOf({"other"}), later));
}

TEST(Refusal, NoFaultOfADiskPassesForOne) {
  const absl::Status read_only = absl::ErrnoToStatus(EROFS, "cannot write");
  ASSERT_TRUE(absl::IsPermissionDenied(read_only));
  EXPECT_FALSE(absl::IsPermissionDenied(join::DeniedOnlyIfRefused(read_only)));
  // As a server of release 0.6.0 would pass it on.
  EXPECT_FALSE(join::IsRevocation(join::Refusal(read_only.message())));
  EXPECT_TRUE(join::IsRevocation(join::DeniedOnlyIfRefused(join::Revoked(Server("a")))));
}

TEST(Departure, TheStoreGoesOnOnlyWithBothSoundLogsAndOnlyWithoutARevokedServer) {
  Registry registry = ThreeVotersAnd();
  store::Report waiting;
  waiting.set_phase(store::Report::WAITING);
  waiting.mutable_position()->set_generation(1);
  for (const char* member : {"a.test:7474", "b.test:7474"}) waiting.add_members(member);
  *waiting.mutable_former_members() = waiting.members();
  waiting.add_former_members("c.test:7474");
  const auto goes_on = [&](const absl::StatusOr<store::Report>& second) {
    return MayGoOnWithoutRevoked({{"a.test:7474", waiting}, {"b.test:7474", second}}, registry);
  };
  EXPECT_FALSE(goes_on(waiting));
  ASSERT_TRUE(RevokeServer("c", registry).ok());
  EXPECT_TRUE(goes_on(waiting));

  std::vector<store::Report> unfit(4, waiting);
  unfit[0].clear_position();
  unfit[1].set_damage(store::Report::HOLE);
  unfit[2].set_phase(store::Report::VOTING);
  unfit[3].add_former_members("unknown.test:7474");
  for (const store::Report& report : unfit) EXPECT_FALSE(goes_on(report)) << report.DebugString();
  EXPECT_FALSE(goes_on(absl::UnavailableError("silent")));
}

TEST(Secret, ReadsWhatItWritesAndQuotesNothingElse) {
  const join::Secret secret{Machine::SERVER, join::Sha256("authority"), *join::DrawKey()};
  EXPECT_EQ(join::Secret::Parse(" " + secret.Text() + "\r\n")->Text(), secret.Text());
  for (const std::string& text : {secret.Text() + "0", "x" + secret.Text(), secret.key, std::string()}) {
    const std::string error(join::Secret::Parse(text).status().message());
    EXPECT_THAT(error, AllOf(HasSubstr("not a whole secret"), Not(HasSubstr(secret.key))));
  }
  EXPECT_FALSE(join::SameKey("", ""));
}

}  // namespace
}  // namespace tariff::server
