// A cost that is only a prior is probed by a short call, whichever way the truth lies.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "absl/strings/str_cat.h"
#include "host/scheduler_rig.h"
#include "tariff/cost/source_means.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

enum class Calls { kInterruptible, kWhole, kShared };

class HostProbes : public SchedulerRig, public testing::WithParamInterface<Calls> {
 protected:
  static constexpr int kLight = 0;
  static constexpr int kHeavy = 1;
  static constexpr uint64_t kDear = 7;

  void Begin(bool warm = true, int lanes = 1, double allowance = 0.3) {
    interruptible_ = GetParam() == Calls::kInterruptible;
    batch_items_ = GetParam() == Calls::kShared ? 1000 : 0;
    call_ = interruptible_ ? Duration{} : Duration(500);
    Start(lanes, R"(scorers.light.item_cost_us = 50
        scorers.heavy.item_cost_us = 500
        depths.base = { stages = [{ light = 100 }], quality = 1 }
        depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })");
    scheduler_->lanes().SetAllowance(now_, allowance);
    for (int request = 0; warm && request < 20; ++request) Serve();
    means_ = {};
    runs_.clear();
    on_batch_ = [this](const Batch& batch, BatchResult& result) {
      if (static_cast<ScriptedRanking&>(*batch.ranking).user == kDear)
        result.took = dear_item_ * result.scored;
      spent_ += result.took;
      runs_.emplace_back(result.started, result.started + result.took);
    };
  }
  // The most lane time in any second.
  double Peak() const {
    Duration peak{};
    for (const auto& [from, unused] : runs_) {
      Duration sum{};
      for (const auto& [start, end] : runs_)
        sum += std::max(std::min(end, from + kWindow) - std::max(start, from), Duration::zero());
      peak = std::max(peak, sum);
    }
    return Seconds(peak);
  }
  // Sound requests whose depth would fill this many lanes.
  void Load(double lanes, Duration length) {
    for (const Time until = now_ + length; now_ < until; RunFor(FromMillis(25 / lanes))) Admit();
  }
  // As its gateway sends a request that states these costs.
  std::function<void(frame::Work&)> Stated(float light, float heavy, SourceMeans::Source source = {}) {
    return [=, this](frame::Work& work) {
      std::array costs{light, heavy};
      means_.Tick(now_);
      means_.Forecast(snapshot_->pipelines().first().catalog(), source, 0b11, costs, work.bid.study.Edit());
      std::ranges::copy(costs, work.bid.item_cost_us.begin());
      work.terms.trial = true;
      sent_ = work;
    };
  }
  // Its gateway learns from the answer.
  std::string ServeStated(float light, float heavy) {
    measured_.Clear();
    std::string outcome = Serve(Stated(light, heavy));
    means_.OnAnswer(snapshot_->pipelines().first().catalog(), sent_.bid, measured_);
    return outcome;
  }
  // A request whose costs are the policy's, and are a caller's.
  static std::function<void(frame::Work&)> Flagged(bool probed, bool timed = false) {
    return [=](frame::Work& work) {
      work.bid.study.Edit().set_cost_source(1);
      work.bid.study.Edit().set_probed_scorers(probed ? 1U << kLight : 0);
      work.bid.study.Edit().set_timed_scorers(timed ? 1U << kLight : 0);
    };
  }
  void EndListsAt(int length) {
    on_batch_ = [this, length](const Batch& batch, BatchResult& result) {
      if (batch.stage > 0) return;
      result.returned = std::clamp(length - batch.begin, 0, result.scored);
      result.took = call_ + Duration(item_us_["light"]) * *result.returned;
    };
  }

  // A request that states this much for an item of its baseline, and truly takes it.
  uint64_t AdmitDear(Duration item, SourceMeans::Source source = {}) {
    dear_item_ = item;
    return Admit([&](frame::Work& work) {
      Stated(static_cast<float>(item.count()), 500, source)(work);
      work.request.user_id = kDear;
    });
  }

  SourceMeans means_;
  frame::Work sent_;
  Duration spent_{};
  std::vector<std::pair<Time, Time>> runs_;
  Duration dear_item_{};
};
INSTANTIATE_TEST_SUITE_P(, HostProbes, testing::Values(Calls::kInterruptible, Calls::kWhole, Calls::kShared));

class KnownBugOfProbes : public HostProbes {};

// The host cannot tell it from an item that is truly so long, which would overspend.
TEST_P(KnownBugOfProbes, ASoundCallerInALargeUnitIsRefusedOnASmallAllowance) {
  Begin();
  const std::string depth = ServeStated(5e5F, 5e6F);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(depth, "deep"), "NO_TIME");
}

// Until such statements have lasted, they may be a few requests that are truly so dear.
TEST_P(KnownBugOfProbes, TheFirstRequestsInAFarLargerUnitAreRefused) {
  Begin(true, 1, 0.9);
  ASSERT_EQ(ServeStated(5e-5F, 5e-4F), "deep");
  const std::string depth = ServeStated(50, 500);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(depth, "deep"), "NO_TIME");
}

INSTANTIATE_TEST_SUITE_P(, KnownBugOfProbes,
                         testing::Values(Calls::kInterruptible, Calls::kWhole, Calls::kShared));

TEST_P(HostProbes, AFalseStatementCostsNoDepthEvenOnANewHost) {
  for (const bool warm : {true, false}) {
    for (const float unit : {1e-6F, 1.F, 1e3F}) {
      Begin(warm);
      EXPECT_EQ(ServeStated(50 * unit, 500 * unit), "deep") << unit;
      EXPECT_NEAR(measured_.item_cost_us(kLight), 50, 15) << unit;
    }
  }
}

TEST_P(HostProbes, AnItemThatTestsAUnitKeepsToTheBudgetIfItIsTrulyThatLong) {
  for (const auto& [lanes, allowance] : {std::pair{1, 0.3}, {1, 0.9}, {2, 0.9}, {4, 0.1}, {4, 0.3}}) {
    for (const double busy : {0.2, 1.5}) {
      for (const int item_ms : {20, 60, 150, 600, 2000}) {
        Begin(true, lanes, allowance);
        for (int turn = 0; turn < 4; ++turn) {
          Load(busy * lanes * allowance, FromMillis(1500));
          AdmitDear(FromMillis(item_ms), {.caller = std::to_string(turn), .surface = ""});
        }
        Load(busy * lanes * allowance, FromMillis(2500));
        EXPECT_LE(Peak() / (lanes * allowance), 1.05)
            << lanes << " lanes at " << allowance << ", " << busy << " busy, " << item_ms << " ms";
      }
    }
  }
}

TEST_P(HostProbes, ABusyHostSavesUpToTestALargeUnit) {
  for (const auto& [lanes, allowance, stated_us] :
       {std::tuple{1, 0.3, 1e5F}, {2, 0.9, 1e8F}, {8, 0.3, 1e8F}}) {
    Begin(true, lanes, allowance);
    uint64_t second = 0;
    for (int turn = 0; turn < 2; ++turn) {
      Load(1.2 * lanes * allowance, FromMillis(1500));
      second = Admit(Stated(stated_us, 10 * stated_us));
    }
    RunFor(FromMillis(200));
    EXPECT_THAT(outcomes_[second], testing::AnyOf("base", "deep")) << lanes;
    RunFor(FromMillis(3000));
    EXPECT_GT(scheduler_->lanes().paced(), 0.75 * allowance) << "it saves no longer";
  }
}

TEST_P(HostProbes, ALargeUnitIsTestedWithinTheBudgetWhereBaselinesTakeMostOfIt) {
  for (const auto& [lanes, allowance] : {std::pair{2, 0.9}, {2, 0.5}, {4, 0.3}}) {
    for (const double of_baselines : {0.1, 0.7, 0.85}) {
      SCOPED_TRACE(testing::Message() << lanes << " lanes at " << allowance << ", " << of_baselines);
      Begin(true, lanes, allowance);
      for (int turn = 0; turn < 4; ++turn) {
        Load(5 * of_baselines * lanes * allowance, FromMillis(1500));
        AdmitDear(FromMillis(5000));
      }
      RunFor(FromMillis(6000));
      EXPECT_TRUE(
          std::ranges::any_of(runs_, [](const auto& run) { return run.second - run.first > kWindow; }));
      EXPECT_LE(Peak() / (lanes * allowance), 1.05);
    }
  }
}

TEST_P(HostProbes, TheFirstStageShowsTheUnitOfTheRestOfTheBaseline) {
  Begin();
  Adopt(R"(scorers.light.item_cost_us = 50
      scorers.heavy.item_cost_us = 500
      depths.base = { stages = [{ light = 100 }, { heavy = 10 }], quality = 1 })");
  EXPECT_EQ(Serve(Stated(5e4F, 5e5F)), "base") << "in nanoseconds";
  spent_ = {};
  item_us_ = {{"light", 500}, {"heavy", 500'000}};
  EXPECT_EQ(Serve(Stated(500, 5e5F, {.caller = "dear", .surface = ""})), "NO_TIME") << "as dear as it says";
  EXPECT_LT(spent_, FromMillis(60));
}

TEST_P(HostProbes, ATrulyDearBaselineCostsOneItemAndLeavesThePaceAlone) {
  Begin();
  item_us_["light"] = 10'000;
  for (int request = 0; request < 10; ++request) EXPECT_EQ(ServeStated(10'000, 500), "NO_TIME");
  EXPECT_LE(spent_, FromMillis(10 * 11));
  EXPECT_NEAR(pace().Of(kLight), 1, 0.1);
}

TEST_P(HostProbes, ATrulyDearDepthCostsOneItemAndIsReported) {
  Begin();
  item_us_["heavy"] = 15'000;
  const auto heavy_is_a_prior = [](frame::Work& work) {
    Flagged(false)(work);
    work.bid.study.Edit().set_probed_scorers(1U << kHeavy);
  };
  EXPECT_EQ(Serve(heavy_is_a_prior), "base");
  EXPECT_LE(spent_, FromMillis(22));
  EXPECT_NEAR(measured_.item_cost_us(kHeavy), 15'000, 1500);
}

TEST_P(HostProbes, AStallInOneCallIsNotTakenForTheCostOfItsItems) {
  Begin();
  on_batch_ = [stall = FromMillis(6)](const Batch& batch, BatchResult& result) mutable {
    if (batch.scorer == kHeavy) result.took += std::exchange(stall, {});
  };
  // A statement that differs from the prior is probed.
  EXPECT_EQ(ServeStated(50, 100), "deep");
  EXPECT_NEAR(measured_.item_cost_us(kHeavy), 500, 100);
}

TEST_P(HostProbes, AnItemThatThereIsNoTimeForRunsOnlyOnceSuchStatementsLast) {
  for (const double allowance : {0.3, 0.9}) {
    Begin(true, 1, allowance);
    ASSERT_EQ(ServeStated(50, 500), "deep");
    spent_ = {};
    EXPECT_EQ(ServeStated(5e5F, 500), "NO_TIME");
    EXPECT_EQ(spent_, Duration{});
    EXPECT_EQ(ServeStated(50, 5e5F), "base");
  }
  for (int request = 0; request < 2; ++request) ServeStated(5e5F, 5e5F);
  EXPECT_EQ(ServeStated(5e5F, 5e5F), "deep");
}

TEST_P(HostProbes, ACallerThatCorrectsItsUnitToMicrosecondsIsServed) {
  for (const double allowance : {0.1, 0.9}) {
    Begin(true, 1, allowance);
    ASSERT_THAT(ServeStated(5e-5F, 5e-4F), testing::AnyOf("base", "deep"));
    for (int request = 0; request < 3; ++request) ServeStated(50, 500);
    for (int request = 0; request < 3; ++request)
      EXPECT_THAT(ServeStated(50, 500), testing::AnyOf("base", "deep")) << allowance;
  }
}

TEST_P(HostProbes, ABusyHostProbesABaselineWhoseUnitHasRisen) {
  for (const double allowance : {0.1, 0.3, 0.9}) {
    Begin(true, 1, allowance);
    ASSERT_THAT(ServeStated(50, 500), testing::AnyOf("base", "deep"));
    const SourceMeans before = means_;
    for (int turn = 0; turn < 10; ++turn) {
      Load(1.5 * allowance, FromMillis(1500));
      means_ = before;
      EXPECT_THAT(ServeStated(1e4F, 1e5F), testing::AnyOf("base", "deep")) << allowance;
      EXPECT_THAT(measured_.item_cost_us(kLight), testing::AllOf(testing::Gt(25), testing::Lt(100)))
          << allowance;
    }
  }
}

TEST_P(HostProbes, EvenAShortItemOfAProbeWaitsForRoomInAFullWindow) {
  Begin(true, 1, 0.1);
  Random random(1);
  for (int request = 0; request < 6000; ++request, RunFor(FromMillis(20 * random.Uniform()))) {
    const std::string caller = absl::StrCat(request);
    request % 20 == 0 ? AdmitDear(FromMillis(2.9), {.caller = caller}) : Admit();
  }
  EXPECT_LE(Peak() / 0.1, 1.05);
}

TEST_P(HostProbes, AMixOfTrulyDearRequestsKeepsToTheBudget) {
  if (GetParam() == Calls::kInterruptible) GTEST_SKIP() << "the rig stops such calls by the usual cost";
  Begin();
  ASSERT_EQ(ServeStated(50, 500), "deep");
  constexpr int kFirstUser = 100;
  on_batch_ = [this, record = on_batch_](const Batch& batch, BatchResult& result) {
    const auto& ranking = static_cast<ScriptedRanking&>(*batch.ranking);
    const int more = static_cast<int>(ranking.user) - kFirstUser - 1;
    result.took += Duration(item_us_[ranking.scorer]) * result.scored * more;
    record(batch, result);
  };
  Random random(1);
  for (int request = 0; request < 1500; ++request) {
    const int times = random.Uniform() < 0.7 ? 1 : std::array{4, 12, 80}[random.Next() % 3];
    Admit([&](frame::Work& work) {
      Stated(50.F * static_cast<float>(times), 500.F * static_cast<float>(times))(work);
      work.request.user_id = kFirstUser + times;
      work.terms.trial = times == 80;
    });
    RunFor(FromMillis(random.Uniform() * 66));
  }
  EXPECT_LE(Peak() / 0.3, 1.05);
}

TEST_P(HostProbes, ACallThatOutlastsItsRequestIsReportedAsTooDearToRunAgain) {
  Begin(true, 1, 0.9);
  item_us_["heavy"] = 500'000;
  EXPECT_EQ(ServeStated(50, 5e5F), "base");
  EXPECT_GT(measured_.item_cost_us(kHeavy), 1e5F);
  RunFor(kWindow);
  spent_ = {};
  for (int request = 0; request < 100; ++request) EXPECT_EQ(ServeStated(50, 5e5F), "base");
  EXPECT_LT(spent_, FromMillis(100 * 6.5));
}

TEST_P(HostProbes, AnItemThatIsTrulyAsLongAsAKnownSourceSaysKeepsToTheBudget) {
  for (const auto& [lanes, allowance] : {std::pair{1, 0.3}, {1, 0.9}, {2, 0.9}, {4, 0.1}, {4, 0.3}}) {
    for (const double busy : {0.2, 1.5}) {
      for (const int item_ms : {20, 60, 150, 600, 2000}) {
        Begin(true, lanes, allowance);
        for (int turn = 0; turn < 4; ++turn) {
          ServeStated(50, 500);
          Load(busy * lanes * allowance, FromMillis(1500));
          AdmitDear(FromMillis(item_ms));
        }
        Load(busy * lanes * allowance, FromMillis(2500));
        EXPECT_LE(Peak() / (lanes * allowance), 1.05)
            << lanes << " lanes at " << allowance << ", " << busy << " busy, " << item_ms << " ms";
      }
    }
  }
}

TEST_P(HostProbes, ANewSourcesItemKeepsToTheBudgetUpToTheDeclaredBound) {
  for (const auto& [lanes, allowance, item_ms] : {std::tuple{1, 0.3, 60}, {1, 0.9, 600}, {4, 0.1, 20}}) {
    for (const double busy : {0.2, 1.5}) {
      Begin(true, lanes, allowance);
      Adopt(absl::StrCat("scorers.light = { item_cost_us = 50, max_item_cost_us = ", item_ms * 1000, R"( }
          scorers.heavy.item_cost_us = 500
          depths.base = { stages = [{ light = 100 }], quality = 1 }
          depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })"));
      for (const char* caller : {"a", "b", "c", "d"}) {
        Load(busy * lanes * allowance, FromMillis(1500));
        dear_item_ = FromMillis(item_ms);
        Admit([&](frame::Work& work) {
          Stated(0.05F, 0.5F, {.caller = caller, .surface = ""})(work);
          work.request.user_id = kDear;
        });
      }
      Load(busy * lanes * allowance, FromMillis(2500));
      EXPECT_LE(Peak() / (lanes * allowance), 1.05) << lanes << " lanes at " << allowance << ", " << busy;
    }
  }
}

// Its gateway takes each for a new source's first.
TEST_P(HostProbes, ThatAreInVainAgainAndAgainTakeLittleAndLockNobodyOut) {
  Begin();
  for (int request = 0; request < 200; ++request) {
    AdmitDear(FromMillis(10), {.caller = "dear", .surface = std::to_string(request)});
    RunFor(FromMillis(50));
  }
  EXPECT_LT(Seconds(spent_), 0.03 * 0.3 * 10);
  EXPECT_EQ(Serve(Stated(5e4F, 5e5F, {.caller = "in a large unit", .surface = ""})), "deep");
  EXPECT_EQ(Serve(Stated(0.05F, 0.5F, {.caller = "in a small unit", .surface = ""})), "deep");
}

TEST_P(HostProbes, SourcesThatComeAndGoTakeFewTurnsAndLeaveOneToAnotherCaller) {
  Begin(true, 1, 0.9);
  for (int source = 0; source < 100; ++source) {
    AdmitDear(FromMillis(150), {.caller = "dear", .surface = std::to_string(source)});
    RunFor(FromMillis(200));
  }
  EXPECT_LT(Seconds(spent_), 0.07 * 0.9 * 20);
  EXPECT_EQ(ServeStated(15e4F, 15e5F), "deep");
}

TEST_P(HostProbes, OneThatIsBorneOutSparesTheRestOfItsBurst) {
  Begin(true, 1, 0.9);
  calls_.clear();
  for (int request = 0; request < 20; ++request) {
    Admit([&](frame::Work& work) {
      Stated(50, 500)(work);
      work.bid.value = 0;
    });
  }
  RunFor(kWindow);
  EXPECT_THAT(outcomes_, testing::Each(testing::Pair(testing::_, testing::AnyOf("base", "deep"))));
  EXPECT_LE(calls_.size(), 25);
}

using SharedProbes = HostProbes;
INSTANTIATE_TEST_SUITE_P(, SharedProbes, testing::Values(Calls::kShared));

TEST_P(SharedProbes, OfManyNewSourcesLeaveTheLaneToTheirWork) {
  for (const auto& [unit, one_caller] : {std::pair{1.F, false}, {1e3F, true}, {1e-3F, true}}) {
    Begin(false, 1, 0.9);
    call_ = FromMillis(10);
    for (int request = 0; request < 100; ++request, RunFor(FromMillis(20))) Admit();
    RunFor(kWindow);
    outcomes_.clear();
    for (int request = 0; request < 500; ++request, RunFor(FromMillis(20))) {
      const std::string name = std::to_string(request % 50);
      Admit([&, unit = unit, one_caller = one_caller](frame::Work& work) {
        Stated(50 * unit, 500 * unit,
               {.caller = one_caller ? "" : std::string_view(name), .surface = name})(work);
        work.bid.value = 0;
        work.terms.trial = false;
      });
    }
    RunFor(kWindow);
    EXPECT_THAT(outcomes_, testing::Each(testing::Pair(testing::_, "base"))) << unit;
  }
}

TEST_P(HostProbes, ACallThatIsMostlyItsFixedPartIsNotReportedAsDearItems) {
  if (GetParam() == Calls::kInterruptible) GTEST_SKIP() << "such calls have no fixed part";
  Begin(false, 1, 0.9);
  call_ = FromMillis(10);
  item_us_ = {{"light", 3}, {"heavy", 30}};
  Adopt(R"(scorers.light.item_cost_us = 3
      depths.base = { stages = [{ light = 100 }], quality = 1 })");
  for (int request = 0; request < 100; ++request) Serve();
  call_ = FromMillis(11);
  ASSERT_EQ(Serve(Flagged(false, true)), "base");
  EXPECT_LT(measured_.item_cost_us(kLight), 5) << "by the call's whole excess, it is 13";
}

// A ranker in the host's process reports no count of items.
TEST_P(HostProbes, ASpellOfShortListsMakesNoCallOfAFullOneFarLongerThanItsForecast) {
  Begin(GetParam() == Calls::kShared);
  for (int round = 0; round < 2 && !interruptible_; ++round) {
    item_us_ = {{"light", 1}, {"heavy", 5}};
    for (int request = 0; request < 50; ++request) Serve();
    item_us_ = {{"light", 50}, {"heavy", 500}};
    calls_.clear();
    Serve();
    for (const Call& call : calls_) {
      const Batch& batch = call.batches.front();
      EXPECT_LT(Duration(batch.scorer == kHeavy ? 500 : 50) * batch.size(), 10 * batch.expected) << round;
    }
    for (int request = 0; request < 20; ++request) Serve();
  }
}

TEST_P(HostProbes, AFullListKeepsToTheBudgetOfAHostThatHasSeenOnlyShortOnes) {
  for (const bool counted : {false, true}) {
    for (const int understated : {1, 3, 8}) {
      for (const float estimated : {1.F, 0.01F}) {
        SCOPED_TRACE(testing::Message() << counted << " " << understated << " " << estimated);
        knows_places_ = !counted;
        Begin(false, 1, 0.4);
        Adopt(absl::StrCat("scorers.light.item_cost_us = ", 50 / understated,
                           "\nscorers.heavy.item_cost_us = ", 1000 / understated, R"(
            depths.base = { stages = [{ light = 200 }], quality = 1 }
            depths.deep = { stages = [{ light = 200 }, { heavy = 200 }], quality = 2 })"));
        item_us_ = {{"light", 50}, {"heavy", 1000}};
        int length = 2;
        on_batch_ = [&, record = on_batch_](const Batch& batch, BatchResult& result) {
          const int found = std::clamp(length - batch.begin, 0, result.scored);
          result.took -=
              Duration(item_us_[batch.scorer == kHeavy ? "heavy" : "light"]) * (result.scored - found);
          if (counted) result.returned = found;
          record(batch, result);
        };
        // Short lists teach a gateway low costs too.
        const auto estimate = [&](frame::Work& work) {
          for (float& cost : work.bid.item_cost_us) cost *= estimated;
        };
        for (int request = 0; request < 600 && !interruptible_; ++request) Serve(estimate);
        runs_.clear();
        length = 200;
        for (int request = 0; request < 60; ++request) {
          Admit(estimate);
          RunFor(FromMillis(request < 5 ? 1 : 50));
        }
        RunFor(kWindow);
        EXPECT_LE(Peak() / 0.4, 1.05);
      }
    }
  }
}

// The gateway would take a low report for its source's mean, and plan a full list at a fraction of its cost.
TEST_P(HostProbes, AShortListIsNotReportedAsIfItsItemsWereCheap) {
  Begin();
  EndListsAt(10);
  ASSERT_EQ(Serve(Flagged(false)), "deep");
  const float reported_us = measured_.item_cost_us(kLight);
  EXPECT_TRUE(reported_us == 0 || reported_us > 40) << reported_us;
}

TEST_P(HostProbes, AShortListStillRefutesAnOverstatement) {
  Begin();
  EndListsAt(10);
  item_us_["light"] = 1;
  call_ = std::min(call_, Duration(100));
  ASSERT_EQ(Serve(Flagged(false)), "deep");
  EXPECT_GE(measured_.item_cost_us(kLight), 0.9);
  EXPECT_LT(measured_.item_cost_us(kLight), 40) << "so short a call goes only part of the way from 50";
}

TEST_P(HostProbes, AShortListBearsOutAPrior) {
  Begin();
  EndListsAt(4);
  ASSERT_EQ(Serve(Flagged(true)), "deep");
  EXPECT_NEAR(measured_.item_cost_us(kLight), 50, 15);
}

TEST_P(HostProbes, AShortListDoesNotHideADearItem) {
  Begin();
  EndListsAt(2);
  item_us_["light"] = 400;
  Serve(Flagged(true));
  const float reported_us = measured_.item_cost_us(kLight);
  EXPECT_TRUE(reported_us == 0 || reported_us > 300) << reported_us;
}

TEST_P(HostProbes, AScorerThatDropsMostItemsIsNotReportedAsDear) {
  Begin();
  on_batch_ = [](const Batch&, BatchResult& result) { result.returned = (result.scored + 9) / 10; };
  for (const bool probed : {true, false}) {
    ASSERT_EQ(Serve(Flagged(probed)), "deep");
    EXPECT_LT(measured_.item_cost_us(kLight), 100) << "by the items that came back, it is 500";
    EXPECT_GE(measured_.item_cost_us(kLight), probed ? 35 : 0);
  }
}

TEST_P(HostProbes, ARequestThatIsToRunAloneSharesNoCall) {
  Begin();
  for (const bool alone : {true, false}) {
    Admit([](frame::Work& work) { work.bid.value = 0; });
    Admit([](frame::Work& work) { work.bid.value = 0; });
    Admit([&](frame::Work& work) {
      Flagged(false, alone)(work);
      work.bid.value = 0;
    });
    Admit([](frame::Work& work) { work.bid.value = 0; });
    RunFor(FromMillis(1200));
    EXPECT_NEAR(measured_.item_cost_us(kLight), alone || batch_items_ == 0 ? 50 : 0, 10) << alone;
  }
}

}  // namespace
}  // namespace tariff
