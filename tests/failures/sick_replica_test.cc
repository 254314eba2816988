// A ranker that fails, sheds, rejects or comes up empty harms only its own host.
#include <map>

#include "failures/clinic.h"

namespace tariff::lab {
namespace {

using testing::HasSubstr;

constexpr std::string_view kTenHosts = "regions.east = { hosts = { gen2 = 10 }, rate = 500 }";

double SoundLift(Duration from, Duration to) {
  Trial trial(Script(16s, kTenHosts));
  trial.run().Finish();
  return trial.Lift(from, to);
}

TEST(SickService, ThatFailsOrShedsEverywhereGetsHardlyMoreCallsThanRequests) {
  for (const std::string_view fleet : {kTenHosts, kThreeRegions}) {
    for (const auto& [symptom, reason] : {std::pair(Symptom::kFails, v1::Refusal::RANKER_FAILED),
                                          std::pair(Symptom::kBusy, v1::Refusal::RANKER_BUSY)}) {
      Clinic clinic(fleet, [symptom = symptom](const Node&, uint64_t) { return symptom; });
      EXPECT_LT(clinic.CallsARequest(), 1.04) << fleet << reason;
      EXPECT_GT(clinic.ShareRefusedAs(reason), 0.97) << fleet << reason;
      EXPECT_EQ(clinic.most_ejected(), 0);
      clinic.trial().run().Finish();
      EXPECT_EQ(clinic.trial().Unanswered(11s), 0);
    }
  }
}

TEST(SickService, ThatShedsAPartEverywhereGetsNoMoreEitherAndLosesItsDepth) {
  for (const double share : {0.1, 0.5}) {
    Clinic clinic(kTenHosts, [share](const Node& host, uint64_t request) {
      return Drawn(share, request, host.number + 1) ? Symptom::kBusy : Symptom::kNone;
    });
    EXPECT_LT(clinic.CallsARequest(), 1.04) << share;
    EXPECT_EQ(clinic.most_ejected(), 0);
    Trial& trial = clinic.trial();
    trial.run().Finish();
    EXPECT_LT(trial.Sum(8s, 10s).spend, trial.Sum(14s, 16s).spend / 2);
    EXPECT_GT(trial.Lift(14s, 16s), 0.97 * SoundLift(14s, 16s));
  }
}

TEST(SickService, ThatFailsNowAndThenEverywhereLosesHardlyAnAnswerAndNoHost) {
  Clinic clinic(kTenHosts, [](const Node& host, uint64_t request) {
    return Drawn(0.08, request, host.number + 1) ? Symptom::kFails : Symptom::kNone;
  });
  EXPECT_LT(clinic.Spoilt(), 10);
  EXPECT_EQ(clinic.most_ejected(), 0);
}

TEST(SickService, OfOneRegionOrOneMatcherCostsNoAnswer) {
  for (const Symptom symptom : {Symptom::kFails, Symptom::kBusy}) {
    Clinic region(kThreeRegions, [symptom](const Node& host, uint64_t) {
      return host.region == kEast ? symptom : Symptom::kNone;
    });
    EXPECT_EQ(region.Spoilt(), 0);
    Clinic lone(
        "cell_hosts = 1\nregions.east = { hosts = { gen2 = 3 }, rate = 150 }",
        [symptom](const Node& host, uint64_t) { return host.number == 0 ? symptom : Symptom::kNone; });
    EXPECT_EQ(lone.Spoilt(), 0);
  }
}

TEST(SickService, ABusyReplicaGetsLittleWorkAndIsNotEjected) {
  Clinic clinic(kTenHosts, [](const Node& host, uint64_t) {
    return host.number == 0 ? Symptom::kBusy : Symptom::kNone;
  });
  EXPECT_EQ(clinic.Spoilt(), 0);
  EXPECT_LT(clinic.ShareOfCalls(0), 0.02);
  EXPECT_EQ(clinic.most_ejected(), 0);
  EXPECT_GT(clinic.trial().Lift(4s, 10s), 0.9 * SoundLift(4s, 10s));
}

TEST(SickService, AReplicaWhoseDeeperAnswersAreEmptyCostsNoAnswerAndIsNamed) {
  Clinic clinic(kTenHosts, [](const Node& host, uint64_t) {
    return host.number == 3 ? Symptom::kEmptyWhenDeep : Symptom::kNone;
  });
  EXPECT_EQ(clinic.Spoilt(), 0);
  ASSERT_EQ(clinic.status().ejected_host_count(), 1);
  EXPECT_EQ(clinic.status().ejected_hosts(0).name(), "east/gen2/3");
}

class SickReplica : public testing::TestWithParam<std::pair<Symptom, wire::RankerFault>> {
 protected:
  static Symptom If(bool ill) { return ill ? GetParam().first : Symptom::kNone; }
};

TEST_P(SickReplica, CostsNoAnswerIsNamedAndIsLetBackIn) {
  for (const double share : {1.0, 0.4}) {
    Clinic clinic(kTenHosts, [share](const Node& host, uint64_t request) {
      return If(host.number == 3 && Drawn(share, request));
    });
    EXPECT_EQ(clinic.Spoilt(), 0) << share;
    EXPECT_LT(clinic.ShareOfCalls(3), 0.03) << share;
    ASSERT_EQ(clinic.status().ejected_host_count(), 1) << share;
    EXPECT_EQ(clinic.status().ejected_hosts(0).name(), "east/gen2/3");
    EXPECT_EQ(clinic.status().ejected_hosts(0).cause(), GetParam().second);
    EXPECT_THAT(clinic.status().health_detail(), HasSubstr("1 host is ejected"));
    Trial& trial = clinic.trial();
    trial.run().RunUntil(15s);
    EXPECT_EQ(trial.Status().ejected_host_count(), 0) << share;
    trial.run().Finish();
    EXPECT_NEAR(trial.Answers(trial.Find(Kind::kHost, 3), 12s, 15s), 3 * 50, 40) << share;
  }
}

TEST_P(SickReplica, AndThreeMoreOfTenCostNoAnswer) {
  Clinic clinic(kTenHosts, [](const Node& host, uint64_t) { return If(host.number < 4); });
  EXPECT_EQ(clinic.Spoilt(), 0);
  EXPECT_EQ(clinic.status().ejected_host_count(), 4);
}

TEST_P(SickReplica, NorDoSevenOfTen) {
  Clinic clinic(kTenHosts, [](const Node& host, uint64_t) { return If(host.number < 7); });
  EXPECT_LT(clinic.Spoilt(), 30);
  EXPECT_EQ(clinic.errors(), 0);
  EXPECT_GE(clinic.most_ejected(), 5);
}

TEST_P(SickReplica, UnderACapLeavesItsShareToTheOthers) {
  Clinic clinic("regions.east = { hosts = { gen2 = 4 }, budget = 0.4, rate = 300 }",
                [](const Node& host, uint64_t) { return If(host.number == 0); });
  EXPECT_EQ(clinic.Spoilt(), 0);
  EXPECT_GT(Seconds(clinic.trial().Sum(5s, 10s).spend), 0.9 * 5 * 4 * 0.4);
}

TEST_P(SickReplica, IsFoundAmongBadRequests) {
  const auto bad = [](uint64_t request) { return Drawn(0.1, request); };
  Clinic clinic(kTenHosts,
                [&](const Node& host, uint64_t request) { return If(host.number == 3 || bad(request)); });
  EXPECT_LT(clinic.Spoilt(bad), 10);
  ASSERT_EQ(clinic.status().ejected_host_count(), 1);
  EXPECT_EQ(clinic.status().ejected_hosts(0).name(), "east/gen2/3");
}

TEST_P(SickReplica, IsNotWhatAFloodOfBadRequestsMakesOfAnyHost) {
  for (const double share : {0.05, 0.5, 0.95}) {
    const auto bad = [share](uint64_t request) { return Drawn(share, request); };
    Clinic clinic(kTenHosts, [&](const Node&, uint64_t request) { return If(bad(request)); });
    EXPECT_EQ(clinic.most_ejected(), 0) << share;
    EXPECT_EQ(clinic.Spoilt(bad), 0) << share;
    EXPECT_LT(clinic.CallsARequest(), 1.04) << share;
  }
}

TEST_P(SickReplica, IsNotWhatTheyMakeOfAHostThatIsAloneInItsPool) {
  const auto bad = [](uint64_t request) { return Drawn(0.5, request); };
  const auto calls = [&](std::string_view fleet) {
    return Clinic(fleet, [&](const Node&, uint64_t request) { return If(bad(request)); }).CallsARequest();
  };
  EXPECT_LT(calls("regions.east = { hosts = { gen2 = 3, gen3 = 1 }, rate = 200 }"),
            calls("regions.east = { hosts = { gen2 = 4 }, rate = 200 }") + 0.005);
}

// As with one caller's affinity key, each bad request comes to the same host first.
TEST_P(SickReplica, IsNotWhatOneBadCallerMakesOfItsHost) {
  std::map<uint64_t, bool> bad;
  Clinic clinic(kTenHosts, [&](const Node& host, uint64_t request) {
    return If(bad.try_emplace(request, host.number == 3 && Drawn(0.5, request)).first->second);
  });
  EXPECT_EQ(clinic.most_ejected(), 0);
  EXPECT_EQ(clinic.Spoilt([&](uint64_t request) { return bad[request]; }), 0);
  if (GetParam().first == Symptom::kRejects) {
    EXPECT_EQ(clinic.errors(), clinic.Spoilt());
  }
}

INSTANTIATE_TEST_SUITE_P(, SickReplica,
                         testing::Values(std::pair(Symptom::kFails, wire::FAILURES),
                                         std::pair(Symptom::kRejects, wire::REJECTIONS),
                                         std::pair(Symptom::kEmpty, wire::EMPTY_LISTS)),
                         [](const auto& one) { return wire::RankerFault_Name(one.param.second); });

}  // namespace
}  // namespace tariff::lab
