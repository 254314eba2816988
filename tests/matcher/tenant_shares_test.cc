#include "tariff/matcher/tenant_shares.h"

#include <gtest/gtest.h>

#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

constexpr float kLanes = 4;
constexpr int kMillis = 20'000;
constexpr Compute kBaselineCost{2};

struct Traffic {
  double share = 0.2;
  double requests_a_second = 100;
  Compute deep_cost{70};
  double on_standby = 0;
  // Of the true costs.
  float forecast = 1;
  // The lanes that the others want, and their seat.
  float others = kLanes;
  int others_seat = 0;
  // The lanes that they would take besides, at no price.
  float unmet = 0;
  // All requests change seats this often.
  int switch_ms = INT32_MAX;
  // A survey finds only these lanes at the start of the count.
  float lanes_at_start = kLanes;
  // This often, a baseline takes 700 ms more.
  int stall_every_ms = 0;
  // The policy also has a product of a minute.
  bool slow_product = false;
};

struct Served {
  double lanes = 0;
  double refused = 0;  // as a share
};

Served Serve(const Traffic& traffic) {
  wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
  const std::string tenant = "surface/ads";
  (*policy.mutable_shares())[tenant] = traffic.share;
  if (traffic.slow_product) {
    wire::Policy::Product& quick = *policy.add_products() = TopLevelProduct(policy);
    quick.set_name("quick");
    quick.set_deadline_ms(policy.deadline_ms());
    policy.set_deadline_ms(60'000);
  }
  const SnapshotPtr snapshot = Snapshot::Make(FirstState(policy)).value();
  std::array<TenantShares, 2> seats;
  Random random(1);
  Served served;
  int stall_at = 0;
  for (int ms = -2000; ms < kMillis; ++ms) {
    if (ms == 0) served = {};
    const Time now = Time() + FromMillis(2000 + ms);
    for (const int seat : {0, 1}) {
      const float lanes = ms == 0 ? traffic.lanes_at_start : kLanes;
      if (ms % 250 == 0) seats[seat].Survey(now, *snapshot, lanes, false, seats[1 - seat].load());
    }
    const int turn = (ms + 2100) / traffic.switch_ms % 2;
    seats[traffic.others_seat ^ turn].Judge(now, "", 1);
    seats[traffic.others_seat ^ turn].Charge("", {traffic.others}, {traffic.others / kLanes});
    seats[traffic.others_seat ^ turn].OnUnmet("", {traffic.unmet});
    if (random.Uniform() >= traffic.requests_a_second / 1000) continue;
    TenantShares& shares = seats[(random.Uniform() < traffic.on_standby ? 1 : 0) ^ turn];
    const TenantShares::Verdict verdict = shares.Judge(now, tenant, static_cast<float>(random.Uniform()));
    if (verdict == TenantShares::Verdict::kRefused) {
      served.refused += 1000 / (traffic.requests_a_second * kMillis);
      continue;
    }
    const Compute cost = verdict == TenantShares::Verdict::kAnyDepth ? traffic.deep_cost : kBaselineCost;
    shares.Charge(tenant, cost * traffic.forecast, kBaselineCost * traffic.forecast);
    const Compute more = cost * (1 - traffic.forecast);
    shares.Settle(tenant, more, verdict == TenantShares::Verdict::kAnyDepth ? Compute{} : more);
    served.lanes += cost.amount / kMillis;
    if (traffic.stall_every_ms == 0 || ms < stall_at) continue;
    stall_at = ms + traffic.stall_every_ms;
    shares.Settle(tenant, {700}, {700});
    served.lanes += 700.0 / kMillis;
  }
  return served;
}

TEST(TenantShares, DepthNeverGetsBaselinesRefused) {
  for (const double share : {0.003, 0.03, 0.2}) {
    SCOPED_TRACE(share);
    const Served served = Serve({.share = share, .requests_a_second = share * kLanes * 1000 / 2 / 4});
    EXPECT_EQ(served.refused, 0);
    EXPECT_NEAR(served.lanes, share * kLanes, 0.05 * share * kLanes + 70.0 / kMillis);
  }
}

TEST(TenantShares, BaselinesBeyondTheShareAreRefused) {
  const Served served = Serve({.requests_a_second = 800});
  EXPECT_NEAR(served.refused, 0.5, 0.03);
  EXPECT_NEAR(served.lanes, 0.8, 0.04);
}

TEST(TenantShares, AStallRefusesNothingUnlessSuchCallsGoOnPassingTheShare) {
  EXPECT_EQ(Serve({.share = 0.1, .requests_a_second = 60, .stall_every_ms = 4000}).refused, 0);
  const Served served = Serve({.share = 0.1, .requests_a_second = 60, .stall_every_ms = 100});
  EXPECT_GT(served.refused, 0.5);
}

TEST(TenantShares, GoByTheLaneTimeThatWasTaken) {
  for (const float forecast : {0.02F, 0.25F, 2.F})
    EXPECT_NEAR(Serve({.forecast = forecast}).lanes, 0.8, 0.08) << forecast;
}

TEST(TenantShares, HoldThroughEitherMatcherOrBoth) {
  for (const double on_standby : {0.0, 0.1, 0.5, 1.0}) {
    SCOPED_TRACE(on_standby);
    const Served served = Serve({.on_standby = on_standby});
    EXPECT_EQ(served.refused, 0);
    EXPECT_NEAR(served.lanes, 0.8, 0.08);
  }
}

TEST(TenantShares, WhatTheOthersLeaveIsFreeThroughWhicheverMatcherTheyCome) {
  for (const int seat : {0, 1}) {
    SCOPED_TRACE(seat);
    const Served served =
        Serve({.share = 0.1, .requests_a_second = 700, .others = 0.7F, .others_seat = seat});
    EXPECT_EQ(served.refused, 0);
    EXPECT_NEAR(served.lanes, 0.8 * kLanes - 0.7, 0.1);
  }
}

TEST(TenantShares, WhatTheOthersWouldBuyAtNoPriceIsLentOnlyToBaselines) {
  EXPECT_NEAR(Serve({.others = 0.7F, .unmet = 1}).lanes, 0.8 * kLanes - 1.7, 0.1);
  EXPECT_NEAR(Serve({.others = 0.7F, .unmet = 9}).lanes, 0.2 * kLanes, 0.1);
  const Served flood = Serve({.requests_a_second = 900, .others = 0.7F, .unmet = 9});
  EXPECT_EQ(flood.refused, 0);
  EXPECT_NEAR(flood.lanes, 1.8, 0.1);
}

TEST(TenantShares, AChangeOfMatchersRefusesNothingWithinTheShare) {
  const Served served = Serve({.share = 0.45, .requests_a_second = 800, .switch_ms = 4000});
  EXPECT_EQ(served.refused, 0);
  EXPECT_NEAR(served.lanes, 1.8, 0.18);
}

TEST(TenantShares, AMomentWithFewHostsCostsNoDepthAfterwards) {
  for (const float lanes : {0.F, 0.002F}) {
    const Served served = Serve({.requests_a_second = 10, .lanes_at_start = lanes});
    EXPECT_EQ(served.refused, 0);
    EXPECT_GT(served.lanes, 0.95 * Serve({.requests_a_second = 10}).lanes) << lanes;
  }
}

TEST(TenantShares, AnIdleProductWithALongDeadlineChangesNothing) {
  const Served without = Serve({.requests_a_second = 900});
  const Served beside = Serve({.requests_a_second = 900, .slow_product = true});
  EXPECT_GT(without.refused, 0.3);
  EXPECT_EQ(beside.refused, without.refused);
  EXPECT_EQ(beside.lanes, without.lanes);
}

}  // namespace
}  // namespace tariff
