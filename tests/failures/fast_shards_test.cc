// A few fast hosts, which answer more requests than one matcher's thread can carry.
#include <gtest/gtest-spi.h>

#include "absl/strings/str_cat.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// Each card would answer 25,000 requests a second at the usual prices.
int MatchersWithHosts(const std::string& hosts) {
  Trial trial(Script(6s, absl::StrCat(R"(
      deadline_ms = 50
      cell_hosts = 3
      classes.card = { lanes = 8, speed = { light = 48, medium = 48, large = 48, rerank = 48 } }
      classes.cpu = { lanes = 8, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      regions.east = { rate = 3000, hosts = )",
                                      hosts, " }")));
  trial.run().RunUntil(5900ms);
  int matchers = 0;
  for (const NodeId matcher : trial.run().fleet().layout().Find(Kind::kMatcher))
    matchers += trial.Metric(matcher, "tariff_matcher_attached_hosts") > 0 ? 1 : 0;
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  return matchers;
}

TEST(FastHosts, SpreadOverSeveralMatchers) { EXPECT_GE(MatchersWithHosts("{ card = 12 }"), 4); }

TEST(KnownBugOfShards, FastHostsBesideARareClassAllHaveOneMatcher) {
  const int matchers = MatchersWithHosts("{ card = 12, cpu = 4 }");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(matchers, 1), "matchers");
}

}  // namespace
}  // namespace tariff::lab
