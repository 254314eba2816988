#include "tariff/matcher/pools.h"

#include <gtest/gtest.h>

#include <deque>

#include "policy/sample_policy.h"
#include "tariff/economy/estimate.h"
#include "tariff/matcher/pool_wishes.h"
#include "tariff/matcher/queues.h"
#include "tariff/matcher/soonest.h"

namespace tariff {
namespace {

class MatchersPools : public testing::Test {
 protected:
  MatchersPools() {
    pools_.OnChange([this](Time now) {
      market_->Adopt(now, snapshot_, pools_.views(), pools_.products());
      queues_.Adopt(snapshot_->deadline());
    });
    Apply(SampleProduct());
  }

  void Apply(const wire::Policy::Product& ads) {
    wire::Policy policy = SamplePolicy();
    *policy.add_products() = ads;
    snapshot_ = Snapshot::Make(FirstState(policy)).value();
    pools_.Adopt(now_, snapshot_, 0);
  }
  Pools::HostId Join(const std::vector<std::string>& scorers) {
    Peer& peer = peers_.emplace_back();
    peer.hello.set_name("host-" + std::to_string(peers_.size()));
    peer.hello.set_hardware("old");
    peer.hello.mutable_scorers()->Assign(scorers.begin(), scorers.end());
    const Pools::HostId id = pools_.Add();
    pools_.Link(now_, id, peer);
    pools_.View(id) = {.rate = 1, .usable = pools_.Serves(id)};
    pools_.StandingOf(id) = {.permitted = true, .live = true};
    return id;
  }
  const ProductView& Product(std::string_view name) const {
    return *pools_.WithLayout(snapshot_->pipelines().Named(name)->id());
  }
  std::optional<Match> Choose(std::string_view name, float value = 1) {
    frame::Work work;
    MakeBlind(Product(name).catalog(), work.bid);
    work.bid.value = value;
    work.bid.gain[1] = 1;
    return market_->Choose(now_, pools_.views(), Product(name), work, Product(name).pipeline->deadline());
  }
  void State(Pools::HostId host, std::string_view name, float pace, DepthSet failing = 0) {
    frame::HostLoad load;
    load.layout = Product(name).pipeline->id();
    load.pace.assign(2, pace);
    load.failing_depths = failing;
    pools_.OnLoad(now_, host, load, 0);
  }

  Time now_{};
  SnapshotPtr snapshot_;
  std::deque<Peer> peers_;
  Pools pools_;
  Queues queues_{pools_, 1};
  std::unique_ptr<Market> market_ = MakePricedMarket();
};

TEST_F(MatchersPools, SpreadAFloodOfRequestsThatTakeNextToNoLaneTime) {
  const std::vector hosts = {Join({}), Join({}), Join({})};
  for (const Pools::HostId host : hosts) pools_.View(host).rate = pools_.View(host).lanes = 1e6;
  frame::Work work;
  MakeBlind(Product("").catalog(), work.bid);
  Packer packer;
  std::vector<size_t> unread(hosts.size());
  for (int request = 1; request <= 900; ++request) {
    const Match match = packer.Match(now_, pools_.views(), Product(""), work, FromMillis(100)).value();
    pools_.View(hosts[match.host]).Charge(now_, match.cost, match.baseline_cost);
    pools_.View(hosts[match.host]).NoteUnread(now_, ++unread[match.host]);
    if (request == 30) {
      EXPECT_EQ(std::ranges::max(unread), 30);
    }
  }
  EXPECT_LE(std::ranges::max(unread), 301);
}

TEST_F(MatchersPools, SendWorkOnlyWhereItsProductIsAndFollowAHostThatLoadsIt) {
  const Pools::HostId first = Join({});
  const Pools::HostId second = Join({});
  EXPECT_EQ(pools_.PoolOf(first), pools_.PoolOf(second));
  EXPECT_TRUE(Choose("default"));
  EXPECT_FALSE(Choose("ads"));

  peers_[1].hello.add_scorers("ads/*");
  pools_.Link(now_, second, peers_[1]);
  EXPECT_EQ(&pools_.HostOf(Choose("ads").value_or(Match{})), &peers_[1]);
  pools_.View(first).free_at = now_ + FromMillis(50);
  EXPECT_EQ(&pools_.HostOf(Choose("default").value_or(Match{.pool = 1})), &peers_[0]);

  pools_.Remove(now_, second);
  EXPECT_FALSE(Choose("ads"));
  EXPECT_EQ(pools_.PoolOf(Join({"small"})), 1);
  EXPECT_FALSE(Choose("ads"));
}

// The host states the policy's pace whenever it wants another try, which may be just before each report.
TEST_F(MatchersPools, ReportASlowPoolAsSlowWhileItsTriesFindItSo) {
  const Pools::HostId host = Join({});
  const auto report_after = [&](const std::vector<float>& paces) {
    for (const float pace : paces) State(host, "default", pace);
    pools_.Survey(now_);
    wire::CellReport report;
    report.add_products()->set_product(static_cast<uint64_t>(Product("default").pipeline->product()));
    pools_.Describe(now_, kWindow, *market_, report);
    return report.products(0).paces(0).pace(0);
  };
  EXPECT_EQ(report_after({1, 10, 1}), 1) << "a spell between two reports is over";
  EXPECT_EQ(report_after({10}), 10);
  EXPECT_EQ(report_after({1, 10, 1}), 10);
  Apply(SampleProduct());
  EXPECT_EQ(report_after({10, 1}), 10);
  EXPECT_EQ(report_after({1}), 1);
  EXPECT_EQ(report_after({10, 1}), 10) << "one report without a try proves nothing";
  EXPECT_EQ(report_after({10}), 10);
  EXPECT_EQ(report_after({10, 1}), 1) << "a recovery waits for no further report";
}

// It has had only baselines, whose calls are all of one size.
TEST_F(MatchersPools, TakeAHostForSlowThatPutsItsSlownessDownToTheFixedPart) {
  const std::vector hosts = {Join({}), Join({}), Join({})};
  for (const Pools::HostId host : hosts) {
    frame::HostLoad load;
    load.layout = Product("default").pipeline->id();
    load.pace.assign(2, 1);
    load.baseline_call_ms = host == hosts.back() ? 60 : 4;
    pools_.OnLoad(now_, host, load, 0);
  }
  pools_.Survey(now_);
  EXPECT_EQ(pools_.View(hosts.front()).speed, 1);
  EXPECT_NEAR(pools_.View(hosts.back()).speed, 1 / 15.0, 1e-3);
}

TEST_F(MatchersPools, KeepPacesAndFailuresByProductThroughAnEditOfAnother) {
  const Pools::HostId host = Join({"*/*"});
  State(host, "default", 2, 0b100);
  State(host, "ads", 3);
  pools_.Survey(now_);
  EXPECT_EQ(Product("ads").stocks[0].pace[1], 3);
  EXPECT_EQ(Product("ads").stocks[0].DepthsOn(0), 0b11);

  wire::Policy::Product edited = SampleProduct();
  edited.mutable_depths(1)->set_name("renamed");
  Apply(edited);
  EXPECT_EQ(Product("default").stocks[0].pace[1], 2);
  EXPECT_EQ(Product("default").stocks[0].DepthsOn(0), 0b011);

  pools_.Survey(now_ + FromSeconds(3));
  EXPECT_EQ(Product("default").stocks[0].DepthsOn(0), 0b111);
}

TEST_F(MatchersPools, TakeAHostsSpeedFromTheProductThatItLastRan) {
  const Pools::HostId host = Join({"*/*"});
  pools_.Charge(now_, {}, *Product("ads").pipeline);
  State(host, "ads", 4);
  State(host, "default", 1);
  EXPECT_EQ(pools_.View(host).speed, 0.25);
}

TEST_F(MatchersPools, MeasureABacklogByTheDeadlinesOfItsLaneTime) {
  Join({"*/*"});
  for (int round = 0; round < 2000; ++round) {
    pools_.Charge(now_, {.cost = {3}}, *Product("ads").pipeline);
    pools_.Charge(now_, {.cost = {1}}, *Product("default").pipeline);
  }
  EXPECT_NEAR(Millis(pools_.views()[0].deadline), 0.75 * 40 + 0.25 * 120, 1);
  const int own = pools_.PoolOf(Join({"ads/*"}));
  EXPECT_EQ(pools_.views()[own].deadline, FromMillis(40));
}

TEST_F(MatchersPools, LetASurgeMoveOnlyThePricesOfConnectedPools) {
  const Pools::HostId common = Join({});
  const Pools::HostId own = Join({"ads/*"});
  Choose("default");
  Choose("ads");
  const Price common_before = market_->PriceOf(pools_.PoolOf(common));
  const Price own_before = market_->PriceOf(pools_.PoolOf(own));
  for (; now_ < Time(FromSeconds(1)); now_ += Duration(600)) {
    pools_.View(own).free_at = now_ + FromMillis(40);
    Choose("ads", 100);
  }
  const Price own_after = market_->PriceOf(pools_.PoolOf(own));
  EXPECT_GT(own_after, own_before * 20);
  EXPECT_EQ(market_->PriceOf(pools_.PoolOf(common)), common_before);

  Join({"*/*"});
  EXPECT_EQ(market_->PriceOf(pools_.PoolOf(common)), common_before);
  EXPECT_EQ(market_->PriceOf(pools_.PoolOf(own)), own_after);
}

TEST_F(MatchersPools, AreCrowdedOnlyForTheProductsThatHaveNoOther) {
  Join({});
  pools_.View(Join({"*/*"})).baselines_done_at = now_ + FromMillis(110);
  EXPECT_TRUE(queues_.Update(now_, true));
  EXPECT_FALSE(queues_.crowded());
  EXPECT_FALSE(queues_.Crowded(Product("default")));
  EXPECT_TRUE(queues_.Crowded(Product("ads")));
  queues_.OnOverflow(now_, Product("ads"));
  EXPECT_TRUE(queues_.Full(now_, Product("ads")));
  EXPECT_FALSE(queues_.Full(now_, Product("default")));
}

TEST_F(MatchersPools, DivideTheirClasssWishAsThePlanDoesButLeaveNoProductWithoutAHost) {
  wire::Plan::Region plan;
  plan.add_class_wishes(8);
  for (const auto& [scorer, allowance] :
       {std::pair("default/*", 3.F), {"small", 1.F}, {"ads/*", 0.F}, {"ads/tiny", 0.F}}) {
    const int pool = pools_.PoolOf(Join({scorer}));
    wire::PlannedPool& planned = *plan.add_pools();
    planned.set_pool(static_cast<uint64_t>(pools_.views()[pool].key));
    planned.set_allowance(allowance);
  }
  EXPECT_EQ(WishesOf(pools_, *snapshot_, plan), (std::vector<double>{6, 2, 2, 0}));
}

TEST_F(MatchersPools, ReportANewInventoryAtOnceAndNameAHostThatServesNothing) {
  Join({"ads/*"});
  wire::CellReport report;
  pools_.Describe(now_, kWindow, *market_, report);
  Join({"ads/big"});
  report.Clear();
  report.add_products()->set_product(static_cast<uint64_t>(IdOfProduct("ads")));
  pools_.Describe(now_, kWindow, *market_, report);
  EXPECT_EQ(report.pool_reports_size(), 2);
  EXPECT_EQ(report.products(0).paces_size(), 1);
  ASSERT_EQ(report.inventories_size(), 1);
  EXPECT_EQ(report.inventories(0).scorers(0), "ads/big");
  ASSERT_EQ(report.useless_hosts_size(), 1);
  EXPECT_EQ(report.useless_hosts(0), "host-2");
}

}  // namespace
}  // namespace tariff
