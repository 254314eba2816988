// What an operator is told, against what then happens.
#include "absl/strings/str_replace.h"
#include "failures/reshaping.h"
#include "tariff/admin/change.h"
#include "tariff/admin/shortfall.h"

namespace tariff::lab {
namespace {

using Status = wire::FleetStatus;
using testing::IsEmpty;

// The planner gives all of the budget to gen3.
constexpr std::string_view kOneFundedClass =
    "regions.east = { hosts = { gen1 = 6, gen3 = 6 }, budget = 0.25, rate = 300 }";
constexpr std::string_view kFarApart = R"(
  regions.east = { hosts = { gen2 = 6 }, rate = 300, rtt_ms = { west = 200 } }
  regions.west = { hosts = { gen2 = 6 }, rate = 300 }
)";

wire::ChangeRequest Budget(double share, const std::string& region = "") {
  wire::ChangeRequest request;
  request.mutable_budget()->set_share(share);
  request.mutable_budget()->set_region(region);
  return request;
}

wire::ChangeRequest DrainGen3(int first, int end) {
  wire::ChangeRequest request;
  for (int host = first; host < end; ++host)
    request.mutable_drain()->add_names(HostName("east", "gen3", host));
  return request;
}

// Makes the change at that time, and returns what the command would warn of.
std::vector<Shortfall> Change(Trial& trial, Duration at, const wire::ChangeRequest& change) {
  wire::State state;
  wire::AdminRequest request;
  request.mutable_read();
  trial.run().RunUntil(at - 500ms);
  trial.run().Ask(request, [&](Time, const wire::AdminResponse& response) { state = response.state(); });
  trial.run().RunUntil(at);
  wire::Policy policy = state.policy();
  EXPECT_TRUE(Edit(change, policy).ok());
  *request.mutable_change() = change;
  trial.run().Ask(request, [](Time, const wire::AdminResponse&) {});
  return Shortfalls(state, policy, RunningHosts(trial));
}

double RefusedShare(const Trial& trial, Duration from, Duration to, std::optional<int> region = {}) {
  const Series::Point sum = trial.Sum(from, to, region);
  return static_cast<double>(sum.refused) / static_cast<double>(sum.offered);
}

TEST(Warning, ForetellsTheRefusalsOfADeepCut) {
  for (const std::string_view fleet : {kOneRegion, kThreeRegions}) {
    for (const double share : {0.04, 0.08}) {
      Trial trial(Script(14s, fleet));
      const std::vector<Shortfall> warned = Change(trial, 5s, Budget(share));
      trial.run().Finish();
      ASSERT_EQ(warned.size(), 1) << share;
      EXPECT_NEAR(1 - warned[0].room / warned[0].demand, RefusedShare(trial, 9s, 14s), 0.12) << share;
    }
  }
}

TEST(Warning, IsNotGivenForACutThatOnlyCostsDepthOrMovesRequestsAbroad) {
  for (const wire::ChangeRequest& cut : {Budget(0.25), Budget(0.05, "east")}) {
    Trial trial(Script(10s, kThreeRegions));
    EXPECT_THAT(Change(trial, 5s, cut), IsEmpty());
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(), 0);
  }
}

TEST(Warning, NamesARegionThatIsTooFarFromTheRoom) {
  Trial trial(Script(14s, kFarApart));
  const std::vector<Shortfall> warned = Change(trial, 5s, Budget(0.05, "east"));
  trial.run().Finish();
  ASSERT_EQ(warned.size(), 1);
  EXPECT_EQ(warned[0].region, "east");
  EXPECT_NEAR(1 - warned[0].room / warned[0].demand, RefusedShare(trial, 9s, 14s, kEast), 0.12);
}

TEST(Warning, CountsOnRoomThatIsNearlyADeadlineAway) {
  Trial trial(Script(12s, absl::StrReplaceAll(std::string(kFarApart), {{"200", "140"}})));
  EXPECT_THAT(Change(trial, 5s, Budget(0.05, "east")), IsEmpty());
  trial.run().Finish();
  EXPECT_LT(RefusedShare(trial, 8s, 12s, kEast), 0.01);
}

TEST(Warning, DrainingTheOnlyFundedClassCostsNothing) {
  Trial trial(Script(13s, kOneFundedClass));
  EXPECT_THAT(Change(trial, 10s, DrainGen3(0, 6)), IsEmpty());
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
}

TEST(Warning, RemovingItUndrainedCostsUnderHalfASecond) {
  Reshaping trial(Script(13s, kOneFundedClass));
  trial.Until(10s);
  wire::Policy policy = trial.newest().policy();
  policy.mutable_regions(0)->mutable_hosts()->erase("gen3");
  auto& classes = *policy.mutable_classes();
  classes.erase(std::ranges::find(classes, "gen3", &wire::Policy::HardwareClass::name));
  policy.mutable_regions(0)->set_budget(0.5);
  trial.Edit([&](wire::Policy& edited) { edited = policy; });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(10500ms), 0);
}

TEST(Warning, DrainingItAPartAtATimeCostsNothing) {
  Trial trial(Script(23s, kOneFundedClass));
  for (int host = 0; host < 6; ++host)
    EXPECT_THAT(Change(trial, 10s + host * 2s, DrainGen3(host, host + 1)), IsEmpty()) << host;
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
}

// Matchers then report early, and hosts may run ahead of their pace for part of a second.
TEST(ShownSpend, IsNotOverTheBudgetAfterTrafficLeaps) {
  Trial trial(Script(
      9s, "regions.east = { hosts = { gen2 = 6 }, budget = 0.4, rate = [[0, 0], [4, 0], [4.01, 800]] }"));
  for (Duration at = 4s; at < 8s; at += 100ms) {
    trial.run().RunUntil(at);
    const Status::Region east = trial.Status().regions(kEast);
    EXPECT_LT(east.spend(), 1.05 * east.budget()) << Seconds(at);
  }
}

TEST(BindingLimit, IsNeverDemandWhileABusyFleetTakesUpARaise) {
  for (const std::string region : {"", "east"}) {
    Trial trial(Script(16s, kThreeRegions));
    Change(trial, 3s, Budget(0.25, region));
    Change(trial, 9s, Budget(0.7, region));
    for (Duration at = 9s; at < 16s; at += 250ms) {
      trial.run().RunUntil(at);
      EXPECT_NE(trial.Status().regions(kEast).limit(), Status::DEMAND) << Seconds(at);
    }
  }
}

TEST(BindingLimit, IsDemandOnceAQuietFleetHasSettled) {
  Trial trial(Script(10s, "regions.east = { hosts = { gen2 = 6 }, budget = 0.1, rate = 20 }"));
  Change(trial, 4s, Budget(0.9, "east"));
  trial.run().RunUntil(9s);
  EXPECT_EQ(trial.Status().regions(kEast).limit(), Status::DEMAND);
}

}  // namespace
}  // namespace tariff::lab
