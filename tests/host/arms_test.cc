// Under a staged change, a host answers at a depth of the request's own side, and by that side's name for it.
#include "host/scheduler_rig.h"
#include "tariff/economy/depth_names.h"

namespace tariff {
namespace {

class ArmsAtAHost : public SchedulerRig {
 protected:
  // The candidate calls `widest` `medium`, and has a `wide` of 800 items.
  ArmsAtAHost() {
    Start(1);
    wire::Policy policy = snapshot_->policy();
    wire::Policy::Product candidate = TopLevelProduct(policy);
    for (wire::Policy::Depth& depth : *candidate.mutable_depths()) {
      if (depth.name() == "widest") depth.set_name("medium");
      if (depth.name() == "wide") depth.mutable_stages(0)->set_items(800);
    }
    wire::Rollout& rollout = *policy.mutable_rollout();
    rollout.set_id(7);
    rollout.set_share(0.5);
    rollout.set_region("east");
    rollout.set_step(wire::Rollout::USERS);
    rollout.set_step_s(10);
    *rollout.mutable_candidate() = candidate;
    snapshot_ = Snapshot::Make(FirstState(policy)).value();
    pace().Adopt(now_, pipeline().catalog(), std::vector<float>(policy.scorers_size(), 1));
  }

  std::string ServeWidest(bool candidate) {
    return Serve([&](frame::Work& work) {
      work.bid.study.Edit().set_candidate(candidate);
      work.terms.fixed_depth = pipeline().catalog().FindDepth("widest").value_or(kBaseline);
    });
  }
};

TEST_F(ArmsAtAHost, AnAnswerHasItsOwnSidesNameWhenItLeavesTheHost) {
  EXPECT_EQ(ServeWidest(false), "widest");
  EXPECT_EQ(Unmarked(ServeWidest(true)), "medium");
}

TEST_F(ArmsAtAHost, APinnedRequestFallsBackOnlyToItsOwnSidesDepths) {
  item_us_["light"] = 150;
  EXPECT_EQ(ServeWidest(false), "wide");
  EXPECT_EQ(Unmarked(ServeWidest(true)), "wide");
}

// A router of 0.6.0 translates a bare name by its own rollout, which may be a later one.
TEST_F(ArmsAtAHost, ANameThatBothSidesShareIsMarkedToo) {
  const std::string name = Serve([](frame::Work& work) {
    work.bid.study.Edit().set_candidate(true);
    work.terms.fixed_depth = kBaseline;
  });
  EXPECT_EQ(name, pipeline().catalog().depths()[kBaseline].name + std::string(kCandidateSuffix));
}

TEST_F(ArmsAtAHost, ATrialsUserIsNotAnsweredAtADepthThatItsEstimateLeavesOut) {
  wire::Policy policy = snapshot_->policy();
  wire::Policy::Product& candidate = *policy.mutable_rollout()->mutable_candidate();
  *candidate.mutable_depths() = policy.depths();
  policy.mutable_depths()->erase(std::ranges::find(policy.depths(), "widest", &wire::Policy::Depth::name));
  policy.mutable_rollout()->set_trial_depth("widest");
  snapshot_ = Snapshot::Make(FirstState(policy)).value();
  pace().Adopt(now_, pipeline().catalog(), std::vector<float>(policy.scorers_size(), 1));
  item_us_["light"] = 200;
  const auto in_trial = [&](frame::Work& work) {
    const Catalog& catalog = pipeline().catalog();
    OfferOnly(catalog, ~(DepthSet{1} << catalog.FindDepth("wide").value_or(1)), work.bid);
    work.terms.fixed_depth = catalog.FindDepth("widest").value_or(kBaseline);
    work.bid.study.Edit().set_candidate(true);
    work.bid.study.Edit().set_explored_depth(work.terms.fixed_depth.value_or(kBaseline));
  };
  EXPECT_EQ(Unmarked(Serve(in_trial)), "base");
}

}  // namespace
}  // namespace tariff
