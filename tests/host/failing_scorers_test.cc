#include "tariff/host/failing_scorers.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "policy/sample_policy.h"

namespace tariff {
namespace {

// Requests of 64 kinds come in turn, 20 a second, and each that tries the scorer fails.
TEST(KnownBug, AScorerThatFailsForEveryoneIsStillTriedByVariedRequests) {
  const SnapshotPtr snapshot = SampleSnapshot();
  const std::array<ScorerKey, 2> keys{0, 1};
  FailingScorers failing;
  int tried = 0;
  for (uint64_t request = 0; request < 600; ++request) {
    const Time now = Time() + FromMillis(50) * static_cast<int>(request);
    const RequestKind kind{request % 64};
    if (failing.WithdrawnFrom(now, kind, snapshot->catalog(), keys) != 0) continue;
    failing.OnBatch(now, keys[1], kind, request, true);
    ++tried;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(tried, 120), "tried");
}

}  // namespace
}  // namespace tariff
