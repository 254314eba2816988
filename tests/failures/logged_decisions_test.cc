// The decision log as a count of the traffic, which `tariff whatif` takes it for.
#include <map>
#include <mutex>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(LoggedDecisions, AnOverloadedFleetLogsOneFirstAttemptOfEachRequest) {
  std::mutex mutex;
  std::map<uint64_t, int> first_attempts;
  int refusals = 0;
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { policy.set_sample_share(1); };
  options.parts.matcher = [&](MatcherConfig config, Network& network) {
    config.on_decision = [&](const auto& decision) {
      const std::lock_guard lock(mutex);
      first_attempts[decision.work.attempt.key] += decision.work.attempt.retry ? 0 : 1;
      refusals += decision.refusal ? 1 : 0;
    };
    return MakeMatcher(std::move(config), network);
  };
  Trial(Script(5s, "regions.east = { hosts = { gen2 = 2 }, rate = 1200 }"), options).run().Finish();

  std::map<int, size_t> requests_by_lines;
  for (const auto& [key, lines] : first_attempts) ++requests_by_lines[lines];
  EXPECT_GT(refusals, 500);
  EXPECT_EQ(requests_by_lines[0] + requests_by_lines[1], first_attempts.size());
  // A first attempt that silently loses to a copy leaves no line.
  EXPECT_LT(requests_by_lines[0], first_attempts.size() / 50);
}

}  // namespace
}  // namespace tariff::lab
