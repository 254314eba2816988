#include "tariff/policy/routing.h"

#include <gtest/gtest.h>

#include "control/paper_fleet.h"
#include "tariff/control/routes.h"

namespace tariff {
namespace {

constexpr RegionSet kAll = 0xF;

class Routers : public testing::Test {
 protected:
  Routers() {
    const std::string rate = "rate = 100";
    PaperFleet fleet(FourRegions({rate, rate, rate, rate}));
    fleet.observer = [&](const frame::Work& work) { work_ = work; };
    fleet.RunUntil(0.5);
    state_ = fleet.snapshot().state();
    state_.mutable_plan()->clear_products();
    routes() = PlainRoutes(fleet.snapshot(), std::vector<double>(4, 1), std::vector<bool>(4, true))[0];
  }

  wire::Routes& routes() { return *state_.mutable_plan()->mutable_regions(0)->mutable_routes(); }
  void ShareOut(std::initializer_list<uint32_t> shares) {
    AddRun({kAnySegment}, shares, *state_.mutable_plan());
  }
  std::unique_ptr<RegionRouter> Router(uint64_t seed, const SnapshotPtr& snapshot = nullptr) {
    std::unique_ptr<RegionRouter> router = MakeShareRouter(seed);
    router->Adopt(now_, snapshot ? snapshot : Snapshot::Make(state_).value(), 0);
    return router;
  }
  // How many go to each region in one second.
  std::array<int, 4> Send(RegionRouter& router, int rate, RegionSet usable, RegionSet lost) {
    std::array<int, 4> sent{};
    for (int request = 0; request < rate; ++request) {
      now_ += FromSeconds(1.0 / rate);
      ++sent[router.Route(now_, work_, usable, lost)];
    }
    return sent;
  }

  wire::State state_;
  frame::Work work_;
  Time now_;
};

TEST_F(Routers, FourThousandThatEachPickOnceFollowTheSharesInSum) {
  ShareOut({700, 200, 100, 0});
  const SnapshotPtr snapshot = Snapshot::Make(state_).value();
  std::array<int, 4> sent{};
  for (uint64_t seed = 0; seed < 4000; ++seed) ++sent[Router(seed, snapshot)->Route(now_, work_, kAll, 0)];
  EXPECT_NEAR(sent[0], 2800, 90);
  EXPECT_NEAR(sent[1], 800, 80);
  EXPECT_NEAR(sent[2], 400, 60);
  EXPECT_EQ(sent[3], 0);
}

TEST_F(Routers, ARequestWithTooLittleTimeStaysAtHome) {
  ShareOut({500, 0, 0, 500});
  EXPECT_EQ(Send(*Router(1), 100, 0b0111, 0)[0], 100);
}

TEST_F(Routers, ALostRegionsShareIsSpreadOverTheRest) {
  ShareOut({0, 1000, 0, 0});
  const std::array<int, 4> sent = Send(*Router(1), 3000, 0b1101, 0b0010);
  EXPECT_EQ(sent[1], 0);
  for (const int region : {0, 2, 3}) EXPECT_NEAR(sent[region], 3000 * routes().if_lost(1).to(region), 90);
  EXPECT_EQ(Send(*Router(1), 100, 0b1000, 0b0111)[3], 100);
}

TEST_F(Routers, ALostRegionsUsersAreSpreadOnlyIfTheyCome) {
  const std::unique_ptr<RegionRouter> router = Router(1);
  for (int second = 0; second < 5; ++second) Send(*router, 1000, kAll, 0);
  EXPECT_GT(Send(*router, 1000, 0b1101, 0b0010)[0], 980);
  for (int second = 0; second < 30; ++second) Send(*router, 2000, 0b1101, 0b0010);
  EXPECT_NEAR(Send(*router, 2000, 0b1101, 0b0010)[0], 1000 + 1000 * routes().if_lost(1).to(0), 70);
}

TEST_F(Routers, AnUnseenSegmentFollowsItsNeighbour) {
  AddRun({100}, {0, 1000, 0, 0}, *state_.mutable_plan());
  AddRun({200}, {0, 0, 1000, 0}, *state_.mutable_plan());
  AddRun({300}, {0, 0, 0, 1000}, *state_.mutable_plan());
  ShareOut({1000, 0, 0, 0});
  for (const auto& [segment, region] :
       {std::pair(7, 1), {100, 1}, {200, 2}, {250, 2}, {999, 3}, {1 << 14, 0}}) {
    EXPECT_EQ(SharesOf(state_.plan().products(0), DemandKey::Of(0, segment))[region], 1000) << segment;
  }
}

}  // namespace
}  // namespace tariff
