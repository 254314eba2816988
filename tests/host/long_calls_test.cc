// Calls that cannot be cut, and last about as long as the meter's window or longer.
#include "absl/strings/str_cat.h"
#include "host/scheduler_rig.h"

namespace tariff {
namespace {

class LongCalls : public SchedulerRig {
 protected:
  // Each depth takes its number in milliseconds.
  void StartWith(int lanes, double allowance, const std::vector<int>& depths, const std::string& keys = "") {
    deadline_ms_ = 10'000;
    interruptible_ = knows_places_ = false;
    listwise_ = "search";
    item_us_["search"] = 1000;
    std::string catalog = "scorers.search = { item_cost_us = 1000" + keys + " }\n";
    for (const int items : depths) {
      const std::string number = std::to_string(items);
      catalog += absl::StrCat("depths.", number, " = { stages = [{ search = ", number,
                              " }], quality = ", number, " }\n");
    }
    Start(lanes, catalog);
    scheduler_->lanes().SetAllowance(now_, allowance);
    on_batch_ = [this](const Batch& /*batch*/, BatchResult& result) {
      runs_.emplace_back(result.started, result.took);
    };
    RunFor(2 * kWindow);
  }

  std::string ServeSlowly() {
    const uint64_t id = Admit();
    while (!outcomes_.contains(id)) RunFor(FromMillis(10));
    return outcomes_[id];
  }

  // In lanes. The fullest window ends with a run, or begins with one.
  double Peak() const {
    Duration peak{};
    for (const auto& [start, took] : runs_) {
      for (const Time from : {start, start + took - kWindow}) {
        Duration spent{};
        for (const auto& [other, length] : runs_)
          spent +=
              std::max(std::min(other + length, from + kWindow) - std::max(other, from), Duration::zero());
        peak = std::max(peak, spent);
      }
    }
    return Seconds(peak);
  }

  std::vector<std::pair<Time, Duration>> runs_;
};

TEST_F(LongCalls, ABaselineRunsWithinTheHardLimit) {
  for (const auto& [lanes, allowance, ms] :
       {std::tuple(1, 1.0, 1200), {1, 1.0, 3000}, {1, 0.9, 600}, {2, 0.9, 2500}, {2, 0.6, 1500}}) {
    SCOPED_TRACE(absl::StrCat(lanes, " lanes at ", allowance, ", ", ms, " ms"));
    runs_.clear();
    StartWith(lanes, allowance, {ms});
    for (int request = 0; request < 4; ++request) EXPECT_EQ(ServeSlowly(), std::to_string(ms));
    for (int request = 0; request < 6; ++request) Admit();
    RunFor(11 * kWindow);
    EXPECT_LE(Peak(), kPromisedLimit * lanes * allowance);
  }
}

TEST_F(LongCalls, OneThatWouldPassTheHardLimitIsRefusedAtOnce) {
  StartWith(1, 0.9, {1200});
  const Time began = now_;
  EXPECT_EQ(ServeSlowly(), "OVER_HARD_LIMIT");
  EXPECT_LT(now_ - began, kWindow);
  EXPECT_TRUE(calls_.empty());
}

TEST_F(LongCalls, OneThatNearlyFillsTheWindowIsNotMadeWithoutRoomToRunOver) {
  StartWith(1, 0.9, {20, 800});
  EXPECT_EQ(ServeSlowly(), "20");
  StartWith(1, 0.9, {850});
  EXPECT_EQ(ServeSlowly(), "OVER_HARD_LIMIT");
}

TEST_F(LongCalls, OneThatIsMadeMayRunOverByAnyTime) {
  for (const auto& [lanes, allowance] : {std::pair(1, 1.0), {2, 0.6}}) {
    runs_.clear();
    StartWith(lanes, allowance, {900});
    EXPECT_EQ(ServeSlowly(), "900");
    item_us_["search"] = 4000;
    for (int request = 0; request < 3; ++request) Admit();
    RunFor(11 * kWindow);
    EXPECT_GT(runs_.size(), 1);
    EXPECT_LE(Peak(), kPromisedLimit * lanes * allowance);
  }
}

TEST_F(LongCalls, ADepthOfSeveralWindowsIsServed) {
  StartWith(4, 0.9, {300, 600, 2400});
  for (int request = 0; request < 3; ++request) EXPECT_EQ(ServeSlowly(), "2400");
}

TEST_F(LongCalls, ARequestWhoseBestDepthCannotFitGetsTheNext) {
  for (const char* keys : {"", ", one_call = true"}) {
    StartWith(1, 0.9, {100, 400, 2400}, keys);
    const Time began = now_;
    EXPECT_EQ(ServeSlowly(), "400") << keys;
    EXPECT_EQ(stop_, v1::Explanation::BUDGET);
    EXPECT_LT(now_ - began, kWindow);
  }
}

}  // namespace
}  // namespace tariff
