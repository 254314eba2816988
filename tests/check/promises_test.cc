// Each check passes an honest run, and fails one that was doctored to break it.
#include <gmock/gmock.h>

#include "check/honest_run.h"

namespace tariff::lab::check {
namespace {

using namespace std::chrono_literals;
using ::testing::AnyOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr HostId kHost{0, 1, 0};

class Doctored : public ::testing::Test {
 protected:
  std::vector<std::string> Broken() const { return run_.Judged().broken; }
  void AddEvents(const std::string& events) { run_.scenario = SmallScenario(events); }
  void AddRandomEvents(const std::string& events) {
    AddEvents(events);
    run_.scenario.excuse_outages = true;
  }
  void RefuseBetween(Duration from, Duration to, v1::Refusal::Reason reason) {
    for (RecordRow& row : run_.record) {
      if (row.request.due >= from && row.request.due < to) run_.Refuse(row, reason);
    }
  }
  void SetAllowance(Duration at, double allowance) {
    for (VersionRow& row : run_.versions) {
      if (row.host == kHost && row.at >= at) row.allowance = allowance;
    }
  }

  HonestRun run_;
};

TEST_F(Doctored, NothingIsBrokenInAnHonestRun) {
  const Verdict verdict = run_.Judged();
  EXPECT_THAT(verdict.broken, IsEmpty()) << ToJson(verdict);
  EXPECT_EQ(verdict.Figure("requests"), run_.record.size());
  EXPECT_EQ(verdict.Figure("hosts_with_ledger"), 9);
  EXPECT_GT(verdict.Figure("share_of_optimum"), 0.3);
  EXPECT_LT(verdict.Figure("share_of_optimum"), 0.9);
}

TEST_F(Doctored, UnspentBudgetMissesTheTargets) {
  std::erase_if(run_.grants, [](const GrantRow& row) { return row.host == kHost && row.optional; });
  EXPECT_THAT(run_.Judged().missed, ElementsAre("region_spend_low", "host_spend_low"));
}

TEST_F(Doctored, RequestsLeftOutOfTheRecord) {
  std::erase_if(run_.record, [](const RecordRow& row) { return row.request.due / 100ms == 50; });
  EXPECT_THAT(Broken(), ElementsAre("requests"));
}

TEST_F(Doctored, ARepeatedRequest) {
  run_.record.push_back(run_.AnswerAt(3));
  EXPECT_THAT(Broken(), Contains("repeated_request_ids"));
}

TEST_F(Doctored, ALostRequest) {
  run_.AnswerAt(3).outcome = RecordRow::Outcome::kLost;
  EXPECT_THAT(Broken(), ElementsAre("lost"));
}

TEST_F(Doctored, ALateAnswerUnlessTheClientStalled) {
  RecordRow& row = run_.AnswerAt(3);
  row.received = row.request.due + 180ms;
  EXPECT_THAT(Broken(), IsEmpty());
  row.received += 1us;
  EXPECT_THAT(Broken(), ElementsAre("late"));
  row.client_stall = 1ms;
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(Doctored, TooMuchBlamedOnTheClient) {
  for (int i = 0; i < 20; ++i) {
    RecordRow& late = run_.AnswerAt(0.5 * i);
    late.received = late.request.due + 200ms;
    RecordRow& refused = run_.AnswerAt(0.5 * i + 0.25);
    run_.Refuse(refused, v1::Refusal::NO_TIME);
    late.client_stall = refused.client_stall = 50ms;
  }
  EXPECT_THAT(Broken(), ElementsAre("late_by_client_stall", "refused_by_client_stall"));
}

TEST_F(Doctored, ARefusalNeedsAFaultAndAFaultExcusesFew) {
  run_.Refuse(run_.AnswerAt(5.5), v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), ElementsAre("refused_without_cause"));
  AddEvents("[[events]]\nat_s = 5\ndo = 'kill'\nrole = 'control'\nfor_s = 0.1");
  EXPECT_THAT(Broken(), ElementsAre("refused_without_cause"));
  AddEvents("[[events]]\nat_s = 5\ndo = 'kill'\nrole = 'router'\nfraction = 0.3");
  EXPECT_THAT(Broken(), IsEmpty());
  run_.Refuse(run_.AnswerAt(5.6), v1::Refusal::UNREACHABLE);
  EXPECT_THAT(Broken(), ElementsAre("refused_by_worst_fault"));
}

TEST_F(Doctored, PacketLossExcusesAFewRefusalsWhileItLasts) {
  AddEvents(
      "[[events]]\nat_s = 9\ndo = 'isolate'\nrole = 'router'\nfrom = 'everyone'\nloss = 0.3\nfor_s = 2");
  RefuseBetween(10500ms, 10520ms, v1::Refusal::UNREACHABLE);
  EXPECT_THAT(Broken(), IsEmpty());
  EXPECT_EQ(run_.Judged().Figure("refused_under_packet_loss"), run_.Judged().Figure("refused"));
  RefuseBetween(12100ms, 12200ms, v1::Refusal::UNREACHABLE);
  EXPECT_THAT(Broken(), ElementsAre("refused_without_cause"));
  RefuseBetween(9500ms, 10500ms, v1::Refusal::UNREACHABLE);
  EXPECT_THAT(Broken(), ElementsAre("refused_without_cause", "refused_by_worst_loss"));
}

TEST_F(Doctored, AShortageOfProcessorTimeExcusesRefusalsButNoCollapse) {
  const std::string event = "[[events]]\nat_s = 9\nfor_s = 3\ndo = ";
  const std::string stalls = event + "'stall'\nrole = 'router'\nshare = 0.25\nlength_ms = ";
  RefuseBetween(10500ms, 11s, v1::Refusal::NO_TIME);
  AddEvents(stalls + "[5, 30]");
  EXPECT_THAT(Broken(), ElementsAre("refused_without_cause"));
  for (const std::string& pressure : {stalls + "[5, 65]", event + "'squeeze'\ncores = 0.4"}) {
    AddEvents(pressure);
    EXPECT_THAT(Broken(), IsEmpty()) << pressure;
  }
  RefuseBetween(9s, 12s, v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), ElementsAre("refused_by_worst_pressure"));
}

TEST_F(Doctored, OfTwoShortagesTheGraverIsChargedAndKeepsItsLimit) {
  AddEvents(
      "[[events]]\nat_s = 9\nfor_s = 3\ndo = 'squeeze'\ncores = 0.4\n"
      "[[events]]\nat_s = 10.4\nfor_s = 0.2\ndo = 'stall'\nrole = 'router'\nshare = 0.05\nlength_ms = [5, "
      "65]");
  RefuseBetween(10500ms, 11s, v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), IsEmpty());
  RefuseBetween(9s, 12s, v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), ElementsAre("refused_by_worst_pressure"));
}

TEST_F(Doctored, EachMachineOwesItsAnswersInASqueeze) {
  const std::string squeeze = "[[events]]\nat_s = 9\nfor_s = 3\ndo = 'squeeze'\ncores = 0.05\n";
  const auto broken_on_nine_machines = [&](const std::string& events) {
    AddEvents(events);
    run_.scenario.cell_hosts = 1;
    run_.scenario.separate_machines = true;
    return Broken();
  };
  RefuseBetween(9s, 9700ms, v1::Refusal::NO_TIME);
  EXPECT_THAT(broken_on_nine_machines(squeeze), IsEmpty());
  EXPECT_THAT(broken_on_nine_machines(squeeze + "fraction = 0.2"), ElementsAre("refused_by_worst_pressure"));
  RefuseBetween(9s, 12s, v1::Refusal::NO_TIME);
  EXPECT_THAT(broken_on_nine_machines(squeeze), ElementsAre("refused_by_worst_pressure"));
}

TEST_F(Doctored, ALongSqueezeCannotSaveUpForAnOutage) {
  AddEvents("[[events]]\nat_s = 1\nfor_s = 12\ndo = 'squeeze'\ncores = 0.4");
  RefuseBetween(9s, 11s, v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), ElementsAre("refused_by_worst_pressure"));
}

TEST_F(Doctored, ASevereSqueezeExcusesNoLongOutageThoughFewAnswersAreOwed) {
  AddEvents("[[events]]\nat_s = 5\nfor_s = 5\ndo = 'squeeze'\ncores = 0.1");
  RefuseBetween(5s, 6s, v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), IsEmpty());
  RefuseBetween(5s, 10s, v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), ElementsAre("refused_by_worst_pressure"));
}

TEST_F(Doctored, OverlappingFaultsEachHaveTheirLimitAndNoMore) {
  const std::string kill = "[[events]]\ndo = 'kill'\nrole = 'router'\nfraction = 0.3\nat_s = ";
  AddEvents(kill + "5\n" + kill + "5.2\n" + kill + "3\n");
  for (const double at : {5.5, 5.6}) run_.Refuse(run_.AnswerAt(at), v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), IsEmpty());
  run_.Refuse(run_.AnswerAt(5.7), v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), ElementsAre("refused_by_worst_fault"));
}

TEST_F(Doctored, AShortageElsewhereTakesOnlyTheRefusalsThatMetIt) {
  AddEvents(
      "[[events]]\nat_s = 9\nfor_s = 3\ndo = 'squeeze'\nregion = 'west'\ncores = 0.1\n"
      "[[events]]\nat_s = 10\ndo = 'kill'\nrole = 'router'\nfraction = 0.3");
  const auto broken_if_refused_in = [&](int region) {
    for (RecordRow& row : run_.record) {
      if (row.request.origin != 0 || row.request.due / 100ms != 105) continue;
      run_.Refuse(row, v1::Refusal::NO_TIME);
      row.host.region = region;
    }
    return Broken();
  };
  EXPECT_THAT(broken_if_refused_in(0), ElementsAre("refused_by_worst_fault"));
  EXPECT_THAT(broken_if_refused_in(1), IsEmpty());
}

TEST_F(Doctored, AShortageAlsoStrikesUsersWhoCanReachNoOtherRegion) {
  const std::string events =
      "[[events]]\nat_s = 10\nfor_s = 3\ndo = 'squeeze'\nregion = 'west'\ncores = 0.3\n"
      "[[events]]\nat_s = 8.5\ndo = 'kill'\nrole = 'router'\nregion = 'east'\n";
  RefuseBetween(10s, 11s, v1::Refusal::UNREACHABLE);
  AddEvents(events + "fraction = 0.5");
  EXPECT_THAT(Broken(), Contains("refused_by_worst_pressure"));
  AddEvents(events);
  EXPECT_THAT(Broken(), Not(Contains("refused_by_worst_pressure")));
  RefuseBetween(10s, 13s, v1::Refusal::UNREACHABLE);
  EXPECT_THAT(Broken(), Contains("refused_by_worst_pressure"));
}

TEST_F(Doctored, StallsKeepTheirLimitBesideABriefOverload) {
  const std::string slow = "[[events]]\nat_s = 9.3\nfor_s = 0.2\ndo = 'slow'\nfactor = 0.1\n";
  const std::string stall = "[[events]]\nat_s = 9\nfor_s = 1\ndo = 'stall'\nlength_ms = [10, 40]\nshare = ";
  RefuseBetween(9100ms, 9700ms, v1::Refusal::NO_TIME);
  AddEvents(slow + stall + "0.7");
  EXPECT_THAT(Broken(), Not(Contains(HasSubstr("refused"))));
  AddEvents(slow + stall + "0.01");
  EXPECT_THAT(Broken(), Contains("refused_by_worst_pressure"));
}

TEST_F(Doctored, RefusalsThatOutlastEveryFaultFailTheRunAndAreNamed) {
  AddRandomEvents("[[events]]\nat_s = 9\nfor_s = 2\ndo = 'kill'\nrole = 'router'");
  RefuseBetween(9s, 12500ms, v1::Refusal::NO_TIME);
  EXPECT_EQ(run_.Judged().Figure("refused_at_the_end"), std::nullopt);
  RefuseBetween(9s, 14s, v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), Contains("refused_without_cause"));
  EXPECT_GT(run_.Judged().Figure("refused_at_the_end"), 700);
}

TEST(PacketLoss, OnLinksThatTheFleetDoesNotHaveExcusesNothing) {
  HonestRun run(ParseScenario(R"(
      seed = 1
      duration_s = 6
      warmup_s = 1
      regions.east = { hosts = { gen2 = 5 }, rate = 400 }
      events = [{ at_s = 2, do = "isolate", role = "router", from = "other_regions", loss = 0.3 }])")
                    .value());
  run.Refuse(run.AnswerAt(4), v1::Refusal::NO_TIME);
  EXPECT_THAT(run.Judged().broken, ElementsAre("refused_without_cause"));
}

TEST_F(Doctored, UsersWithNoRegionInReachMayBeRefused) {
  AddEvents("[[events]]\nat_s = 9\ndo = 'kill'\nrole = 'router'\nfor_s = 2");
  RefuseBetween(9s, 11s, v1::Refusal::UNREACHABLE);
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(Doctored, ABlackoutIsReportedEvenWhereItIsExcused) {
  const std::string pause = "[[events]]\nat_s = 9.2\ndo = 'pause'\nrole = 'router'\nfor_s = 1.5";
  RefuseBetween(9200ms, 11600ms, v1::Refusal::UNREACHABLE);
  AddEvents(pause);
  EXPECT_THAT(Broken(), Contains("refused_without_cause"));
  AddRandomEvents(pause);
  EXPECT_THAT(Broken(), IsEmpty());
  RefuseBetween(11700ms, 11800ms, v1::Refusal::UNREACHABLE);
  const Verdict verdict = run_.Judged();
  EXPECT_THAT(verdict.broken, ElementsAre("refused_without_cause"));
  EXPECT_EQ(verdict.Figure("outage_s"), 2.5);
  EXPECT_EQ(verdict.Figure("outage_s_with_no_way"), 2.4);
  EXPECT_EQ(verdict.Figure("refused"),
            verdict.Figure("refused_with_no_way").value() + verdict.Figure("refused_without_cause").value());
  EXPECT_EQ(verdict.Figure("refused"), verdict.Figure("refused_as_unreachable"));
  EXPECT_THAT(verdict.outages, Contains("west from 9.2 to 11.6 s, with_no_way"));
}

TEST_F(Doctored, OverlappingFaultsCanTakeTheLastRoutersForAMoment) {
  const std::string pause = "[[events]]\ndo = 'pause'\nrole = 'router'\nfor_s = 0.5\n";
  RefuseBetween(9300ms, 9500ms, v1::Refusal::UNREACHABLE);
  AddRandomEvents(pause + "at_s = 9.3\nfraction = 0.5\n");
  EXPECT_THAT(Broken(), ElementsAre("refused_by_worst_fault"));
  AddRandomEvents(pause + "at_s = 9.3\nfraction = 0.9\n" + pause + "at_s = 9\nfraction = 0.1\npick = 1\n");
  EXPECT_THAT(Broken(), IsEmpty());
}

// Each takes whichever matcher then acts.
TEST_F(Doctored, TwoFaultsThatEachTakeHalfOfTheRoutersLeaveNoWay) {
  const std::string pause = "[[events]]\ndo = 'pause'\nrole = 'router'\nfraction = 0.5\n";
  RefuseBetween(10500ms, 10600ms, v1::Refusal::NO_TIME);
  AddEvents(pause + "at_s = 8\nfor_s = 3\n" + pause + "at_s = 9\nfor_s = 2\n");
  EXPECT_THAT(Broken(), ElementsAre("refused_without_cause"));
  run_.scenario.excuse_outages = true;
  EXPECT_THAT(Broken(), IsEmpty());
  AddRandomEvents(pause + "at_s = 8\nfor_s = 0.9\n" + pause + "at_s = 9\nfor_s = 2\n");
  EXPECT_THAT(Broken(), ElementsAre("refused_without_cause"));
}

TEST_F(Doctored, AWayNeedsEveryLinkInBothDirections) {
  const std::string no_hosts = "[[events]]\nat_s = 8\ndo = 'pause'\nregion = 'west'\nfor_s = 3\n";
  const std::string cut =
      "[[events]]\nat_s = 8\nfor_s = 3\ndo = 'isolate'\nrole = 'router'\nregion = 'east'\n"
      "direction = 'out'\nfrom = ";
  for (RecordRow& row : run_.record) {
    if (row.request.origin == 1 && row.request.due / 100ms == 95) run_.Refuse(row, v1::Refusal::NO_TIME);
  }
  AddEvents(no_hosts + cut + "'other_regions'\n");
  EXPECT_THAT(Broken(), Not(Contains("refused_without_cause")));
  AddEvents(no_hosts + cut + "'other_regions'\nfraction = 0.5\n");
  EXPECT_THAT(Broken(), Contains("refused_without_cause"));
}

TEST_F(Doctored, RestartedHostsMayWaitOnlyIfNobodyCanTellThemTheVersion) {
  const std::string restart = "[[events]]\nat_s = 8.5\nfor_s = 0.1\ndo = 'kill'\nrole = ";
  const std::string no_store = "[[events]]\nat_s = 8.2\nfor_s = 4\ndo = 'pause'\nrole = 'store'\n";
  RefuseBetween(11s, 11100ms, v1::Refusal::NO_TIME);
  AddEvents(no_store + restart + "'all'");
  EXPECT_THAT(Broken(), Contains("refused_without_cause"));
  run_.scenario.excuse_outages = true;
  EXPECT_THAT(Broken(), Not(Contains("refused_without_cause")));
  for (const std::string& events :
       {restart + "'all'", no_store + restart + "'host'", no_store + restart + "'router'",
        no_store + restart + "'host'\n" + restart + "'router'"}) {
    AddRandomEvents(events);
    EXPECT_THAT(Broken(), Contains("refused_without_cause")) << events;
  }
}

TEST_F(Doctored, OverloadForPartOfASecondExcusesOnlyTheRefusalsAroundIt) {
  const std::string slow = "[[events]]\nat_s = 9.3\nfor_s = 0.2\ndo = 'slow'\nfactor = ";
  RefuseBetween(9300ms, 9600ms, v1::Refusal::OVER_HARD_LIMIT);
  AddEvents(slow + "0.8");
  EXPECT_THAT(Broken(), Contains("refused_by_worst_fault"));
  AddEvents(slow + "0.1");
  EXPECT_THAT(Broken(), Not(Contains("refused_by_worst_fault")));
  EXPECT_EQ(run_.Judged().Figure("overloaded_seconds"), 0);
  EXPECT_GT(run_.Judged().Figure("refused_in_brief_overload"), 0);
  EXPECT_THAT(Broken(), Not(Contains("refused_in_brief_overload")));
  RefuseBetween(9100ms, 9700ms, v1::Refusal::OVER_HARD_LIMIT);
  EXPECT_THAT(Broken(), Contains("refused_in_brief_overload"));
  RefuseBetween(9700ms, 9800ms, v1::Refusal::OVER_HARD_LIMIT);
  EXPECT_THAT(Broken(), Contains("refused_by_worst_fault"));
}

TEST_F(Doctored, OptionalWorkWhileRefusing) {
  for (int tenth = 30; tenth < 40; ++tenth) {
    for (RecordRow* row = &run_.AnswerAt(0.1 * tenth + 0.001); true; ++row) {
      if (row->request.origin != 0) continue;
      run_.Refuse(*row, v1::Refusal::OVER_HARD_LIMIT);
      break;
    }
  }
  EXPECT_THAT(Broken(), Contains("optional_share_while_refusing"));
}

TEST(Overload, TheSecondAfterASqueezeMakesUpForNoOther) {
  Scenario scenario = SmallScenario();
  for (Region& region : scenario.regions) region.rate = {{3, 400}, {3.001, 1600}, {9, 1600}, {9.001, 400}};
  HonestRun run(scenario);
  Event& squeeze = run.scenario.events.emplace_back();
  squeeze.kind = Event::Kind::kSqueeze;
  squeeze.role = Event::Role::kMachine;
  squeeze.at = 3s;
  squeeze.end = 8s;
  squeeze.cores = 0.3;
  EXPECT_THAT(run.Judged().broken, Not(Contains("goodput")));
  for (auto& row : run.record) {
    if (row.request.due >= 3s && row.request.due < 8s) run.Refuse(row, v1::Refusal::OVER_HARD_LIMIT);
  }
  EXPECT_THAT(run.Judged().broken, Contains("goodput"));
}

TEST(Overload, SecondsUnderPressureDoNotRaiseTheGoodputOfTheOthers) {
  Scenario scenario = SmallScenario();
  for (Region& region : scenario.regions) region.rate = {{3, 400}, {3.001, 1600}, {9, 1600}, {9.001, 400}};
  HonestRun run(scenario);
  // Its allocator serves about 0.93 of what fits, which is more than is owed under the squeeze.
  Event& squeeze = run.scenario.events.emplace_back();
  squeeze.kind = Event::Kind::kSqueeze;
  squeeze.role = Event::Role::kMachine;
  squeeze.at = 3s;
  squeeze.end = 7s;
  squeeze.cores = 1.5;
  const Verdict verdict = run.Judged();
  EXPECT_THAT(verdict.missed, Contains("goodput")) << ToJson(verdict);
}

TEST(Overload, ExcusesRefusalsButNotLowGoodput) {
  Scenario scenario = SmallScenario();
  for (Region& region : scenario.regions) region.rate = {{3, 400}, {3.001, 1600}, {6, 1600}, {6.001, 400}};
  HonestRun run(scenario);
  const Verdict verdict = run.Judged();
  EXPECT_EQ(verdict.Figure("overloaded_seconds"), 3);
  EXPECT_GT(verdict.Figure("refused"), 1000);
  EXPECT_THAT(verdict.broken, IsEmpty()) << ToJson(verdict);
  EXPECT_THAT(verdict.missed, Not(Contains("depth_back_after_overload_s")));

  for (size_t i = 0; i < run.record.size(); i += 2) {
    const Duration due = run.record[i].request.due;
    if (due > 3s && due < 10s) run.Refuse(run.record[i], v1::Refusal::OVER_HARD_LIMIT);
  }
  run.scenario.warmup = 11s;
  const Verdict worse = run.Judged();
  EXPECT_THAT(worse.broken, Contains("goodput"));
  EXPECT_THAT(worse.missed, Contains("depth_back_after_overload_s"));

  Event& squeeze = run.scenario.events.emplace_back();
  squeeze.kind = Event::Kind::kSqueeze;
  squeeze.role = Event::Role::kMachine;
  squeeze.at = 2s;
  squeeze.end = 7s;
  squeeze.cores = 0.1;
  EXPECT_THAT(run.Judged().broken, Not(Contains("goodput")));
  squeeze.region = 1;
  EXPECT_THAT(run.Judged().broken, Contains("goodput")) << "the other regions still owe theirs";
}

TEST_F(Doctored, WrongRankings) {
  for (size_t i = 0; i < run_.record.size(); i += 100)
    std::swap(run_.record[i].items[8], run_.record[i].items[9]);
  EXPECT_THAT(Broken(), ElementsAre("wrong_rankings_in_sample"));
}

TEST_F(Doctored, AnAnswerDeeperThanItsGrants) {
  run_.AnswerAt(3).candidates = 3200;
  EXPECT_THAT(Broken(), Contains("answers_not_covered_by_grants"));
}

TEST_F(Doctored, OptionalWorkCalledBaseline) {
  for (GrantRow& row : run_.grants) row.optional = false;
  EXPECT_THAT(Broken(), ElementsAre("optional_work_called_baseline"));
}

TEST_F(Doctored, AnswersFromDeadOrDistantHosts) {
  RecordRow& row = run_.AnswerAt(0);
  row.request.origin = 1 - row.request.origin;
  AddEvents("[[events]]\nat_s = 9\ndo = 'pause'\nfraction = 0.3\npick = 7\nfor_s = 3");
  EXPECT_THAT(Broken(), ElementsAre("answers_from_dead_hosts", "answers_faster_than_round_trip"));
}

TEST_F(Doctored, AForbiddenDepthOnceThePolicyIsInForce) {
  run_.AnswerAt(5).model = 2;
  run_.AnswerAt(5).candidates = 200;
  EXPECT_THAT(Broken(), Not(Contains("answers_at_disabled_depth")));
  run_.AnswerAt(5.06).model = 2;
  EXPECT_THAT(Broken(), Contains("answers_at_disabled_depth"));
}

TEST_F(Doctored, AStaleVersionUnlessTheChangeCouldNotArrive) {
  for (RecordRow& row : run_.record) {
    if (row.host == kHost && row.request.due < 3200ms) row.version = 1;
  }
  EXPECT_THAT(Broken(), ElementsAre("answers_with_stale_version"));
  const std::string fault = "[[events]]\nat_s = 2.5\nrole = 'control'\nregion = 'east'\nfor_s = 0.5\ndo = ";
  AddEvents(fault + "'pause'");
  EXPECT_THAT(Broken(), IsEmpty());
  AddEvents(fault + "'isolate'\nfrom = 'everyone'\nloss = 0.01");
  EXPECT_THAT(Broken(), ElementsAre("answers_with_stale_version"));
}

TEST_F(Doctored, AnAnswerThatGoesBackAVersion) {
  --run_.AnswerAt(3).version;
  EXPECT_THAT(Broken(), ElementsAre("answers_with_reverted_version"));
}

TEST_F(Doctored, AHostThatRestartsOnAnOlderVersion) {
  run_.versions.push_back({kHost, 7s, 3, HonestRun::kAllowance});
  EXPECT_THAT(Broken(), ElementsAre("host_version_reversions"));
}

TEST_F(Doctored, ChangesThatAreMissingLostOrSlow) {
  run_.changes[0].read_back = false;
  run_.changes[1].acknowledged += 3s;
  run_.changes.pop_back();
  EXPECT_THAT(Broken(), ElementsAre("unacknowledged_changes", "lost_changes", "slowly_acknowledged_changes"));
}

TEST_F(Doctored, AChangeMadeBeforeItsTime) {
  run_.changes[0].submitted -= 3ms;
  EXPECT_THAT(Broken(), ElementsAre("changes_submitted_early"));
}

TEST_F(Doctored, ACutCountsFromTheFirstAnswerThatShowsIt) {
  run_.scenario.events[0] = {.kind = Event::Kind::kBudget, .at = 2s, .value = 0.1};
  run_.reads.clear();
  const Verdict at_once = run_.Judged();
  EXPECT_FALSE(at_once.seconds[1].overloaded);
  EXPECT_TRUE(at_once.seconds[2].overloaded);
  EXPECT_EQ(at_once.seconds[2].on_time, at_once.seconds[2].baselines_that_fit);
  EXPECT_THAT(at_once.broken, Contains("fleet_spend_peak"));
  run_.Refuse(run_.AnswerAt(1.85), v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), Not(Contains("refused_without_cause")));
  run_.Refuse(run_.AnswerAt(1.75), v1::Refusal::NO_TIME);
  EXPECT_THAT(Broken(), Contains("refused_without_cause"));
  for (RecordRow& row : run_.record) {
    if (row.request.due < 3s) row.version = 1;
  }
  EXPECT_FALSE(run_.Judged().seconds[2].overloaded);
}

TEST_F(Doctored, AHardLimitThatIsNamedFarBelowIt) {
  run_.Refuse(run_.AnswerAt(5.5), v1::Refusal::OVER_HARD_LIMIT);
  EXPECT_THAT(Broken(), Not(Contains("hard_limit_falsely_named")));
  std::erase_if(run_.grants, [](const GrantRow& row) { return row.optional; });
  EXPECT_THAT(Broken(), Contains("hard_limit_falsely_named"));
}

TEST_F(Doctored, WorkThatAnotherHostRanToo) {
  EXPECT_EQ(run_.Judged().Figure("work_run_twice_10s"), 0);
  for (GrantRow copy : std::vector(run_.grants)) {
    if (copy.start < 2s || copy.start >= 7s) continue;
    copy.host = copy.host == kHost ? HostId{0, 1, 1} : kHost;
    run_.grants.push_back(copy);
  }
  EXPECT_NEAR(run_.Judged().Figure("work_run_twice_10s").value(), 1.0 / 3, 0.01);
  EXPECT_THAT(run_.Judged().missed, Contains("work_run_twice_10s"));
}

// Hosts make calls of that size and cost, in a world whose calls take 2 ms and hold `batch_items`.
Verdict WithCalls(int batch_items, int items_in_a_call, double call_us = 2000) {
  Scenario scenario = SmallScenario();
  for (HardwareClass& hardware : scenario.classes) {
    hardware.call_us = call_us;
    hardware.batch_items = items_in_a_call;
  }
  HonestRun run(scenario);
  for (HardwareClass& hardware : run.scenario.classes) {
    hardware.call_us = 2000;
    hardware.batch_items = batch_items;
  }
  return run.Judged();
}

TEST(Calls, AreChargedToGrantsAndToTheOptimum) {
  const Verdict whole = WithCalls(0, 0);
  EXPECT_THAT(whole.broken, Not(Contains(AnyOf(HasSubstr("call"), HasSubstr("grants"))))) << ToJson(whole);
  EXPECT_LT(whole.seconds[3].best_lift, 0.9 * HonestRun().Judged().seconds[3].best_lift);
  EXPECT_GT(WithCalls(2000, 0).seconds[3].best_lift, 1.1 * whole.seconds[3].best_lift);
  EXPECT_THAT(WithCalls(0, 0, 1000).broken, Contains("answers_not_covered_by_grants"));
  EXPECT_THAT(WithCalls(2000, 2000).broken, Not(Contains("answers_in_overfull_calls")));
  EXPECT_THAT(WithCalls(2000, 2200).broken, Contains("answers_in_overfull_calls"));
}

TEST_F(Doctored, WorkThatIsShorterThanACall) {
  run_.scenario.classes[1].call_us = 4000;
  EXPECT_THAT(Broken(), Contains("work_shorter_than_a_call"));
}

TEST_F(Doctored, ACallThatAnotherRequestInterrupts) {
  run_.scenario.classes[1].call_us = 1000;
  EXPECT_THAT(Broken(), Not(Contains("work_shorter_than_a_call")));
  for (GrantRow row : std::vector(run_.grants)) {
    if (row.host != kHost || !row.optional) continue;
    run_.grants.push_back({kHost, row.request_id + 1, row.start + row.duration, 500us, true});
  }
  EXPECT_THAT(Broken(), Contains("work_shorter_than_a_call"));
}

TEST_F(Doctored, AStaleRead) {
  ReadRow read = run_.reads[1];
  read.invoked = 4010ms;  // while the next change is under way
  read.returned = 4100ms;
  run_.reads.push_back(read);
  EXPECT_THAT(Broken(), IsEmpty());
  run_.reads.back().invoked = 4060ms;
  EXPECT_THAT(Broken(), ElementsAre("operations_not_linearizable"));
}

TEST_F(Doctored, AChangeThatALaterVersionForgot) {
  std::erase(run_.reads.back().holds, 0);
  EXPECT_THAT(Broken(), ElementsAre("operations_not_linearizable"));
}

TEST_F(Doctored, TwoChangesWithOneVersion) {
  run_.reads.clear();
  run_.changes[3].version = run_.changes[2].version;
  EXPECT_THAT(Broken(), ElementsAre("operations_not_linearizable"));
}

TEST_F(Doctored, ABurstPastAHostsBudget) {
  std::erase_if(run_.grants, [](const GrantRow& row) { return row.host == kHost && row.start > 13500ms; });
  std::erase_if(run_.versions, [](const VersionRow& row) { return row.host == kHost; });
  run_.grants.push_back({kHost, 1, 13600ms, 946ms, true});
  EXPECT_THAT(Broken(), Contains("host_spend_peak"));
}

TEST_F(Doctored, GrantsThatOverlapOnOneLane) {
  run_.grants.push_back({kHost, 1, 3s, 20ms, true});
  EXPECT_THAT(Broken(), Contains("lane_use_peak"));
}

TEST_F(Doctored, ALowerAllowanceBindsOnlyWindowsThatStartAfterIt) {
  SetAllowance(8s, 0.1);
  EXPECT_THAT(Broken(), ElementsAre("host_allowance_peak"));
  std::erase_if(run_.grants, [](const GrantRow& row) { return row.host == kHost && row.start > 8100ms; });
  EXPECT_THAT(Broken(), Not(Contains("host_allowance_peak")));
}

TEST_F(Doctored, NotEvenACallThatCannotBeStoppedMayRunOnAfterACut) {
  SetAllowance(8s, 0.02);
  std::erase_if(run_.grants, [](const GrantRow& row) { return row.host == kHost && row.start > 7900ms; });
  run_.grants.push_back({kHost, 1, 8040ms, 60ms, true});
  EXPECT_THAT(Broken(), Contains("host_allowance_peak"));
  run_.scenario.classes[1].call_us = 1;
  EXPECT_THAT(Broken(), Contains("host_allowance_peak"));
}

TEST_F(Doctored, WorkBeforeAnyVersion) {
  std::erase_if(run_.versions, [](const VersionRow& row) { return row.host == kHost && row.version == 1; });
  EXPECT_THAT(Broken(), ElementsAre("host_allowance_peak"));
}

TEST_F(Doctored, RegionsAndTheFleetPastTheirBudgets) {
  run_.scenario.regions[0].budget = 0.68;
  run_.scenario.fleet_budget = 0.68;
  EXPECT_THAT(Broken(), ElementsAre("region_spend_peak", "fleet_spend_peak", "spend_peak_over_10s"));
}

TEST_F(Doctored, HostsThatThePolicyDoesNotExpectAddToABudgetOnlyIfItIsNotDivided) {
  Region& region = run_.scenario.regions[0];
  region.budget = 0.999 * run_.scenario.host_budget;
  EXPECT_THAT(Broken(), IsEmpty());
  region.expected = region.hosts;
  for (int& hosts : region.expected) hosts /= 2;
  EXPECT_THAT(Broken(), Contains("region_spend_peak"));
  region.budget = run_.scenario.host_budget;
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(Doctored, AHostThatRefusesUnderItsHardLimit) {
  run_.refusals = {{kHost, 5s, {1, v1::Refusal::NO_TIME, 20ms, {25}, {20}}}};
  EXPECT_THAT(Broken(), IsEmpty());
  run_.refusals[0].refusal.needed = {19};
  EXPECT_THAT(Broken(), ElementsAre("refusals_under_hard_limit"));
  // Its grants give the lie to its claim.
  run_.refusals = {{kHost, 5s, {1, v1::Refusal::OVER_HARD_LIMIT, 150ms, {10}, {5}}}};
  EXPECT_THAT(Broken(), ElementsAre("refusals_under_hard_limit"));
}

TEST_F(Doctored, ACutOfTheBetterStep) {
  using Fate = Ledger::Step::Fate;
  run_.cuts = {{kHost, 5s, {{10}, {15}}, {{0, {1}, {10}, Fate::kKept}, {1, {2}, {10}, Fate::kNoRoom}}}};
  EXPECT_THAT(Broken(), ElementsAre("cuts_out_of_order"));
}

TEST_F(Doctored, RowsThatFitNoScenario) {
  run_.grants.push_back({{0, 1, 99}, 1, 3s, 1ms, false});
  run_.AnswerAt(3).request.breadth = 256;
  run_.changes.push_back({.event = 44});
  EXPECT_EQ(run_.Judged().Figure("malformed_rows"), 3);
}

TEST_F(Doctored, BudgetOnASilentRegionIsReportedApart) {
  AddEvents("[[events]]\nat_s = 9\ndo = 'kill'\nrole = 'all'\nregion = 'west'");
  EXPECT_EQ(run_.Judged().Figure("stranded_lane_seconds"), std::nullopt);
  run_.scenario.fleet_budget = 0.75;
  const Verdict verdict = run_.Judged();
  EXPECT_NEAR(verdict.Figure("stranded_lane_seconds").value_or(0), 5 * 4 * HonestRun::kAllowance, 1);
  EXPECT_GT(verdict.Figure("share_without_stranded_budget"), verdict.Figure("share_of_optimum"));
}

}  // namespace
}  // namespace tariff::lab::check
