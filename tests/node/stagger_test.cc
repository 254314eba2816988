#include "tariff/node/stagger.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

TEST(Stagger, OnlyAStartThatWaitedForAProcessorPauses) {
  EXPECT_EQ(StartPause("10000000 50000 3", 1), Duration::zero());
  EXPECT_EQ(StartPause("10000000 8000000 9", 0.5), FromMillis(750));
  // A kernel may lack the file.
  EXPECT_EQ(StartPause("", 1), Duration::zero());
}

}  // namespace
}  // namespace tariff
