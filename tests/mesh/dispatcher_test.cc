// Each rule of failover, by the messages that it sends.
#include "tariff/mesh/dispatcher.h"

#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "absl/strings/str_format.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Refused = Dispatcher::Refused;

// A hop with peers named a, b, c and so on. It picks the first that has the best score, and logs what it
// sends as "MILLISECOND what request peer".
class Rule : public ::testing::Test, private Dispatcher::Hop {
 protected:
  explicit Rule(Dispatcher::Peers kind = Dispatcher::Peers::kRouters) : dispatcher_(*this, kind) {
    dispatcher_.SetDeadline(180ms);
  }

  Upstream& AddPeer(int region = 0, Duration round_trip = {}) {
    Upstream& peer = peers_.emplace_back();
    peer.link = LinkId{peers_.size()};
    peer.region = peer.zone = region;
    peer.serving = true;
    peer.heard_at = now_ - 100ms;
    peer.clock.OnEcho(now_, Stamp(now_ - round_trip));
    dispatcher_.Add(peer);
    return peer;
  }
  uint64_t Request(bool waits = false, Duration timeout = Duration::max()) {
    auto& request = dispatcher_.Open<OpenRequest>(now_ + 175ms);
    const uint64_t id = request.id;
    request.waits = waits;
    request.timeout = timeout;
    dispatcher_.Start(now_, request);
    return id;
  }
  void Wait(Duration length) {
    const Time end = now_ + length;
    while (dispatcher_.NextWake() <= end)
      dispatcher_.OnWake(now_ = std::max(now_, dispatcher_.NextWake()), {});
    now_ = end;
  }
  void Pulse(Upstream& peer) { dispatcher_.OnHeard(now_, peer, peer.sent); }
  // Whether the answer is passed on.
  bool Answer(Upstream& peer, uint64_t id, bool provisional = false) {
    Pulse(peer);
    OpenRequest* request = dispatcher_.OnAnswer(now_, peer, id, provisional);
    if (request != nullptr && !provisional) dispatcher_.Close(*request);
    return request != nullptr;
  }
  void Refuse(Upstream& peer, uint64_t id, Refused how,
              v1::Refusal::Reason reason = v1::Refusal::OVER_HARD_LIMIT) {
    Pulse(peer);
    dispatcher_.OnRefusal(now_, peer, id, reason, how);
  }
  std::vector<std::string> Sent() { return std::exchange(log_, {}); }

  static constexpr Time kStart{10s};
  Time now_ = kStart;
  Dispatcher dispatcher_;
  std::deque<Upstream> peers_;
  std::vector<uint64_t> finished_;
  bool crowded_ = false;

 private:
  bool crowded() const override { return crowded_; }
  static char Name(const Upstream& peer) { return static_cast<char>('a' - 1 + static_cast<int>(peer.link)); }
  void Log(const std::string& what) {
    log_.push_back(absl::StrFormat("%.0f %s", Millis(now_ - kStart), what));
  }

  Upstream* Choose(Time now, OpenRequest& request) override {
    Upstream* best = nullptr;
    for (Upstream& peer : peers_) {
      if (peer.serving && dispatcher_.MayTry(now, request, peer) &&
          (best == nullptr || peer.Score(now, dispatcher_.rhythm()) < best->Score(now, dispatcher_.rhythm())))
        best = &peer;
    }
    return best;
  }
  bool Send(Time /*now*/, OpenRequest& request, Upstream& to) override {
    Log(absl::StrFormat("send %d %c", request.id, Name(to)));
    return Dispatcher::MayBounce(request) && request.On(to.link) == nullptr;
  }
  void Cancel(const OpenRequest& request, const Upstream& at) override {
    Log(absl::StrFormat("cancel %d %c", request.id, Name(at)));
  }
  void Probe(Time /*now*/, Upstream& peer) override { Log(absl::StrFormat("probe %c", Name(peer))); }
  void OnHealth(Time /*now*/, Upstream& /*peer*/) override {}
  void Warn(Time /*now*/, OpenRequest& request) override { Log(absl::StrFormat("warn %d", request.id)); }
  void Finish(Time /*now*/, OpenRequest& request) override {
    Log(absl::StrFormat("finish %d %s", request.id, v1::Refusal::Reason_Name(request.reason)));
    finished_.push_back(request.id);
  }

  std::vector<std::string> log_;
};

// The peer has counted hosts that were only slow, and a last try whose answer it took along.
TEST_F(Rule, APeerThatDiesDuringALastTryShowsNoFailureOfTheRanker) {
  Upstream& a = AddPeer();
  AddPeer();
  const uint64_t id = Request();
  Wait(5ms);
  dispatcher_.OnCasualties(a, id, kMostCasualties);
  Sent();
  dispatcher_.Remove(now_, a);
  EXPECT_THAT(Sent(), ElementsAre("5 probe b", "5 finish 1 NO_TIME"));
}

TEST_F(Rule, AHealthyPeerGetsOneMessage) {
  Upstream& a = AddPeer();
  AddPeer();
  Request();
  Wait(5ms);
  EXPECT_TRUE(Answer(a, 1, true));
  Wait(100ms);
  EXPECT_TRUE(Answer(a, 1));
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a"));
  EXPECT_EQ(dispatcher_.NextWake(), kNever);
}

TEST_F(Rule, ASilentPeerIsEjectedUntilItHasReadEverything) {
  Upstream& a = AddPeer();
  Upstream& b = AddPeer();
  Request();
  Wait(31ms);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "30 probe a", "30 probe b", "30 send 1 b"));
  Answer(b, 1);
  // Only the way out is cut.
  dispatcher_.OnHeard(now_, a, 0);
  EXPECT_TRUE(a.Ejected(now_));
  Pulse(a);
  EXPECT_FALSE(a.Ejected(now_));
}

TEST_F(Rule, APeerThatPulsesIsWaitedFor) {
  Upstream& a = AddPeer();
  AddPeer();
  Request();
  for (int pulse = 0; pulse < 16; ++pulse) {
    Wait(10ms);
    Pulse(a);
  }
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a"));
}

TEST_F(Rule, AShortRequestAsksForPulsesAndTimesOutByItsOwnTime) {
  dispatcher_.SetDeadline(1s);
  AddPeer();
  AddPeer();
  Request(false, 180ms);
  Wait(31ms);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "10 probe a", "20 probe a", "30 probe a", "30 probe a",
                                  "30 probe b", "30 send 1 b"));
}

TEST_F(Rule, ShortRequestsShareThePulsesThatTheyAskFor) {
  dispatcher_.SetDeadline(1s);
  Upstream& a = AddPeer();
  AddPeer();
  Request(false, 180ms);
  Request(false, 180ms);
  Sent();
  for (int pulse = 1; pulse < 16; ++pulse) {
    Wait(10ms);
    EXPECT_THAT(Sent(), ElementsAre(absl::StrFormat("%d probe a", 10 * pulse)));
    Pulse(a);
  }
}

TEST_F(Rule, APulseThatWasAskedForLateIsWaitedFor) {
  dispatcher_.SetDeadline(1s);
  AddPeer(0, 20ms);
  AddPeer(0, 20ms);
  Request(false, 180ms);
  dispatcher_.OnWake(now_ += 60ms, 50ms);
  Wait(21ms);
  EXPECT_FALSE(peers_.front().Ejected(now_));
}

TEST_F(Rule, AStallResendsOnlyWhatHasWaitedATimeout) {
  Upstream& a = AddPeer();
  AddPeer().heard_at = now_ + 20ms;
  Request();
  Wait(20ms);
  Request();
  Wait(15ms);
  Answer(a, 1);
  Answer(a, 2);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "20 send 2 a", "30 probe a", "30 send 1 b", "35 cancel 1 b"));
}

TEST_F(Rule, ANodeThatHasItselfStalledGivesItsPeersAPulse) {
  Upstream& a = AddPeer();
  AddPeer();
  Request();
  dispatcher_.OnWake(now_ += 45ms, 15ms);
  Wait(9ms);
  Answer(a, 1);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a"));
}

TEST_F(Rule, WhereAllAreSlowTheTimeoutGrows) {
  Upstream& a = AddPeer();
  Upstream& b = AddPeer();
  const auto round = [&] {
    const uint64_t id = Request();
    Wait(40ms);
    Answer(a, id);
    Answer(b, id);
    return Sent().size();
  };
  EXPECT_GT(round(), 1);
  for (int warm = 0; warm < 30; ++warm) round();
  EXPECT_EQ(round(), 1);
}

TEST_F(Rule, NeighboursOfASilentPeerAreDoubtedSoAnotherRegionWins) {
  AddPeer(0, 20ms);
  AddPeer(0, 20ms);
  AddPeer(1, 40ms);
  Request();
  Wait(51ms);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "50 probe a", "50 probe b", "50 send 1 c", "50 warn 1"));
}

TEST_F(Rule, FromAfarTheHedgeGoesBeforeTheTimeout) {
  AddPeer(0, 75ms);
  AddPeer(0, 75ms);
  Request();
  Wait(90ms);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "88 probe a", "88 probe b", "88 send 1 b", "88 warn 1"));
}

TEST_F(Rule, AfterAFaultARequestWithOneChanceGoesToTwoRegions) {
  Upstream& near = AddPeer(0);
  AddPeer(1, 90ms);
  AddPeer(2, 100ms);
  Request();
  near.serving = false;
  dispatcher_.Remove(now_, near);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "0 send 1 b", "0 send 1 c"));
}

TEST_F(Rule, APeerWhoseRequestWentToTwoRegionsIsProbedOnceItIsOverdue) {
  AddPeer(0, 75ms);
  Upstream& b = AddPeer(1, 95ms);
  dispatcher_.Eject(now_, AddPeer(2));
  Sent();
  Request();
  Wait(100ms);
  Answer(b, 1);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "0 send 1 b", "88 probe a", "100 cancel 1 a"));
}

TEST_F(Rule, TheLastTwoCopiesOfARequestGoToDifferentRegions) {
  AddPeer(0);
  AddPeer(0);
  AddPeer(1, 75ms);
  AddPeer(1, 75ms);
  AddPeer(2, 95ms);
  Request();
  Wait(60ms);
  std::vector<std::string> sends = Sent();
  std::erase_if(sends, [](const std::string& line) { return line.find("send") == std::string::npos; });
  EXPECT_THAT(sends, ElementsAre("0 send 1 a", "30 send 1 b", "50 send 1 c", "50 send 1 e"));
}

TEST_F(Rule, TheFirstAnswerWinsAndTheLoserIsCancelled) {
  Upstream& a = AddPeer();
  Upstream& b = AddPeer();
  Request();
  Wait(31ms);
  Sent();
  EXPECT_TRUE(Answer(a, 1, true));
  EXPECT_THAT(Sent(), ElementsAre("31 cancel 1 b"));
  // It crossed the cancel, and is shallower for having begun later.
  EXPECT_FALSE(Answer(b, 1));
  EXPECT_TRUE(Answer(a, 1));
}

TEST_F(Rule, TheBudgetEndsResendsButNotThoseOfAClosedLink) {
  Upstream& a = AddPeer();
  Upstream& b = AddPeer();
  for (int request = 0; request < 1000; ++request) Request();
  Wait(31ms);
  EXPECT_EQ(b.sent, 750);
  a.serving = false;
  dispatcher_.Remove(now_, a);
  EXPECT_EQ(b.sent, 1000);
}

TEST_F(Rule, ShortRequestsSpendNoResendsOfLongerOnes) {
  dispatcher_.SetDeadline(300ms);
  Upstream& a = AddPeer();
  Upstream& b = AddPeer();
  for (int request = 0; request < 1000; ++request) Request(false, 30ms);
  Request();
  for (int step = 0; step < 49; ++step) {
    Wait(1ms);
    Pulse(b);
  }
  ASSERT_EQ(a.sent, 1001);
  ASSERT_LT(b.sent, 1000);
  Sent();
  Wait(2ms);
  EXPECT_THAT(Sent(), ::testing::Contains("50 send 1001 b"));
}

TEST_F(Rule, TheBudgetDoesNotEndTheResendsOfALossyLink) {
  AddPeer().loss = 0.01F;
  Upstream& b = AddPeer();
  for (int request = 0; request < 1000; ++request) Request();
  Wait(31ms);
  EXPECT_EQ(b.sent, 1000);
}

TEST_F(Rule, AFarPeerStillTimesOutOnceItsRequestIsHedged) {
  Upstream& a = AddPeer(0, 75ms);
  AddPeer(0, 75ms);
  Request();
  Wait(106ms);
  EXPECT_THAT(Sent(), ::testing::Contains("88 send 1 b"));
  EXPECT_TRUE(a.silent());
}

TEST_F(Rule, ABounceTriesTheNextPeerAndComesBackAsALastResort) {
  Upstream& a = AddPeer();
  Upstream& b = AddPeer();
  Request();
  a.stated_lag = 1ms;
  Refuse(a, 1, Refused::kBounced);
  Refuse(b, 1, Refused::kFinally, v1::Refusal::NO_TIME);
  Refuse(a, 1, Refused::kBounced);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "0 send 1 b", "0 send 1 a", "0 finish 1 OVER_HARD_LIMIT"));
}

TEST_F(Rule, ARequestThatRunsOutOfTimeAtItsNextPeerNamesNoHardLimit) {
  Upstream& a = AddPeer();
  AddPeer();
  Request();
  Refuse(a, 1, Refused::kFinally);
  Wait(180ms);
  EXPECT_EQ(Sent().back(), "175 finish 1 NO_TIME");
}

TEST_F(Rule, AWarningSendsACopyAndTheFirstMayStillWin) {
  Upstream& a = AddPeer();
  AddPeer();
  Request();
  Refuse(a, 1, Refused::kStillTrying);
  EXPECT_TRUE(Answer(a, 1));
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "0 send 1 b", "0 cancel 1 b"));
}

TEST_F(Rule, WithNoWayLeftTheSenderIsWarnedOnce) {
  AddPeer();
  Request();
  Wait(180ms);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "30 probe a", "30 warn 1", "175 finish 1 NO_TIME"));
}

TEST_F(Rule, ARequestThatNobodyWillRepeatWaitsForAWay) {
  Request(true);
  Wait(25ms);
  AddPeer();
  Wait(10ms);
  EXPECT_THAT(Sent(), ElementsAre("0 warn 1", "30 send 1 a"));
}

class HostRule : public Rule {
 protected:
  HostRule() : Rule(Dispatcher::Peers::kHosts) {}
};

TEST_F(HostRule, ABouncedRequestGoesOnForAsLongAsAnyHostHasTimeForIt) {
  Upstream& a = AddPeer();
  AddPeer();
  dispatcher_.Start(now_, dispatcher_.Open<OpenRequest>(now_ + 4ms));
  Refuse(a, 1, Refused::kBounced);
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", ::testing::StartsWith("0 send 1 ")));
}

TEST_F(HostRule, AHostThatPulsesAndIsLateIsHedgedAfterAThirdOfTheTime) {
  Upstream& a = AddPeer();
  AddPeer();
  Request();
  for (int pulse = 0; pulse < 6; ++pulse) {
    Wait(10ms);
    Pulse(a);
  }
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "57 send 1 b", "57 warn 1"));
}

TEST_F(HostRule, AFailingRankerIsEjectedForLongerEachTimeWhileHalfRemain) {
  Upstream& a = AddPeer();
  Upstream& b = AddPeer();
  for (const Duration length : {30ms, 60ms, 120ms}) {
    dispatcher_.OnFailure(now_, OpenRequest(), a);
    dispatcher_.OnFailure(now_, OpenRequest(), b);
    EXPECT_EQ(a.ejection.until, now_ + length);
    EXPECT_FALSE(b.Ejected(now_));
    Wait(length);
  }
  EXPECT_THAT(Sent(), IsEmpty());
}

TEST_F(HostRule, AHedgeEjectsOnlyAHostThatHasAllButStoppedAnswering) {
  Upstream& host = AddPeer();
  AddPeer();
  // Whether the host is ejected as one request is hedged, after it has answered so many others.
  const auto ejected_after = [&](int answers) {
    const uint64_t kept = Request();
    const uint64_t resends = dispatcher_.resends();
    while (dispatcher_.resends() == resends) {
      Wait(1ms);
      Pulse(host);
      if (answers-- > 0) Answer(host, Request());
    }
    Answer(peers_[1], kept);
    return host.Ejected(now_);
  };
  EXPECT_FALSE(ejected_after(20));
  EXPECT_TRUE(ejected_after(2));
}

TEST_F(HostRule, EjectionsGrowOnlyWhileFewAnswersComeBetweenThem) {
  Upstream& host = AddPeer();
  AddPeer();
  const auto ejection_after = [&](int answers) {
    for (; answers > 0; --answers) Answer(host, Request());
    dispatcher_.OnFailure(now_, OpenRequest(), host);
    const Duration length = host.ejection.until - now_;
    Wait(length);
    Pulse(host);
    return length;
  };
  EXPECT_EQ(ejection_after(0), 30ms);
  EXPECT_EQ(ejection_after(10), 60ms);
  EXPECT_EQ(ejection_after(200), 30ms);
}

TEST_F(HostRule, ARequestThatFindsTheOthersCrowdedReadmitsALateHostButNoFailingOne) {
  Upstream& late = AddPeer();
  Upstream& failing = AddPeer();
  for (int others = 0; others < 3; ++others) AddPeer();
  failing.suspect_until = kNever;
  dispatcher_.OnFailure(now_, OpenRequest(), late);
  dispatcher_.OnFailure(now_, OpenRequest(), failing);
  Request();
  EXPECT_TRUE(late.Ejected(now_));
  crowded_ = true;
  Request();
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 c", "0 send 2 a"));
  EXPECT_TRUE(failing.Ejected(now_));
}

TEST_F(Rule, WhateverPeersDoEachRequestEndsOnceAndResendsStayWithinTheBudget) {
  for (int peer = 0; peer < 6; ++peer) AddPeer(peer / 2, 20ms * (peer / 2));
  Random random(7);
  std::multiset<uint64_t> ended;
  uint64_t requests = 0;
  uint64_t refusals = 0;
  for (int step = 0; step < 200'000; ++step) {
    Upstream& peer = peers_[random.Next() % peers_.size()];
    const uint64_t id = requests - random.Next() % 20;
    if (const double draw = random.Uniform(); draw < 0.2) {
      requests = Request(random.Uniform() < 0.5);
    } else if (draw < 0.3) {
      if (Answer(peer, id)) ended.insert(id);
    } else if (draw < 0.4) {
      Answer(peer, id, true);
    } else if (draw < 0.41) {
      ++refusals;
      Refuse(peer, id, static_cast<Refused>(random.Next() % 3), v1::Refusal::NO_TIME);
    } else {
      Wait(FromMillis(10 * random.Uniform()));
    }
    Sent();
  }
  Wait(180ms);
  ended.insert(finished_.begin(), finished_.end());
  EXPECT_EQ(ended.size(), requests);
  EXPECT_EQ(std::set(ended.begin(), ended.end()).size(), requests);
  EXPECT_EQ(dispatcher_.requests().size(), 0);
  // Peers that stay away for a deadline are free, and here that is common.
  EXPECT_LT(dispatcher_.resends(), refusals + requests / 5);
}

TEST(RetryBudget, CalmRefillsItForFaultsAndNotForQueues) {
  RetryBudget budget;
  while (budget.Affords(RetryBudget::Need::kPeerIsSilent)) budget.Spend();
  for (const Duration at : {1s, 2s}) budget.OnRequest(Time(at), 180ms, /*calm=*/true);
  EXPECT_TRUE(budget.Affords(RetryBudget::Need::kPeerIsSilent));
  EXPECT_FALSE(budget.AffordsForQueue());
}

TEST(Upstream, IsAnOutlierOnlyAgainstItsPeersAndFirstForWhatCannotWait) {
  const Rhythm rhythm = Rhythm::For(180ms);
  const Upstream prompt{};
  const Upstream slow{.stated_lag = 12ms};
  const Upstream slower{.stated_lag = 20ms};
  EXPECT_TRUE(slow.IsOutlier({}, prompt, 40ms, 0.99, rhythm));
  EXPECT_TRUE(slow.IsOutlier({}, prompt, 175ms, 0.4, rhythm));
  EXPECT_FALSE(slow.IsOutlier({}, prompt, 175ms, 0.5, rhythm));
  EXPECT_FALSE(slower.IsOutlier({}, slow, 40ms, 0, rhythm));
}

TEST_F(HostRule, ARequestThatThreePeersDiedHoldingGoesToNoMore) {
  for (int peer = 0; peer < 6; ++peer) AddPeer().heard_at = now_;
  Request(/*waits=*/true);
  for (int peer = 0; peer < 3; ++peer) {
    Wait(peer < 2 ? 2ms : 32ms);
    peers_[peer].serving = false;
    dispatcher_.Remove(now_, peers_[peer]);
  }
  EXPECT_THAT(Sent(), ElementsAre("0 send 1 a", "2 send 1 b", "34 send 1 c", "36 probe d", "36 probe e",
                                  "36 probe f", "36 finish 1 RANKER_FAILED"));
}

TEST_F(HostRule, ARequestOutlivesARackWhoseHostsDieMomentsApart) {
  for (int peer = 0; peer < 9; ++peer) AddPeer().heard_at = now_;
  Request();
  for (int peer = 0; peer < 8; ++peer) {
    Wait(1ms);
    peers_[peer].serving = false;
    dispatcher_.Remove(now_, peers_[peer]);
  }
  Wait(25ms);
  EXPECT_TRUE(Answer(peers_.back(), 1));
}

TEST_F(HostRule, AHostIsEjectedForAFailureOnlyOnceAnotherHasServedTheRequest) {
  for (int peer = 0; peer < 4; ++peer) AddPeer();
  Request();
  for (int peer = 0; peer < 3; ++peer) {
    if (peer == 2) Wait(36ms);
    Refuse(peers_[peer], 1, Refused::kFinally, v1::Refusal::RANKER_FAILED);
    peers_[peer].serving = false;
  }
  for (Upstream& peer : peers_) peer.serving = true;
  EXPECT_THAT(finished_, ElementsAre(1));
  Request();
  Refuse(peers_[0], 2, Refused::kFinally, v1::Refusal::RANKER_FAILED);
  for (const Upstream& peer : peers_) EXPECT_FALSE(peer.Ejected(now_));
  EXPECT_TRUE(Answer(peers_[1], 2));
  EXPECT_TRUE(peers_[0].Ejected(now_));
}

TEST_F(HostRule, AHostHasFewCopiesUnreadAndTheRestFollowAsItReads) {
  AddPeer();
  Upstream& b = AddPeer();
  for (int request = 0; request < 80; ++request) Request();
  Wait(31ms);
  EXPECT_EQ(b.sent, 32);
  for (const uint64_t sent : {64, 80}) {
    Pulse(b);
    Wait(2ms);
    EXPECT_EQ(b.sent, sent);
  }
  EXPECT_THAT(Sent(), testing::Each(testing::Not(testing::HasSubstr("warn"))));
}

TEST_F(HostRule, AHedgeThatIsUnderWayIsTheSecondOpinion) {
  Upstream& a = AddPeer();
  Upstream& b = AddPeer();
  const uint64_t id = Request();
  while (b.sent == 0) {
    Pulse(a);
    Wait(1ms);
  }
  Sent();
  EXPECT_TRUE(dispatcher_.AskAnother(now_, *dispatcher_.requests().Find(id), a, /*provisional=*/false));
  EXPECT_TRUE(Answer(b, id));
  EXPECT_THAT(Sent(), IsEmpty());
}

TEST_F(HostRule, ASecondOpinionWaitsForThatToo) {
  Upstream& a = AddPeer();
  Upstream& b = AddPeer();
  b.serving = false;
  for (int request = 0; request < 50; ++request) Request();
  b.serving = true;
  Pulse(a);
  for (uint64_t id = 1; id <= 50; ++id)
    EXPECT_TRUE(dispatcher_.AskAnother(now_, *dispatcher_.requests().Find(id), a, /*provisional=*/false))
        << id;
  Wait(4ms);
  EXPECT_EQ(b.sent, 32);
  Pulse(b);
  Wait(2ms);
  EXPECT_EQ(b.sent, 50);
  EXPECT_THAT(finished_, IsEmpty());
}

}  // namespace
}  // namespace tariff
