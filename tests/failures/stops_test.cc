// Why the decision log says that requests got only the baseline.
#include <mutex>
#include <set>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

std::set<v1::Explanation::Stop> StopsUnder(const std::function<void(wire::Policy&)>& edit) {
  std::mutex mutex;
  std::set<v1::Explanation::Stop> stops;
  sim::Options options;
  options.edit_policy = [&](wire::Policy& policy) {
    policy.set_sample_share(1);
    edit(policy);
  };
  options.parts.matcher = [&](MatcherConfig config, Network& network) {
    config.on_decision = [&](const auto& decision) {
      const std::lock_guard lock(mutex);
      if (decision.answer.has_explanation()) stops.insert(decision.answer.explanation().stop());
    };
    return MakeMatcher(std::move(config), network);
  };
  Trial(Script(5s, R"(
      surfaces.feed = { share = 0.6, value_median = 1, value_sigma = 0.9 }
      surfaces.batch = { share = 0.4, value_median = 1000, value_sigma = 0.9 }
      regions.east = { hosts = { gen2 = 6 }, rate = 500 })"),
        options)
      .run()
      .Finish();
  return stops;
}

TEST(Stops, NameAShareOrAPinWhicheverFixedTheBaseline) {
  const auto shared =
      StopsUnder([](wire::Policy& policy) { (*policy.mutable_shares())["surface/batch"] = 0.3; });
  EXPECT_TRUE(shared.contains(v1::Explanation::SHARE));
  EXPECT_FALSE(shared.contains(v1::Explanation::PINNED));
  EXPECT_THAT(StopsUnder([](wire::Policy& policy) { policy.set_pinned_depth(policy.depths(0).name()); }),
              testing::ElementsAre(v1::Explanation::PINNED));
}

}  // namespace
}  // namespace tariff::lab
