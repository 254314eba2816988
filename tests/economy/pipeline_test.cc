#include "tariff/economy/pipeline.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace tariff {
namespace {

wire::Policy TwoDepths() {
  wire::Policy policy;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(
    deadline_ms: 40
    scorers { name: "light" item_cost_us: 1 }
    scorers { name: "heavy" item_cost_us: 50 }
    depths { name: "base" stages { scorer: "light" items: 100 } }
    depths { name: "deep" stages { scorer: "light" items: 100 } stages { scorer: "heavy" items: 20 } }
    classes { name: "plain" }
    classes { name: "card" speed { key: "heavy" value: 9 } })",
                                                            &policy));
  return policy;
}

TEST(Pipeline, KeepsItsIdUnlessPositionsChangeTheirMeaning) {
  const uint64_t id = Pipeline(TwoDepths()).id();
  wire::Policy policy = TwoDepths();
  policy.set_deadline_ms(80);
  policy.set_pinned_depth("base");
  policy.mutable_scorers(1)->set_disabled(true);
  EXPECT_EQ(Pipeline(policy).id(), id);
  policy.mutable_depths(1)->mutable_stages(1)->set_items(21);
  EXPECT_NE(Pipeline(policy).id(), id);
}

TEST(Pipeline, GivesAnUnstatedSpeedAsOne) {
  const Pipeline pipeline(TwoDepths());
  EXPECT_EQ(pipeline.Speed(0, 1), 1);
  EXPECT_EQ(pipeline.Speed(1, 0), 1);
  EXPECT_EQ(pipeline.Speed(1, 1), 9);
  EXPECT_FLOAT_EQ(pipeline.MeanSpeed(1), 3);
}

}  // namespace
}  // namespace tariff
