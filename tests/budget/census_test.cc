#include "tariff/budget/census.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tariff/budget/fence.h"
#include "tariff/economy/random.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/floors.h"
#include "tariff/policy/succession.h"

namespace tariff::budget {
namespace {

using namespace std::chrono_literals;
using enum Attendance::Presence;

// From a matcher that last reached the coordinators at `heard_at`.
wire::Beat BeatAt(Duration now, Duration heard_at, uint64_t generation = 0) {
  wire::Beat beat;
  beat.set_generation(generation);
  beat.set_echo_us(Stamp(Time(now)));
  beat.set_unheard_us((now - heard_at).count());
  return beat;
}

// One region, its stored state and its planner's census. Silent nodes can all reach each other.
class Region {
 public:
  struct Node {
    uint64_t id = 0;
    // 0 for a matcher.
    uint32_t lanes = 0;
    Version first{};
    Version version{};
    double cap = HUGE_VAL;
    Attendance::Presence presence = kHeard;
    bool runs = true;
    Fence fence{};
  };

  explicit Region(int early_takes = 10) : early_takes_(early_takes) {
    policy_.set_host_budget(1);
    policy_.set_fleet_budget(1);
    wire::Policy::Region& region = *policy_.add_regions();
    region.set_name("east");
    region.set_budget(1);
    state_ = FirstState(policy_);
    RestartCoordinators();
    for (const uint32_t lanes : {0, 0, 1, 2, 4}) Start(lanes);
    Run(1s);
  }

  std::vector<Node>& nodes() { return nodes_; }
  const wire::Census& stored() const { return state_.census(0); }
  void Start(uint32_t lanes) { nodes_.push_back({nodes_.size() + 1, lanes, Version{state_.version()}}); }
  void Deliver(Node& node) const {
    node.version = Version{state_.version()};
    node.cap = cap();
  }
  void RestartCoordinators() { census_.emplace(now_, stored()); }
  void SetCap(double lanes) {
    std::isfinite(lanes) ? policy_.set_fleet_budget_lanes(lanes) : policy_.clear_fleet_budget_lanes();
    state_ = WithPolicy(state_, policy_);
    state_.mutable_change()->set_version(state_.version());
  }
  void RetireMatcher(uint64_t id) {
    SetCap(cap());
    Retire(std::to_string(id), state_);
    RestartCoordinators();
  }
  // The planner takes the census and stores it: in each of the first seconds, and at the end.
  void Run(Duration length) {
    const Time end = now_ + length;
    for (int second = 0; second < early_takes_ && now_ + 1s < end; ++second) Take(now_ + 1s);
    Take(end);
  }

  Time now() const { return now_; }
  uint64_t Counted() const { return stored().cut() != 0 ? census_.value().UnconfirmedLanes() : 0; }
  // The loosest cap that a running matcher has.
  double TrueCap() const {
    double loosest = 0;
    for (const Node& node : nodes_) loosest = std::max(loosest, node.runs && node.lanes == 0 ? node.cap : 0);
    return loosest;
  }
  // The lanes that can work under a looser cap than the stored one.
  uint64_t TrueLanes() const {
    uint64_t lanes = 0;
    for (const Node& node : nodes_) lanes += node.runs && node.cap > cap() ? node.lanes : 0;
    return TrueCap() > cap() ? lanes : 0;
  }

 private:
  void Take(Time now) {
    now_ = now;
    Attendance attendance;
    for (Node& node : nodes_) {
      if (node.presence == kSilent) continue;
      Deliver(node);
      if (node.lanes == 0)
        attendance.matchers.push_back(
            {std::to_string(node.id), node.presence, node.version, 0, node.version});
      if (node.lanes == 0) continue;
      wire::Beat beat = BeatAt(now.time_since_epoch(), now.time_since_epoch(), stored().generation());
      beat.set_version(state_.version());
      node.fence.OnOwnMatcher(beat);
      Attendance::Host host{node.id, node.presence, node.first, node.lanes};
      host.resumed_version = node.fence.returned_version();
      // As if each had just changed its matcher.
      attendance.hosts.insert(attendance.hosts.end(), 2, host);
    }
    census_.value().Take(
        now_, {.change = Version{state_.change().version()}, .generation = Version{stored().generation()}},
        attendance);
    if (census_.value().Update(Version{state_.version() + 1}, *state_.mutable_census(0)) !=
        Census::News::kNone)
      state_.set_version(state_.version() + 1);
  }
  double cap() const { return policy_.has_fleet_budget_lanes() ? policy_.fleet_budget_lanes() : HUGE_VAL; }

  const int early_takes_;
  Time now_ = Time(1h);
  wire::Policy policy_;
  wire::State state_;
  std::optional<Census> census_;
  std::vector<Node> nodes_;
};

// A spell cuts some nodes off at once. Anything may then happen, until they return.
void RunSpell(Random& random, Region& region, int& missed) {
  for (Region::Node& node : region.nodes()) {
    if (node.runs && random.Uniform() < 0.4) node.presence = kSilent;
  }
  for (int step = 0; step < 12; ++step) {
    Region::Node& node = region.nodes()[random.Next() % region.nodes().size()];
    const uint64_t move = random.Next() % 8;
    if (move == 0) region.RestartCoordinators();
    if (move == 1) region.SetCap(HUGE_VAL);
    if (move == 2 || move == 3) region.SetCap(static_cast<double>(1 + random.Next() % 8));
    if (move == 4) region.Deliver(node);
    if (move == 5 && node.runs) {
      node.runs = false;
      node.presence = node.presence == kHeard && random.Uniform() < 0.5 ? kLeft : kSilent;
    }
    if (move == 6) region.Start(random.Next() % 3);
    region.Run(random.Uniform() < 0.3 ? Duration(1h) : Duration(1s));
    ASSERT_GE(region.Counted(), region.TrueLanes());
    if (region.TrueLanes() == 0) continue;
    ASSERT_GE(region.stored().fleet_cap(), region.TrueCap());
    ++missed;
  }
  for (Region::Node& node : region.nodes()) node.presence = node.runs ? kHeard : node.presence;
  region.Run(1s);
}

// The restored census still counts a host that had been killed, beside its successor.
TEST(Census, ARestoreThatNoHostOutlivedDoubtsNoneThatHadBeenReplaced) {
  wire::Census stored;
  stored.set_version(9);
  for (const char* name : {"a", "b"}) stored.add_matchers()->set_name(name);
  stored.set_most_matchers(2);
  stored.set_lanes(2);
  stored.set_most_lanes(1);
  const Census::Basis basis{.change = Version{9}, .restore = Version{9}, .doubted_lanes = 2};
  Attendance attendance;
  attendance.hosts.push_back({.process = 7, .first_version = Version{9}, .lanes = 1});
  attendance.matchers.push_back({"a", kHeard, Version{9}});
  Census census(Time(), stored);
  census.Take(Time(), basis, attendance);
  EXPECT_EQ(census.DoubtedLanes(), 1) << "it may be cut off with the other matcher";
  attendance.matchers.push_back({"b", kHeard, Version{9}});
  census.Take(Time(), basis, attendance);
  EXPECT_EQ(census.DoubtedLanes(), 0);
}

TEST(Census, NeverCountsLessThanSilentHostsCanSpendThroughFirstCutsAndRestartsOfAllCoordinators) {
  for (const int early_takes : {0, 10}) {
    int missed = 0;
    for (uint64_t seed = 0; seed < 300; ++seed) {
      SCOPED_TRACE(testing::Message() << seed << ", " << early_takes);
      Random random(Random::Mix(seed));
      Region region(early_takes);
      for (int spell = 0; spell < 4; ++spell) ASSERT_NO_FATAL_FAILURE(RunSpell(random, region, missed));
    }
    EXPECT_GT(missed, 1000);
  }
}

TEST(Census, NeitherTimeNorReplacementsFreeASideThatMissedAFirstCut) {
  Region region;
  for (const int cut_off : {1, 4}) region.nodes()[cut_off].presence = kSilent;
  region.SetCap(5);
  for (const uint32_t lanes : {0, 4}) region.Start(lanes);
  for (int day = 0; day < 3; ++day) {
    region.Run(24h);
    EXPECT_EQ(region.Counted(), 4);
    region.RestartCoordinators();
  }
  region.RetireMatcher(2);
  region.Run(11s);
  EXPECT_EQ(region.Counted(), 0);
  EXPECT_EQ(region.stored().lanes(), 7);
}

TEST(Census, NodesThatCrashAndAreReplacedInTurnLeaveNoTrace) {
  Region region;
  for (size_t index = 0; index < 20; ++index) {
    region.nodes()[index].presence = kSilent;
    region.Start(region.nodes()[index].lanes);
    region.Run(1s);
    if (index % 3 == 0) region.RestartCoordinators();
    for (int round = 0; round < 2; ++round) region.Run(11s);
  }
  EXPECT_EQ(region.stored().matchers_size(), 2);
  EXPECT_EQ(region.stored().lanes(), 7);
}

TEST(Census, ADeadMatcherKeepsNoHostsThatCrashLaterAndAreReplaced) {
  Region region;
  region.nodes()[1].presence = kSilent;
  region.Run(30s);
  for (size_t index = 2; index < 10; ++index) {
    region.nodes()[index].presence = kSilent;
    region.Start(region.nodes()[index].lanes);
    region.Run(30s);
  }
  region.SetCap(5);
  region.Run(1s);
  EXPECT_EQ(region.Counted(), 0);
}

TEST(Census, ADeadHostKeepsNoMatcherThatCrashesLaterAndIsReplaced) {
  Region region;
  region.nodes()[4].presence = kSilent;
  region.Run(30s);
  region.nodes()[1].presence = kSilent;
  region.Start(0);
  region.Run(30s);
  region.SetCap(5);
  region.Run(1s);
  EXPECT_EQ(region.Counted(), 0);
}

TEST(Census, NodesThatStopInOrderGoAtOnce) {
  Region region;
  for (const int stopped : {1, 4}) region.nodes()[stopped].presence = kLeft;
  region.Run(1s);
  EXPECT_EQ(region.stored().matchers_size(), 1);
  EXPECT_EQ(region.stored().lanes(), 3);
}

TEST(Census, AHostThatHasLeftDoesNotReturnByADeadMatchersReport) {
  const Time now(1h);
  Census census(now, {});
  for (const Attendance::Presence presence : {kHeard, kLeft, kSilent})
    census.Take(now, {}, {.matchers = {{"a"}}, .hosts = {{1, presence, Version{1}, 4}}});
  wire::Census row;
  census.Update(Version{2}, row);
  EXPECT_EQ(row.matchers_size(), 1);
  EXPECT_EQ(row.lanes(), 0);
}

TEST(Census, RestartedHostsOfTheLastReleaseDoNotStandForSilentOnes) {
  Region region;
  for (const int cut_off : {1, 4}) region.nodes()[cut_off].presence = kSilent;
  region.SetCap(5);
  region.RestartCoordinators();
  region.Start(4);
  for (Region::Node& node : region.nodes()) node.first = {};
  region.Run(1s);
  EXPECT_GE(region.Counted(), 4);
}

TEST(Census, ARestoreLeavesNoDoubtAboutHostsThatHadBeenReplacedBeforeIt) {
  wire::Census row;
  row.set_version(100);
  row.set_lanes(4);
  row.set_most_lanes(2);
  const Time now(1h);
  Census census(now, row);
  census.Take(now, {Version{100}, Version{100}, 2, 4},
              {.matchers = {{"a"}}, .hosts = {{1, kHeard, Version{50}, 2}}});
  EXPECT_EQ(census.DoubtedLanes(), 0);
}

TEST(Census, CountsEveryReplacedHostAndMatcherThatTheFenceLetsMeet) {
  for (const bool matcher_first : {true, false}) {
    for (Duration gap = 0s; gap < 15s; gap += 1s) {
      Region region;
      for (const bool matcher : {matcher_first, !matcher_first}) {
        region.nodes()[matcher ? 1 : 4].presence = kSilent;
        region.Start(matcher ? 0 : 4);
        region.Run(matcher == matcher_first ? gap : 1h);
      }
      region.SetCap(5);
      region.Run(1s);
      const Duration host_at = matcher_first ? gap : 0s;
      Fence fence;
      fence.OnOwnMatcher(BeatAt(host_at, host_at));
      const bool meet = fence.Allows("a", BeatAt(20s, gap - host_at));
      EXPECT_GE(region.Counted(), meet ? region.TrueLanes() : 0) << Seconds(gap);
      EXPECT_TRUE(meet || gap >= Fence::kTogether);
    }
  }
}

// Nodes are cut off, are replaced and return at random. All that are cut off hear each other's beats.
class Straggling {
 public:
  Straggling(uint64_t seed, bool dropped_hosts_return)
      : random_(Random::Mix(seed)), dropped_hosts_return_(dropped_hosts_return) {}

  void Step() {
    Region::Node& node = region_.nodes()[random_.Next() % region_.nodes().size()];
    const uint64_t move = random_.Next() % 40;
    if (move < 4) node.presence = kSilent;
    const auto known = stragglers_.find(node.id);
    const bool counted = known != stragglers_.end() && now() < known->second.heard_at + Fence::kTogether;
    if (move == 4 && (node.lanes == 0 || counted || dropped_hosts_return_)) node.presence = kHeard;
    if (move == 5) region_.RestartCoordinators();
    if (move > 5 && move < 10 && node.presence == kSilent) region_.Start(node.lanes);
    for (const Region::Node& it : region_.nodes()) {
      if (it.presence != kHeard) continue;
      Straggler& straggler = stragglers_[it.id];
      straggler.heard_at = now();
      straggler.generation = region_.stored().generation();
      straggler.fence.OnOwnMatcher(BeatOf(it));
    }
    ForSilentPairs([&](const Region::Node& host, const Region::Node& matcher) {
      stragglers_[host.id].fence.OnMatcher(std::to_string(matcher.id), BeatOf(matcher));
    });
    // Hosts are heard only through a matcher.
    if (std::ranges::none_of(region_.nodes(),
                             [](const auto& it) { return !it.lanes && it.presence == kHeard; }))
      region_.Start(0);
    region_.Run(1s);
  }

  // Returns whether a pair may work that lost the coordinators far apart.
  bool CutAndCheck() {
    std::map<uint64_t, uint64_t> working;
    bool apart = false;
    ForSilentPairs([&](const Region::Node& host, const Region::Node& matcher) {
      const Straggler& its = stragglers_[host.id];
      if (!its.fence.Allows(std::to_string(matcher.id), BeatOf(matcher))) return;
      working[host.id] = host.lanes;
      apart |= std::chrono::abs(its.heard_at - stragglers_[matcher.id].heard_at) > 2 * kAssuranceTerm;
    });
    uint64_t lanes = 0;
    for (const auto& [id, its] : working) lanes += its;
    for (const uint32_t each : {0, 0, 0, 0, 4, 4, 4, 4}) region_.Start(each);
    region_.Run(1min);
    region_.SetCap(5);
    region_.Run(1min);
    EXPECT_GE(region_.Counted(), lanes);
    return apart;
  }

 private:
  struct Straggler {
    Duration heard_at{};
    uint64_t generation = 0;
    Fence fence;
  };

  Duration now() const { return region_.now().time_since_epoch(); }
  wire::Beat BeatOf(const Region::Node& node) {
    return BeatAt(now(), stragglers_[node.id].heard_at, stragglers_[node.id].generation);
  }
  void ForSilentPairs(auto visit) {
    const auto is_silent = [&](const Region::Node& it) {
      return it.presence == kSilent && stragglers_.contains(it.id);
    };
    for (const Region::Node& host : region_.nodes()) {
      for (const Region::Node& matcher : region_.nodes()) {
        if (host.lanes > 0 && matcher.lanes == 0 && is_silent(host) && is_silent(matcher))
          visit(host, matcher);
      }
    }
  }

  Random random_;
  bool dropped_hosts_return_;
  Region region_;
  std::map<uint64_t, Straggler> stragglers_;
};

void ExpectStragglersCounted(bool dropped_hosts_return) {
  int apart = 0;
  for (uint64_t seed = 0; seed < 6000; ++seed) {
    SCOPED_TRACE(seed);
    Straggling straggling(seed, dropped_hosts_return);
    for (uint64_t step = 0; step < 20 + seed % 100; ++step) straggling.Step();
    apart += straggling.CutAndCheck() ? 1 : 0;
  }
  EXPECT_GT(apart, 100);
}

TEST(Census, CountsEveryHostThatTheFenceLetsWorkHoweverNodesStraggle) { ExpectStragglersCounted(false); }

TEST(Census, DoesSoThoughHostsReturnThatItHasDropped) { ExpectStragglersCounted(true); }

// The row has only a sum of lanes, and both hosts began before it was stored.
TEST(Census, ANewPlannerTakesNoDroppedHostThatReturnsForASilentOne) {
  Region region;
  region.nodes()[4].presence = kSilent;
  region.Start(4);
  region.Run(30s);
  for (const int cut_off : {1, 5}) region.nodes()[cut_off].presence = kSilent;
  region.Run(1s);
  region.nodes()[4].presence = kHeard;
  region.RestartCoordinators();
  region.SetCap(5);
  region.Run(1s);
  EXPECT_GE(region.Counted(), region.TrueLanes());
}

TEST(Census, IsStoredAgainAtOnceIfAHostCatchesUpOnlyWithTheVersionThatCountsIt) {
  wire::Census row;
  Census census(Time(1h), row);
  Attendance attendance{.matchers = {{.name = "a"}}};
  attendance.hosts.push_back({.process = 7, .presence = kSilent, .first_version = Version{3}, .lanes = 2});
  census.Take(Time(1h), {.version = Version{3}}, attendance);
  census.Update(Version{4}, row);
  attendance.hosts = {{.process = 7, .first_version = Version{4}, .lanes = 2}};
  row.set_most_lanes(2);
  census.Take(Time(1h + 1s), {.version = Version{4}}, attendance);
  EXPECT_EQ(census.Update(Version{5}, row), Census::News::kUrgent);
  Census successor(Time(2h), row);
  successor.Take(Time(2h), {.version = Version{6}}, attendance);
  EXPECT_EQ(successor.SilentLanes(), 0);
}

TEST(Fence, KeepsAHostWithItsMatchersThroughADayWithoutCoordinatorsThoughClocksDrift) {
  for (const double rate : {0.999, 1.001}) {
    Fence fence;
    fence.OnOwnMatcher(BeatAt(0s, 0s));
    for (Duration now = 1s; now < 24h; now += 1min) {
      const wire::Beat beat = BeatAt(now, now - FromSeconds(rate * Seconds(now)));
      ASSERT_TRUE(fence.Allows("a", beat));
      fence.OnOwnMatcher(beat);
    }
  }
}

// Hosts 1 and 2 are processors of eight lanes, and the rest are cards of one.
Attendance Heard(std::initializer_list<uint64_t> processes) {
  Attendance attendance{.matchers = {{"m"}}};
  for (const uint64_t process : processes)
    attendance.hosts.push_back(
        {process, kHeard, Version{1}, process <= 2 ? 8U : 1U, process <= 2 ? "cpu" : "card"});
  return attendance;
}

TEST(Census, ANewPlannerKnowsTheClassesOfHostsThatItNeverHeard) {
  const LaneWeights weights = {{"cpu", 0.025}, {"card", 1}};
  wire::Census row;
  Census first(Time(1h), row);
  first.Take(Time(1h), {.weighted = true}, Heard({1, 2, 3, 4}));
  first.Update(Version{2}, row);

  Census second(Time(2h), row);
  second.Take(Time(2h), {.weighted = true}, Heard({1, 3}));
  EXPECT_DOUBLE_EQ(HeaviestOf({9}, second.SilentClasses(), weights).amount, 1.2);

  // So it was stored before the classes stated watts.
  row.clear_classes();
  Census third(Time(3h), row);
  third.Take(Time(3h), {.weighted = true}, Heard({1, 3}));
  third.Update(Version{3}, row);
  EXPECT_DOUBLE_EQ(HeaviestOf({9}, third.SilentClasses(), weights).amount, 9);
  EXPECT_DOUBLE_EQ(HeaviestOf({18}, ClassesOf(row), weights).amount, 10.2);
}

TEST(Census, CardsInThePlaceOfProcessorsAreStoredAtOnce) {
  for (const bool weighted : {false, true}) {
    wire::Census row;
    Census census(Time(1h), row);
    census.Take(Time(1h), {.weighted = weighted}, Heard({1, 2}));
    census.Update(Version{2}, row);
    census.Take(Time(1h + 250ms), {.weighted = weighted}, Heard({1, 3}));
    EXPECT_EQ(census.Update(Version{3}, row), weighted ? Census::News::kUrgent : Census::News::kCanWait);
    EXPECT_EQ(row.classes().empty(), !weighted);
  }
}

}  // namespace
}  // namespace tariff::budget
