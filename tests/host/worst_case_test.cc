// A call that cannot be stopped leaves room for its worst case, as far as baselines can afford that.
#include <cmath>

#include "host/scheduler_rig.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

class WorstCases : public SchedulerRig {
 protected:
  void Begin(double allowance, const std::string& catalog) {
    interruptible_ = false;
    Start(1, catalog);
    scheduler_->lanes().SetAllowance(now_, allowance);
    allowance_ = allowance;
    spent_ = WindowMeter();
    peak_ = 0;
    outcomes_.clear();
    on_batch_ = [this](const Batch& /*batch*/, BatchResult& result) { Spend(result.started, result.took); };
  }
  void Spend(Time start, Duration took) {
    spent_.Record(start, took);
    peak_ = std::max(peak_, Seconds(spent_.Spent(start + took)) / allowance_);
  }
  void OverrunOnce(Duration by) {
    on_batch_ = [this, by](const Batch& /*batch*/, BatchResult& result) mutable {
      result.took += std::exchange(by, {});
      Spend(result.started, result.took);
    };
  }
  int64_t Refused() const {
    return std::ranges::count_if(
        outcomes_, [this](const auto& outcome) { return !pipeline().catalog().FindDepth(outcome.second); });
  }

  // Shared baselines come `gap` apart, and are nearly free until they cost `times` the policy's 30 ms.
  double PeakAfterShortLists(double allowance, Duration gap, int times) {
    batch_items_ = 8192;
    call_ = 1ms;
    double peak = 0;
    for (Duration spell = 4s; spell < 5s; spell += 130ms) {
      Begin(allowance, R"(scorers.light.item_cost_us = 300
          depths.base = { stages = [{ light = 100 }], quality = 1 })");
      item_us_["light"] = 1;
      for (const Time until = now_ + 2s; now_ < until; RunFor(gap)) Admit();
      outcomes_.clear();
      for (const Time until = now_ + spell; now_ < until; RunFor(gap)) Admit();
      EXPECT_EQ(Refused(), 0);
      item_us_["light"] = 300 * times;
      for (const Time until = now_ + 2s; now_ < until; RunFor(gap)) Admit();
      peak = std::max(peak, peak_);
    }
    return peak;
  }

  // One request in 150 takes 110 times as long as the rest, and does not say so.
  void BeginWithDearRequests() {
    call_ = 500us;
    item_us_ = {{"light", 10}, {"heavy", 100}};
    Begin(0.3, kCheapBaseline);
    on_batch_ = [this](const Batch& batch, BatchResult& result) {
      const auto& ranking = static_cast<ScriptedRanking&>(*batch.ranking);
      if (ranking.user == kDear) result.took += Duration(item_us_[ranking.scorer]) * 109 * result.scored;
      Spend(result.started, result.took);
    };
  }
  // Returns the share that got depth.
  double Load(Duration length, bool with_dear) {
    outcomes_.clear();
    int sent = 0;
    for (const Time until = now_ + length; now_ < until; RunFor(25ms)) {
      const bool dear = ++sent % 150 == 0 && with_dear;
      Admit([&](frame::Work& work) { work.request.user_id = dear ? kDear : 0; });
    }
    const auto deep = [](const auto& outcome) { return outcome.second == "deep"; };
    return static_cast<double>(std::ranges::count_if(outcomes_, deep)) / sent;
  }

  static constexpr uint64_t kDear = 7;
  static constexpr const char* kCheapBaseline = R"(scorers.light.item_cost_us = 10
      scorers.heavy.item_cost_us = 100
      depths.base = { stages = [{ light = 200 }], quality = 1 }
      depths.deep = { stages = [{ light = 200 }, { heavy = 100 }], quality = 3 })";

  double allowance_ = 1;
  WindowMeter spent_;
  double peak_ = 0;
};

TEST_F(WorstCases, SharedBaselinesMayTurnTenTimesDearerThanThePolicySaysAfterShortLists) {
  for (const int times : {2, 3, 10}) {
    EXPECT_LE(PeakAfterShortLists(0.3, 10ms, times), 1.05) << times;
    EXPECT_LE(PeakAfterShortLists(0.5, 5ms, times), 1.05) << times;
  }
}

TEST_F(WorstCases, AKindOfRequestThatIsFarDearerThanItSaysOverspendsOnlyOnce) {
  for (const int batch_items : {0, 8192}) {
    SCOPED_TRACE(batch_items);
    batch_items_ = batch_items;
    BeginWithDearRequests();
    const double calm = Load(5s, false);
    Load(5s, true);
    EXPECT_GT(std::exchange(peak_, 0), 1.3);
    EXPECT_GT(Load(40s, true), calm / 5);
    EXPECT_LE(peak_, 1.05);
  }
}

TEST_F(WorstCases, DepthReturnsAfterASingleOverspend) {
  BeginWithDearRequests();
  Load(20s, false);
  const double calm = Load(20s, false);
  Load(5s, true);
  EXPECT_LT(Load(10s, false), 0.75 * calm);
  Load(10s, false);
  EXPECT_GT(Load(20s, false), 0.75 * calm);
}

// The limit that journal/overruns.md proves: no design can know of a slowdown before a call has shown it, or
// run less than one item.
TEST_F(WorstCases, OnlyTheFirstCallOfASlowSpellOrASingleItemCanOverspend) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    batch_items_ = seed % 2 == 0 ? 0 : 8192;
    call_ = FromMillis(2 * random.Uniform());
    item_us_ = {{"light", 10}, {"heavy", 100}};
    Begin(0.1 + 0.8 * random.Uniform(), kCheapBaseline);
    const Duration gap = FromMillis(std::pow(30, random.Uniform()));
    for (const Time until = now_ + 2s; now_ < until; RunFor(gap)) Admit();

    const auto times = static_cast<int>(std::pow(300, random.Uniform()));
    for (auto& [scorer, item_us] : item_us_) item_us *= times;
    const size_t first = calls_.size();
    on_batch_ = [&](const Batch& batch, BatchResult& result) {
      peak_ = 0;
      Spend(result.started, result.took);
      EXPECT_TRUE(peak_ <= 1.05 || calls_.size() == first || batch.size() == 1)
          << peak_ << " by call " << calls_.size() - first << " at " << times << " times";
    };
    for (const Time until = now_ + 4s; now_ < until; RunFor(gap)) Admit();
  }
}

TEST_F(WorstCases, ASlowSpellBoundsTheItemsOfASharedCallWhateverTheirForecasts) {
  batch_items_ = 8192;
  call_ = 200us;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Random random(seed);
    item_us_["light"] = 10;
    Begin(0.3, "scorers.light.item_cost_us = 10\ndepths.base.stages = [{ light = 200 }]");
    for (int request = 0; request < 5; ++request) Serve();
    item_us_["light"] = static_cast<int>(400 + 800 * random.Uniform());
    Serve();
    for (const Time until = now_ + 3s; now_ < until; RunFor(15ms))
      Admit([&](frame::Work& work) {
        work.bid.item_cost_us[0] = static_cast<float>(10 + 10 * random.Uniform());
      });
    EXPECT_LE(peak_, 1.05) << "seed " << seed;
  }
}

TEST_F(WorstCases, OlderSpendLeavesDuringAnOverrunWhileBaselinesKeepToThePace) {
  for (uint64_t seed = 1; seed <= 120; ++seed) {
    Random random(seed);
    batch_items_ = seed % 2 == 0 ? 0 : 8192;
    call_ = FromMillis(random.Uniform());
    item_us_ = {{"light", 10}, {"heavy", 100}};
    Begin(0.1 + 0.8 * random.Uniform(), kCheapBaseline);
    const Duration gap = FromMillis((4 + 8 * random.Uniform()) / allowance_);
    // Some have only just begun to work.
    for (const Time until = now_ + FromSeconds(3 * random.Uniform()); now_ < until; RunFor(gap)) Admit();
    const double overrun = random.Uniform();
    OverrunOnce(FromSeconds(overrun));
    for (const Time until = now_ + 3s; now_ < until; RunFor(gap)) Admit();
    // Depth may run a tenth of a second ahead of the pace.
    EXPECT_LE(peak_, 1.1 + overrun * (1 - allowance_) / allowance_)
        << "seed " << seed << " at " << allowance_;
  }
}

// The counterexample of journal/overruns.md: these baselines may not be refused, and no older spend can
// leave.
TEST_F(WorstCases, AnOverrunAfterABurstOfBaselinesAddsAllOfItsTimeAndNoMore) {
  item_us_["light"] = 10;
  Begin(0.3, kCheapBaseline);
  RunFor(kWindow);
  for (int request = 0; request < 60; ++request) Admit([](frame::Work& work) { work.bid.value = 0; });
  RunFor(150ms);
  ASSERT_EQ(Refused(), 0);
  OverrunOnce(800ms);
  Admit();
  RunFor(2s);
  EXPECT_NEAR(peak_, (61 * 0.002 + 0.8) / 0.3, 0.01);
}

TEST_F(WorstCases, CallsThatCostLittleByThemselvesMayTurnTwentyTimesSlower) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    Random random(seed);
    batch_items_ = seed % 2 == 0 ? 0 : 8192;
    call_ = FromMillis(0.1 * random.Uniform());
    item_us_ = {{"light", 10}, {"heavy", 100}};
    Begin(0.3 + 0.6 * random.Uniform(), kCheapBaseline);
    for (const Time until = now_ + 3s; now_ < until; RunFor(FromMillis(50 * random.Uniform()))) Admit();
    for (auto& [scorer, item_us] : item_us_) item_us *= 20;
    for (const Time until = now_ + 1s; now_ < until; RunFor(25ms)) Admit();
    EXPECT_LE(peak_, 1.05) << "seed " << seed << " at " << allowance_;
  }
}

TEST_F(WorstCases, WorkThatReachesItsRankerLateStillKeepsToTheBudgetThere) {
  item_us_["light"] = 80;
  Begin(0.3, R"(scorers.light.item_cost_us = 80
      depths.base = { stages = [{ light = 200 }], quality = 1 })");
  Random random(1);
  on_batch_ = [&](const Batch& /*batch*/, BatchResult& result) {
    transit_ = random.Uniform() < 0.1 ? 8ms : 500us;
    Spend(result.started + transit_, result.took);
  };
  for (const Time until = now_ + 20s; now_ < until; RunFor(30ms)) Admit();
  EXPECT_LE(peak_, 1.05);
  EXPECT_GT(peak_, 1.03);
}

}  // namespace
}  // namespace tariff
