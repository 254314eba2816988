// A cost that a gateway only guessed is tested by a short call, whichever way the truth lies.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "absl/strings/str_cat.h"
#include "host/scheduler_rig.h"

namespace tariff {
namespace {

enum class Calls { kInterruptible, kWhole, kShared };

class Fears : public SchedulerRig, public testing::WithParamInterface<Calls> {
 protected:
  static constexpr int kLight = 0;
  static constexpr int kHeavy = 1;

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
    runs_.clear();
    on_batch_ = [this](const Batch& batch, BatchResult& result) {
      if (static_cast<ScriptedRanking&>(*batch.ranking).surface == "dear")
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
  static std::function<void(wire::Work&)> Feared(int scorer, float item_us, bool insist = false) {
    return [=](wire::Work& work) {
      wire::Study& study = *work.mutable_study();
      study.set_cost_source(1);
      study.mutable_feared_cost_us()->Resize(2, 0);
      study.set_feared_cost_us(scorer, item_us);
      study.set_insist(insist);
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
  uint64_t AdmitDear(Duration item, bool insist) {
    dear_item_ = item;
    return Admit([&](wire::Work& work) {
      Feared(kLight, static_cast<float>(item.count()), insist)(work);
      work.mutable_request()->set_surface("dear");
    });
  }

  Duration spent_{};
  std::vector<std::pair<Time, Time>> runs_;
  Duration dear_item_{};
};
INSTANTIATE_TEST_SUITE_P(, Fears, testing::Values(Calls::kInterruptible, Calls::kWhole, Calls::kShared));

class KnownBugOfFears : public Fears {};

// The host cannot tell it from an item that is truly so long, which would overspend.
TEST_P(KnownBugOfFears, ASoundCallerInALargeUnitIsRefusedOnASmallAllowance) {
  Begin();
  const std::string depth = Serve(Feared(kLight, 5e5F, true));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(depth, "deep"), "NO_TIME");
}

INSTANTIATE_TEST_SUITE_P(, KnownBugOfFears,
                         testing::Values(Calls::kInterruptible, Calls::kWhole, Calls::kShared));

TEST_P(Fears, ATrueOneOfTheBaselineCostsOneItemAndLeavesThePaceAlone) {
  Begin();
  item_us_["light"] = 10'000;
  for (int request = 0; request < 10; ++request) EXPECT_EQ(Serve(Feared(kLight, 10'000)), "NO_TIME");
  EXPECT_LE(spent_, FromMillis(10 * 11));
  EXPECT_NEAR(scheduler_->pace().Of(kLight), 1, 0.1);
}

TEST_P(Fears, ATrueOneOfADepthCostsOneItemAndIsReported) {
  Begin();
  item_us_["heavy"] = 15'000;
  EXPECT_EQ(Serve(Feared(kHeavy, 15'000)), "base");
  EXPECT_LE(spent_, FromMillis(22));
  EXPECT_NEAR(measured_.item_cost_us(kHeavy), 15'000, 1500);
}

TEST_P(Fears, AFalseOneCostsNoDepthEvenOnANewHost) {
  for (const bool warm : {true, false}) {
    Begin(warm);
    EXPECT_EQ(Serve(Feared(kLight, 50'000)), "deep");
    EXPECT_NEAR(measured_.item_cost_us(kLight), 50, 15);
  }
}

TEST_P(Fears, AnItemThatThereIsNoTimeForRunsOnlyIfItIsInsistedOn) {
  for (const double allowance : {0.3, 0.9}) {
    Begin(true, 1, allowance);
    spent_ = {};
    EXPECT_EQ(Serve(Feared(kLight, 5e5F)), "NO_TIME");
    EXPECT_EQ(spent_, Duration{});
    EXPECT_EQ(Serve(Feared(kHeavy, 5e5F)), "base");
  }
  EXPECT_EQ(Serve(Feared(kLight, 5e5F, true)), "deep");
  EXPECT_EQ(Serve(Feared(kHeavy, 5e5F, true)), "deep");
}

TEST_P(Fears, ACallThatOutlastsItsRequestIsReportedAsFeared) {
  Begin(true, 1, 0.9);
  item_us_["heavy"] = 500'000;
  EXPECT_EQ(Serve(Feared(kHeavy, 5e5F, true)), "base");
  EXPECT_FLOAT_EQ(measured_.item_cost_us(kHeavy), 5e5F);
}

TEST_P(Fears, AnItemThatTestsAUnitKeepsToTheBudgetIfItIsTrulyThatLong) {
  for (const auto& [lanes, allowance] : {std::pair{1, 0.3}, {1, 0.9}, {2, 0.9}, {4, 0.1}, {4, 0.3}}) {
    for (const double busy : {0.2, 1.5}) {
      for (const int item_ms : {20, 60, 150, 600, 2000}) {
        Begin(true, lanes, allowance);
        for (int turn = 0; turn < 4; ++turn) {
          Load(busy * lanes * allowance, FromMillis(1500));
          AdmitDear(FromMillis(item_ms), true);
        }
        Load(busy * lanes * allowance, FromMillis(2500));
        EXPECT_LE(Peak() / (lanes * allowance), 1.05)
            << lanes << " lanes at " << allowance << ", " << busy << " busy, " << item_ms << " ms";
      }
    }
  }
}

TEST_P(Fears, ABusyHostSavesUpToTestALargeUnit) {
  for (const auto& [lanes, allowance, stated_us] :
       {std::tuple{1, 0.3, 1e5F}, {2, 0.9, 1e8F}, {8, 0.3, 1e8F}}) {
    Begin(true, lanes, allowance);
    uint64_t second = 0;
    for (int turn = 0; turn < 2; ++turn) {
      Load(1.2 * lanes * allowance, FromMillis(1500));
      second = Admit(Feared(kLight, stated_us, true));
    }
    RunFor(FromMillis(200));
    EXPECT_THAT(outcomes_[second], testing::AnyOf("base", "deep")) << lanes;
    RunFor(FromMillis(3000));
    EXPECT_GT(scheduler_->lanes().paced(), 0.75 * allowance) << "it saves no longer";
  }
}

TEST_P(Fears, ALargeUnitIsTestedWithinTheBudgetWhereBaselinesTakeMostOfIt) {
  for (const auto& [lanes, allowance] : {std::pair{2, 0.9}, {2, 0.5}, {4, 0.3}}) {
    for (const double of_baselines : {0.1, 0.7, 0.85}) {
      SCOPED_TRACE(testing::Message() << lanes << " lanes at " << allowance << ", " << of_baselines);
      Begin(true, lanes, allowance);
      for (int turn = 0; turn < 4; ++turn) {
        Load(5 * of_baselines * lanes * allowance, FromMillis(1500));
        AdmitDear(FromMillis(5000), true);
      }
      RunFor(FromMillis(6000));
      EXPECT_TRUE(
          std::ranges::any_of(runs_, [](const auto& run) { return run.second - run.first > kWindow; }));
      EXPECT_LE(Peak() / (lanes * allowance), 1.05);
    }
  }
}

TEST_P(Fears, TheFirstStageShowsTheUnitOfTheRestOfTheBaseline) {
  Begin();
  Adopt(R"(scorers.light.item_cost_us = 50
      scorers.heavy.item_cost_us = 500
      depths.base = { stages = [{ light = 100 }, { heavy = 10 }], quality = 1 })");
  const auto stated = [](float light_us, float heavy_us) {
    return [=](wire::Work& work) {
      Feared(kLight, light_us, true)(work);
      Feared(kHeavy, heavy_us, true)(work);
    };
  };
  EXPECT_EQ(Serve(stated(5e4F, 5e5F)), "base") << "in nanoseconds";
  spent_ = {};
  item_us_ = {{"light", 500}, {"heavy", 500'000}};
  EXPECT_EQ(Serve(stated(500, 5e5F)), "NO_TIME") << "as dear as it says";
  EXPECT_LT(spent_, FromMillis(60));
}

// Its gateway takes each for a new caller's first.
TEST_P(Fears, ThatComeTrueAgainAndAgainTakeLittleAndLockNobodyOut) {
  Begin();
  for (int request = 0; request < 200; ++request) {
    AdmitDear(FromMillis(10), false);
    RunFor(FromMillis(50));
  }
  EXPECT_LT(Seconds(spent_), 0.03 * 0.3 * 10);
  EXPECT_EQ(Serve(Feared(kLight, 5e4F, true)), "deep") << "in a large unit";
  const auto in_a_small_unit = [](wire::Work& work) {
    Feared(kLight, 2000)(work);
    work.mutable_study()->mutable_cost_shift()->Resize(2, -7);
  };
  EXPECT_EQ(Serve(in_a_small_unit), "deep");
}

TEST_P(Fears, SourcesThatInsistOnceAndGoTakeFewTurnsAndLeaveOneToASourceThatStays) {
  Begin(true, 1, 0.9);
  const auto after = [](uint64_t requests, float item_us, const char* surface) {
    return [=](wire::Work& work) {
      Feared(kLight, item_us, true)(work);
      work.mutable_study()->set_cost_source((requests << 32) | 1);
      work.mutable_request()->set_surface(surface);
    };
  };
  dear_item_ = FromMillis(150);
  for (int source = 0; source < 100; ++source) Serve(after(3, 15e4F, "dear"));
  EXPECT_LT(Seconds(spent_), 0.07 * 0.9 * 20);
  EXPECT_EQ(Serve(after(10, 15e4F, "sound")), "deep");
}

// A ranker in the host's process reports no count of items.
TEST_P(Fears, ASpellOfShortListsMakesNoCallOfAFullOneFarLongerThanItsForecast) {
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

TEST_P(Fears, AFullListKeepsToTheBudgetOfAHostThatHasSeenOnlyShortOnes) {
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
        const auto estimate = [&](wire::Work& work) {
          for (float& cost : *work.mutable_item_cost_us()) cost *= estimated;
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

// The gateway would take a low report for the caller's unit, and plan a full list at a fraction of its cost.
TEST_P(Fears, AShortListIsNotReportedAsIfItsItemsWereCheap) {
  Begin();
  EndListsAt(10);
  ASSERT_EQ(Serve(Feared(kLight, 0)), "deep");
  const float reported_us = measured_.item_cost_us(kLight);
  EXPECT_TRUE(reported_us == 0 || reported_us > 40) << reported_us;
}

TEST_P(Fears, AShortListStillRefutesAnOverstatement) {
  Begin();
  EndListsAt(10);
  item_us_["light"] = 1;
  call_ = std::min(call_, Duration(100));
  ASSERT_EQ(Serve(Feared(kLight, 0)), "deep");
  EXPECT_GE(measured_.item_cost_us(kLight), 0.9);
  EXPECT_LT(measured_.item_cost_us(kLight), 40) << "so short a call goes only part of the way from 50";
}

TEST_P(Fears, AShortListShowsALargeUnit) {
  Begin();
  EndListsAt(4);
  ASSERT_EQ(Serve(Feared(kLight, 50'000)), "deep");
  EXPECT_NEAR(measured_.item_cost_us(kLight), 50, 15);
}

TEST_P(Fears, AShortListDoesNotDispelATrueOne) {
  Begin();
  EndListsAt(2);
  item_us_["light"] = 400;
  Serve(Feared(kLight, 400));
  const float reported_us = measured_.item_cost_us(kLight);
  EXPECT_TRUE(reported_us == 0 || reported_us > 300) << reported_us;
}

TEST_P(Fears, AScorerThatDropsMostItemsIsNotReportedAsDear) {
  Begin();
  on_batch_ = [](const Batch&, BatchResult& result) { result.returned = (result.scored + 9) / 10; };
  for (const float feared_us : {50'000.F, 0.F}) {
    ASSERT_EQ(Serve(Feared(kLight, feared_us)), "deep");
    EXPECT_LT(measured_.item_cost_us(kLight), 100) << "by the items that came back, it is 500";
    EXPECT_GE(measured_.item_cost_us(kLight), feared_us > 0 ? 35 : 0);
  }
}

TEST_P(Fears, ARequestThatIsToRunAloneSharesNoCall) {
  Begin();
  for (const bool alone : {true, false}) {
    Admit([](wire::Work& work) { work.set_value(0); });
    Admit([](wire::Work& work) { work.set_value(0); });
    Admit([&](wire::Work& work) {
      Feared(kLight, alone ? 50 : 0)(work);
      work.set_value(0);
    });
    Admit([](wire::Work& work) { work.set_value(0); });
    RunFor(FromMillis(1200));
    EXPECT_NEAR(measured_.item_cost_us(kLight), alone || batch_items_ == 0 ? 50 : 0, 10) << alone;
  }
}

}  // namespace
}  // namespace tariff
