// Callers give far less time than the policy allows them.
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <set>

#include "absl/strings/str_cat.h"
#include "failures/reshaping.h"
#include "tariff/policy/succession.h"

namespace tariff::lab {
namespace {

sim::Options Allowing(uint32_t deadline_ms) {
  return WithFirstPolicy([=](wire::Policy& policy) { policy.set_deadline_ms(deadline_ms); });
}

// From the third second, so many in ten requests are sent late, with only `timeout` left of the deadline.
sim::Options SomeGiving(const Scenario& scenario, Duration timeout, uint64_t tenths,
                        std::set<uint64_t>* ids = nullptr) {
  sim::Options options;
  options.traffic = [&scenario, timeout, tenths, ids](int region, int shard, int shards) {
    return [&scenario, timeout, tenths, ids, count = uint64_t{0},
            traffic = Traffic(scenario, region, shard, shards)]() mutable {
      std::optional<Request> next = traffic.Next();
      if (!next || next->due <= 2s || ++count % 10 >= tenths) return next;
      next->due -= scenario.deadline - timeout;
      if (ids != nullptr) ids->insert(next->id);
      return next;
    };
  };
  return options;
}

// Once three hosts, which can do 900 baselines a second, have settled under a policy of one second.
struct Mixed {
  Mixed(int rate, Duration timeout, uint64_t tenths) {
    const Scenario scenario = Script(
        12s, absl::StrCat("deadline_ms = 1000\nregions.east = { hosts = { gen2 = 3 }, rate = ", rate, " }"));
    std::set<uint64_t> ids;
    Trial trial(scenario, SomeGiving(scenario, timeout, tenths, &ids));
    trial.run().Finish();
    for (const RecordRow& row : trial.records()) {
      if (row.request.due >= 6s) (ids.contains(row.request.id) ? short_ones : others).push_back(row);
    }
  }

  std::vector<RecordRow> short_ones;
  std::vector<RecordRow> others;
};

// The share that is refused of the most valuable `part`.
double Refused(std::vector<RecordRow> rows, double part = 1) {
  std::ranges::sort(rows, std::greater(), [](const RecordRow& row) { return row.request.value; });
  rows.resize(static_cast<size_t>(part * static_cast<double>(rows.size())));
  return static_cast<double>(std::ranges::count(rows, RecordRow::Outcome::kRefused, &RecordRow::outcome)) /
         static_cast<double>(rows.size());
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

TEST(ShortCallers, AndOthersAreRefusedByValueAlikeInAnOverload) {
  for (const uint64_t tenths : {2, 5, 7, 9}) {
    const Mixed mixed(1270, 140ms, tenths);
    EXPECT_LT(Refused(mixed.short_ones, 0.25), 0.05) << tenths;
    EXPECT_LT(Refused(mixed.others, 0.25), 0.05) << tenths;
  }
}

TEST(ShortCallers, GetNoOtherRequestRefusedThatHasTimeToWait) {
  for (const Duration timeout : {4ms, 20ms, 140ms}) {
    for (const uint64_t tenths : {7, 9})
      EXPECT_EQ(Refused(Mixed(820, timeout, tenths).others), 0) << Millis(timeout) << " " << tenths;
  }
}

// For 1.5 s in every 5, baselines are 1.2 times what the hosts can do. Three in ten are a batch of little
// value, with the time to wait that out. One seed's share scatters by 0.6%, so it takes many to tell.
TEST(ShortCallers, PassAQueueOfOthersThatABurstHasBuilt) {
  std::string fleet = R"(
      deadline_ms = 1000
      classes.slow = { lanes = 1, speed = { light = 0.35, medium = 0.35, large = 0.35, rerank = 0.35 } }
      regions.east = { hosts = { slow = 3 }, rate = [[0, 227])";
  for (int at = 0; at < 20; at += 5)
    absl::StrAppend(&fleet, ", [", at + 3.49, ", 227], [", at + 3.5, ", 378], [", at + 4.99, ", 378], [",
                    at + 5, ", 227]");
  Scenario scenario = Script(22s, fleet + "] }");
  std::vector<RecordRow> rows;
  for (scenario.seed = 1; scenario.seed <= 54; ++scenario.seed) {
    std::set<uint64_t> ids;
    sim::Options options = SomeGiving(scenario, 120ms, 7, &ids);
    options.traffic = [&ids, traffic = options.traffic](int region, int shard, int shards) {
      return [&ids, source = traffic(region, shard, shards)] {
        std::optional<Request> next = source();
        if (next && !ids.contains(next->id)) next->value /= 1000;
        return next;
      };
    };
    Trial trial(scenario, options);
    trial.run().Finish();
    std::ranges::copy_if(trial.records(), std::back_inserter(rows), [&](const RecordRow& row) {
      return row.request.due > 6s && ids.contains(row.request.id);
    });
  }
  EXPECT_LT(Refused(rows), 0.01);
}

TEST(ShortCallers, WasteNoLanesOnCopiesInAnOverloadUnderAVeryLongPolicy) {
  Trial trial(Script(8s, "regions.east = { hosts = { gen2 = 3 }, rate = 1270 }"), Allowing(60'000));
  trial.run().Finish();
  EXPECT_GT(trial.Sum(2s, 8s).inflow, 0.95 * 6 * 900);
}

// Hosts keep no room in their meters for baselines that cannot wait for more.
TEST(KnownBug, VeryShortCallersAreRefusedAtAnyValueBesideOthers) {
  EXPECT_LT(Refused(Mixed(1270, 20ms, 10).short_ones, 0.25), 0.05);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Refused(Mixed(1270, 20ms, 7).short_ones, 0.25), 0.05), "Refused");
}

// The users need 0.8 of the hosts. Seven in ten requests are a flood of a thousandth of their value.
double UsersRefusedBesideAFloodThatGives(Duration timeout) {
  const Scenario scenario = Script(14s, R"(
      deadline_ms = 1000
      classes.slow = { lanes = 1, speed = { light = 0.175, medium = 0.175, large = 0.175, rerank = 0.175 } }
      regions.east = { hosts = { slow = 3 }, rate = [[2, 125], [2.1, 420]] })");
  std::set<uint64_t> flood;
  sim::Options options = SomeGiving(scenario, timeout, 7, &flood);
  options.traffic = [&flood, traffic = options.traffic](int region, int shard, int shards) {
    return [&flood, source = traffic(region, shard, shards)] {
      std::optional<Request> next = source();
      if (next && flood.contains(next->id)) next->value /= 1000;
      return next;
    };
  };
  Trial trial(scenario, options);
  trial.run().Finish();
  std::vector<RecordRow> users;
  std::ranges::copy_if(trial.records(), std::back_inserter(users), [&](const RecordRow& row) {
    return row.request.due > 6s && !flood.contains(row.request.id);
  });
  return Refused(users);
}

TEST(ShortCallers, InACheapFloodGetNoPatientUsersRefused) {
  EXPECT_LT(UsersRefusedBesideAFloodThatGives(1000ms), 0.03);
  EXPECT_LT(UsersRefusedBesideAFloodThatGives(70ms), 0.03);
}

// West is out of reach, and east buys depth with most of the budget until west's callers surge.
double WestsLanesSoonAfterASurgeThatGives(Duration timeout) {
  Scenario scenario = Script(9s, R"(
      deadline_ms = 300
      fleet_budget = 0.5
      classes.slow = { lanes = 1, speed = { light = 0.175, medium = 0.175, large = 0.175, rerank = 0.175 } }
      classes.fast = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      regions.east = { hosts = { fast = 3 }, rate = 100, rtt_ms = { west = 400 } }
      regions.west = { hosts = { slow = 3 }, rate = [[6, 10], [6.1, 110]] })");
  double lanes = 0;
  constexpr uint64_t kSeeds = 6;
  for (scenario.seed = 1; scenario.seed <= kSeeds; ++scenario.seed) {
    sim::Options options = SomeGiving(scenario, timeout, 8);
    options.traffic = [&scenario, brief = options.traffic](int region, int shard, int shards) {
      if (region == kWest) return brief(region, shard, shards);
      return sim::Users::Source(
          [traffic = Traffic(scenario, region, shard, shards)]() mutable { return traffic.Next(); });
    };
    Reshaping trial(scenario, options);
    trial.Until(8s);
    const wire::Plan& plan = trial.newest().plan();
    lanes += plan.regions(kWest).wish() / kSeeds;
  }
  return lanes;
}

TEST(KnownBug, ARegionWhoseShortCallersSurgeGetsItsBudgetLate) {
  const double patient = WestsLanesSoonAfterASurgeThatGives(120ms);
  const double brief = WestsLanesSoonAfterASurgeThatGives(25ms);
  EXPECT_GT(patient, 1.5);
  EXPECT_GT(brief, 0.7 * patient);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(brief, 0.95 * patient), "brief");
}

// Baselines take nine tenths of both regions.
TEST(ShortCallers, AreRefusedNoMoreOftenForALongPolicyInANearlyFullFleet) {
  const auto unanswered = [](uint32_t allowed) {
    Scenario scenario = Script(14s, R"(
        deadline_ms = 140
        regions.east = { hosts = { gen2 = 3 }, rate = 1600, rtt_ms = { west = 50 } }
        regions.west = { hosts = { gen2 = 3 }, rate = 60 })");
    int64_t sum = 0;
    for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
      Trial trial(scenario, Allowing(allowed));
      trial.run().Finish();
      sum += trial.Unanswered(4s);
    }
    return sum;
  };
  EXPECT_LE(unanswered(1000), unanswered(140));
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
  std::vector<std::string> faults = FaultsOfEast();
  faults.emplace_back(R"({ at_s = 4, do = "pause", role = "all", region = "east" })");
  for (const std::string& fault : faults) {
    for (const uint32_t allowed : {180, 1000, 60'000}) {
      Trial trial(Script(6s, kTwoRegions, fault), Allowing(allowed));
      trial.run().Finish();
      EXPECT_EQ(trial.Unanswered(), 0) << allowed << fault;
    }
  }
}

// With a host down, a cell that has lost all waits for the rest before it serves again.
TEST(ShortCallers, MakeNoOutageOfAStallThatOthersWaitOut) {
  const Scenario scenario =
      Script(6s, R"(
      deadline_ms = 500
      regions.east = { hosts = { gen2 = 3 }, rate = 400, rtt_ms = { west = 20 } }
      regions.west = { hosts = { gen2 = 1 }, rate = 20 })",
             R"({ at_s = 2, do = "kill", role = "host", region = "east", fraction = 0.34 },
         { at_s = 4, for_s = 0.055, do = "pause", role = "host", region = "east" })");
  Trial trial(scenario, SomeGiving(scenario, 80ms, 5));
  trial.run().RunUntil(4100ms);
  EXPECT_TRUE(trial.Serving(trial.Find(Kind::kMatcher)));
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
