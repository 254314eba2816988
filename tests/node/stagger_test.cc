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

TEST(Stagger, APausePassesFasterOnlyWithProcessorsToSpare) {
  EXPECT_EQ(PauseServed(FromMillis(50), FromMillis(80), 8), FromMillis(50));
  EXPECT_EQ(PauseServed(FromMillis(50), FromMillis(300), 8), FromMillis(250));
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(1, &cores);
  EXPECT_EQ(IdleTime("cpu  1 0 2 900 0\ncpu0 1 0 1 700 0\ncpu1 0 0 1 200 0\nintr 1 1 1 1", cores),
            FromMillis(2000));
  EXPECT_EQ(IdleTime("", cores), Duration::zero());
}

}  // namespace
}  // namespace tariff
