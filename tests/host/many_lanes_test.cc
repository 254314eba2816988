// A call that fits a host's allowance runs, however many lanes that is divided among.
#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "host/scheduler_rig.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

class ManyLanes : public SchedulerRig {
 protected:
  static constexpr int kItems = 60;

  ManyLanes() {
    interruptible_ = false;
    listwise_ = "heavy";
    on_batch_ = [this](const Batch& /*batch*/, BatchResult& result) {
      runs_.emplace_back(result.started, result.started + result.took);
    };
  }

  void Begin(int lanes, double lanes_allowed, Duration stage) {
    item_us_["heavy"] = static_cast<int>(stage.count() / kItems);
    Start(lanes, absl::StrCat("scorers.heavy.item_cost_us = ", item_us_["heavy"],
                              "\ndepths.base.stages = [{ heavy = ", kItems, " }]"));
    Allow(lanes_allowed);
    RunFor(kWindow);
    runs_.clear();
    outcomes_.clear();
  }
  void Allow(double lanes) { scheduler_->lanes().SetAllowance(now_, lanes / count()); }

  // The most lanes kept busy in any second that begins from then.
  double Peak(Time from = kLongAgo) const {
    Duration peak{};
    for (const auto& [first, last] : runs_) {
      for (const Time edge : {std::max(first, from), std::max(last - kWindow, from)}) {
        Duration spent{};
        for (const auto& [start, end] : runs_)
          spent += std::max(std::min(end, edge + kWindow) - std::max(start, edge), Duration::zero());
        peak = std::max(peak, spent);
      }
    }
    return Seconds(peak);
  }
  int64_t Refused() const {
    return std::ranges::count_if(outcomes_, [](const auto& outcome) { return outcome.second != "base"; });
  }

  std::vector<std::pair<Time, Time>> runs_;
};

TEST_F(ManyLanes, AWholeStageRunsThoughNoLaneAloneHasRoomForIt) {
  for (const int lanes : {4, 64, 256}) {
    Begin(lanes, 1, 30ms);
    EXPECT_EQ(Serve(), "base") << lanes;
    for (int request = 0; request < 20; ++request) Serve();
    frame::HostLoad load;
    scheduler_->Describe(now_, load);
    EXPECT_EQ(load.blocked_ms, 0) << lanes;
  }
}

TEST_F(ManyLanes, AnyHostServesHalfItsAllowanceAndKeepsToItThroughOverloadAndACut) {
  for (uint64_t seed = 1; seed <= 48; ++seed) {
    Random random(seed);
    interruptible_ = seed % 3 == 0;
    batch_items_ = seed % 3 == 1 ? 8192 : 0;
    listwise_ = seed % 4 == 0 ? "" : "heavy";
    call_ = interruptible_ ? 0ms : FromMillis(5 * random.Uniform());
    const auto lanes = static_cast<int>(4 * std::pow(32, random.Uniform()));
    const double allowed = 0.6 * std::pow(6, random.Uniform());
    const Duration stage = FromMillis(10 + 60 * random.Uniform());
    SCOPED_TRACE(absl::StrCat(seed, ": ", allowed, " of ", lanes, " lanes, ", Millis(stage), " ms"));
    Begin(lanes, allowed, stage);
    const Duration gap = FromSeconds(Seconds(stage + call_) / allowed);
    for (const Time until = now_ + 3s; now_ < until; RunFor(2 * gap)) Admit();
    EXPECT_EQ(Refused(), 0);

    for (const Time until = now_ + 2s; now_ < until; RunFor(gap / 2)) Admit();
    const Time cut_at = now_;
    Allow(allowed / 2);
    for (const Time until = now_ + 2s; now_ < until; RunFor(gap / 2)) Admit();
    EXPECT_GT(Peak(), 0.75 * allowed);
    EXPECT_LE(Peak(), 1.05 * allowed);
    EXPECT_LE(Peak(cut_at), 1.05 * allowed / 2);
  }
}

TEST_F(ManyLanes, ALongOptionalCallLeavesLanesForBaselines) {
  deadline_ms_ = 1000;
  item_us_["heavy"] = 4000;
  Start(8, R"(scorers.light.item_cost_us = 50
      scorers.heavy.item_cost_us = 4000
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 50 }], quality = 2 })");
  Allow(1);
  RunFor(kWindow);
  const uint64_t deep = Admit();
  RunFor(50ms);
  const uint64_t plain = Admit([](frame::Work& work) { work.bid.value = 0; });
  RunFor(50ms);
  EXPECT_EQ(outcomes_[plain], "base");
  RunFor(1s);
  EXPECT_EQ(outcomes_[deep], "deep");
}

TEST_F(ManyLanes, ACallThatSeveralPayForEndsWithinTheLease) {
  deadline_ms_ = 3000;
  Begin(8, 7.2, 900ms);
  scheduler_->lanes().SetLapse(now_ + 800ms);
  const uint64_t id = Admit();
  RunFor(10ms);
  EXPECT_TRUE(calls_.empty());
  ASSERT_TRUE(scheduler_->lanes().wishes());
  scheduler_->lanes().Lease(scheduler_->lanes().TakeWish() + 100ms);
  RunFor(2s);
  EXPECT_EQ(outcomes_[id], "base");
}

TEST_F(ManyLanes, AHungCallThatAllPayForHangsTheHost) {
  deadline_ms_ = 3000;
  Begin(2, 1.8, 900ms);
  transit_ = 1h;
  Admit();
  RunFor(10s);
  EXPECT_TRUE(scheduler_->hung());
}

}  // namespace
}  // namespace tariff
