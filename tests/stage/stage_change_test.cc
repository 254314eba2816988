#include <cmath>

#include "stage/staged_policy.h"
#include "tariff/admin/permission.h"

namespace tariff {
namespace {

using testing::HasSubstr;
using Rollout = wire::Rollout;
using StageChange = StagedPolicy;

TEST_F(StageChange, NamesWhatCannotBeStaged) {
  EXPECT_THAT(Make(Stage({{"fleet_budget = 1", "fleet_budget = 0.5"}})),
              HasSubstr("a budget is never staged"));
  EXPECT_THAT(Make(Stage({{"gen2 = 2", "gen2 = 3"}})),
              HasSubstr("regions.east.hosts: this is the same for all"));
  EXPECT_THAT(Make(Stage({{"= 240", "= 300"}})), HasSubstr("scorers.large: a scorer's cost"));
  EXPECT_THAT(Make(Stage({{"light = 200", "light = 300"}})), HasSubstr("depths.base: the baseline"));
  EXPECT_THAT(Make(Stage({{"small = 50", "small = 60"}})), HasSubstr("this one changes ads"));
  EXPECT_THAT(Make(Stage({{"= 180", "= 100"}})), HasSubstr("with one product"));
  EXPECT_THAT(Make(Stage({})), HasSubstr("no difference"));
  EXPECT_EQ(snapshot_->version(), Version{1});
}

TEST_F(StageChange, NamesBadTerms) {
  const auto with = [&](const auto& edit) {
    wire::ChangeRequest request = Stage();
    edit(*request.mutable_stage()->mutable_terms());
    return Make(request);
  };
  for (const double share : {0.0, 0.6, std::nan("")})
    EXPECT_THAT(with([&](Rollout& terms) { terms.set_share(share); }), HasSubstr("share: must be from"));
  EXPECT_THAT(with([](Rollout& terms) { terms.set_step_s(0); }), HasSubstr("step-time"));
  EXPECT_THAT(with([](Rollout& terms) { terms.set_region("mars"); }), HasSubstr("no region"));
  EXPECT_THAT(with([](Rollout& terms) { terms.mutable_limits()->set_worth(-1); }),
              HasSubstr("max-worth-loss"));
  EXPECT_THAT(with([](Rollout& terms) { terms.set_trial_depth("huge"); }), HasSubstr("no depth"));
  EXPECT_THAT(with([](Rollout& terms) { terms.set_trial_depth("base"); }),
              HasSubstr("every user can already"));
}

TEST_F(StageChange, AMoveIsMadeOnlyFromTheStepThatItSaw) {
  ASSERT_EQ(Make(Stage()), "");
  EXPECT_THAT(Make(Stage()), HasSubstr("under way"));
  const wire::ChangeRequest late = Move(Rollout::PROMOTED);
  ASSERT_EQ(Make(Move(Rollout::ABORTED)), "");
  EXPECT_THAT(Make(late), HasSubstr("has been aborted"));
  ASSERT_EQ(Make(Stage()), "");
  EXPECT_NE(Make(late), "");
  EXPECT_EQ(policy().depths(1).stages(1).items(), 100U);
  ASSERT_EQ(Make(Move(Rollout::PROMOTED)), "");
  EXPECT_EQ(policy().depths(1).stages(1).items(), 150U);
}

TEST_F(StageChange, AnAbortEndsItAtAnyStepButEndsNoOther) {
  wire::ChangeRequest start = Stage();
  start.set_id(100);
  ASSERT_EQ(Make(start), "");
  const wire::ChangeRequest abort = Move(Rollout::ABORTED);
  ASSERT_EQ(Make(Move(Rollout::REGION)), "");
  ASSERT_EQ(Make(abort), "");
  start.set_id(200);
  ASSERT_EQ(Make(start), "");
  EXPECT_NE(Make(abort), "");
}

TEST_F(StageChange, AnAbortEndsATrialThatHasBecomeAStagedChange) {
  wire::ChangeRequest trial = Stage({{"large", "huge"}, {"deep", "deeper"}});
  trial.mutable_stage()->mutable_terms()->set_trial_depth("deeper");
  ASSERT_EQ(Make(trial), "");
  const wire::ChangeRequest abort = Move(Rollout::ABORTED);
  ASSERT_EQ(Make(Move(Rollout::USERS)), "");
  EXPECT_EQ(Make(abort), "");
}

TEST_F(StageChange, GoesOnWithoutTheSpeedsOfAClassThatIsRemoved) {
  Replacements edits = {{"[classes.gen2]", "[classes.gen2]\n[classes.gen3]"},
                        {"= 240", "= 240\nlarge.speed.gen3 = 2"}};
  ASSERT_EQ(Make(Apply(edits)), "");
  edits.emplace_back("large = 100", "large = 150");
  ASSERT_EQ(Make(Stage(edits)), "");
  ASSERT_EQ(Make(Apply({})), "");
  EXPECT_EQ(Make(Move(Rollout::PROMOTED)), "");
}

TEST_F(StageChange, GoesOnThroughOtherChangesAndItsPromotionKeepsThem) {
  ASSERT_EQ(Make(Stage()), "");
  ASSERT_EQ(Make(Apply({{"small = 50", "small = 60"}, {"fleet_budget = 1", "fleet_budget = 0.5"}})), "");
  wire::ChangeRequest freeze;
  freeze.mutable_freeze()->set_model(0);
  ASSERT_EQ(Make(freeze), "");
  ASSERT_EQ(Make(Move(Rollout::PROMOTED)), "");
  EXPECT_EQ(policy().fleet_budget(), 0.5);
  EXPECT_EQ(policy().products(0).depths(0).stages(0).items(), 60U);
  EXPECT_TRUE(policy().learning().has_frozen_model());
}

TEST_F(StageChange, APinEndsItButAnApplyMayNot) {
  ASSERT_EQ(Make(Stage()), "");
  EXPECT_THAT(Make(Apply({{"large = 100", "large = 90"}})), HasSubstr("tariff stage abort"));
  wire::ChangeRequest pin;
  pin.mutable_pin()->set_depth("base");
  ASSERT_EQ(Make(pin), "");
  EXPECT_THAT(snapshot_->state().change().summary(), HasSubstr("stage.default = 5% of users -> aborted"));
  EXPECT_EQ(snapshot_->pipelines().Named("")->pinned_depth(), kBaseline);
}

TEST_F(StageChange, ARollbackKeepsALaterProductsWeightAndShareButNotItsStagedChange) {
  wire::ChangeRequest back = Apply({});
  wire::Policy& file = *back.mutable_apply()->mutable_policy();
  (*file.mutable_product_weights())["ads"] = 0.1;
  (*file.mutable_shares())["product/ads"] = 0.2;
  ASSERT_EQ(Make(back), "");
  wire::ChangeRequest start = Stage({{"[products.ads]", "[products.ads]\ndeadline_ms = 50"}});
  start.set_product("ads");
  wire::Policy& staged = *start.mutable_stage()->mutable_change()->mutable_apply()->mutable_policy();
  *staged.mutable_product_weights() = file.product_weights();
  *staged.mutable_shares() = file.shares();
  ASSERT_EQ(Make(start), "");
  RemoveTable("ads", file);
  back.set_rollback(true);
  ASSERT_EQ(Make(back), "");
  EXPECT_EQ(policy().products(0).rollout().step(), Rollout::ABORTED);
  EXPECT_TRUE(policy().product_weights().contains("ads"));
  EXPECT_TRUE(policy().shares().contains("product/ads"));
}

TEST_F(StageChange, AnApplyDoesNotAbortAStagedDeadline) {
  wire::ChangeRequest alone = Apply({});
  RemoveTable("ads", *alone.mutable_apply()->mutable_policy());
  alone.mutable_apply()->set_exact(true);
  ASSERT_EQ(Make(alone), "");
  wire::ChangeRequest start = Stage();
  alone.mutable_apply()->mutable_policy()->set_deadline_ms(90);
  *start.mutable_stage()->mutable_change() = alone;
  ASSERT_EQ(Make(start), "");
  alone.mutable_apply()->mutable_policy()->set_deadline_ms(150);
  EXPECT_THAT(Make(alone), HasSubstr("tariff stage abort"));
  EXPECT_THAT(Make(Apply({})), HasSubstr("tariff stage abort"));
}

TEST_F(StageChange, AProductRollsBackWithoutTheSpeedsOfAClassThatIsRemoved) {
  wire::ChangeRequest back;
  wire::Policy::Product& table = *back.mutable_apply_product()->mutable_table() = TopLevelProduct(policy());
  (*table.mutable_scorers(0)->mutable_speed())["gen3"] = 2;
  EXPECT_THAT(Make(back), HasSubstr("no class"));
  back.set_rollback(true);
  EXPECT_EQ(Make(back), "");
}

TEST_F(StageChange, ARollbackToItsVersionDoesNotReviveIt) {
  ASSERT_EQ(Make(Stage()), "");
  wire::ChangeRequest back;
  *back.mutable_apply()->mutable_policy() = policy();
  back.mutable_apply()->set_exact(true);
  ASSERT_EQ(Make(Move(Rollout::PROMOTED)), "");
  ASSERT_EQ(Make(back), "");
  EXPECT_FALSE(IsUnderWay(policy().rollout()));
  EXPECT_EQ(policy().depths(1).stages(1).items(), 100U);
}

TEST_F(StageChange, AClassesSpeedForANewScorerGoesWithIt) {
  ASSERT_EQ(Make(Stage({{"large", "huge"}, {"[classes.gen2]", "[classes.gen2]\nspeed.huge = 3"}})), "");
  EXPECT_EQ(snapshot_->pipelines().Named("")->Speed(0, 2), 3);
  ASSERT_EQ(Make(Move(Rollout::PROMOTED)), "");
  EXPECT_EQ(snapshot_->pipelines().Named("")->Speed(0, 1), 3);
}

TEST_F(StageChange, ATeamStagesAndMovesOnlyItsOwn) {
  const Credential team{Credential::Kind::kTeam, "ads/ann"};
  wire::AdminRequest request;
  wire::ChangeRequest& change = *request.mutable_change() = Stage();
  change.set_product("ads");
  EXPECT_FALSE(MayAsk(team, request).ok());
  change.mutable_stage()->mutable_change()->mutable_apply_product();
  EXPECT_FALSE(MayAsk(team, request).ok());
  change.mutable_stage()->mutable_change()->set_product("ads");
  EXPECT_TRUE(MayAsk(team, request).ok());
  change.mutable_move_stage();
  EXPECT_TRUE(MayAsk(team, request).ok());
  change.clear_product();
  EXPECT_FALSE(MayAsk(team, request).ok());
}

}  // namespace
}  // namespace tariff
