#include "tariff/gateway/experiments.h"

#include <gtest/gtest.h>

#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

constexpr int kWide = 1;
constexpr int kDeep = 2;

// The way to the deep one leads through the wide one.
wire::Policy ThreeDepths() {
  wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
  wire::Policy::Scorer& large = *policy.add_scorers();
  large.set_name("large");
  large.set_item_cost_us(100);
  wire::Policy::Depth deep = policy.depths(kWide);
  deep.set_name("deep");
  deep.add_stages()->set_scorer("large");
  deep.mutable_stages(1)->set_items(50);
  *policy.add_depths() = deep;
  return policy;
}

frame::Work Assign(const wire::Policy& policy, const wire::Guidance& guidance, DepthSet offered,
                   uint64_t seed = 1) {
  Experiments experiments(seed);
  const SnapshotPtr snapshot = Snapshot::Make(FirstState(policy)).value();
  experiments.Adopt(*snapshot, snapshot->pipelines().Named(""));
  frame::Work work;
  work.bid.gain.resize(3, 0);
  experiments.Assign(Guide(guidance), offered, 1, work);
  return work;
}

TEST(Experiments, ExploringGivesNoGainToADepthOnTheWayThatWasLeftOut) {
  wire::Guidance guidance;
  for (const float share : {0.F, 0.F, 1.F}) guidance.add_explore(share);
  EXPECT_GT(Assign(ThreeDepths(), guidance, 0b111).bid.gain[kWide], 0);
  const frame::Work work = Assign(ThreeDepths(), guidance, 0b101);
  EXPECT_EQ(work.bid.gain[kWide], 0);
  EXPECT_GT(work.bid.gain[kDeep], 0);
}

TEST(Experiments, ARequestThatCannotGetTheHoldoutsDepthIsOnNeitherSide) {
  wire::Policy policy = ThreeDepths();
  policy.mutable_learning()->set_holdout_depth("deep");
  policy.mutable_learning()->set_holdout_share(0.5);
  wire::Policy disabled = policy;
  disabled.mutable_scorers(1)->set_disabled(true);
  int held_out = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    held_out += Assign(policy, {}, 0b111, seed).bid.study->holdout() ? 1 : 0;
    for (const frame::Work& work : {Assign(policy, {}, 0b011, seed), Assign(disabled, {}, 0b111, seed)}) {
      EXPECT_EQ(work.bid.gain[kDeep], 0);
      EXPECT_TRUE(work.bid.study->outside_holdout());
    }
  }
  EXPECT_GT(held_out, 10);
}

// Of 4,000 requests that are thought to gain nothing, how many get the deep depth where it takes this price.
int Deepened(const wire::State& state, float explore_share, float price) {
  Experiments experiments(1);
  const SnapshotPtr snapshot = Snapshot::Make(state).value();
  experiments.Adopt(*snapshot, snapshot->pipelines().Named(""));
  const std::vector<Compute> costs = Catalog(state.policy()).StatedCosts();
  wire::Guidance guidance;
  for (const float share : {0.F, 0.F, explore_share}) guidance.add_explore(share);
  int deepened = 0;
  for (int turn = 0; turn < 4000; ++turn) {
    frame::Work work;
    work.bid.gain.resize(3, 0);
    experiments.Assign(Guide(guidance), 0b111, 1, work);
    const bool bought =
        work.bid.value * work.bid.gain[kDeep] > price * (costs[kDeep] - costs[kBaseline]).amount;
    deepened += bought ? 1 : 0;
    frame::Answer answer;
    answer.depth = bought ? "deep" : "200_none";
    experiments.OnAnswer(work, answer);
  }
  return deepened;
}

TEST(Experiments, ExplorersThatAreCutOutbidThePriceWithinTheirShareOfLaneTime) {
  wire::State state = FirstState(ThreeDepths());
  state.mutable_plan()->mutable_regions(0)->set_price(0.2);
  // A tenth of the lane time buys this many steps of 6 ms beside baselines of 1 ms.
  EXPECT_NEAR(Deepened(state, 0.1, 0.2), 74, 8);
  EXPECT_NEAR(Deepened(state, 0.1, 2), 74, 8) << "a host's price may be above the plan's";
  EXPECT_EQ(Deepened(state, 0.1, 100), 0);
}

TEST(Experiments, ExplorersAndTheHoldoutClearAFloor) {
  wire::Policy policy = ThreeDepths();
  policy.add_price_floors()->set_price(0.2);
  EXPECT_GT(Deepened(FirstState(policy), 0.1, 0.2), 60);
  policy.mutable_learning()->set_holdout_depth("deep");
  policy.mutable_learning()->set_holdout_share(0.5);
  EXPECT_NEAR(Deepened(FirstState(policy), 0, 0.2), 2000, 100);
}

TEST(Experiments, AJudgeTakesAtMostItsShareOfTheRequests) {
  wire::Policy policy = ThreeDepths();
  policy.mutable_learning()->set_judge("large");
  policy.mutable_learning()->set_judge_items(1);
  policy.mutable_learning()->set_judge_share(0.1);
  Experiments experiments(1);
  const SnapshotPtr snapshot = Snapshot::Make(FirstState(policy)).value();
  experiments.Adopt(*snapshot, snapshot->pipelines().Named(""));
  wire::Guidance guidance;
  guidance.set_answer_share(1);
  frame::Answer deepest;
  deepest.depth = "deep";
  for (int turn = 0; turn < 10'000; ++turn) {
    frame::Work work;
    work.bid.gain.resize(3, 0);
    experiments.Assign(Guide(guidance), 0b111, 1, work);
    experiments.OnAnswer(work, deepest);
  }
  EXPECT_NEAR(experiments.explored(), 1000, 100);
}

}  // namespace
}  // namespace tariff
