// Each rule of src/tariff/budget/README.md in a short script, where random faults seldom reach it.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <limits>
#include <memory>
#include <utility>

#include "tariff/budget/apportion.h"
#include "tariff/budget/giver.h"
#include "tariff/budget/lender.h"
#include "tariff/budget/spender.h"
#include "tariff/policy/floors.h"

namespace tariff::budget {
namespace {

using namespace std::chrono_literals;

constexpr double kCap = 10;
constexpr Duration kLongest = 500ms;
constexpr Duration kSublease = 100ms;

wire::Floors Listing(std::initializer_list<std::pair<const char*, double>> floors) {
  wire::Floors listed;
  for (const auto& [matcher, floor] : floors) {
    listed.add_entries()->set_matcher(matcher);
    listed.mutable_entries()->rbegin()->set_floor(floor);
    listed.mutable_entries()->rbegin()->set_region("east");
  }
  return listed;
}

wire::Floors Retired(const std::string& matcher, const wire::Floors& floors) {
  wire::State state;
  *state.add_caps()->mutable_floors() = floors;
  Retire(matcher, state);
  return state.caps(0).floors();
}

// One cap, with matchers `a` and `b`. At first `a` has it all, half as a floor, and subleases it to its one
// host.
class LeaseRules : public testing::Test {
 protected:
  LeaseRules() {
    giver_.OnVersion(now_, kCap, Listing({{"a", 0.5}, {"b", 0.5}}));
    host_.MoveTo("a");
    Settle(kEscrowTerm + 1s, kCap, kCap / 2);
  }

  static wire::CapId CapId() {
    wire::CapId cap;
    cap.set_since(1);
    return cap;
  }
  Lender Matcher(const std::string& name, std::optional<Opening> opening = {},
                 const std::string& address = "here") {
    Lender lender(now_, {name, "east", ++processes_, address});
    lender.OnVersion(now_, {Cap{Version{1}, kCap, opening}}, kLongest);
    return lender;
  }
  // Returns the host's session.
  uint64_t Beat(Spender& host, Lender& matcher) {
    const wire::Session session = host.Show(now_).value();
    matcher.OnSession(now_, session);
    const wire::Deposit deposit = matcher.Deposit(now_, session.id());
    if (deposits_arrive_) host.OnDeposit(now_, deposit);
    matcher.Aim(now_, session.id(), 1, kCap);
    return session.id();
  }
  void Report(Lender& matcher, Giver& giver) {
    for (const wire::Holding& holding : matcher.Holdings(now_)) giver.OnHolding(now_, holding);
  }
  std::vector<wire::Grant> Grants(Giver& giver) {
    giver.OnRead(now_);
    return giver.Grants(now_);
  }
  void Deliver(const std::vector<wire::Grant>& grants) {
    for (const wire::Grant& grant : grants) (grant.matcher() == "a" ? a_ : b_).OnGrant(now_, grant);
  }
  // Both matchers report and are answered. The rest of the cap is aimed at `b`.
  void Settle(Duration length, double lease, double floor) {
    for (const Time end = now_ + length; now_ < end;) {
      now_ += 50ms;
      session_ = Beat(host_, a_);
      Report(a_, giver_);
      Report(b_, giver_);
      giver_.Aim("a", lease, floor);
      giver_.Aim("b", kCap - lease, 0);
      Deliver(Grants(giver_));
    }
  }
  // What `b` can get while `a` is silent. It has a host of its own.
  double PoolOfB(Giver& giver, Duration after) {
    other_host_.MoveTo("b");
    for (const Time end = now_ + after; now_ < end;) {
      now_ += 50ms;
      Beat(other_host_, b_);
      Report(b_, giver);
      giver.Aim("b", kCap, 0);
      for (const wire::Grant& grant : Grants(giver)) b_.OnGrant(now_, grant);
    }
    return b_.Pool(now_);
  }

  Time now_{1h};
  uint64_t processes_ = 0;
  bool deposits_arrive_ = true;
  Giver giver_{now_, {Version{1}, kLongAgo}, CapId(), kCap, {}};
  Lender a_ = Matcher("a");
  Lender b_ = Matcher("b");
  Spender host_{16, 1};
  Spender other_host_{16, 2};
  uint64_t session_ = 0;
};

TEST(Echo, ALeaseEndsAtTheSlowestHolderBeforeItDoesAtTheFastestGiver) {
  for (const Duration length : {Duration(kSublease), kLeaseTerm, kFloorTerm}) {
    const Echo echo{Time(5s), Time(70s)};
    const double at_holder =
        Seconds(FromStamp(echo.Translate(echo.heard_at + length)) - echo.stamp) / (1 - kDrift);
    EXPECT_LE(at_holder, Seconds(length) / (1 + kDrift));
    EXPECT_GT(at_holder, 0.998 * Seconds(length));
    EXPECT_GE(Seconds(NoShorter(length)) / (1 + kDrift), Seconds(length) / (1 - kDrift));
  }
}

TEST_F(LeaseRules, NoSubleaseOutlastsTheLease) {
  now_ += kLeaseTerm - kHoldingPeriod - kLongest - 100ms;
  EXPECT_EQ(a_.Lease(now_, Beat(host_, a_), 1h).lanes(), kCap);
  now_ += kHoldingPeriod + 100ms;
  const wire::Sublease lease = a_.Lease(now_, Beat(host_, a_), 1h);
  EXPECT_EQ(lease.lanes(), kCap / 2);
  EXPECT_LE(FromStamp(lease.until_us()), now_ + kLongest);
}

TEST_F(LeaseRules, ALowerLeaseFreesNothingUntilTheSubleasesHaveEnded) {
  a_.Lease(now_, session_, kLongest);
  Settle(kLongest - 50ms, kCap / 2, kCap / 2);
  EXPECT_EQ(b_.Pool(now_), 0);
  Settle(100ms, kCap / 2, kCap / 2);
  EXPECT_EQ(b_.Pool(now_), kCap / 2);
}

TEST_F(LeaseRules, AHoldingThatWasOvertakenFreesNothing) {
  Settle(1s, kCap / 2, kCap / 2);
  now_ += kHoldingPeriod;
  const wire::Holding late = a_.Holdings(now_).at(0);
  Settle(1s, kCap, kCap / 2);
  giver_.OnHolding(now_, late);
  EXPECT_EQ(PoolOfB(giver_, 2s), 0);
}

TEST_F(LeaseRules, AHostLeavesOnlyOnceItsSubleaseHasEndedAndThenFreesItsMatchersShare) {
  ASSERT_TRUE(host_.OnSublease(now_, a_.Lease(now_, session_, kSublease)));
  host_.MoveTo("b");
  EXPECT_FALSE(host_.Show(now_));
  now_ += kSublease;
  EXPECT_FALSE(host_.OnSublease(now_, a_.Lease(now_, session_, kSublease)));
  const uint64_t session = Beat(host_, b_);
  EXPECT_FALSE(host_.OnSublease(now_, a_.Lease(now_, session_, kSublease)));
  EXPECT_EQ(b_.Lease(now_, session, kSublease).lanes(), 0);
  EXPECT_EQ(PoolOfB(giver_, 50ms), kCap);
}

TEST_F(LeaseRules, AMatcherWhoseShareWasGivenAwayCanLendToNoNewHost) {
  host_.MoveTo("b");
  Beat(host_, b_);
  ASSERT_EQ(PoolOfB(giver_, 50ms), kCap);
  Spender third(16, 3);
  third.MoveTo("a");
  const uint64_t session = Beat(third, a_);
  Report(a_, giver_);
  Deliver(Grants(giver_));
  EXPECT_EQ(a_.Pool(now_), kCap);
  EXPECT_EQ(a_.Lease(now_, session, kSublease).lanes(), 0);
}

TEST_F(LeaseRules, APlannerGrantsOnlyWithinItsTenure) {
  now_ += kTenure;
  Report(a_, giver_);
  EXPECT_TRUE(giver_.Grants(now_).empty());
  Giver successor(now_, {Version{2}, now_}, CapId(), kCap, Listing({{"a", 0.5}}));
  now_ += kTenure;
  Report(a_, successor);
  EXPECT_TRUE(Grants(successor).empty());
  now_ += 10ms;
  EXPECT_EQ(Grants(successor).size(), 1);
}

TEST_F(LeaseRules, ASuccessorWaitsOutTheLeaseAndThenTheFloorOfAMatcherThatItCannotHear) {
  Giver successor(now_, {Version{2}, now_}, CapId(), kCap, Listing({{"a", 0.5}, {"b", 0}}));
  EXPECT_EQ(PoolOfB(successor, kLeaseTerm), 0);
  EXPECT_EQ(PoolOfB(successor, kFloorTerm - kLeaseTerm), kCap / 2);
  EXPECT_EQ(PoolOfB(successor, 5s), kCap);
}

TEST_F(LeaseRules, AHostThatRestartsJustAfterAMoveResumesItsNewSession) {
  const auto memory = std::make_shared<SessionMemory>();
  host_.Resume(now_, memory);
  Beat(host_, a_);
  host_.MoveTo("b");
  const uint64_t session = Beat(host_, b_);
  other_host_.Resume(now_, memory);
  EXPECT_EQ(other_host_.Show(now_).value_or(wire::Session()).id(), session);
}

// `b` may have been granted it while the store was down.
TEST_F(LeaseRules, AFloorThatWasLentCountsForAMatcherThatASuccessorCannotHear) {
  Settle(kEscrowTerm, 0, 0);
  for (const bool retired : {false, true}) {
    Giver successor(now_, {Version{2}, kLongAgo}, CapId(), kCap, Listing({{"a", 0.5}, {"b", 0}}));
    if (retired) successor.OnVersion(now_, kCap, Retired("a", Listing({{"a", 0.5}, {"b", 0}})));
    for (int round = 0; round < 3 && !retired; ++round) {
      now_ += kHoldingPeriod;
      Report(a_, successor);
      Deliver(Grants(successor));
    }
    EXPECT_EQ(successor.Withheld(now_), kCap / 2) << retired;
  }
}

// If `b` has missed the cap, it takes its stored floor as an opening one.
TEST_F(LeaseRules, SuchAFloorIsNotStoredForThatMatcherWhileItsFirstHolderCanSpendIt) {
  Giver successor(now_, {Version{2}, kLongAgo}, CapId(), kCap, Listing({{"a", 0.5}, {"b", 0.5}}));
  a_ = Matcher("a", Opening{0.5, now_});
  other_host_.MoveTo("a");
  Beat(other_host_, a_);
  now_ += 2s;
  for (int round = 0; round < 3; ++round) {
    now_ += 50ms;
    Report(a_, successor);
    successor.Aim("a", kCap / 2, kCap / 2);
    Deliver(Grants(successor));
  }
  ASSERT_EQ(a_.Floor(now_, CapId()), 0.5);
  EXPECT_FALSE(successor.Propose(now_));
}

TEST_F(LeaseRules, TheFloorOfARetiredMatcherCountsUntilItsSilentHeirIsRetiredToo) {
  now_ += kLeaseTerm + kSilence;
  const wire::Floors floors = Retired("a", Listing({{"a", 0.5}, {"b", 0.5}}));
  giver_.OnVersion(now_, kCap, floors);
  EXPECT_EQ(giver_.Withheld(now_), kCap / 2);
  giver_.OnVersion(now_, kCap, Retired("b", floors));
  EXPECT_EQ(giver_.Withheld(now_), 0);
}

TEST_F(LeaseRules, TheFloorOfARetiredMatcherCountsOnceWhileAnyOfItsHeirsIsSilent) {
  Lender c = Matcher("c");
  giver_.OnVersion(now_, kCap, Listing({{"a", 0.5}, {"b", 0.5}, {"c", 0}}));
  for (const Time end = now_ + 2s; now_ < end; now_ += 50ms) {
    Beat(host_, a_);
    for (Lender* matcher : {&a_, &b_, &c}) Report(*matcher, giver_);
    for (const wire::Grant& grant : Grants(giver_))
      grant.matcher() == "c" ? void(c.OnGrant(now_, grant)) : Deliver({grant});
  }
  now_ += kLeaseTerm + kSilence;
  giver_.OnVersion(now_, kCap, Retired("a", Listing({{"a", 0.5}, {"b", 0.5}, {"c", 0}})));
  EXPECT_EQ(giver_.Withheld(now_), kCap / 2);
  PoolOfB(giver_, 2s);
  EXPECT_EQ(giver_.Withheld(now_), kCap / 2);
}

TEST_F(LeaseRules, TheFloorOfAMatcherThatIsRetiredWhileNobodyPlansCountsUntilItsHeirIsHeard) {
  wire::Floors floors = Retired("a", Listing({{"a", 0.5}, {"b", 0}}));
  std::optional<Giver> successor;
  for (const Version epoch : {Version{2}, Version{3}}) {
    now_ += kLeaseTerm + kSilence;
    successor.emplace(now_, Office{epoch, kLongAgo}, CapId(), kCap, floors);
    EXPECT_EQ(successor->Withheld(now_), kCap / 2);
    floors = successor->Propose(now_).value_or(floors);
  }
  EXPECT_EQ(PoolOfB(*successor, 2s), kCap);
  EXPECT_EQ(successor->Propose(now_).value_or(floors).entries_size(), 1);
}

TEST_F(LeaseRules, TheFloorOfARetiredMatcherIsFreeOnceItsHeirsHaveRevokedItsWills) {
  ASSERT_EQ(PoolOfB(giver_, kLeaseTerm + kSilence), kCap / 2);
  giver_.OnVersion(now_, kCap, Retired("a", Listing({{"a", 0.5}, {"b", 0.5}})));
  EXPECT_EQ(giver_.Withheld(now_), kCap / 2);
  const std::vector<wire::Grant> grants = Grants(giver_);
  ASSERT_EQ(grants.size(), 1);
  ASSERT_EQ(grants[0].disinherited_size(), 1);
  EXPECT_EQ(grants[0].disinherited(0).matcher(), "a");
  Deliver(grants);
  PoolOfB(giver_, kHoldingPeriod);
  EXPECT_EQ(giver_.Withheld(now_), 0);
}

// Together the two floors are no more than the first.
TEST_F(LeaseRules, ASecondRetirementWaitsAgainForAnHeirThatWasHeard) {
  wire::Floors floors = Retired("a", Listing({{"a", 1}, {"b", 0}, {"c", 0.5}, {"d", 0}}));
  Giver successor(now_, {Version{2}, kLongAgo}, CapId(), kCap, floors);
  PoolOfB(successor, 2s);
  now_ += kLeaseTerm;
  floors = Retired("d", Retired("c", floors));
  successor.OnVersion(now_, kCap, floors);
  EXPECT_EQ(successor.Withheld(now_), kCap / 2);
  EXPECT_EQ(PoolOfB(successor, 2s), kCap);
}

class Namesakes : public LeaseRules {
 protected:
  // The first `a` is only cut off with its host. Returns what the two lend after the first one's lease.
  double LeasedByBoth(const std::string& address) {
    Lender first = std::exchange(a_, Matcher("a", {}, address));
    Spender first_host = std::exchange(host_, Spender(16, 3));
    host_.MoveTo("a");
    uint64_t session = 0;
    for (const Time end = now_ + 2 * kLeaseTerm; now_ < end; Settle(50ms, kCap, kCap / 2))
      session = Beat(first_host, first);
    return first.Lease(now_, session, kSublease).lanes() + a_.Lease(now_, session_, kSublease).lanes();
  }
};

TEST_F(Namesakes, AtAnotherAddressGetOnlyWhatTheFirstOneCannotSpend) {
  EXPECT_NEAR(LeasedByBoth("there"), kCap, 1e-6);
}

TEST_F(Namesakes, AreKnownToTheNextPlanner) {
  const wire::Floors before = giver_.Propose(now_).value();
  giver_.OnVersion(now_, kCap, before);
  LeasedByBoth("there");
  for (const wire::Floors& stored : {before, giver_.Propose(now_).value()}) {
    Giver successor(now_, {Version{++processes_}, now_}, CapId(), kCap, stored);
    for (const Time end = now_ + 2 * kLeaseTerm; now_ < end; now_ += 50ms) {
      Beat(host_, a_);
      Report(a_, successor);
      Report(b_, successor);
      successor.Aim("a", kCap, 0);
      Deliver(Grants(successor));
    }
    EXPECT_LE(a_.Pool(now_), kCap / 2);
  }
}

TEST_F(Namesakes, ThatHaveAllOfTheFirstOnesHostsGetAll) {
  a_ = Matcher("a", {}, "there");
  Settle(2 * kEscrowTerm, kCap, kCap / 2);
  EXPECT_NEAR(a_.Pool(now_), kCap, 1e-6);
}

TEST_F(Namesakes, ThatNoRollKnowsGetAllOnlyOnceTheWholeCensusIsFound) {
  const wire::Floors stored = giver_.Propose(now_).value();
  a_ = Matcher("a", {}, "there");
  Giver successor(now_, {Version{++processes_}, now_}, CapId(), kCap, stored);
  const auto pool_with = [&](double lanes_elsewhere) {
    for (const Time end = now_ + 2 * kEscrowTerm + kLeaseTerm; now_ < end; now_ += 50ms) {
      Beat(host_, a_);
      Report(a_, successor);
      Report(b_, successor);
      successor.SetElsewhere(now_, {{"east", {{lanes_elsewhere}}}});
      successor.Aim("a", kCap, 0);
      Deliver(Grants(successor));
      if (const auto floors = successor.Propose(now_)) successor.OnVersion(now_, kCap, *floors);
    }
    return a_.Pool(now_);
  };
  EXPECT_LE(pool_with(kCap), kCap / 2);
  EXPECT_NEAR(pool_with(0), kCap, 1e-6);
  EXPECT_EQ(successor.Stranded(now_), 0);
}

using KnownBugOfNamesakes = Namesakes;

// The planner cannot tell that from a reboot of the machine of both the matcher and its host.
TEST_F(KnownBugOfNamesakes, AMatcherInTheNameAndAtTheAddressOfOneThatIsCutOffFreesItsFloor) {
  const double leased = LeasedByBoth("here");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(leased, kCap), "leased");
}

TEST_F(LeaseRules, AHostThatLeavesFreesNothingOnWhichTheOthersSubleasesRest) {
  other_host_.MoveTo("a");
  uint64_t leaver = 0;
  for (const Time end = now_ + kEscrowTerm + 1s; now_ < end; Settle(50ms, kCap, kCap / 2))
    a_.Aim(now_, leaver = Beat(other_host_, a_), 0, kCap);
  const double leased = a_.Lease(now_, session_, kLongest).lanes();
  ASSERT_NEAR(leased, kCap, 1e-6);
  other_host_.Finish();
  Beat(other_host_, a_);
  a_.Aim(now_, leaver, 0, 0);
  const wire::Holding holding = a_.Holdings(now_).at(0);
  ASSERT_EQ(holding.sessions_size(), 1);
  EXPECT_GE(holding.held().spread() * holding.lanes(0) * kCap, leased - 1e-6);
  EXPECT_LT(a_.Part(session_), 0.6 * kCap);
}

TEST(Estate, IsSettledWithoutItsHeirsOnceEveryEarlierFloorHasEnded) {
  Estate estate(Time(1h), /*unsettled=*/true);
  wire::Grant grant;
  grant.set_bequeathed(0.5);
  estate.OnGrant(grant);
  estate.Update(Time(1h) + kFloorTerm);
  EXPECT_EQ(estate.bequeathed(), 0.5);
  estate.Update(Time(1h) + NoShorter(kFloorTerm));
  EXPECT_EQ(estate.bequeathed(), 0);
}

TEST_F(LeaseRules, AHostIsAdmittedOnlyOnceARollWithItIsKept) {
  ASSERT_TRUE(giver_.ProposeRolls(now_));
  other_host_.MoveTo("a");
  const uint64_t session = Beat(other_host_, a_);
  Settle(100ms, kCap, kCap / 2);
  ASSERT_TRUE(giver_.ProposeRolls(now_));
  Settle(100ms, kCap, kCap / 2);
  EXPECT_EQ(a_.Reach(now_, session), 0);
  giver_.OnRollsKept();
  Settle(100ms, kCap, kCap / 2);
  EXPECT_GT(a_.Reach(now_, session), 0);
}

TEST_F(LeaseRules, ASuccessorFreesAShareOnceTheHostsOfTheRollHaveNamedItsEpochElsewhere) {
  ASSERT_TRUE(giver_.ProposeRolls(now_));
  Giver successor(now_, {Version{2}, now_}, CapId(), kCap, Listing({{"a", 0.5}, {"b", 0}}));
  successor.Inherit(now_, giver_.proposed_rolls());
  EXPECT_EQ(PoolOfB(successor, 2s), 0) << "another host will not do";
  other_host_ = host_;
  deposits_arrive_ = false;
  EXPECT_EQ(PoolOfB(successor, 1s), 0) << "that session may be from before one with a";
  deposits_arrive_ = true;
  EXPECT_EQ(PoolOfB(successor, 300ms), kCap);
}

TEST_F(LeaseRules, ARenewalAddsNothingAndFencesThePredecessorOff) {
  Giver successor(now_, {Version{2}, now_ - 2 * kTenure}, CapId(), kCap, Listing({{"a", 0.5}, {"b", 0}}));
  now_ += kHoldingPeriod;
  Report(a_, successor);
  const std::vector<wire::Grant> renewal = Grants(successor);
  Settle(100ms, kCap / 2, kCap / 2);
  Deliver(renewal);
  EXPECT_EQ(a_.Pool(now_), kCap / 2);
  Settle(100ms, kCap, kCap / 2);
  EXPECT_EQ(a_.Pool(now_), kCap / 2);
}

TEST_F(LeaseRules, NothingIsGrantedBeforeItIsStoredOrAfterItsRemovalIsProposed) {
  Settle(1s, kCap, kCap);
  now_ += kLeaseTerm;
  EXPECT_EQ(a_.Pool(now_), kCap / 2);
  now_ += kFloorTerm + 5s;
  ASSERT_EQ(giver_.Propose(now_).value().entries_size(), 0);
  EXPECT_EQ(PoolOfB(giver_, 2s), 0);
  giver_.OnVersion(now_, kCap, giver_.Propose(now_).value());
  EXPECT_EQ(PoolOfB(giver_, 100ms), kCap);
}

TEST_F(LeaseRules, ASuccessorTakesTheFloorFromEscrowOnceTheSubleasesHaveEnded) {
  a_ = Matcher("a");
  Beat(host_, a_);
  EXPECT_EQ(a_.Lease(now_, session_, kSublease).lanes(), 0);
  now_ += NoShorter(kUsualSublease);
  EXPECT_EQ(a_.Lease(now_, session_, kSublease).lanes(), kCap / 2);
}

TEST_F(LeaseRules, ASuccessorOnAnOlderVersionWaitsOutTheSubleasesOfALongerDeadline) {
  a_.OnVersion(now_, {Cap{Version{1}, kCap}}, kLongestSublease);
  EXPECT_LE(FromStamp(a_.Lease(now_, session_, 1h).until_us()), now_ + kUsualSublease);
  Settle(kEscrowTerm + 100ms, kCap, kCap / 2);
  const Time until = FromStamp(a_.Lease(now_, session_, 1h).until_us());
  EXPECT_GT(until, now_ + 1s);
  a_ = Matcher("a");
  Beat(host_, a_);
  EXPECT_EQ(a_.Pool(until), 0);
  EXPECT_EQ(a_.Pool(until + 10ms), kCap / 2);
}

TEST_F(LeaseRules, AnEscrowThatHasEndedGivesNothing) {
  now_ += kEscrowTerm;
  a_ = Matcher("a");
  Beat(host_, a_);
  EXPECT_EQ(a_.Pool(now_ + 2s), 0);
}

TEST_F(LeaseRules, AFloorIsFreeOnceEveryHostHasTakenALowerEscrow) {
  Settle(2 * kHoldingPeriod, 0, 0);
  EXPECT_EQ(b_.Pool(now_), kCap);
}

TEST_F(LeaseRules, ADepositThatWasOvertakenBringsNoEscrowBack) {
  const wire::Deposit overtaken = a_.Deposit(now_, session_);
  Settle(2 * kHoldingPeriod, 0, 0);
  host_.OnDeposit(now_, overtaken);
  a_ = Matcher("a");
  Beat(host_, a_);
  EXPECT_EQ(a_.Pool(now_ + 2s), 0);
}

TEST_F(LeaseRules, AFloorIsNotFreeWhileAnEscrowMayHaveIt) {
  deposits_arrive_ = false;
  Settle(kShortEscrowTerm - 100ms, 0, 0);
  EXPECT_EQ(b_.Pool(now_), kCap / 2);
  Settle(1s, 0, 0);
  EXPECT_EQ(b_.Pool(now_), kCap);
}

TEST_F(LeaseRules, NorOnTheWordOfASuccessorThatHasNotSeenTheEscrow) {
  a_ = Matcher("a");
  for (int i = 0; i < 40; ++i) {
    Report(a_, giver_);
    giver_.Aim("a", 0, 0);
    Deliver(Grants(giver_));
    PoolOfB(giver_, 100ms);
  }
  EXPECT_EQ(b_.Pool(now_), kCap / 2);
  // Nor does that successor take it up now.
  Beat(host_, a_);
  EXPECT_EQ(a_.Pool(now_), 0);
}

TEST_F(LeaseRules, ASuccessorWhoseHostsHaveAllLeftHasNoFloorToWaitOut) {
  host_.MoveTo("b");
  Beat(host_, b_);
  Report(b_, giver_);
  giver_.OnVersion(now_, kCap, Listing({{"a", 0}, {"b", 0.5}}));
  a_ = Matcher("a");
  a_.OnRead(now_, kLongest);
  host_.MoveTo("a");
  Settle(2s, kCap, 0);
  EXPECT_EQ(a_.Part(session_), kCap);
}

TEST_F(LeaseRules, ASuccessorKeepsToTheLeastOfTheEscrows) {
  other_host_.MoveTo("a");
  Beat(other_host_, a_);
  Settle(100ms, kCap, kCap / 2);
  Beat(other_host_, a_);
  Settle(1s, kCap, 1);
  a_ = Matcher("a");
  Beat(host_, a_);
  Beat(other_host_, a_);
  EXPECT_DOUBLE_EQ(a_.Pool(now_ + 2s), 1);
}

TEST_F(LeaseRules, AGrantIsForOneProcess) {
  now_ += kHoldingPeriod;
  Report(a_, giver_);
  a_ = Matcher("a");
  Deliver(Grants(giver_));
  EXPECT_EQ(a_.Pool(now_ + 2s), 0);
}

TEST_F(LeaseRules, NoPartRisesWhileSubleasesOverfillThePool) {
  other_host_.MoveTo("a");
  const uint64_t other = Beat(other_host_, a_);
  Settle(100ms, kCap, kCap / 2);
  for (const uint64_t session : {session_, other})
    ASSERT_EQ(a_.Lease(now_, session, kLongest).lanes(), kCap / 2);
  a_.Aim(now_, other, 0, 0);
  Settle(100ms, kCap / 2, kCap / 2);
  a_.Aim(now_, session_, 0, 0);
  a_.Aim(now_, other, 1, kCap);
  EXPECT_EQ(a_.Lease(now_, other, kLongest).lanes(), 0);
}

TEST_F(LeaseRules, AFloorIsLowerFromWhenThatIsProposed) {
  Settle(kEscrowTerm + 1s, kCap, 1);
  const double proposed = giver_.Propose(now_).value().entries(0).floor();
  ASSERT_LT(proposed, 0.2);
  Settle(1s, kCap, kCap / 2);
  EXPECT_DOUBLE_EQ(a_.Pool(now_ + kLeaseTerm), proposed * kCap);
}

TEST_F(LeaseRules, AFloorRisesOnlyOnceNoRefillCanLoseThat) {
  Settle(kEscrowTerm + 1s, kCap, 0.1 * kCap);
  const wire::Floors released = Listing({{"a", 0.1}});
  giver_.KeepTo(std::vector{&released});
  Settle(1s, kCap, kCap / 2);
  EXPECT_DOUBLE_EQ(a_.Pool(now_ + kLeaseTerm), 0.1 * kCap);
  giver_.KeepTo({});
  Settle(1s, kCap, kCap / 2);
  EXPECT_DOUBLE_EQ(a_.Pool(now_ + kLeaseTerm), kCap / 2);
}

TEST_F(LeaseRules, NoHostIsAdmittedToAFloorThatIsNotStored) {
  deposits_arrive_ = false;
  giver_.OnVersion(now_, kCap, Listing({{"a", 0.1}, {"b", 0}}));
  other_host_.MoveTo("a");
  const uint64_t other = Beat(other_host_, a_);
  Settle(1s, kCap, kCap / 2);
  EXPECT_EQ(a_.Part(other), 0);
}

TEST_F(LeaseRules, ASuccessorKeepsAMatcherListedAndTrustsNoHoldingOfAnotherEpoch) {
  Giver successor(now_, {Version{2}, now_ - 2 * kTenure}, CapId(), kCap, Listing({{"a", 0}, {"b", 0}}));
  EXPECT_FALSE(successor.Propose(now_));
  PoolOfB(successor, 1s);
  wire::Holding late = a_.Holdings(now_).at(0);
  late.set_serial(1);
  late.clear_held();
  successor.OnHolding(now_, late);
  EXPECT_EQ(PoolOfB(successor, 1s), 0);
}

TEST_F(LeaseRules, AnOpeningIsTimedFromTheRead) {
  const Lender opened = Matcher("c", Opening{0.3, now_ - 10min});
  EXPECT_DOUBLE_EQ(opened.Pool(now_ + 4min), 3);
  EXPECT_EQ(opened.Pool(now_ + 5min), 0);
}

TEST_F(LeaseRules, AnIdleHostKeepsWhatAccruedUnlessItsPartWasLentMeanwhile) {
  Settle(2s, kCap, kCap / 2);
  host_.OnSublease(now_, a_.Lease(now_, session_, kSublease));
  now_ += 300ms;
  EXPECT_EQ(host_.OnSublease(now_, a_.Lease(now_, session_, kSublease))->gap, kCap);
  const Time lapse = host_.until();
  for (const double most : {2., kCap}) {
    now_ += 200ms;
    a_.Aim(now_, session_, 1, most);
    a_.Update(now_);
  }
  const Spender::Step step = host_.OnSublease(now_, a_.Lease(now_, session_, kSublease)).value();
  EXPECT_EQ(step.lapse, lapse);
  EXPECT_EQ(step.gap, 2);
  EXPECT_EQ(step.lanes, kCap);
}

TEST_F(LeaseRules, AHostThatWasLongSilentNeedsNoPlannerToReturn) {
  now_ += 2 * kEscrowTerm;
  Report(a_, giver_);
  EXPECT_EQ(a_.Lease(now_, Beat(host_, a_), kSublease).lanes(), kCap / 2);
}

TEST_F(LeaseRules, AMatcherAsksForTheFloorThatItsSilentHostsKeepInEscrow) {
  a_.Aim(now_, session_, 0, 0);
  EXPECT_EQ(a_.Holdings(now_ + 1s).at(0).most(), kCap / 2);
  EXPECT_EQ(a_.Holdings(now_ + kEscrowTerm).at(0).most(), 0);
}

TEST_F(LeaseRules, ASessionThatLayUnreadShortensNoSublease) {
  const wire::Session late = host_.Show(now_).value();
  now_ += 2 * kSublease;
  a_.OnSession(now_, late);
  EXPECT_GT(FromStamp(a_.Lease(now_, session_, kSublease).until_us()), now_ + kSublease - 1ms);
}

// Release 0.5.0 stored one for each cell of 0.3.0, with that cell's matchers as heirs.
TEST_F(LeaseRules, AStoredAllowanceOfAnOldCellStrandsNothing) {
  wire::Floors floors = Listing({{"b", 0}, {"cell", 0.6}});
  for (const char* heir : {"a", "b"}) floors.mutable_entries(1)->add_heirs(heir);
  Giver next(now_, {Version{2}, now_}, CapId(), kCap, floors);
  now_ += 2 * kLeaseTerm;
  PoolOfB(next, 2s);
  next.OnVersion(now_, kCap, next.Propose(now_).value());
  EXPECT_NEAR(PoolOfB(next, 2s), kCap, 1e-6);
}

TEST_F(LeaseRules, MalformedMessagesGiveNothingAway) {
  now_ += kHoldingPeriod;
  wire::Holding holding = b_.Holdings(now_).at(0);
  holding.add_sessions(7);
  giver_.OnHolding(now_, holding);
  EXPECT_TRUE(Grants(giver_).empty());

  wire::Sublease lease = a_.Lease(now_, session_, kSublease);
  lease.set_lanes(std::numeric_limits<double>::quiet_NaN());
  lease.set_until_us(std::numeric_limits<int64_t>::max());
  EXPECT_EQ(host_.OnSublease(now_, lease)->lanes, 0);
  EXPECT_LT(host_.until(), now_ + 2s);
}

class Apportioned : public LeaseRules {
 protected:
  // Each matcher has a host, and the planner aims as it does in a fleet.
  void RunFor(Duration length) {
    other_host_.MoveTo("b");
    for (const Time end = now_ + length; now_ < end;) {
      now_ += 50ms;
      Beat(host_, a_);
      Beat(other_host_, b_);
      Report(a_, giver_);
      Report(b_, giver_);
      Apportion(now_, nullptr, {{RegionBudget{"east", &giver_}}});
      Deliver(Grants(giver_));
    }
  }
};

TEST_F(Apportioned, ALeaseCoversItsBaselinesBeforeAnotherMatcherGetsDepth) {
  a_.SetNeed(0.5);
  b_.SetNeed(6);
  RunFor(10s);
  EXPECT_GE(b_.Pool(now_), kHeadroom * 6);
  EXPECT_GE(a_.Pool(now_), kHeadroom * 0.5);
}

TEST_F(Apportioned, ACutFromAFarLooserCapLeavesMuchOfItInUseWithoutAnotherGrant) {
  const auto tell_matchers = [&](double lanes) {
    for (Lender* matcher : {&a_, &b_}) matcher->OnVersion(now_, {Cap{Version{1}, lanes, {}}}, kLongest);
  };
  giver_.OnVersion(now_, 5000, Listing({{"a", 0.5}, {"b", 0.5}}));
  tell_matchers(5000);
  a_.SetNeed(1);
  b_.SetNeed(1);
  RunFor(10s);
  tell_matchers(kCap);
  // Each host can spend 10 of its 16 lanes, and a fifth of the cap is kept free.
  EXPECT_GE(b_.Pool(now_), 0.24 * kCap);
  EXPECT_LE(a_.Pool(now_) + b_.Pool(now_), kCap);
}

TEST_F(LeaseRules, AMatcherThatClosesStrandsNothingAndLeavesASuccessorNoFloor) {
  a_.Close(now_);
  ASSERT_FALSE(a_.Closed(now_));
  const Time began = now_;
  while (!a_.Closed(now_)) Settle(50ms, kCap, kCap / 2);
  EXPECT_LE(now_ - began, 300ms);
  Lender successor = Matcher("a");
  Beat(host_, successor);
  EXPECT_NEAR(PoolOfB(giver_, 1s), kCap, 1e-6);
  EXPECT_EQ(successor.Pool(now_ + 2s), 0);
}

TEST_F(LeaseRules, AMatcherThatClosesWithoutAPlannerLeavesItsFloorInEscrow) {
  now_ += kSilence;
  Beat(host_, a_);
  a_.Close(now_);
  EXPECT_TRUE(a_.Closed(now_));
  Beat(host_, a_);
  Lender successor = Matcher("a");
  Beat(host_, successor);
  EXPECT_NEAR(successor.Pool(now_ + 2s), kCap / 2, 1e-6);
}

TEST_F(LeaseRules, AHostThatStopsInOrderIsNotCountedOnceItsSubleaseHasEnded) {
  host_.Finish();
  EXPECT_TRUE(host_.Show(now_).value().escrows().empty());
  Beat(host_, a_);
  a_.Aim(now_, session_, 0, 0);
  Report(a_, giver_);
  EXPECT_NEAR(PoolOfB(giver_, 1s), kCap, 1e-6);
}

TEST_F(LeaseRules, AnOpeningFloorIsShownAsNoMoreThanALaneForEachLane) {
  Lender opened = Matcher("c", Opening{1, now_});
  now_ += 2s;
  const wire::Terms held = opened.Holdings(now_).at(0).held();
  EXPECT_DOUBLE_EQ(held.per_lane(), 1 / kCap);
  EXPECT_DOUBLE_EQ(held.spread(), 1 / kCap);
}

TEST_F(LeaseRules, ASuccessorGoesOnMakingUpForAMissedCut) {
  now_ += kHoldingPeriod;
  Report(a_, giver_);
  std::vector<wire::Grant> grants = Grants(giver_);
  for (wire::Grant& grant : grants) {
    grant.set_withheld(0.8);
    grant.set_baselines_only(0.25);
  }
  Deliver(grants);
  Beat(host_, a_);
  Lender successor = Matcher("a");
  for (int beat = 0; beat < 2; ++beat) {
    now_ += 800ms;
    Beat(host_, successor);
  }
  const wire::Sublease lease = successor.Lease(now_, session_, kSublease);
  EXPECT_NEAR(lease.lanes(), 0.2 * kCap, 1e-6);
  EXPECT_NEAR(lease.baselines_only(), 0.25, 1e-6);
}

}  // namespace
}  // namespace tariff::budget
