// What a host makes of calls that do not take what the policy says.
#include <cmath>
#include <ranges>

#include "absl/strings/str_cat.h"
#include "host/scheduler_rig.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

class OwnCosts : public SchedulerRig {
 protected:
  void Begin(double allowance, int heavy_us) {
    interruptible_ = knows_places_ = false;
    Start(1, absl::StrCat("scorers.heavy.item_cost_us = ", heavy_us, R"(
        scorers.light.item_cost_us = 2
        depths.quick = { stages = [{ light = 50 }], quality = 1 }
        depths.deep = { stages = [{ light = 50 }, { heavy = 20 }], quality = 2 })"));
    scheduler_->lanes().SetAllowance(now_, allowance);
  }
  // Requests come at random, each of a new user and a value of its own.
  void Load(double rate, Duration length) {
    outcomes_.clear();
    for (const Time until = now_ + length; now_ < until;) {
      Admit([&](frame::Work& work) {
        work.request.user_id = random_.Next();
        work.bid.value = static_cast<float>(std::exp(3 * random_.Uniform()));
      });
      RunFor(FromSeconds(-std::log1p(-random_.Uniform()) / rate));
    }
  }
  double Share(const std::string& outcome) const {
    return static_cast<double>(std::ranges::count(outcomes_ | std::views::values, outcome)) /
           static_cast<double>(outcomes_.size());
  }

  Random random_{1};
};

TEST_F(OwnCosts, RequestsThatAreTwentyTimesDearerUnstatedGetNoBaselineRefused) {
  deadline_ms_ = 200;
  item_us_ = {{"light", 2}, {"heavy", 100}};
  transit_ = 500us;
  on_batch_ = [](const Batch& batch, BatchResult& result) {
    if (batch.stage > 0 && static_cast<ScriptedRanking&>(*batch.ranking).user % 5 == 0) result.took *= 20;
    result.returned = result.scored;
  };
  for (const double allowance : {0.9, 0.6, 0.3}) {
    Begin(allowance, 480);
    Load(200, 5s);
    Load(200, 30s);
    EXPECT_DOUBLE_EQ(Share("deep") + Share("quick"), 1) << allowance;
  }
}

TEST_F(OwnCosts, ARankerThatReturnsOnlyItsBestHasItsFixedPartToldFromItsItems) {
  interruptible_ = knows_places_ = false;
  listwise_ = "light";
  call_ = 3ms;
  item_us_["light"] = 20;
  Start(1, R"(scorers.light.item_cost_us = 30
      depths.quick = { stages = [{ light = 100 }], quality = 1 }
      depths.deep = { stages = [{ light = 1600 }], quality = 2 })");
  on_batch_ = [&](const Batch& /*batch*/, BatchResult& result) {
    result.returned = 10;
    result.took += FromMillis(random_.Uniform() < 0.05 ? 4 * random_.Uniform() : 0);
  };
  // It begins by a wrong line through the baselines' calls.
  for (int call = 0; call < 50; ++call) pace().Observe(now_, 0, {{3}, {0.3F}, 3ms});
  Load(30, 30s);
  EXPECT_NEAR(pace().PlannedCallOf(0, 100).amount, 5, 0.5);
  EXPECT_NEAR(pace().PlannedCallOf(0, 1600).amount, 35, 3.5);
}

TEST_F(OwnCosts, ACallThatHangsIsStillFoundAfterOneThatRanOver) {
  item_us_ = {{"light", 2}, {"heavy", 500}};
  Begin(0.9, 500);
  Load(20, 2s);
  for (const Duration overrun : {60ms, 5000ms}) {
    on_batch_ = [by = overrun](const Batch&, BatchResult& result) mutable {
      result.took += std::exchange(by, {});
    };
    Admit();
    RunFor(pipeline().deadline() * 2 / 3);
  }
  EXPECT_TRUE(scheduler_->hung());
}

}  // namespace
}  // namespace tariff
