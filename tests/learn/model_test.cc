#include <gmock/gmock.h>

#include "learn/paper_loop.h"
#include "tariff/economy/arms.h"
#include "tariff/frame/public_api.h"
#include "tariff/learn/holdout.h"
#include "tariff/learn/receipt_layout.h"

namespace tariff {
namespace {

std::vector<float> GainsOf(const wire::Model& model, const Catalog& catalog, const v1::RankRequest& request) {
  std::vector<float> gains(catalog.depth_count());
  std::vector<float> costs(catalog.scorer_count(), 1);
  std::string scratch;
  LearnedModel(model, catalog).Apply(catalog, frame::ViewOf(request, scratch), 1, false, gains, costs);
  return gains;
}

class Learned : public testing::Test {
 protected:
  Learned() { loop_.Step(4000, 0.1); }

  PaperMarket market_{1};
  PaperLoop loop_{market_};
  v1::RankRequest request_ = market_.Draw(1).front().fields;
};

TEST_F(Learned, OutlivesAChangeOfTheDepths) {
  const std::vector<float> before = GainsOf(loop_.model(), market_.catalog(), request_);
  wire::Policy policy = market_.snapshot()->policy();
  policy.mutable_depths()->SwapElements(1, 9);
  wire::Policy::Depth& added = *policy.add_depths() = policy.depths(1);
  added.set_name("new");
  *added.add_stages() = *added.stages().rbegin();
  added.set_quality(added.quality() + 0.25);
  const std::vector<float> after = GainsOf(loop_.model(), Catalog(policy), request_);
  EXPECT_GT(before[9], 0);
  EXPECT_EQ(after[1], before[9]);
  EXPECT_EQ(after[9], before[1]);
  EXPECT_NEAR(after.back(), before[9] + 0.25, 1e-5);
}

TEST(StagedDefinition, KeepsItsOwnGainIfPromotedAndLeavesItToNoOther) {
  const wire::Policy::Product stable = TopLevelProduct(PaperMarket(1).snapshot()->policy());
  const auto redefined = [&](int items) {
    wire::Policy::Product table = stable;
    table.mutable_depths(1)->mutable_stages()->rbegin()->set_items(items);
    return table;
  };
  const auto staged = [&](int items) {
    wire::Policy::Product table = stable;
    table.mutable_rollout()->set_id(1);
    *table.mutable_rollout()->mutable_candidate() = redefined(items);
    return Catalog(JointTable(table));
  };
  wire::Model model = CarriedOver({}, staged(7));
  auto& gains = *model.mutable_blind()->mutable_gain()->add_terms()->mutable_weights();
  gains.Resize(stable.depths_size(), 0);
  gains[1] = -3;
  gains.Add(50);

  EXPECT_EQ(GainsOf(model, staged(7), {}).back(), 50);
  EXPECT_EQ(GainsOf(model, Catalog(redefined(7)), {})[1], 50) << "promoted";
  EXPECT_EQ(GainsOf(model, Catalog(stable), {})[1], -3) << "aborted";
  EXPECT_LT(GainsOf(model, staged(8), {}).back(), 10) << "another is staged";
}

TEST(StagedDefinition, StartsFromWhatWasLearnedOfTheOneInForce) {
  wire::Policy::Product table = TopLevelProduct(PaperMarket(1).snapshot()->policy());
  wire::Model model = CarriedOver({}, Catalog(table));
  auto& gains = *model.mutable_blind()->mutable_gain()->add_terms()->mutable_weights();
  gains.Resize(table.depths_size(), 0);
  gains[1] = 50;

  wire::Policy::Product candidate = table;
  wire::Policy::Depth& redefined = *candidate.mutable_depths(1);
  redefined.mutable_stages()->rbegin()->set_items(7);
  redefined.set_quality(redefined.quality() - 0.25);
  table.mutable_rollout()->set_id(1);
  *table.mutable_rollout()->mutable_candidate() = candidate;
  EXPECT_NEAR(GainsOf(model, Catalog(JointTable(table)), {}).back(), 49.75, 1e-4);
}

// As under a model that was frozen before the change.
TEST(CarriedOver, ADepthThatGetsAnotherScorerLosesTheGainOfItsName) {
  wire::Policy policy = PaperMarket(1).snapshot()->policy();
  wire::Model model = CarriedOver({}, Catalog(policy));
  auto& gains = *model.mutable_blind()->mutable_gain()->add_terms()->mutable_weights();
  gains.Resize(policy.depths_size(), 0);
  gains[1] = -3;
  wire::Policy::Stage& stage = *policy.mutable_depths(1)->mutable_stages()->rbegin();
  stage.set_items(stage.items() + 1);
  EXPECT_EQ(GainsOf(model, Catalog(policy), {})[1], -3);
  ASSERT_NE(stage.scorer(), policy.scorers().rbegin()->name());
  stage.set_scorer(policy.scorers().rbegin()->name());
  EXPECT_GE(GainsOf(model, Catalog(policy), {})[1], 0);
  // An earlier release's model still tells which scorers it has never seen.
  model.clear_depth_keys();
  policy.add_scorers()->set_name("better");
  stage.set_scorer("better");
  EXPECT_GE(GainsOf(model, Catalog(policy), {})[1], 0);
}

TEST_F(Learned, OnePartsWinAfterAChangeOfTheDepthsKeepsTheOthers) {
  PaperMarket wider(1, 3, fennel::kDepthCount + 3);
  Round round{.pipeline = wider.snapshot()->pipelines().all().front(), .incumbent = loop_.model()};
  for (const PaperMarket::Request& request : wider.Draw(2000)) {
    wire::Sample sample = wider.Observe(request, static_cast<int>(wider.random().Next() % 10), 0.1);
    sample.mutable_supplied_steps()->Resize(wider.catalog().scorer_count(), 0);
    round.outcomes[1].push_back(std::make_shared<const wire::Sample>(sample));
  }
  const wire::Model next = round.Run().better.value();
  EXPECT_TRUE(next.supplied().has_gain());
  EXPECT_THAT(
      GainsOf(next, wider.catalog(), request_),
      testing::Pointwise(testing::FloatNear(1e-5), GainsOf(loop_.model(), wider.catalog(), request_)));
}

TEST_F(Learned, ADamagedOneIsRefusedOrStaysFinite) {
  const std::string whole = loop_.model().SerializeAsString();
  int refused = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    std::string bytes = whole;
    bytes[market_.random().Next() % bytes.size()] = static_cast<char>(market_.random().Next() % 128);
    wire::Model model;
    if (!model.ParseFromString(bytes) || !CheckModel(model).ok()) {
      ++refused;
      continue;
    }
    request_.set_features(trial % 3, trial % 2 == 0 ? 1e300 : -1e300);
    for (const float gain : GainsOf(model, market_.catalog(), request_)) ASSERT_TRUE(std::isfinite(gain));
  }
  EXPECT_GT(refused, 100);
}

TEST(Receipt, ComesBackWholeOrNotAtAll) {
  PaperMarket market(2);
  const wire::Sample sample = market.Observe(market.Draw(1).front(), 3, 0);
  const std::string receipt = MakeReceipt(sample);
  EXPECT_EQ(ReadReceipt(receipt).value().SerializeAsString(), sample.SerializeAsString());
  for (size_t at = 0; at < receipt.size(); ++at) {
    std::string damaged = receipt;
    ++damaged[at];
    EXPECT_FALSE(ReadReceipt(damaged).ok());
    EXPECT_FALSE(ReadReceipt(receipt.substr(0, at)).ok());
  }
  EXPECT_THAT(CheckSample(PaperMarket(2, 3, 26).catalog(), ReadReceipt(receipt).value()).ToString(),
              testing::HasSubstr("depths have changed"));
}

TEST(Receipt, OutlivesAnUnusedScorerAndANewOrderOfScorers) {
  PaperMarket market(2);
  wire::Sample sample = market.Observe(market.Draw(1).front(), 3, 0);
  const int scorers = market.catalog().scorer_count();
  for (int scorer = 0; scorer < scorers; ++scorer) sample.add_supplied_steps(static_cast<float>(scorer + 1));
  ReceiptLayout(market.catalog()).FromCatalog(sample);

  wire::Policy policy = market.snapshot()->policy();
  policy.add_scorers()->set_name("unused");
  policy.mutable_scorers()->SwapElements(0, scorers);
  const Catalog edited(policy);
  // The second time, it is what an earlier release would have written.
  for (int time = 0; time < 2; ++time) {
    ReceiptLayout(edited).ToCatalog(sample);
    ASSERT_TRUE(CheckSample(edited, sample).ok());
    EXPECT_EQ(sample.supplied_steps(0), 0);
    EXPECT_EQ(sample.supplied_steps(1), 2);
    EXPECT_EQ(sample.supplied_steps(scorers), 1);
  }
  policy.mutable_depths(3)->mutable_stages(0)->set_items(7);
  EXPECT_NE(ReceiptLayout(Catalog(policy)).id(), ReceiptLayout(edited).id());
}

TEST(Receipt, HoldsForAGatewayThatKnowsOnlyTheCatalogsLayout) {
  PaperMarket market(2);
  wire::Policy policy = market.snapshot()->policy();
  const int scorers = policy.scorers_size();
  policy.add_scorers()->set_name("unused");
  policy.mutable_scorers()->SwapElements(0, scorers);
  const Catalog catalog(policy);
  wire::Sample sample;
  sample.set_layout(catalog.layout());
  for (int scorer = 0; scorer <= scorers; ++scorer) sample.add_supplied_steps(static_cast<float>(scorer));
  ReceiptLayout(catalog).FromCatalog(sample);
  EXPECT_EQ(CheckSample(catalog, sample), absl::OkStatus());

  const ReceiptLayout later(market.catalog());
  wire::Sample damaged = sample;
  damaged.set_used_scorers(0, UINT32_MAX);
  later.ToCatalog(damaged);
  EXPECT_FALSE(CheckSample(market.catalog(), damaged).ok());
  later.ToCatalog(sample);
  ASSERT_EQ(CheckSample(market.catalog(), sample), absl::OkStatus());
  EXPECT_EQ(sample.supplied_steps(0), scorers);
  EXPECT_EQ(sample.supplied_steps(1), 1);
}

TEST(Fence, KeepsRareEventsAmongZeros) {
  std::vector<float> clicks(10'000);
  std::fill_n(clicks.begin(), 10, 1.F);
  clicks.back() = 1e9;
  const Fence fence(clicks);
  EXPECT_EQ(fence.Admit(1), 1);
  EXPECT_EQ(fence.Admit(1e9), std::nullopt);
}

// Users differ far more than their own requests do, and a few send most of them.
TEST(Holdout, TheIntervalCoversTheTrueLiftThoughSomeUsersAreBusy) {
  PaperMarket market(3);
  wire::Policy::Learning settings;
  settings.set_holdout_depth("200_none");
  settings.set_holdout_share(0.2);
  constexpr int kTrials = 100;
  int covered = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    std::vector<wire::Sample> samples;
    for (int user = 0; user < 1000; ++user) {
      wire::Sample sample;
      sample.set_holdout_key(HoldoutKey(settings));
      sample.set_holdout(market.random().Uniform() < 0.2);
      sample.set_user_bucket(market.random().Next() % kUserBuckets);
      sample.set_value(1);
      sample.set_weight(1);
      sample.set_quality(static_cast<float>(fennel::Normal(market.random()) + (sample.holdout() ? 0 : 0.5)));
      samples.insert(samples.end(), user % 10 == 0 ? 30 : 1, sample);
    }
    std::vector<const wire::Sample*> all(samples.size());
    std::ranges::transform(samples, all.begin(), [](const wire::Sample& sample) { return &sample; });
    const auto holdout = MeasureLift(market.catalog(), settings, all).value();
    covered += std::abs(holdout.lift() - 0.5) < holdout.margin() ? 1 : 0;
    EXPECT_LT(holdout.margin(), 0.8);
  }
  EXPECT_GE(covered, 90);
}

}  // namespace
}  // namespace tariff
