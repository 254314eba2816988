#include "tariff/gateway/experiments.h"

#include <gtest/gtest.h>

#include "tariff/policy/allowances.h"
#include "tariff/policy/file/policy_file.h"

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

wire::Work Assign(const wire::Policy& policy, const wire::Guidance& guidance, DepthSet offered,
                  uint64_t seed = 1) {
  Experiments experiments(seed);
  experiments.Adopt(Snapshot::Make(FirstState(policy)).value());
  wire::Work work;
  work.mutable_gain()->Resize(3, 0);
  experiments.Assign(guidance, offered, 1, work);
  return work;
}

TEST(Experiments, ExploringGivesNoGainToADepthOnTheWayThatWasLeftOut) {
  wire::Guidance guidance;
  for (const float share : {0.F, 0.F, 1.F}) guidance.add_explore(share);
  EXPECT_GT(Assign(ThreeDepths(), guidance, 0b111).gain(kWide), 0);
  const wire::Work work = Assign(ThreeDepths(), guidance, 0b101);
  EXPECT_EQ(work.gain(kWide), 0);
  EXPECT_GT(work.gain(kDeep), 0);
}

TEST(Experiments, ARequestThatCannotGetTheHoldoutsDepthIsOnNeitherSide) {
  wire::Policy policy = ThreeDepths();
  policy.mutable_learning()->set_holdout_depth("deep");
  policy.mutable_learning()->set_holdout_share(0.5);
  wire::Policy disabled = policy;
  disabled.mutable_scorers(1)->set_disabled(true);
  int held_out = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    held_out += Assign(policy, {}, 0b111, seed).study().holdout() ? 1 : 0;
    for (const wire::Work& work : {Assign(policy, {}, 0b011, seed), Assign(disabled, {}, 0b111, seed)}) {
      EXPECT_EQ(work.gain(kDeep), 0);
      EXPECT_TRUE(work.study().outside_holdout());
    }
  }
  EXPECT_GT(held_out, 10);
}

}  // namespace
}  // namespace tariff
