// Callers give far less time than the policy allows them.
#include <algorithm>

#include "absl/strings/str_cat.h"
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

sim::Options Allowing(uint32_t deadline_ms) {
  return WithFirstPolicy([=](wire::Policy& policy) { policy.set_deadline_ms(deadline_ms); });
}

// From the third second, so many in ten requests are sent late, with only `timeout` left of the deadline.
sim::Options SomeGiving(const Scenario& scenario, Duration timeout, uint64_t tenths) {
  sim::Options options;
  options.traffic = [&scenario, timeout, tenths](int region, int shard, int shards) {
    return [&scenario, timeout, tenths, count = uint64_t{0},
            traffic = Traffic(scenario, region, shard, shards)]() mutable {
      std::optional<Request> next = traffic.Next();
      if (next && next->due > 2s && ++count % 10 < tenths) next->due -= scenario.deadline - timeout;
      return next;
    };
  };
  return options;
}

// The baselines are 1.4 times what the hosts can do.
TEST(ShortCallers, LoseTheLeastValuableRequestsInAnOverload) {
  for (const uint32_t allowed : {500, 2000}) {
    Trial trial(Script(10s, "regions.east = { hosts = { gen2 = 3 }, rate = 1270 }"), Allowing(allowed));
    trial.run().Finish();
    std::vector<RecordRow> rows = trial.records();
    std::erase_if(rows, [](const RecordRow& row) { return row.request.due < 4s; });
    std::ranges::sort(rows, std::greater(), [](const RecordRow& row) { return row.request.value; });
    rows.resize(rows.size() / 4);
    EXPECT_LT(std::ranges::count(rows, RecordRow::Outcome::kRefused, &RecordRow::outcome),
              std::ssize(rows) / 20)
        << allowed;
    EXPECT_GT(trial.Sum(4s, 10s).inflow, 0.95 * 6 * 900) << allowed;
  }
}

// East's baselines are 1.35 times what its hosts can do.
TEST(ShortCallers, OverflowToARegionThatHasRoom) {
  Trial trial(Script(14s, R"(
      deadline_ms = 140
      regions.east = { hosts = { gen2 = 3 }, rate = 1220, rtt_ms = { west = 50 } }
      regions.west = { hosts = { gen2 = 3 }, rate = 60 })"),
              Allowing(1000));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(4s), 0);
}

constexpr std::string_view kTwoRegions = R"(
    regions.east = { hosts = { gen2 = 6 }, rate = 500, rtt_ms = { west = 20 } }
    regions.west = { hosts = { gen2 = 6 }, rate = 100 }
)";

std::vector<std::string> FaultsOfEast() {
  std::vector<std::string> events;
  for (const char* fault : {R"("pause", role = "all")", R"("pause", role = "router")",
                            R"("pause", role = "host")", R"("isolate", from = "everyone", role = "all")",
                            R"("isolate", from = "everyone", role = "all", direction = "in")",
                            R"("isolate", from = "everyone", role = "all", direction = "out")"})
    events.push_back(absl::StrCat(R"({ at_s = 4, for_s = 1.5, region = "east", do = )", fault, " }"));
  return events;
}

TEST(ShortCallers, FailOverInTimeToReachAnotherRegion) {
  for (const std::string& fault : FaultsOfEast()) {
    for (const uint32_t allowed : {1000, 60'000}) {
      Trial trial(Script(6s, kTwoRegions, fault), Allowing(allowed));
      trial.run().Finish();
      EXPECT_EQ(trial.Unanswered(), 0) << allowed << fault;
    }
  }
}

TEST(ShortCallers, FailOverInTimeThoughTheyAreFew) {
  for (const std::string& fault : FaultsOfEast()) {
    const Scenario scenario =
        Script(6s, absl::StrCat("deadline_ms = 1000\n", std::string(kTwoRegions)), fault);
    Trial trial(scenario, SomeGiving(scenario, 150ms, 2));
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(), 0) << fault;
  }
}

}  // namespace
}  // namespace tariff::lab
