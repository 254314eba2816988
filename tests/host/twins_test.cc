#include "tariff/host/twins.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

Time At(double ms) { return Time{} + FromMillis(ms); }

TEST(Twins, KnowsACopyInEitherOrderUntilTheFirstIsDue) {
  Twins twins;
  twins.Add(7, false, At(100));
  twins.Add(8, true, At(100));
  EXPECT_TRUE(twins.Has(At(50), 7, true));
  EXPECT_TRUE(twins.Has(At(50), 8, false));
  EXPECT_FALSE(twins.Has(At(50), 9, true));
  EXPECT_FALSE(twins.Has(At(100), 7, true));
}

TEST(Twins, CallersThatRepeatOrOmitIdsAreNotTakenForCopies) {
  Twins twins;
  twins.Add(7, false, At(100));
  twins.Add(0, true, At(100));
  EXPECT_FALSE(twins.Has(At(50), 7, false));
  EXPECT_FALSE(twins.Has(At(50), 0, true));
}

}  // namespace
}  // namespace tariff
