#include "tariff/membership/claims.h"

#include <gtest/gtest.h>

#include <set>
#include <string>

namespace tariff::membership {
namespace {

uint64_t Ticket(const std::string& name, uint64_t process) {
  wire::Hello host;
  host.set_name(name);
  host.set_token(process);
  return ClaimTicket(host);
}

TEST(Claims, OnlyANamesakeTakesOneAway) {
  wire::HostClaims claims;
  EXPECT_FALSE(StandingOf(claims, Ticket("a", 1)).Granted());
  GrantClaims({Ticket("a", 1)}, Version{5}, claims);
  GrantClaims({Ticket("b", 1)}, Version{6}, claims);
  EXPECT_TRUE(StandingOf(claims, Ticket("a", 1)).Granted());
  EXPECT_FALSE(StandingOf(claims, Ticket("a", 2)).Granted());
  GrantClaims({Ticket("a", 2)}, Version{7}, claims);
  EXPECT_FALSE(StandingOf(claims, Ticket("a", 1)).Granted());
  EXPECT_EQ(StandingOf(claims, Ticket("a", 1)).rival, Version{7});
  EXPECT_TRUE(StandingOf(claims, Ticket("a", 2)).Granted());
  EXPECT_TRUE(StandingOf(claims, Ticket("b", 1)).Granted());
}

TEST(Claims, NamesakesThatAskTogetherGetNone) {
  wire::HostClaims claims;
  GrantClaims({Ticket("a", 1), Ticket("a", 2)}, Version{5}, claims);
  for (const uint64_t process : {1, 2}) EXPECT_FALSE(StandingOf(claims, Ticket("a", process)).Granted());
}

TEST(Claims, AForgottenOneMayHaveBeenAnyNamesakes) {
  wire::HostClaims claims;
  GrantClaims({Ticket("a", 1)}, Version{5}, claims);
  GrantClaims({Ticket("b", 1)}, Version{100}, claims);
  ForgetOldClaims(Version{101}, claims);
  EXPECT_EQ(claims.tickets_size(), 1);
  EXPECT_EQ(StandingOf(claims, Ticket("c", 1)).rival, Version{5});
  EXPECT_TRUE(StandingOf(claims, Ticket("b", 1)).Granted());
}

TEST(Claims, ACrowdGetsThemInTurns) {
  std::set<uint64_t> waiting;
  while (waiting.size() < 2 * kMostTickets + 1) waiting.insert(Ticket(std::to_string(waiting.size()), 1));
  wire::HostClaims claims;
  for (const uint64_t version : {2, 3, 4}) {
    GrantClaims(waiting, Version{version}, claims);
    EXPECT_LE(static_cast<size_t>(claims.tickets_size()), kMostTickets);
    std::erase_if(waiting, [&](uint64_t ticket) { return StandingOf(claims, ticket).Granted(); });
  }
  EXPECT_TRUE(waiting.empty());
}

}  // namespace
}  // namespace tariff::membership
