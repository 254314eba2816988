// Timed caps, where a machine's time of day is wrong.
#include <gtest/gtest-spi.h>

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "control/small_fleet.h"
#include "tariff/admin/receipts.h"
#include "tariff/budget/terms.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {
namespace {

// In seconds. The true time of day is noon as the simulation starts.
constexpr int64_t kNoon = 1'900'000'000;
constexpr int64_t kHour = 3600;

class WallClocks : public SmallFleet {
 protected:
  struct Clocks {
    lab::sim::Simulation* run = nullptr;
    // Of coordinators' clocks, by name.
    std::map<std::string, int64_t> errors;
  };

  explicit WallClocks(const std::string& settings = "", int rate = 100,
                      const std::shared_ptr<Clocks>& clocks = std::make_shared<Clocks>())
      : SmallFleet(settings, WithClocks(clocks), rate), clocks_(clocks) {
    clocks_->run = &run_;
    RunFor(1s);
  }

  static lab::sim::Options WithClocks(const std::shared_ptr<Clocks>& clocks) {
    lab::sim::Options options = Options();
    options.parts.coordinator = [clocks](CoordinatorConfig config, Network& network, Store& store) {
      config.unix_ms = [clocks, name = config.name] {
        return 1000 * (kNoon + clocks->errors[name]) +
               (clocks->run != nullptr ? clocks->run->now() / 1ms : 0);
      };
      return MakeCoordinator(std::move(config), network, store);
    };
    return options;
  }

  wire::AdminResponse SetCap(int64_t senders_time, int64_t start, int64_t end, int64_t length = 0) {
    wire::AdminRequest request;
    request.mutable_change()->set_cap_seconds(length);
    request.mutable_change()->set_unix_ms(1000 * senders_time);
    wire::Policy::PowerCap& cap = *request.mutable_change()->mutable_set_cap();
    cap.set_name("heat");
    cap.set_share(share_);
    cap.set_start(start);
    cap.set_end(end);
    return Ask(request);
  }
  auto StoredCaps() {
    RunFor(3s);
    return store().newest()->policy().power_caps();
  }

  int64_t TrueTime() { return kNoon + run_.now() / 1s; }

  std::shared_ptr<Clocks> clocks_;
  double share_ = 0.5;
};

TEST_F(WallClocks, AChangeFromAClockThatIsAheadBeginsNoCap) {
  ASSERT_TRUE(SetCap(kNoon, kNoon + 5 * kHour, kNoon + 9 * kHour).has_changed());
  wire::AdminRequest request;
  request.mutable_change()->set_unix_ms(1000 * (kNoon + 6 * kHour));
  request.mutable_change()->mutable_budget()->set_share(0.8);
  ASSERT_TRUE(Ask(request).has_changed());
  EXPECT_EQ(StoredCaps().at(0).start(), kNoon + 5 * kHour);
}

TEST_F(WallClocks, ACapThatOnlyItsSenderThinksUnfinishedIsRejected) {
  EXPECT_THAT(SetCap(kNoon - 2 * kHour, 0, kNoon - kHour).DebugString(), testing::HasSubstr("has passed"));
}

TEST_F(WallClocks, APlannerWhoseClockIsAheadEndsNoCap) {
  ASSERT_TRUE(SetCap(kNoon, 0, kNoon + kHour).has_changed());
  ASSERT_EQ(StoredCaps().size(), 1);
  clocks_->errors[store().newest()->plan().planner()] = 2 * kHour;
  EXPECT_EQ(StoredCaps().size(), 1);
}

TEST_F(WallClocks, AQueueOfChangesDoesNotHoldACapBack) {
  const int64_t start = TrueTime() + 6;
  ASSERT_TRUE(SetCap(kNoon, start, 0).has_changed());
  wire::AdminRequest request;
  request.mutable_change()->mutable_pin();
  std::function<void()> ask = [&] {
    request.mutable_change()->set_id(request.change().id() + 1);
    run_.Ask(request, [&](Time, const wire::AdminResponse&) { ask(); });
  };
  for (int job = 0; job < 40; ++job) ask();
  while (TrueTime() < start) RunFor(100ms);
  EXPECT_EQ(store().newest()->policy().power_caps(0).start(), 0);
}

TEST_F(WallClocks, OnlyAPromptRequestPassesAChangeThatDoesNotConcernIt) {
  const auto removes_cap = [&](Duration delay, uint64_t id) {
    EXPECT_TRUE(SetCap(kNoon, 0, 0).has_changed());
    wire::AdminRequest removal;
    removal.mutable_read();
    const wire::AdminResponse read = Ask(removal);
    removal.mutable_change()->set_id(id);
    removal.mutable_change()->set_remove_cap("heat");
    *removal.mutable_change()->mutable_time() = read.time();
    BaseOn(read.state(), *removal.mutable_change());
    StateTimeout(3s, *removal.mutable_change());
    RunFor(delay);
    wire::AdminRequest unpin;
    unpin.mutable_change()->mutable_pin();
    EXPECT_TRUE(Ask(unpin).has_changed());
    return Ask(removal).has_changed();
  };
  EXPECT_TRUE(removes_cap(2s, 1));
  EXPECT_FALSE(removes_cap(3s, 2));
}

// The parameter is the fleet's budget, which is divided or not.
class OverdueCap : public WallClocks, public testing::WithParamInterface<double> {
 protected:
  explicit OverdueCap(const std::string& settings = "", int rate = 100) : WallClocks(settings, rate) {}

  double LanesSpentIn(Duration time) {
    const double before = Metric(Kind::kHost, "tariff_host_spend_seconds_total");
    RunFor(time);
    return (Metric(Kind::kHost, "tariff_host_spend_seconds_total") - before) / Seconds(time);
  }
  double RefusalsIn(Duration time) {
    const double before = Metric(Kind::kGateway, "tariff_gateway_refusals_total");
    RunFor(time);
    return Metric(Kind::kGateway, "tariff_gateway_refusals_total") - before;
  }
  void BeginBesideADeadWest() {
    for (const Kind kind : {Kind::kMatcher, Kind::kHost}) {
      for (const NodeId node : run_.fleet().layout().Find(kind, West())) engine().Kill(node);
    }
    ASSERT_TRUE(SetCap(kNoon, TrueTime() + 5, 0).has_changed());
    for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
    RunFor(5s);
  }
  int West() { return *store().newest()->FindRegion("west"); }
  double MetricOf(NodeId node, const char* name) {
    lab::sim::Metrics metrics;
    run_.fleet().role(node)->Collect(metrics);
    return metrics.Sum(name);
  }
  NodeId StandbyOf(int region) {
    return std::ranges::min(run_.fleet().layout().Find(Kind::kMatcher, region), {},
                            [&](NodeId node) { return MetricOf(node, "tariff_matcher_attached_hosts"); });
  }
  void CutOffRoutersOf(int region) {
    std::set<NodeId> away;
    for (const Kind kind : {Kind::kMatcher, Kind::kGateway, Kind::kHost})
      std::ranges::copy(run_.fleet().layout().Find(kind, region), std::inserter(away, away.end()));
    Cut([this, away](NodeId a, NodeId b) {
      return away.contains(a) && !away.contains(b) &&
             (Is(b, Kind::kCoordinator) || Is(b, Kind::kMatcher) || Is(b, Kind::kGateway));
    });
  }
};
INSTANTIATE_TEST_SUITE_P(, OverdueCap, testing::Values(1.0, 0.8));

TEST_P(OverdueCap, BindsFromItsStartToItsEndThoughTheStoreIsDown) {
  SetBudget(GetParam());
  const int64_t start = TrueTime() + 8;
  ASSERT_TRUE(SetCap(kNoon, start, start + 8).has_changed());
  RunFor(2s);
  for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
  EXPECT_GT(LanesSpentIn(2s), 3.6);
  while (TrueTime() < start) RunFor(100ms);
  const double refusals = Metric(Kind::kGateway, "tariff_gateway_refusals_total");
  for (int span = 0; span < 3; ++span)
    EXPECT_THAT(LanesSpentIn(2s), testing::AllOf(testing::Gt(2.5), testing::Le(1.05 * 3)));
  EXPECT_EQ(Metric(Kind::kGateway, "tariff_gateway_refusals_total"), refusals);
  RunFor(5s);
  EXPECT_GT(LanesSpentIn(3s), 3.6);
}

TEST_P(OverdueCap, BindsFromItsStartToItsEndWhereRoutersHearNoCoordinator) {
  SetBudget(GetParam());
  const int64_t start = TrueTime() + 7;
  ASSERT_TRUE(SetCap(kNoon, start, start + 5).has_changed());
  RunFor(2s);
  CutRoutersFromCoordinators();
  RunFor(6s);
  EXPECT_THAT(LanesSpentIn(2s), testing::AllOf(testing::Gt(2), testing::Le(1.05 * 3)));
  RunFor(4s);
  // Under a divided budget they have only their floors by now.
  EXPECT_GT(LanesSpentIn(3s), GetParam() == 1 ? 3.6 : 2);
}

TEST_F(OverdueCap, BindsUnderMatchersThatRestartWhileTheyHearNoCoordinator) {
  ASSERT_TRUE(SetCap(kNoon, TrueTime() + 9, 0).has_changed());
  RunFor(1s);
  CutRoutersFromCoordinators();
  for (const NodeId matcher : All(Kind::kMatcher)) {
    Restart({matcher});
    RunFor(6s);
  }
  EXPECT_THAT(LanesSpentIn(2s), testing::AllOf(testing::Gt(2), testing::Le(1.05 * 3)));
}

TEST_F(OverdueCap, CountsHostsThatPauseOrStartWhileTheStoreIsDown) {
  const std::vector<NodeId> hosts = All(Kind::kHost);
  for (const NodeId host : {hosts[0], hosts[1]})
    engine().Call(host, [this, host](Time now) { run_.fleet().role(host)->Drain(now); });
  RunFor(1s);
  for (const NodeId host : {hosts[0], hosts[1]}) engine().Kill(host);
  RunFor(6s);
  ASSERT_TRUE(SetCap(kNoon, TrueTime() + 5, 0).has_changed());
  for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
  RunFor(6s);
  const auto expect_kept = [&] {
    for (int second = 0; second < 4; ++second) EXPECT_LE(LanesSpentIn(1s), 1.05 * 3) << second;
  };
  for (const NodeId host : {hosts[0], hosts[1]}) engine().Start(host);
  expect_kept();
  for (const NodeId host : {hosts[2], hosts[4]}) engine().Pause(host);
  RunFor(4s);
  for (const NodeId host : {hosts[2], hosts[4]}) engine().Resume(host);
  expect_kept();
  EXPECT_GT(LanesSpentIn(1s), 2.5);
  CutRoutersFromCoordinators();
  expect_kept();
}

TEST_F(OverdueCap, LeavesNoShareToHostsThatStopInOrderUntilTheyReturn) {
  share_ = 0.25;
  ASSERT_TRUE(SetCap(kNoon, TrueTime() + 8, 0).has_changed());
  RunFor(2s);
  for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
  const std::vector<NodeId> hosts = All(Kind::kHost);
  const std::vector<NodeId> stopped = {hosts[0], hosts[3]};
  for (const NodeId host : stopped)
    engine().Call(host, [this, host](Time now) { run_.fleet().role(host)->Drain(now); });
  RunFor(1s);
  for (const NodeId host : stopped) engine().Kill(host);
  RunFor(7s);
  EXPECT_THAT(LanesSpentIn(2s), testing::AllOf(testing::Gt(1.2), testing::Le(1.05 * 1.5)));
  for (const NodeId host : stopped) engine().Start(host);
  for (int second = 0; second < 6; ++second) EXPECT_LE(LanesSpentIn(1s), 1.05 * 1.5) << second;
}

TEST_F(OverdueCap, BindsUnderRoutersThatAllRestartWhileTheyHearNoCoordinator) {
  ASSERT_TRUE(SetCap(kNoon, TrueTime() + 7, 0).has_changed());
  RunFor(2s);
  CutRoutersFromCoordinators();
  for (const Kind kind : {Kind::kGateway, Kind::kMatcher}) {
    Restart(All(kind));
    RunFor(3s);
  }
  EXPECT_THAT(LanesSpentIn(2s), testing::AllOf(testing::Gt(2), testing::Le(1.05 * 3)));
}

class OverdueCapOfThreeRegions : public OverdueCap {
 protected:
  OverdueCapOfThreeRegions()
      : OverdueCap("regions.zone = { hosts = { gen2 = 3 }, rate = 100, rtt_ms = { east = 20, west = 20 } }") {
  }
};

TEST_F(OverdueCapOfThreeRegions, IsNotLiftedByCoordinatorsThatRestartInTurnBehindACut) {
  ASSERT_TRUE(SetCap(kNoon, TrueTime() + 6, 0).has_changed());
  for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
  const std::vector<NodeId> few = run_.fleet().layout().Find(Kind::kCoordinator, 0);
  Cut([&](NodeId a, NodeId b) {
    return std::ranges::count(few, a) > std::ranges::count(few, b) && Is(b, Kind::kCoordinator);
  });
  for (const NodeId node : few) {
    RunFor(2s);
    Restart({node});
  }
  RunFor(3s);
  EXPECT_THAT(LanesSpentIn(2s), testing::AllOf(testing::Gt(3), testing::Le(1.05 * 4.5)));
}

TEST_F(OverdueCap, IsMadeUpForWhereARegionNeverHeardOfItButCostsNoBaselines) {
  CutOffRoutersOf(1);
  RunFor(2s);
  share_ = 0.65;
  ASSERT_TRUE(SetCap(kNoon, TrueTime() + 5, 0).has_changed());
  for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
  RunFor(5s);
  const double refusals = Metric(Kind::kGateway, "tariff_gateway_refusals_total");
  EXPECT_THAT(LanesSpentIn(3s), testing::AllOf(testing::Gt(3), testing::Le(1.05 * 6 * share_)));
  EXPECT_EQ(Metric(Kind::kGateway, "tariff_gateway_refusals_total"), refusals);
}

// West never hears of a cap that starts in 5 s, and the store is down.
class OverdueCapBesideAnUninformedRegion : public OverdueCap {
 protected:
  OverdueCapBesideAnUninformedRegion() {
    CutOffRoutersOf(1);
    RunFor(2s);
    share_ = 0.65;
    EXPECT_TRUE(SetCap(kNoon, TrueTime() + 5, TrueTime() + 16).has_changed());
    Kill(Kind::kStore);
  }
  void Kill(Kind kind) {
    for (const NodeId node : All(kind)) engine().Kill(node);
  }
  void ExpectCapKept() {
    const double refusals = Metric(Kind::kGateway, "tariff_gateway_refusals_total");
    EXPECT_THAT(LanesSpentIn(2s), testing::AllOf(testing::Gt(3), testing::Le(1.05 * 6 * share_)));
    EXPECT_EQ(Metric(Kind::kGateway, "tariff_gateway_refusals_total"), refusals);
  }
};

TEST_F(OverdueCapBesideAnUninformedRegion, IsMadeUpForUntilItsEndThoughTheCoordinatorsFail) {
  RunFor(6s);
  Kill(Kind::kCoordinator);
  RunFor(3s);
  ExpectCapKept();
  RunFor(6s);
  EXPECT_GT(LanesSpentIn(2s), 1.05 * 6 * share_);
}

TEST_F(OverdueCapBesideAnUninformedRegion, IsMadeUpForThoughTheyFailBeforeItsStartAndMatchersRestart) {
  RunFor(1s);
  Kill(Kind::kCoordinator);
  for (const NodeId matcher : run_.fleet().layout().Find(Kind::kMatcher, 0)) {
    RunFor(2s);
    Restart({matcher});
  }
  RunFor(5s);
  ExpectCapKept();
}

TEST_F(OverdueCap, CostsNoBaselinesThoughADeadRegionCouldSpendAllOfIt) {
  BeginBesideADeadWest();
  EXPECT_EQ(RefusalsIn(4s), 0);
}

// A baseline takes 12 ms, and the dead region could spend all of the cap.
class OverdueCapOfSlowHosts : public OverdueCap {
 protected:
  OverdueCapOfSlowHosts(int lanes, int rate)
      : OverdueCap("classes.gen2 = { speed = { light = 0.25, medium = 1, large = 1, rerank = 1 }, lanes = " +
                       std::to_string(lanes) + " }",
                   rate) {
    share_ = 0.3;
    BeginBesideADeadWest();
  }
};
struct OverdueCapOfAQuietFleet : OverdueCapOfSlowHosts {
  OverdueCapOfAQuietFleet() : OverdueCapOfSlowHosts(/*lanes=*/1, /*rate=*/2) {}
};
struct OverdueCapOfManyLanes : OverdueCapOfSlowHosts {
  OverdueCapOfManyLanes() : OverdueCapOfSlowHosts(/*lanes=*/32, /*rate=*/100) {}
};

TEST_F(OverdueCapOfAQuietFleet, LeavesEachHostEnoughForOneBaseline) { EXPECT_EQ(RefusalsIn(10s), 0); }

TEST_F(OverdueCapOfManyLanes, GivesDepthNoneOfWhatIsKeptForBaselines) {
  EXPECT_LE(LanesSpentIn(2s), 1.3 * 200 * 0.012);
}

TEST_F(OverdueCap, CountsARegionThatIsCutOffThoughItsDeadStandbyWasRetired) {
  ASSERT_TRUE(SetCap(kNoon, TrueTime() + 9, 0).has_changed());
  RunFor(1s);
  const NodeId standby = StandbyOf(West());
  wire::AdminRequest request;
  request.mutable_change()->mutable_retire()->add_names(
      dynamic_cast<const MeshRole&>(*run_.fleet().role(standby)).self().name());
  engine().Kill(standby);
  CutOffRoutersOf(West());
  RunFor(4s);
  ASSERT_TRUE(Ask(request).has_changed());
  for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
  RunFor(5s);
  EXPECT_LE(LanesSpentIn(2s), 1.05 * 3);
}

// The census keeps the hosts that went with the standbys, since they may only be cut off together.
class OverdueCapBesideReplacedHosts : public OverdueCap {
 protected:
  void Begin(double share) {
    for (const int region : {0, 1}) engine().Kill(StandbyOf(region));
    Restart(All(Kind::kHost));
    RunFor(6s);
    share_ = share;
    ASSERT_TRUE(SetCap(kNoon, TrueTime() + 5, 0).has_changed());
    for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
    RunFor(6s);
  }
};

TEST_F(OverdueCapBesideReplacedHosts, CostsNoBaselines) {
  Begin(0.18);
  EXPECT_EQ(RefusalsIn(3s), 0);
  EXPECT_LE(LanesSpentIn(2s), 6 * share_);
}

TEST_F(OverdueCapBesideReplacedHosts, IsMadeUpForThoughTheHeardOnesAloneWouldKeepIt) {
  Begin(0.99);
  EXPECT_LE(LanesSpentIn(2s), 1.3 * 200 * 0.003);
}

// Two of east's three hosts are not in the census, the store is down, and a cap of 3 lanes starts in 8 s.
class StaleCensus : public OverdueCap {
 protected:
  StaleCensus() {
    for (const NodeId host : late_)
      engine().Call(host, [this, host](Time now) { run_.fleet().role(host)->Drain(now); });
    RunFor(1s);
    for (const NodeId host : late_) engine().Kill(host);
    RunFor(6s);
    start_ = TrueTime() + 8;
    EXPECT_TRUE(SetCap(kNoon, start_, 0).has_changed());
    for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
    RunFor(1s);
  }
  void StartLateHosts() {
    for (const NodeId host : late_) engine().Start(host);
    RunFor(2s);
  }
  void ExpectCapKept() {
    while (TrueTime() < start_) RunFor(100ms);
    EXPECT_THAT(LanesSpentIn(2s), testing::AllOf(testing::Gt(2), testing::Le(1.05 * 3)));
  }

  const std::vector<NodeId> late_ = {All(Kind::kHost)[0], All(Kind::kHost)[1]};
  int64_t start_ = 0;
};

TEST_F(StaleCensus, RoutersThatAreCutOffKeepACapThoughMatchersRestart) {
  StartLateHosts();
  CutRoutersFromCoordinators();
  ExpectCapKept();
  for (const NodeId matcher : All(Kind::kMatcher)) {
    Restart({matcher});
    RunFor(3s);
  }
  ExpectCapKept();
}

TEST_F(StaleCensus, CoordinatorsCountNewHostsThatAreThenCutOff) {
  StartLateHosts();
  CutOffRoutersOf(0);
  ExpectCapKept();
}

TEST_F(StaleCensus, NewHostsMakeUpForARegionThatNeverHeardOfThem) {
  CutOffRoutersOf(1);
  StartLateHosts();
  ExpectCapKept();
}

using KnownBugOfOverdueCaps = OverdueCap;

TEST_F(KnownBugOfOverdueCaps, OneThatHasBegunOutlastsItsEndWhileTheStoreIsDown) {
  ASSERT_TRUE(SetCap(kNoon, 0, TrueTime() + 4).has_changed());
  RunFor(2s);
  for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
  RunFor(5s);
  const double lanes = LanesSpentIn(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(lanes, 3.6), "lanes");
}

// Only the class `rare` holds `ads`, and only a third region has those `hosts`.
std::string WithAds(const std::string& hosts, const std::string& rate = "100",
                    const std::string& ads_share = "0.5") {
  return R"(
      products.feed = { salt = 1 }
      products.ads = { salt = 2 }
      surfaces.home = { product = "feed", share = 0.5, value_median = 1, value_sigma = 0.9 }
      classes.gen2 = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed"] }
      classes.rare = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["ads"] }
      regions.zone = { rtt_ms = { east = 2, west = 2 }, hosts = )" +
         hosts + ", rate = " + rate + R"( }
      surfaces.ads = { product = "ads", value_median = 1, value_sigma = 0.9, share = )" +
         ads_share + " }";
}

// The hosts of `ads` are far busier than the mean.
class OverdueCapForProducts : public OverdueCap {
 protected:
  OverdueCapForProducts() : OverdueCap(WithAds("{ gen2 = 10, rare = 2 }")) {
    share_ = 0.2;
    BeginBesideADeadWest();
  }
};

TEST_F(OverdueCapForProducts, GivesABusyOneWhatAnothersBaselinesLeave) {
  // Of 450. West's hosts may be spending 3 lanes.
  EXPECT_LT(RefusalsIn(3s), 45);
  EXPECT_LE(LanesSpentIn(1s), 0.2 * 18 / 2);
}

TEST_F(OverdueCapForProducts, AHostThatChangesMatcherTakesBackItsShareOnlyOnceItMustHaveBeenMissed) {
  RunFor(3s);
  const int zone = *store().newest()->FindRegion("zone");
  const auto allowance = [&](NodeId host) { return MetricOf(host, "tariff_host_allowance"); };
  const NodeId mover = std::ranges::min(run_.fleet().layout().Find(Kind::kHost, zone), {}, allowance);
  const double its_own = allowance(mover);
  const NodeId standby = StandbyOf(zone);
  Cut([this, mover, standby](NodeId a, NodeId b) {
    return a == mover && b != standby && Is(b, Kind::kMatcher);
  });
  RunFor(budget::kSilence);
  EXPECT_EQ(MetricOf(standby, "tariff_matcher_attached_hosts"), 1);
  EXPECT_EQ(allowance(mover), its_own);
  RunFor(2s);
  EXPECT_GT(allowance(mover), its_own);
}

// One host holds `ads`, whose baselines need more than an equal share of the cap, and its matcher has no
// other.
class KnownBugOfOverdueCapsForProducts : public OverdueCap {
 protected:
  KnownBugOfOverdueCapsForProducts() : OverdueCap(WithAds("{ rare = 1 }")) {}
};

TEST_F(KnownBugOfOverdueCapsForProducts, OneIsRefusedBesideAnothersDepthWhileTheStoreIsDown) {
  share_ = 0.3;
  ASSERT_TRUE(SetCap(kNoon, TrueTime() + 5, 0).has_changed());
  for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
  ASSERT_EQ(RefusalsIn(2s), 0);
  const double refused = RefusalsIn(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(refused, 20), "refused");
}

// The hosts of `ads` borrow from the others, and the load of both leaps at 12 s.
class KnownBugOfLentCeilings : public OverdueCap {
 protected:
  KnownBugOfLentCeilings()
      : OverdueCap(
            WithAds("{ gen2 = 4, rare = 2 }", "[[0, 400], [12, 400], [12.01, 3200]]", /*ads_share=*/"4.5")) {}

  double RefusalsOfFeed() {
    return run_.fleet().Scrape(Kind::kGateway).Sum("tariff_gateway_product_refusals_total", "product=feed");
  }
};

TEST_F(KnownBugOfLentCeilings, AProductIsRefusedAtTheStartOfASurgeThatItsEqualShareCarries) {
  // So that no other region takes its overflow.
  Cut([this, &nodes = run_.fleet().layout().nodes](NodeId a, NodeId b) {
    return Is(a, Kind::kGateway) && (Is(b, Kind::kGateway) || Is(b, Kind::kMatcher)) &&
           nodes[a].region != nodes[b].region;
  });
  share_ = 0.3;
  ASSERT_TRUE(SetCap(kNoon, TrueTime() + 5, 0).has_changed());
  for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
  run_.RunUntil(12s);
  const double before = RefusalsOfFeed();
  RunFor(1s);
  const double refused = RefusalsOfFeed() - before;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(refused, 10), "refused");
}

class OneWrongClock : public WallClocks, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, OneWrongClock, testing::Range(0, 6));

// The operator's clock is wrong too, and coordinators restart meanwhile.
TEST_P(OneWrongClock, NeitherBeginsNorEndsACap) {
  std::mt19937 random(GetParam());
  const auto error = [&] { return static_cast<int64_t>(60 + random() % (12 * kHour)); };
  const int64_t sign = GetParam() % 2 == 0 ? 1 : -1;
  clocks_->errors[store().newest()->plan().planner()] = sign * error();
  RunFor(1s);
  const bool waits = GetParam() % 3 != 0;
  const int64_t start = TrueTime() + (waits ? 10 : 0);
  const int64_t end = start + 10;
  ASSERT_TRUE(SetCap(TrueTime() + sign * error(), waits ? start : 0, 0, end - start).has_changed());
  for (; TrueTime() < end; RunFor(1s)) {
    const auto caps = store().newest()->policy().power_caps();
    ASSERT_EQ(caps.size(), 1) << end - TrueTime() << " s before its end";
    const bool begun = caps.at(0).start() == 0;
    ASSERT_TRUE(begun ? TrueTime() >= start - 3 : TrueTime() < start) << TrueTime() - start;
    if (TrueTime() % 5 == 0 && TrueTime() > start) Restart({coordinators_[random() % coordinators_.size()]});
  }
  RunFor(3s);
  EXPECT_THAT(StoredCaps(), testing::IsEmpty());
}

}  // namespace
}  // namespace tariff
