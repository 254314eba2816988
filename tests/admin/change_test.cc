#include "tariff/admin/change.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <cmath>

#include "policy/sample_policy.h"
#include "tariff/admin/diff.h"
#include "tariff/admin/releases.h"
#include "tariff/policy/named.h"

#include "tariff/admin/nodes.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

wire::ChangeRequest Request(const std::string& text) {
  wire::ChangeRequest request;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request)) << text;
  return request;
}

wire::ChangeRequest Apply(const wire::Policy& policy, bool exact = false) {
  wire::ChangeRequest request;
  *request.mutable_apply()->mutable_policy() = policy;
  request.mutable_apply()->set_exact(exact);
  return request;
}

class ChangeTest : public testing::Test {
 protected:
  absl::StatusOr<wire::ChangeResult> Submit(const wire::ChangeRequest& request) {
    const absl::StatusOr<Proposal> proposal = Propose(*stored_, request, "ada");
    if (!proposal.ok()) return proposal.status();
    if (proposal->policy) Store(*proposal->policy, proposal->change);
    return proposal->result;
  }
  absl::StatusOr<wire::ChangeResult> Submit(const std::string& text) { return Submit(Request(text)); }
  std::string Summary(const std::string& text) {
    EXPECT_EQ(Submit(text).status(), absl::OkStatus());
    return stored_->state().change().summary();
  }
  void Plan() { Store(policy(), stored_->state().change()); }
  const wire::Policy& policy() const { return stored_->policy(); }
  const wire::Change& last() const { return stored_->state().change(); }
  const SnapshotPtr& stored() const { return stored_; }
  uint64_t version() const { return Number(stored_->version()); }

  void SetOverrides() {
    for (const char* text : {"pin { depth: 'wide' }", "drain { names: ['west-1', 'east/old/9'] }",
                             "floor { region: 'east' price: 2 }"}) {
      ASSERT_TRUE(Submit(text).ok());
    }
  }

 private:
  void Store(const wire::Policy& policy, const wire::Change& change) {
    wire::State next = WithPolicy(stored_->state(), policy);
    *next.mutable_change() = change;
    stored_ = Snapshot::Make(next).value();
  }

  SnapshotPtr stored_ = SampleSnapshot();
};

TEST_F(ChangeTest, EachEditChangesOnlyItsSetting) {
  EXPECT_EQ(Summary("budget { share: 0.7 }"), "~ fleet_budget = 1 -> 0.7");
  EXPECT_EQ(Summary("budget { region: 'east' share: 0.4 }"), "~ regions.east.budget = 0.5 -> 0.4");
  EXPECT_EQ(Summary("disabled { names: 'big' }"), R"(+ disabled = ["big"])");
  EXPECT_EQ(Summary("disabled {}"), R"(- disabled = ["big"])");
  EXPECT_EQ(Summary("floor { hardware: 'old' price: 2 }"), R"(+ price_floors."*/old" = 2)");
  EXPECT_EQ(Summary("floor { hardware: 'old' price: 3 }"), R"(~ price_floors."*/old" = 2 -> 3)");
  EXPECT_EQ(Summary("floor { hardware: 'old' }"), R"(- price_floors."*/old" = 3)");
  EXPECT_EQ(Summary("drain { names: ['east', 'east'] }"), "+ drained.east = true");
  EXPECT_EQ(Summary("drain { names: 'east' }"), "no difference");
  EXPECT_EQ(Summary("undrain { names: 'east' }"), "- drained.east = true");
  EXPECT_EQ(Summary("pin { depth: 'wide' shadow: true }"), R"(+ pinned_depth = "wide"; + shadow = true)");
  EXPECT_EQ(Summary("pin {}"), R"(- pinned_depth = "wide"; - shadow = true)");
}

TEST_F(ChangeTest, ABadRequestChangesNothing) {
  for (const char* text :
       {"", "budget { share: nan }", "budget { share: 0 }", "budget { region: 'north' share: 0.5 }",
        "disabled { names: 'small' }", "disabled { names: 'huge' }", "floor { price: -1 }",
        "floor { region: 'north' }", "drain { names: ['east', 'west/odd/6'] }", "undrain { names: 'north' }",
        "pin { depth: 'deeper' }", "pin { shadow: true }", "apply {}", R"(reason: 'a\nb' pin {})"}) {
    EXPECT_EQ(Submit(text).status().code(), StatusCode::kInvalidArgument) << text;
  }
  EXPECT_EQ(version(), 1);
}

TEST_F(ChangeTest, TheLastHostCannotBeDrained) {
  ASSERT_TRUE(Submit("drain { names: ['east', 'west-0', 'west/old/4'] }").ok());
  EXPECT_EQ(Submit("drain { names: 'west/old/5' }").status().message(), "no host would be left to serve");
}

TEST_F(ChangeTest, IfVersionCountsChangesAndNotPlans) {
  Plan();
  Plan();
  EXPECT_EQ(Submit("if_version: 1 budget { share: 0.8 }").value().version(), 4);
  Plan();
  EXPECT_THAT(Submit("if_version: 3 budget { share: 0.7 }").status().ToString(),
              HasSubstr("ada made version 4"));
  EXPECT_EQ(Submit("if_version: 6 budget { share: 0.7 }").status().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(Submit("if_version: 5 budget { share: 0.7 }").value().version(), 6);
}

TEST_F(ChangeTest, ARetryDoesNotUndoALaterChange) {
  const std::string first = "id: 7 if_version: 1 sent_after: 1 seen {} in_doubt: true budget { share: 0.8 }";
  EXPECT_EQ(Submit(first).value().version(), 2);
  for (int id = 100; id < 100 + kRememberedChanges; ++id) {
    EXPECT_EQ(Submit(first).value().version(), 2);
    ASSERT_TRUE(Submit("id: " + std::to_string(id) + " budget { share: 0.6 }").ok());
    Plan();
  }
  EXPECT_EQ(Submit(first).status().code(), StatusCode::kUnknown);
  EXPECT_EQ(policy().fleet_budget(), 0.6);
  EXPECT_EQ(Submit("id: 8 sent_after: 2 seen {} budget { share: 0.5 }").status().code(),
            StatusCode::kAborted);
}

TEST_F(ChangeTest, ApplyKeepsOverridesThatTheFileLacks) {
  SetOverrides();
  wire::Policy file = SamplePolicy();
  file.set_deadline_ms(100);
  const wire::ChangeResult result = Submit(Apply(file)).value();
  ASSERT_EQ(result.differences_size(), 1);
  EXPECT_EQ(Describe(result.differences(0)), "~ deadline_ms = 120 -> 100");
  EXPECT_THAT(result.kept(), ElementsAre("the pin to wide", "the price floor on east/*",
                                         "the drain of west-1", "the drain of east/old/9"));
  EXPECT_THAT(Submit(Apply(file, /*exact=*/true)).value().kept(), IsEmpty());
  EXPECT_THAT(Diff(policy(), file), IsEmpty());
}

TEST_F(ChangeTest, AFileLiftsACutOnlyIfItsSenderHasSeenIt) {
  for (const char* cut : {"budget { share: 0.7 }", "budget { region: 'east' share: 0.4 }"}) {
    const uint64_t seen = Submit(cut).value().version();
    wire::ChangeRequest stale = Apply(SamplePolicy());
    const absl::Status refused = Submit(stale).status();
    EXPECT_EQ(refused.code(), StatusCode::kFailedPrecondition);
    EXPECT_THAT(refused.ToString(), HasSubstr("--if-version " + std::to_string(seen)));
    EXPECT_EQ(version(), seen);
    stale.set_if_version(seen);
    EXPECT_TRUE(Submit(stale).ok());
    EXPECT_THAT(Diff(policy(), SamplePolicy()), IsEmpty());
  }
  wire::Policy tighter = SamplePolicy();
  tighter.set_fleet_budget(0.5);
  EXPECT_TRUE(Submit(Apply(tighter)).ok());
  EXPECT_TRUE(Submit(Apply(SamplePolicy(), /*exact=*/true)).ok());
}

constexpr int kEast = 1;
wire::Policy::Cell& EastCell(wire::Policy& file) { return *Named(*file.mutable_cells(), "east-0"); }

TEST_F(ChangeTest, NoEditOfTheHostsLiftsACut) {
  const std::vector<void (*)(wire::Policy&)> edits = {
      [](wire::Policy& file) { EastCell(file).mutable_pools(0)->set_first(1000); },
      [](wire::Policy& file) { EastCell(file).mutable_pools(0)->set_count(500); },
      [](wire::Policy& file) {
        for (auto& hardware : *file.mutable_classes()) hardware.set_lanes(hardware.lanes() + 3);
      },
      [](wire::Policy& file) {
        wire::Policy::Cell& cell = *file.add_cells() = wire::Policy::Cell(EastCell(file));
        cell.set_name("more");
        for (std::string& address : *cell.mutable_matchers()) address.insert(0, "1");
        for (auto& pool : *cell.mutable_pools()) pool.set_first(2000);
      }};
  ASSERT_TRUE(Submit("budget { share: 0.3 }").ok());
  wire::Policy file = policy();
  const LaneTotals cut = Budgets(file);
  for (const auto edit : edits) {
    edit(file);
    wire::ChangeRequest request = Apply(file);
    request.set_if_version(version());
    ASSERT_EQ(Submit(request).status(), absl::OkStatus());
    EXPECT_DOUBLE_EQ(Budgets(policy()).fleet, cut.fleet);
    EXPECT_DOUBLE_EQ(Budgets(policy()).regions[kEast], cut.regions[kEast]);
  }
  const wire::ChangeResult again = Submit(Apply(file)).value();
  EXPECT_THAT(again.differences(), IsEmpty());
  EXPECT_THAT(again.kept(), ::testing::Contains(HasSubstr("the budget of east at ")));
  ASSERT_TRUE(Submit("budget { share: 0.3 }").ok());
  EXPECT_DOUBLE_EQ(Budgets(policy()).fleet, 0.3 * AllLanes(file).fleet);
}

TEST_F(ChangeTest, ALowerHostBudgetLiftsNoCap) {
  ASSERT_TRUE(Submit("budget { share: 0.3 }").ok());
  wire::Policy file = policy();
  wire::Policy::PowerCap& heat = *file.add_power_caps();
  heat.set_name("heat");
  heat.set_region("east");
  heat.set_share(0.25);
  ASSERT_EQ(Submit(Apply(file)).status(), absl::OkStatus());
  const std::vector<std::optional<double>> before = CapLanes(policy());
  file.set_host_budget(0.25);
  for (int repeat = 0; repeat < 2; ++repeat) {
    ASSERT_EQ(Submit(Apply(file)).status(), absl::OkStatus());
    EXPECT_EQ(CapLanes(policy())[kEast], before[kEast]);
    EXPECT_EQ(CapLanes(policy()).back(), before.back());
  }
}

TEST_F(ChangeTest, ARegionWithoutCellsOrExpectedHostsCannotBeCappedAtAShare) {
  wire::Policy file = policy();
  wire::Policy::Region& region = *file.add_regions() = wire::Policy::Region(file.regions(0));
  region.set_name("zenith");
  region.set_budget(1);
  for (const auto& other : policy().regions()) (*region.mutable_rtt_ms())[other.name()] = 50;
  ASSERT_EQ(Submit(Apply(file)).status(), absl::OkStatus());
  EXPECT_THAT(Submit("budget { region: 'zenith' share: 0.7 }").status().ToString(),
              HasSubstr("expects none"));
}

TEST_F(ChangeTest, ABudgetThatHoldsNoHostBackGrowsWithTheHosts) {
  wire::Policy file = policy();
  EastCell(file).mutable_pools(0)->set_first(1000);
  EastCell(file).mutable_pools(0)->set_count(500);
  ASSERT_TRUE(Submit(Apply(file)).ok());
  EXPECT_DOUBLE_EQ(Budgets(policy()).fleet, AllLanes(file).fleet);
}

TEST_F(ChangeTest, ABudgetInLanesReplacesTheShareAndOutlastsAFileThatLacksIt) {
  EXPECT_EQ(Summary("budget { lanes: 2.5 }"), "+ fleet_budget_lanes = 2.5");
  ASSERT_TRUE(Submit("budget { region: 'east' lanes: 1.5 }").ok());
  ASSERT_TRUE(Submit(Apply(SamplePolicy())).ok());
  EXPECT_EQ(Budgets(policy()).fleet, 2.5);
  EXPECT_EQ(Budgets(policy()).regions[kEast], 1.5);
  for (const char* bad : {"budget { lanes: 0 }", "budget { lanes: nan }", "budget { lanes: inf }"})
    EXPECT_EQ(Submit(bad).status().code(), StatusCode::kInvalidArgument);
}

TEST_F(ChangeTest, EveryOtherWayToLiftACutMustBeAskedFor) {
  ASSERT_TRUE(Submit("budget { lanes: 2.5 }").ok());
  const auto refusal = [&](void (*edit)(wire::Policy&)) {
    wire::Policy file = policy();
    edit(file);
    return Submit(Apply(file)).status().ToString();
  };
  EXPECT_THAT(refusal([](wire::Policy& file) { file.set_fleet_budget_lanes(3); }),
              HasSubstr("raise fleet_budget_lanes from 2.5 to 3"));
  EXPECT_THAT(refusal([](wire::Policy& file) { file.set_host_budget(1); }), HasSubstr("raise host_budget"));
  EXPECT_THAT(refusal([](wire::Policy& file) {
                EastCell(file).set_region("west");
                for (auto& pool : *EastCell(file).mutable_pools()) pool.set_first(1000);
              }),
              HasSubstr("out of the budget of east"));
}

TEST_F(ChangeTest, TheFilesOwnOverridesWin) {
  SetOverrides();
  wire::Policy file = SamplePolicy();
  file.set_pinned_depth("base");
  file.add_price_floors()->set_region("east");
  file.mutable_price_floors(0)->set_price(1);
  ASSERT_TRUE(Submit(Apply(file)).ok());
  EXPECT_EQ(policy().pinned_depth(), "base");
  ASSERT_EQ(policy().price_floors_size(), 1);
  EXPECT_EQ(policy().price_floors(0).price(), 1);
}

TEST_F(ChangeTest, APinDoesNotGoWithItsDepth) {
  SetOverrides();
  wire::Policy file = SamplePolicy();
  file.mutable_depths(1)->set_name("wider");
  EXPECT_EQ(Submit(Apply(file)).status().message(), R"(pinned_depth: there is no depth "wide")");
}

TEST(Summarize, CutsBetweenLetters) {
  wire::Difference difference;
  for (int letter = 0; letter < 200; ++letter) *difference.mutable_after() += "語";
  for (const char* path : {"a", "ab", "abc"}) {
    difference.set_path(path);
    EXPECT_THAT(Summarize({difference}), testing::EndsWith("語"));
  }
}

TEST(Summarize, StaysShort) {
  wire::Policy many = SamplePolicy();
  many.mutable_cells(2)->mutable_pools(0)->set_count(4000);
  const wire::Policy before = many;
  for (uint32_t host = 0; host < 4000; ++host) many.add_drained(HostName("east", "old", host));
  const std::string summary = Summarize(Diff(before, many));
  EXPECT_LT(summary.size(), 400);
  EXPECT_THAT(summary, testing::EndsWith("; and 3991 more"));
}

TEST_F(ChangeTest, ADrainOfAnUnknownNameShowsNamesThatWouldDo) {
  for (const std::string edit : {"drain", "undrain"}) {
    EXPECT_THAT(std::string(Submit(edit + " { names: 'west/old' }").status().message()),
                HasSubstr("such as west, west-0 or west/"));
  }
}

TEST_F(ChangeTest, AShareMayNameAnyCallerThatACertificateCan) {
  wire::Policy shared = policy();
  (*shared.mutable_shares())["caller/batch@example.com"] = 0.2;
  EXPECT_TRUE(Submit(Apply(shared)).ok());
  (*shared.mutable_shares())["surface/a@b"] = 0.2;
  EXPECT_FALSE(Submit(Apply(shared)).ok());
}

TEST(Releases, ASettingOfALaterOneIsNoticedAtAnyDepth) {
  wire::Policy policy = SamplePolicy();
  EXPECT_TRUE(CheckSettingsKnown(policy).ok());
  wire::Policy::Pool::GetReflection()
      ->MutableUnknownFields(policy.mutable_cells(1)->mutable_pools(0))
      ->AddVarint(999, 1);
  EXPECT_EQ(CheckSettingsKnown(policy).code(), StatusCode::kFailedPrecondition);
}

TEST_F(ChangeTest, AnotherOrderOfScorersOrDepthsIsADifference) {
  wire::Policy sorted = policy();
  sorted.mutable_scorers()->SwapElements(0, 1);
  ASSERT_NE(Catalog(sorted).layout(), Catalog(policy()).layout());
  EXPECT_THAT(Diff(policy(), sorted),
              ElementsAre(testing::Property(&wire::Difference::path, "the order of scorers")));
  sorted = policy();
  sorted.mutable_depths()->SwapElements(1, 2);
  EXPECT_THAT(Diff(policy(), sorted),
              ElementsAre(testing::Property(&wire::Difference::path, "the order of depths")));
}

TEST_F(ChangeTest, AnApplyThatCutsABudgetInLanesDoesNotSayThatItKeepsIt) {
  const wire::Policy file = policy();
  ASSERT_TRUE(Submit("budget { region: 'east' lanes: 8 }").ok());
  EXPECT_THAT(Submit(Apply(file))->kept(), ElementsAre(HasSubstr("CUTS its budget from 8 to 5 lanes")));
}

TEST(Drains, HostsThatAreNotRunningAreNotLeftToServe) {
  const wire::Policy before = SamplePolicy();
  wire::Policy after = before;
  after.add_drained("west");
  after.add_drained("east/old/0");
  wire::FleetStatus status;
  for (const char* name : {"west/old/0", "east/old/0", "east/old/1"}) status.add_hosts()->set_name(name);
  EXPECT_TRUE(CheckHosts(status, {}, before, after).ok());
  status.mutable_hosts(2)->set_state("silent");
  EXPECT_EQ(CheckHosts(status, {}, before, after).code(), StatusCode::kInvalidArgument);
}

TEST_F(ChangeTest, AnApplyThatMakesNoDifferenceIsNoChange) {
  ASSERT_TRUE(Submit("budget { share: 0.7 }").ok());
  const uint64_t cut = version();
  wire::ChangeRequest idle = Apply(policy());
  idle.set_id(5);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(Submit(idle)->version(), cut + 1);
  wire::ChangeRequest guarded = Request("budget { share: 0.6 }");
  guarded.set_if_version(cut);
  EXPECT_EQ(Submit(guarded).status(), absl::OkStatus());
}

TEST_F(ChangeTest, TheReasonOfAnApplyThatMakesNoDifferenceIsRecordedOnce) {
  wire::ChangeRequest idle = Apply(policy());
  for (const char* reason : {"checked before the launch", "hourly"}) {
    idle.set_reason(reason);
    const uint64_t first = version() + 1;
    for (int again = 0; again < 3; ++again) {
      idle.set_id(version() + 100);
      ASSERT_TRUE(Submit(idle).ok());
      EXPECT_EQ(last().version(), first);
      EXPECT_EQ(last().reason(), reason);
    }
  }
}

}  // namespace
}  // namespace tariff
