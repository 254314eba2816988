#include "lab/timeline.h"

#include <gmock/gmock.h>

#include "lab/small_scenario.h"

namespace tariff::lab {
namespace {

using ::testing::ElementsAre;

class Play {
 public:
  explicit Play(const std::string& events) : scenario_(Small("", events)) {}

  // What happens to nodes before this second. The last coordinator of each region claims to lead.
  std::vector<std::string> Until(int second) {
    constexpr std::array<const char*, 5> kVerbs = {"kill ", "start ", "pause ", "resume ", "speed "};
    std::vector<std::string> log;
    for (; next_ < moments_.size() && moments_[next_].at < std::chrono::seconds(second); ++next_) {
      const auto leads = [&](NodeId id) { return layout_.nodes[id].number == 1; };
      for (const Action& action : faults_.Apply(moments_[next_], leads)) {
        if (action.node < 0) continue;
        log.push_back(kVerbs.at(static_cast<size_t>(action.kind)) + layout_.nodes[action.node].name +
                      (action.disk == Event::Disk::kEmpty ? " empty" : ""));
      }
    }
    return log;
  }

  double Loss(const std::string& from, const std::string& to) const { return faults_.Loss(Id(from), Id(to)); }
  double Speed(const std::string& host) const { return faults_.Speed(Id(host)); }

 private:
  NodeId Id(const std::string& name) const {
    return static_cast<NodeId>(std::ranges::find(layout_.nodes, name, &Node::name) - layout_.nodes.begin());
  }

  Scenario scenario_;
  Layout layout_{scenario_};
  Faults faults_{scenario_, layout_};
  std::vector<Moment> moments_ = Timeline(scenario_);
  size_t next_ = 0;
};

TEST(Faults, AFractionTakesTheFirstOfEachClassAndTheActingLeader) {
  Play play(R"({at_s = 1, do = 'kill', region = 'west', fraction = 0.2},
      {at_s = 2, do = 'pause', role = 'control', region = 'east', fraction = 0.3},
      {at_s = 3, do = 'kill', role = 'router', region = 'east', fraction = 0.3},
      {at_s = 4, do = 'kill', role = 'router', region = 'east', fraction = 0.3})");
  EXPECT_THAT(play.Until(2), ElementsAre("kill west/gen1/0", "kill west/gen1/1", "kill west/gen3/0"));
  EXPECT_THAT(play.Until(3), ElementsAre("pause east-coordinator-1"));
  EXPECT_THAT(play.Until(4), ElementsAre("kill east-0-matcher-0", "kill east-gateway-0"));
  EXPECT_THAT(play.Until(5), ElementsAre("kill east-0-matcher-1"));
}

TEST(Faults, OverlapsLastUntilTheLastIsUndone) {
  Play play(R"({at_s = 1, do = 'kill', role = 'store', region = 'east', for_s = 3, disk = 'empty'},
      {at_s = 2, do = 'kill', role = 'store', region = 'east', for_s = 4},
      {at_s = 3, do = 'pause', role = 'store', region = 'east', for_s = 6})");
  EXPECT_THAT(play.Until(6), ElementsAre("kill east-store-0"));
  EXPECT_THAT(play.Until(7), ElementsAre("start east-store-0 empty", "pause east-store-0"));
  EXPECT_THAT(play.Until(40), ElementsAre("resume east-store-0"));
}

TEST(Faults, SlowFactorsMultiply) {
  Play play(
      "{at_s = 1, do = 'slow', factor = 0.5, for_s = 2}, {at_s = 2, do = 'slow', factor = 0.5, class = "
      "'gen1'}");
  play.Until(3);
  EXPECT_EQ(play.Speed("west/gen1/0"), 0.25);
  play.Until(4);
  EXPECT_EQ(play.Speed("west/gen1/0"), 0.5);
  EXPECT_EQ(play.Speed("west/gen3/0"), 1);
}

TEST(Faults, UsersStayWithAnIslandButNotWithASilentRegion) {
  Play play(R"({at_s = 1, do = 'isolate', role = 'all', region = 'east', from = 'other_regions', for_s = 1},
      {at_s = 2, do = 'isolate', role = 'all', region = 'east', from = 'everyone'})");
  play.Until(2);
  EXPECT_EQ(play.Loss("east-users", "east-gateway-0"), 0);
  EXPECT_EQ(play.Loss("east-users", "west-gateway-0"), 1);
  EXPECT_EQ(play.Loss("west-gateway-0", "east-0-matcher-0"), 1);
  EXPECT_EQ(play.Loss("west-gateway-0", "north-0-matcher-0"), 0);
  play.Until(3);
  EXPECT_EQ(play.Loss("east-users", "east-gateway-0"), 1);
  EXPECT_EQ(play.Loss("east-users", "west-gateway-0"), 0);
}

TEST(Faults, MatchersCanBeStruckAloneAndAPlannerPartedOnlyFromItsColleagues) {
  Play play(R"({at_s = 1, do = 'kill', role = 'router', region = 'east', only_matchers = true},
      {at_s = 1, do = 'isolate', role = 'control', region = 'east', fraction = 0.5, from = 'coordinators'})");
  EXPECT_THAT(play.Until(2), ElementsAre("kill east-0-matcher-0", "kill east-0-matcher-1"));
  EXPECT_EQ(play.Loss("east-coordinator-1", "west-coordinator-0"), 1);
  EXPECT_EQ(play.Loss("east-coordinator-1", "west-store-0"), 0);
  EXPECT_EQ(play.Loss("east-coordinator-1", "east-gateway-0"), 0);
}

TEST(Faults, ACutCanBeOneWayAndLossy) {
  Play play("{at_s = 1, do = 'isolate', role = 'router', from = 'control', direction = 'out', loss = 0.25}");
  play.Until(2);
  EXPECT_EQ(play.Loss("east-gateway-0", "east-coordinator-0"), 0.25);
  EXPECT_EQ(play.Loss("east-coordinator-0", "east-gateway-0"), 0);
  EXPECT_EQ(play.Loss("east-gateway-0", "east-0-matcher-0"), 0);
}

}  // namespace
}  // namespace tariff::lab
