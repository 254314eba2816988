#include "tariff/mesh/layouts.h"

#include <gmock/gmock.h>

#include "absl/strings/str_cat.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/snapshot.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

using testing::ElementsAre;

constexpr absl::string_view kLightFirst = "light = { item_cost_us = 1 }\ntop = { item_cost_us = 5 }\n";
constexpr absl::string_view kTopFirst = "top = { item_cost_us = 5 }\nlight = { item_cost_us = 1 }\n";
constexpr absl::string_view kTrial = "trial = { stages = [{ light = 900 }], quality = 4 }\n";
constexpr absl::string_view kWide = "wide = { stages = [{ light = 400 }], quality = 2 }\n";
constexpr absl::string_view kBest = "best = { stages = [{ light = 400 }, { top = 50 }], quality = 3 }\n";

SnapshotPtr With(absl::string_view scorers, const std::string& depths, const std::string& pin = "") {
  wire::Policy policy = ParsePolicy(absl::StrCat(R"(format = 1
    classes.plain.lanes = 1
    regions.east = {}
    cells.east-0 = { region = "east", matchers = ["127.0.0.1:1", "127.0.0.1:2"], hosts = { plain = 2 } }
    [scorers]
    )",
                                                 scorers, R"([depths]
    base = { stages = [{ light = 100 }], quality = 1 }
    )",
                                                 depths),
                                    "policy.toml")
                            .value();
  policy.set_pinned_depth(pin);
  return Snapshot::Make(FirstState(policy)).value();
}

class CarriedOver : public testing::Test {
 protected:
  // An estimate that leaves out `best`.
  CarriedOver() {
    work_.bid.layout = before_->pipelines().Named("")->id();
    work_.bid.gain = {0, 0.5, 0.5};
    work_.bid.item_cost_us = {2, 7};
  }

  const SnapshotPtr before_ = With(kLightFirst, absl::StrCat(kWide, kBest));
  Layouts layouts_;
  frame::Work work_;
};

TEST_F(CarriedOver, WorkKeepsItsFiguresAndItsFixedDepthByName) {
  work_.terms.fixed_depth = 1;
  const SnapshotPtr after = With(kTopFirst, absl::StrCat(kBest, kTrial, kWide));
  layouts_.Remember(before_->pipelines(), after->pipelines());
  layouts_.PipelineFor(after->pipelines(), work_);
  EXPECT_EQ(work_.bid.layout, after->pipelines().Named("")->id());
  EXPECT_THAT(work_.bid.gain, ElementsAre(0, 0.5, 0.5, 0.5));
  EXPECT_THAT(work_.bid.item_cost_us, ElementsAre(7, 2));
  EXPECT_EQ(work_.terms.fixed_depth, 3);
  EXPECT_FALSE(work_.bid.blind);
}

TEST_F(CarriedOver, ADepthThatWasLeftOutGainsNothingWhenItsParentGoes) {
  const SnapshotPtr after = With(kLightFirst, std::string(kBest));
  layouts_.Remember(before_->pipelines(), after->pipelines());
  layouts_.PipelineFor(after->pipelines(), work_);
  EXPECT_THAT(work_.bid.gain, ElementsAre(0, 0));
}

TEST_F(CarriedOver, WorkOfASkippedVersionBuysOnlyThePin) {
  work_.terms.fixed_depth = 1;
  layouts_.PipelineFor(With(kLightFirst, absl::StrCat(kTrial, kWide, kBest), "wide")->pipelines(), work_);
  EXPECT_THAT(work_.bid.gain, ElementsAre(0, 0, 0, 0));
  EXPECT_EQ(work_.terms.fixed_depth, 2);
}

// Forty products like `like`'s only one.
Pipelines Many(const Snapshot& like) {
  wire::Policy policy = like.policy();
  for (int number = 10; number < 50; ++number) {
    wire::Policy::Product& product = *policy.add_products() = TopLevelProduct(like.policy());
    product.set_name(absl::StrCat("p", number));
  }
  return {policy, nullptr};
}

TEST_F(CarriedOver, AnEditOfEveryProductAtOnceLosesNoEstimate) {
  const Pipelines before = Many(*before_);
  const Pipelines after = Many(*With(kTopFirst, absl::StrCat(kWide, kBest)));
  layouts_.Remember(before, after);
  for (const PipelinePtr& pipeline : before.all()) {
    frame::Work work = work_;
    work.bid.layout = pipeline->id();
    work.request.product = pipeline->name();
    EXPECT_EQ(layouts_.PipelineFor(after, work), after.Named(pipeline->name()));
    EXPECT_THAT(work.bid.item_cost_us, ElementsAre(7, 2));
  }
}

TEST_F(CarriedOver, WorkOfAProductThatHasGoneFollowsNoOther) {
  work_.bid.layout = Many(*before_).Named("p10")->id();
  work_.request.product = "p10";
  EXPECT_EQ(layouts_.PipelineFor(before_->pipelines(), work_), nullptr);
}

}  // namespace
}  // namespace tariff
