// Which costs a caller may state.
#include <gtest/gtest.h>

#include <limits>

#include "policy/sample_policy.h"
#include "tariff/gateway/estimator.h"

namespace tariff {
namespace {

// The sample policy's first scorer costs 10.
class StatedCosts : public testing::Test {
 protected:
  StatedCosts() { estimator_.Adopt(snapshot_); }

  absl::StatusOr<frame::Work> State(float cost, const std::string& surface = "feed") {
    frame::Work work;
    work.request.surface = surface;
    v1::Estimate estimate;
    (*estimate.mutable_quality())[snapshot_->pipelines().first().catalog().depths()[kBaseline].name] = 1;
    (*estimate.mutable_item_cost_us())[snapshot_->pipelines().first().catalog().scorers().front().name] =
        cost;
    const std::string serialized = estimate.SerializeAsString();
    work.request.estimate = serialized;
    if (absl::Status status = estimator_.Estimate(work); !status.ok()) return status;
    work.request.surface = {};
    return work;
  }

  SnapshotPtr snapshot_ = SampleSnapshot();
  Estimator estimator_{nullptr};
};

TEST_F(StatedCosts, MayBeInAnyUnit) {
  for (const float unit : {1e-18F, 1e-6F, 1e8F, 1e18F}) {
    for (int request = 0; request < 200; ++request) {
      const float cost = request % 2 == 0 ? 5 : 20;
      const absl::StatusOr<frame::Work> work = State(cost * unit, std::to_string(std::log(unit)));
      ASSERT_TRUE(work.ok()) << work.status();
      frame::Answer answer;
      for (const float measured : {cost, 0.F})
        answer.tail.Edit().mutable_measured()->add_item_cost_us(measured);
      estimator_.OnAnswer(*work, answer);
      if (request < 100) continue;
      EXPECT_NEAR(work->bid.item_cost_us[0] / cost, 1, 0.1) << unit;
    }
  }
}

TEST_F(StatedCosts, AreMalformedOnlyIfNegativeOrNotFinite) {
  using Limits = std::numeric_limits<float>;
  for (const float cost : {0.F, Limits::denorm_min(), Limits::max()})
    EXPECT_NEAR(State(cost, std::to_string(cost).substr(0, 3)).value().bid.item_cost_us[0], 10, 0.1) << cost;
  for (const float cost : {-1.F, Limits::infinity(), Limits::quiet_NaN()})
    EXPECT_TRUE(absl::IsInvalidArgument(State(cost).status())) << cost;
}

}  // namespace
}  // namespace tariff
