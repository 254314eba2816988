#include "fennel/emulated_lanes.h"

#include <gtest/gtest.h>

#include "fennel/fixtures.h"
#include "fennel/ranker.h"
#include "tariff/economy/random.h"

namespace fennel {
namespace {

using tariff::Duration;
using tariff::Time;

constexpr Time kStart{Duration(1'000'000)};

// The baseline's stage of a fresh ranking.
tariff::Call Light(Duration limit, uint64_t id = 1) {
  const std::shared_ptr<tariff::Ranking> ranking = *Ranker().Begin(Request(id, {}), OwnCatalog());
  ranking->Open(OwnCatalog().depths()[0], 0);
  return {.batches = {{.ranking = ranking, .end = 200}}, .limit = limit};
}

tariff::BatchResult Finish(EmulatedLanes& lanes) {
  return lanes.TakeFinished(lanes.NextFinish())->result.front();
}

TEST(EmulatedLanes, HoldsTheLaneForTheModelledTimeHoweverLateItIsAsked) {
  EmulatedLanes lanes({.speed = {0.5, 1, 1, 1}, .cost_jitter = 0});
  EXPECT_EQ(lanes.NextFinish(), tariff::kNever);
  lanes.Run(kStart, 0, Light(tariff::kWindow));
  EXPECT_FALSE(lanes.TakeFinished(kStart + Duration(5999)));
  const tariff::BatchResult result = lanes.TakeFinished(kStart + tariff::kWindow)->result.front();
  EXPECT_EQ(result.scored, 200);
  EXPECT_EQ(result.started, kStart);
  EXPECT_EQ(result.took, Duration(6000));
  EXPECT_EQ(lanes.NextFinish(), tariff::kNever);

  lanes.SetSpeedFactor(0.25);
  lanes.Run(kStart, 0, Light(tariff::kWindow));
  EXPECT_EQ(Finish(lanes).took, Duration(24'000));
}

TEST(EmulatedLanes, StopsAtAnItemsEnd) {
  EmulatedLanes lanes({.cost_jitter = 0});
  lanes.Run(kStart, 0, Light(Duration(100)));
  EXPECT_EQ(Finish(lanes).scored, 6);
  lanes.Run(kStart, 0, Light(Duration(0)));
  EXPECT_EQ(Finish(lanes).scored, 1);
  lanes.Run(kStart, 0, Light(tariff::kWindow));
  lanes.Interrupt(kStart + Duration(100), 0);
  EXPECT_EQ(lanes.NextFinish(), kStart + Duration(105));
  EXPECT_EQ(Finish(lanes).scored, 7);
}

TEST(EmulatedLanes, ALaneThatStillRestsStopsWithNothingSpent) {
  EmulatedLanes lanes({});
  tariff::Call call = Light(tariff::kWindow);
  call.start = kStart + Duration(500);
  lanes.Run(kStart, 0, call);
  lanes.Interrupt(kStart + Duration(100), 0);
  EXPECT_EQ(lanes.NextFinish(), kStart + Duration(100));
  EXPECT_EQ(Finish(lanes).took, Duration(0));
}

TEST(EmulatedLanes, RequestsShareACallsFixedPartByTheirItemsAndCannotStopIt) {
  EmulatedLanes lanes({.cost_jitter = 0, .call_us = 1000, .batch_items = 250});
  tariff::Call call = Light({});
  call.batches.push_back(Light({}, 2).batches.front());
  call.batches.back().end = 50;
  lanes.Run(kStart, 0, call);
  lanes.Interrupt(kStart + Duration(100), 0);
  const tariff::CallResult result = lanes.TakeFinished(lanes.NextFinish())->result;
  EXPECT_EQ(result[0].took, Duration(3000 + 800));
  EXPECT_EQ(result[1].started, kStart + result[0].took);
  EXPECT_EQ(result[1].took, Duration(750 + 200));

  call.batches.back().end = 51;
  lanes.Run(kStart, 0, call);
  EXPECT_TRUE(Finish(lanes).failed);
}

TEST(EmulatedLanes, LanesFinishInOrderOfTime) {
  EmulatedLanes lanes({.lanes = 2, .cost_jitter = 0});
  lanes.Run(kStart, 0, Light(tariff::kWindow));
  lanes.Run(kStart, 1, Light(Duration(500)));
  EXPECT_EQ(lanes.TakeFinished(kStart + tariff::kWindow)->lane, 1);
  EXPECT_EQ(lanes.TakeFinished(kStart + tariff::kWindow)->lane, 0);
  EXPECT_FALSE(lanes.TakeFinished(kStart + tariff::kWindow));
}

TEST(EmulatedLanes, AFailedBatchComesBackAtOnce) {
  EmulatedLanes lanes({});
  tariff::Call call = Light(tariff::kWindow);
  call.batches.front().end = 5000;
  lanes.Run(kStart, 0, call);
  EXPECT_TRUE(lanes.TakeFinished(kStart)->result.front().failed);
}

TEST(EmulatedLanes, HoweverAStageIsCutUpItsRunsCoverItsCostAndGiveTheRightAnswer) {
  tariff::Random random(5);
  for (uint64_t id = 0; id < 300; ++id) {
    EmulatedLanes lanes({.speed = {0.7, 1, 1, 1}});
    tariff::Call call = Light({}, id);
    tariff::Batch& batch = call.batches.front();
    Duration spent{};
    int runs = 0;
    for (Time now = kStart; batch.begin < batch.end; ++runs) {
      call.limit = Duration(random.Next() % 2000);
      lanes.Run(now, 0, call);
      const Time interrupted = std::min(now + Duration(random.Next() % 2000), lanes.NextFinish());
      lanes.Interrupt(interrupted, 0);
      now = lanes.NextFinish();
      ASSERT_GE(now, interrupted);
      const tariff::BatchResult result = Finish(lanes);
      ASSERT_TRUE(result.took <= call.limit || result.scored == 1);
      spent += result.took;
      batch.begin += result.scored;
    }
    const double cost_us = 200 * TrueItemUs(id, 1, kLight, kDefaultCostJitter) / 0.7;
    EXPECT_GE(spent.count(), cost_us - 1e-6);
    EXPECT_LE(spent.count(), cost_us + runs);
    EXPECT_EQ(batch.ranking->Conclude(OwnCatalog().depths()[0]).items, Rank(id, {}, Depths()[0]).items);
  }
}

}  // namespace
}  // namespace fennel
