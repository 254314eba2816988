#include "stage/staged_policy.h"
#include "tariff/admin/diff.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/forced_depth.h"
#include "tariff/gateway/estimator.h"
#include "tariff/mesh/layouts.h"

namespace tariff {
namespace {

using testing::ElementsAre;

// The joint catalog has `base`, the stable `deep` and the candidate's, each the parent of the next.
class Arms : public StagedPolicy {
 protected:
  frame::Work Estimate(bool candidate, const v1::Estimate* estimate = nullptr) {
    estimator_.Adopt(snapshot_);
    frame::Work work;
    work.request.value = 1;
    const std::string serialized = estimate != nullptr ? estimate->SerializeAsString() : "";
    if (estimate != nullptr) work.request.estimate = serialized;
    work.bid.study.Edit().set_candidate(candidate);
    work.bid.study.Edit().set_step(1);
    EXPECT_TRUE(estimator_.Estimate(work).ok());
    return work;
  }

  Estimator estimator_{nullptr};
};

TEST_F(Arms, ADepthWithOtherStagesKeepsItsNameForCallers) {
  ASSERT_EQ(Make(Stage()), "");
  v1::Estimate estimate;
  estimate.mutable_quality()->insert({{"base", 1.F}, {"deep", 4.F}});
  EXPECT_THAT(Estimate(false, &estimate).bid.gain, ElementsAre(0, 3, 3));
  const frame::Work work = Estimate(true, &estimate);
  EXPECT_THAT(work.bid.gain, ElementsAre(0, 0, 3));
  frame::Answer answer;
  answer.depth = "deep";
  estimator_.OnAnswer(work, answer);
  EXPECT_EQ(answer.depth, "deep");
  EXPECT_TRUE(answer.tail->staged());
  EXPECT_EQ(answer.tail->warning(), "");
}

TEST_F(Arms, AStatedQualityMovesTheBidAndNotTheYardstick) {
  const uint64_t layout = snapshot_->pipelines().Named("")->id();
  ASSERT_EQ(Make(Stage({{"quality = 5", "quality = 9"}})), "");
  EXPECT_EQ(snapshot_->pipelines().Named("")->id(), layout);
  EXPECT_THAT(Estimate(false).bid.gain, ElementsAre(0, 1));
  const frame::Work work = Estimate(true);
  EXPECT_THAT(work.bid.gain, ElementsAre(0, 5));
  EXPECT_THAT(work.bid.study->common_gain(), ElementsAre(0, 1));
}

TEST_F(Arms, WorkFromAGatewayThatLagsCannotBuyTheCandidatesModel) {
  ASSERT_EQ(Make(Apply({{"format = 1", "format = 1\ndisabled = ['large']"}})), "");
  frame::Work work = Estimate(false);
  ASSERT_THAT(work.bid.gain, ElementsAre(0, 1));
  ASSERT_EQ(Make(Stage({})), "");
  Layouts().PipelineFor(snapshot_->pipelines(), work);
  EXPECT_THAT(work.bid.gain, ElementsAre(0, 0));
}

TEST_F(Arms, AHoldoutsDepthIsForcedAndItsBidIsNotItsWorth) {
  ASSERT_EQ(Make(Apply({{"[classes.gen2]",
                         "[learning]\nholdout = { share = 0.5, depth = 'deep' }\n[classes.gen2]"}})),
            "");
  int held_out = 0;
  for (int request = 0; request < 40; ++request) {
    const frame::Work work = Estimate(false);
    held_out += work.bid.study->holdout() ? 1 : 0;
    EXPECT_EQ(TrueWorth(work.bid, 1), 1);
    EXPECT_EQ(AssignedDepth(*snapshot_->pipelines().Named(""), work.bid) == 1, work.bid.study->holdout());
  }
  EXPECT_GT(held_out, 10);
}

TEST_F(Arms, StagedUsersStayInAHoldoutWhoseDepthIsRedefined) {
  Replacements edits = {
      {"[classes.gen2]", "[learning]\nholdout = { share = 0.5, depth = 'deep' }\n[classes.gen2]"}};
  ASSERT_EQ(Make(Apply(edits)), "");
  edits.emplace_back("large = 100", "large = 150");
  ASSERT_EQ(Make(Stage(edits)), "");
  const auto held_out = [&](bool candidate) {
    int count = 0;
    for (int request = 0; request < 40; ++request) {
      const frame::Work work = Estimate(candidate);
      if (!work.bid.study->holdout()) continue;
      ++count;
      EXPECT_EQ(AssignedDepth(*snapshot_->pipelines().Named(""), work.bid), candidate ? 2 : 1);
    }
    return count;
  };
  EXPECT_GT(held_out(false), 10);
  EXPECT_GT(held_out(true), 10);
}

TEST_F(Arms, ADeadlineOfItsOwnIsAllThatChangesForTheDefaultProduct) {
  wire::Policy::Product table = TopLevelProduct(policy());
  table.set_deadline_ms(120);
  wire::ChangeRequest request = Stage({});
  SetTable(table, *request.mutable_stage()->mutable_change()->mutable_apply()->mutable_policy());
  const wire::Policy before = policy();
  ASSERT_EQ(Make(request), "");
  EXPECT_EQ(policy().rollout().summary(), "+ products.default.deadline_ms = 120");
  ASSERT_EQ(Make(Move(wire::Rollout::PROMOTED)), "");
  EXPECT_EQ(Summarize(Diff(policy(), before)), "- products.default.deadline_ms = 120");
}

}  // namespace
}  // namespace tariff
