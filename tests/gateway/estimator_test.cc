#include "tariff/gateway/estimator.h"

#include <gtest/gtest.h>

#include "tariff/policy/allowances.h"
#include "tariff/policy/file/policy_file.h"

namespace tariff {
namespace {

TEST(Estimator, WithoutAModelEachRequestKeepsItsOwnValue) {
  const wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
  Estimator estimator(nullptr);
  estimator.Adopt(Snapshot::Make(FirstState(policy)).value());
  for (const float value : {100.F, 0.F, 3.F}) {
    wire::Work work;
    work.mutable_request()->set_value(value);
    ASSERT_TRUE(estimator.Estimate(work).ok());
    EXPECT_TRUE(work.blind());
    EXPECT_EQ(work.value(), value);
    EXPECT_FALSE(estimator.FellBack(work)) << "that would raise TariffValueModelFailing";
  }
}

}  // namespace
}  // namespace tariff
