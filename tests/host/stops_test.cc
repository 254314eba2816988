// An explanation names what really kept a request from going deeper.
#include "host/scheduler_rig.h"

namespace tariff {
namespace {

using Explanations = SchedulerRig;

TEST_F(Explanations, NameThePinOnlyAtThePinnedDepth) {
  Start(1, std::string("pinned_depth = 'widest'") + kCatalog);
  const auto pin = [&](frame::Work& work) {
    work.terms.fixed_depth = snapshot_->pipelines().first().pinned_depth().value_or(0);
  };
  EXPECT_EQ(Serve(pin), "widest");
  EXPECT_EQ(stop_, v1::Explanation::PINNED);
  item_us_["light"] = 200;
  EXPECT_EQ(Serve(pin), "wide");
  EXPECT_EQ(stop_, v1::Explanation::DEADLINE);
}

TEST_F(Explanations, TellTheAllowanceFromTheDeadline) {
  Start(1);
  scheduler_->lanes().SetAllowance(now_, 0.2);
  RunFor(kWindow);
  EXPECT_EQ(Serve(), "wide");
  EXPECT_EQ(stop_, v1::Explanation::BUDGET);
  for (const double allowance : {0.9, 1.0}) {
    Start(1);
    scheduler_->lanes().SetAllowance(now_, allowance);
    item_us_["light"] = 200;
    EXPECT_EQ(Serve(), "wide");
    EXPECT_EQ(stop_, v1::Explanation::DEADLINE);
  }
}

}  // namespace
}  // namespace tariff
