#include "tariff/host/failing_scorers.h"

#include <gtest/gtest.h>

#include "policy/sample_policy.h"

namespace tariff {
namespace {

// Requests of 64 kinds come in turn, 20 a second, and each that tries the scorer fails.
TEST(FailingScorers, OneThatFailsForEveryoneIsSeldomTriedByVariedRequests) {
  const SnapshotPtr snapshot = SampleSnapshot();
  const std::array<ScorerKey, 2> keys{0, 1};
  FailingScorers failing;
  int tried = 0;
  for (uint64_t request = 0; request < 600; ++request) {
    const Time now = Time() + FromMillis(50) * static_cast<int>(request);
    const RequestKind kind{request % 64};
    if (failing.WithdrawnFrom(now, kind, snapshot->pipelines().first().catalog(), keys) != 0) continue;
    failing.OnBatch(now, keys[1], kind, request, true);
    ++tried;
  }
  EXPECT_LT(tried, 120);

  const Time now = Time() + FromMillis(50) * 600;
  failing.OnBatch(now, keys[1], RequestKind{0}, 600, true);
  EXPECT_NE(failing.WithdrawnFrom(now, RequestKind{63}, snapshot->pipelines().first().catalog(), keys), 0);
  EXPECT_EQ(failing.WithdrawnFrom(now, RequestKind{64}, snapshot->pipelines().first().catalog(), keys), 0)
      << "it never failed";
  failing.OnBatch(now, keys[1], RequestKind{64}, 601, false);
  EXPECT_EQ(failing.WithdrawnFrom(now, RequestKind{63}, snapshot->pipelines().first().catalog(), keys), 0);
}

}  // namespace
}  // namespace tariff
