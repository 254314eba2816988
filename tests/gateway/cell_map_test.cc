#include "tariff/gateway/cell_map.h"

#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "wide_fleet.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

// Where a request goes that cannot follow the plan.
class BestMatcher : public ::testing::Test {
 protected:
  Peer& Add(int region, Duration round_trip, float capacity, Duration lag) {
    Peer& matcher = matchers_.emplace_back();
    matcher.link = LinkId{matchers_.size()};
    matcher.hello.set_kind(wire::Hello::MATCHER);
    matcher.hello.set_name(std::to_string(matchers_.size()));
    matcher.heard_at = kNow;
    matcher.clock.OnEcho(kNow, Stamp(kNow - round_trip));
    matcher.stated_lag = lag;
    matcher.beat.set_serving(true);
    matcher.beat.mutable_cell()->set_capacity(capacity);
    matcher.beat.mutable_cell()->set_baseline_ms(3);
    peers_.push_back(&matcher);
    links_.push_back({matcher.hello.name(), region, {}, 1, true, true});
    return matcher;
  }
  int PicksInAThousand(const Peer& matcher, Duration time_left) {
    CellMap map(peers_, /*seed=*/1);
    map.Adopt(Snapshot::Make(WideFleet::StateWith(1)).value(), /*home=*/0, links_);
    const CellMap::Timing time{time_left, Rhythm::For(time_left)};
    int picks = 0;
    for (int request = 0; request < 1000; ++request)
      picks += map.Refreshed(kNow).Best(time, [](const Peer& /*any*/) { return true; }) == &matcher ? 1 : 0;
    return picks;
  }

  bool HasOwnHosts(const Peer& matcher, bool short_of_cores) {
    CellMap map(peers_, /*seed=*/1);
    map.Adopt(Snapshot::Make(WideFleet::StateWith(1)).value(), /*home=*/0, links_);
    return map.Refreshed(kNow).HasOwnHosts(matcher.hello.name(), short_of_cores);
  }

  static constexpr Time kNow{10s};

 private:
  std::deque<Peer> matchers_;
  std::vector<Peer*> peers_;
  std::vector<CellLinks::Link> links_;
};

TEST_F(BestMatcher, OneThatLagsComesBeforeOneWhoseTripLeavesABaselineNoTime) {
  const Peer& lagging = Add(1, 45ms, 10, /*lag=*/9ms);
  Add(2, 50ms, 10, /*lag=*/2ms);
  EXPECT_EQ(PicksInAThousand(lagging, 55ms), 1000);
  EXPECT_EQ(PicksInAThousand(lagging, 180ms), 0);
}

TEST_F(BestMatcher, OneWithASingleStrayHostIsNotSwampedForLaggingLeast) {
  Add(0, 1ms, 20, /*lag=*/2500us);
  const Peer& small = Add(0, 1ms, 1, /*lag=*/2300us);
  EXPECT_LT(PicksInAThousand(small, 180ms), 150);
}

using TimedOutMatcher = BestMatcher;

TEST_F(TimedOutMatcher, KeepsItsHostsIfItStillSpeaksOrProcessorTimeIsShort) {
  Peer& matcher = Add(0, 1ms, 20, /*lag=*/1ms);
  matcher.silent_since = kNow - 10ms;
  EXPECT_TRUE(HasOwnHosts(matcher, /*short_of_cores=*/false));
  matcher.heard_at = kNow - 50ms;
  EXPECT_FALSE(HasOwnHosts(matcher, /*short_of_cores=*/false));
  EXPECT_TRUE(HasOwnHosts(matcher, /*short_of_cores=*/true));
  matcher.beat.set_serving(false);
  EXPECT_FALSE(HasOwnHosts(matcher, /*short_of_cores=*/true));
}

}  // namespace
}  // namespace tariff
