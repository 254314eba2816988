// Commands as operators give them: late, doubled, at once, and beside the planner's own changes.
#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <tuple>
#include <utility>

#include "absl/strings/str_cat.h"
#include "admin/paper_store.h"
#include "tariff/admin/diff.h"
#include "tariff/admin/power_caps.h"
#include "tariff/admin/rollback.h"
#include "tariff/admin/stage_change.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/cells.h"
#include "tariff/policy/history_length.h"
#include "tariff/policy/products.h"
#include "tariff/policy/stored_form.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

using absl::StatusCode;
using testing::HasSubstr;
using testing::IsEmpty;
using Request = wire::ChangeRequest;
using Rollout = wire::Rollout;

class Commands : public testing::Test, protected PaperStore {
 protected:
  const wire::Policy& policy() const {
    return stated_.try_emplace(state.policy().SerializeAsString(), AsStated(state.policy())).first->second;
  }

  // As a command makes it, after its read.
  Request Drafted(Request request) {
    request.set_id(++last_id_);
    BaseOn(state, request);
    return request;
  }
  absl::Status Run(const absl::StatusOr<Request>& request) {
    return request.ok() ? Submit(Drafted(*request)).status() : request.status();
  }
  void Must(const absl::StatusOr<Request>& request) { ASSERT_EQ(Run(request), absl::OkStatus()); }
  void Must(const std::string& text) { Must(ParseRequest(text)); }
  absl::Status Undo(const std::string& product = "") {
    return Run(MakeUndo(Reader(), state, product, Clock()));
  }

  static Request Apply(const wire::Policy& file, bool exact = false) {
    Request request;
    *request.mutable_apply()->mutable_policy() = file;
    request.mutable_apply()->set_exact(exact);
    return request;
  }
  Request Staging(const std::function<void(wire::Policy&)>& edit) const {
    wire::Policy file = policy();
    edit(file);
    Request request;
    *request.mutable_stage()->mutable_change() = Apply(file, /*exact=*/true);
    *request.mutable_stage()->mutable_terms() = DefaultTerms(120, /*trial=*/false);
    return request;
  }
  static void Widen(wire::Policy& file) {
    wire::Policy::Stage& stage = *file.mutable_depths(1)->mutable_stages(0);
    stage.set_items(stage.items() + 1);
  }
  void PlannerMoves(Rollout::Step to) {
    ASSERT_TRUE(Submit(MakeMove(TopLevelProduct(policy()), to), kPlannerAuthor).ok());
  }
  // The planner stores what is due by then. That of 0.5.0 also stored that these hosts had gone.
  void Pass(int64_t seconds, const std::vector<std::string>& gone = {}) {
    unix_seconds += seconds;
    Request request;
    *request.mutable_elapse() = DuePowerCaps(Clock(), policy());
    if (request.elapse().ByteSizeLong() == 0 && gone.empty()) return;
    auto& drained = *state.mutable_policy()->mutable_drained();
    for (const std::string& name : gone) drained.erase(std::ranges::find(drained, name));
    ASSERT_TRUE(Submit(request, kPlannerAuthor).ok());
  }
  void AddAds() {
    wire::Policy file = policy();
    SetTable(SampleProduct(), file);
    (*file.mutable_product_weights())["ads"] = 0.1;
    (*file.mutable_shares())["product/ads"] = 0.2;
    (*file.mutable_classes(0)->mutable_speed())["tiny"] = 2;
    Must(Apply(file));
  }

 private:
  uint64_t last_id_ = 0;
  mutable std::map<std::string, wire::Policy> stated_;
};

TEST_F(Commands, ALateRaiseDoesNotLiftALaterCut) {
  const Request raise = Drafted(ParseRequest("budget { lanes: 5 }"));
  Must("budget { lanes: 2 }");
  EXPECT_EQ(Submit(raise).status().code(), StatusCode::kAborted);
}

TEST_F(Commands, APlanIsNoConflictButAnApplyThatChangesNothingIs) {
  const Request first = Drafted(ParseRequest("budget { lanes: 5 }"));
  Plan();
  ASSERT_TRUE(Submit(first).ok());
  const Request second = Drafted(ParseRequest("budget { lanes: 6 }"));
  Must(Apply(policy()));
  EXPECT_EQ(Submit(second).status().code(), StatusCode::kAborted);
}

TEST_F(Commands, AnApplyIsNotMadeAgainAfterARefillHasDroppedItsReceipt) {
  const Request hourly = Drafted(Apply(policy()));
  ASSERT_TRUE(Submit(hourly).ok());
  Refill(0);
  EXPECT_EQ(Submit(hourly).status().code(), StatusCode::kAborted);
}

TEST_F(Commands, AChangeIsNotStoredOnAnotherHistoryWithTheSameNumbers) {
  Must("budget { lanes: 4 }");
  const Request raise = Drafted(ParseRequest("budget { lanes: 5 }"));
  state = entries.front()->state();
  Must("budget { lanes: 2 }");
  EXPECT_EQ(Submit(raise).status().code(), StatusCode::kAborted);
}

TEST_F(Commands, OnlyARetryInDoubtIsToldThatItsReceiptMayBeLost) {
  Request request = Drafted(ParseRequest("budget { lanes: 5 }"));
  for (int other = 0; other <= kRememberedChanges; ++other) Must("budget { lanes: 2 }");
  EXPECT_EQ(Submit(request).status().code(), StatusCode::kAborted);
  request.set_in_doubt(true);
  EXPECT_EQ(Submit(request).status().code(), StatusCode::kUnknown);
}

TEST_F(Commands, ACommandFromBeforeTheFifthReleaseChangesNothing) {
  const uint64_t version = state.version();
  for (Request request : {Apply(policy()), ParseRequest("budget { lanes: 2 }")}) {
    request.set_sent_after(version);
    EXPECT_THAT(Submit(request).status().ToString(), HasSubstr("upgrade it"));
  }
  EXPECT_EQ(state.version(), version);
}

TEST_F(Commands, AnUndoAbortsAStagedChangeAcrossACapsEnd) {
  Must("set_cap { name: 'heat' lanes: 3 } cap_seconds: 5");
  Must(Staging(Widen));
  Pass(5);
  ASSERT_EQ(Undo(), absl::OkStatus());
  EXPECT_EQ(policy().rollout().step(), Rollout::ABORTED);
  EXPECT_THAT(policy().power_caps(), IsEmpty());
}

TEST_F(Commands, ARollbackToAVersionAbortsOnlyWhatWasStagedSince) {
  const Version before{state.version()};
  Must(Staging(Widen));
  Must(MakeRollback(Reader(), state, "", Version{state.version()}, /*exact=*/false));
  EXPECT_EQ(policy().rollout().step(), Rollout::USERS);
  Must(MakeRollback(Reader(), state, "", before, /*exact=*/false));
  EXPECT_EQ(policy().rollout().step(), Rollout::ABORTED);
}

TEST_F(Commands, AnUndoPassesOverThePlannersRollback) {
  Must(Staging(Widen));
  Must("budget { share: 0.1 }");
  PlannerMoves(Rollout::REGION);
  PlannerMoves(Rollout::ROLLED_BACK);
  ASSERT_EQ(Undo(), absl::OkStatus());
  EXPECT_EQ(policy().fleet_budget(), 1);
}

TEST_F(Commands, AnUndoOfWhatCannotBeUndoneLeavesTheChangeBefore) {
  const std::vector<std::function<void()>> lasts = {
      [&] { Must("retire { names: 'west' }"); },
      [&] { Must("drain { names: 'east/old/spare' }"), Pass(300, {"east/old/spare"}); },
      [&] { Must("set_cap { name: 'brief' lanes: 3 } cap_seconds: 5"), Pass(5); },
      [&] { Must(Staging(Widen)), PlannerMoves(Rollout::ROLLED_BACK); },
      [&] { Must(Staging(Widen)), Must(MakeMove(TopLevelProduct(policy()), Rollout::ABORTED)); }};
  for (int lanes = 1; const auto& last : lasts) {
    Must(absl::StrCat("set_cap { name: 'heat' lanes: ", ++lanes, " }"));
    last();
    EXPECT_EQ(Undo().code(), StatusCode::kNotFound) << lanes;
  }
}

TEST_F(Commands, AnUndoDoesNotBringBackADrainThatHasEnded) {
  Must("drain { names: 'east/old/spare' }");
  Must("budget { share: 0.5 }");
  Pass(300, {"east/old/spare"});
  ASSERT_EQ(Undo(), absl::OkStatus());
  EXPECT_THAT(Diff(policy(), SamplePolicy()), IsEmpty());
}

TEST_F(Commands, NorDoesItWhereAnEarlierReleaseEndedTheDrainInAPlan) {
  for (const bool ends_first : {false, true}) {
    Must("drain { names: 'east/old/spare' }");
    if (ends_first) state.mutable_policy()->clear_drained();
    Must("budget { share: 0.5 }");
    state.mutable_change()->clear_kind();
    state.mutable_policy()->clear_drained();
    ASSERT_EQ(Undo(), absl::OkStatus());
    EXPECT_THAT(Diff(policy(), SamplePolicy()), IsEmpty());
  }
}

TEST_F(Commands, AProductsUndoOfAFreezeLeavesItsStagedChange) {
  Must(Staging(Widen));
  Must("freeze { model: 0 }");
  ASSERT_EQ(Undo("default"), absl::OkStatus());
  EXPECT_FALSE(policy().learning().has_frozen_model());
  EXPECT_TRUE(policy().rollout().has_candidate());
}

TEST_F(Commands, AProductsUndoDoesNotUndoHalfOfAStagedDeadline) {
  const double deadline_ms = policy().deadline_ms();
  Must(Staging([](wire::Policy& file) { Widen(file), file.set_deadline_ms(60); }));
  PlannerMoves(Rollout::PROMOTED);
  EXPECT_THAT(std::string(Undo("default").message()), HasSubstr("without --product"));
  ASSERT_EQ(Undo(), absl::OkStatus());
  EXPECT_EQ(policy().deadline_ms(), deadline_ms);
}

TEST_F(Commands, AProductComesBackWithItsWeightItsShareAndItsSpeeds) {
  AddAds();
  wire::Policy whole = policy();
  Must("product: 'ads' remove_product {}");
  Must("budget { share: 0.5 }");
  ASSERT_EQ(Undo("ads"), absl::OkStatus());
  whole.set_fleet_budget(0.5);
  EXPECT_THAT(Diff(policy(), whole), IsEmpty());
}

TEST_F(Commands, AnIdleApplyAfterAThawChangesNoProduct) {
  AddAds();
  const wire::Policy file = policy();
  Must("product: 'ads' freeze { model: 0 }");
  Must("product: 'ads' freeze {}");
  const std::string digest = TableDigest(policy(), "ads");
  Must(Apply(file));
  EXPECT_EQ(TableDigest(policy(), "ads"), digest);
  EXPECT_EQ(Undo("ads"), absl::OkStatus());
}

TEST_F(Commands, AProductsConditionSeesAnotherStagedChange) {
  Must(Staging(Widen));
  const std::string reviewed = TableDigest(policy(), "default");
  Must(MakeMove(TopLevelProduct(policy()), Rollout::ABORTED));
  Must(Staging([](wire::Policy& file) { file.set_deadline_ms(20); }));
  Request promotion = MakeMove(TopLevelProduct(policy()), Rollout::PROMOTED);
  promotion.set_if_product(reviewed);
  EXPECT_EQ(Run(promotion).code(), StatusCode::kFailedPrecondition);
}

TEST_F(Commands, ACapsEndFailsNoCondition) {
  const uint64_t before = state.version();
  Must("set_cap { name: 'heat' lanes: 3 } cap_seconds: 5");
  Pass(5);
  EXPECT_EQ(Run(ParseRequest(absl::StrCat("pin {} if_version: ", before))).code(),
            StatusCode::kFailedPrecondition);
  Must(absl::StrCat("pin {} if_version: ", before + 1));
}

TEST_F(Commands, APinAbortsTheStagedEndOfThatPin) {
  Must("pin { depth: 'base' }");
  Must(Staging([](wire::Policy& file) { file.clear_pinned_depth(); }));
  Must("pin { depth: 'base' }");
  EXPECT_EQ(policy().rollout().step(), Rollout::ABORTED);
}

TEST_F(Commands, NoEditOfTheCellsPutsADrainedHostBackToWork) {
  Must("drain { names: ['west-1', 'east/old/9'] }");
  const wire::State drained = state;
  const std::vector<std::function<void(wire::Policy&)>> edits = {
      [](wire::Policy& file) { file.mutable_cells(2)->mutable_pools(0)->set_count(9); },
      [](wire::Policy& file) { file.mutable_cells(1)->mutable_pools(0)->set_count(1); },
      [](wire::Policy& file) { file.mutable_cells()->DeleteSubrange(1, 1); },
      [](wire::Policy& file) {
        ExpectListedHosts(SamplePolicy(), file);
        file.clear_cells();
      }};
  for (const auto& edit : edits) {
    for (const bool exact : {false, true}) {
      state = drained;
      wire::Policy file = exact ? policy() : SamplePolicy();
      edit(file);
      Must(Apply(file, exact));
      EXPECT_THAT(DrainedNames(policy()),
                  testing::IsSupersetOf({"west-1", "west/old/4", "west/old/5", "east/old/9"}));
    }
  }
}

TEST_F(Commands, AFileCannotAddADrainThatItsCellsDoNotList) {
  for (const char* name : {"west/old/6", "west/old/05", "wets"}) {
    wire::Policy file = policy();
    file.add_drained(name);
    EXPECT_THAT(Run(Apply(file)).ToString(), HasSubstr("there is no region, cell or host"));
  }
}

TEST_F(Commands, AFileDoesNotBringBackACapThatHasEnded) {
  Must("set_cap { name: 'heat' lanes: 3 } cap_seconds: 5");
  const wire::Policy file = policy();
  Pass(5);
  EXPECT_THAT(Submit(Drafted(Apply(file))).value().differences(), IsEmpty());
}

TEST_F(Commands, AllCapsThatAreDueBeginInOneChange) {
  for (int cap = 0; cap < 60; ++cap)
    Must(absl::StrCat("set_cap { name: 'c", cap, "' lanes: 3 start: 2000 }"));
  Pass(1000);
  EXPECT_THAT(policy().power_caps(), testing::Each(testing::Property(&wire::Policy::PowerCap::start, 0)));
}

TEST_F(Commands, ARegionsCapGoesOnlyIfAskedAndReturnsWithIt) {
  Must("set_cap { name: 'heat' region: 'east' lanes: 3 }");
  Must("drain { names: 'east/old/1' }");
  const wire::State good = state;
  wire::Policy file = SamplePolicy();
  file.mutable_cells()->RemoveLast();
  file.mutable_regions()->RemoveLast();
  file.mutable_regions(0)->clear_rtt_ms();
  Request old = Apply(file);
  EXPECT_THAT(Run(old).ToString(), HasSubstr("remove the cap heat"));
  old.set_if_version(good.version());
  Must(old);
  Must(MakeRollback(Reader(), state, "", Version{good.version()}, /*exact=*/false));
  EXPECT_THAT(Diff(policy(), good.policy()), IsEmpty());
}

TEST_F(Commands, ThePlannerDoesNotEndACapThatWasJustExtended) {
  Must("set_cap { name: 'heat' lanes: 3 } cap_seconds: 5");
  unix_seconds += 5;
  Request end;
  *end.mutable_elapse() = DuePowerCaps(Clock(), policy());
  Must("set_cap { name: 'heat' lanes: 3 } cap_seconds: 5");
  ASSERT_TRUE(Submit(end, kPlannerAuthor).ok());
  EXPECT_EQ(policy().power_caps_size(), 1);
}

TEST_F(Commands, ThePlannersEntriesPushNoOperatorsChangeOutOfTheHistory) {
  for (int cap = 0; cap < kHistoryLength + 10; ++cap) {
    Must("set_cap { name: 'heat' lanes: 3 } cap_seconds: 5");
    if (cap % 3 != 0) Pass(5);
  }
  const auto by_operator = [](const SnapshotPtr& entry) { return entry->state().change().author() == "ada"; };
  EXPECT_EQ(std::count_if(entries.end() - HistoryLength(state.change()), entries.end(), by_operator),
            kHistoryLength);
  for (int change = 0; change < kHistoryLength; ++change) Must("pin {}");
  EXPECT_THAT(state.change().planner_entries(), IsEmpty());
}

TEST_F(Commands, ACutInLanesIsNoRaiseWhereNoHostsAreExpected) {
  wire::Policy file = policy();
  file.clear_cells();
  file.mutable_regions(1)->set_budget(1);
  file.mutable_regions(1)->set_budget_lanes(10);
  Must(Apply(file, /*exact=*/true));
  file.mutable_regions(1)->set_budget_lanes(5);
  Must(Apply(file));
  file.mutable_regions(1)->set_budget_lanes(6);
  EXPECT_THAT(Run(Apply(file)).ToString(), HasSubstr("from 5 to 6"));
}

TEST_F(Commands, AFileWhoseCapHasBegunCanStillBeStaged) {
  Must("set_cap { name: 'heat' lanes: 3 start: 2000 }");
  Pass(1000);
  Must(Staging([](wire::Policy& file) {
    Widen(file);
    file.mutable_power_caps(0)->set_start(2000);
  }));
}

TEST_F(Commands, ATeamsEditConflictsOnlyWithWhatItBearsOn) {
  AddAds();
  wire::Policy::Product dearer = TopLevelProduct(policy());
  dearer.mutable_depths(0)->mutable_stages(0)->set_items(150);
  Request new_baseline;
  *new_baseline.mutable_apply_product()->mutable_table() = dearer;
  const std::vector<std::pair<Request, bool>> cases = {{ParseRequest("budget { lanes: 2 }"), true},
                                                       {ParseRequest("pin { depth: 'base' }"), true},
                                                       {ParseRequest("product: 'ads' pin {}"), false},
                                                       {ParseRequest("product: '*' pin {}"), false},
                                                       {Apply(policy()), false},
                                                       {new_baseline, false}};
  for (const auto& [request, is_stored] : cases) {
    const Request late = Drafted(request);
    Must("product: 'ads' pin { depth: 'quick' }");
    EXPECT_EQ(Submit(late).ok(), is_stored) << request.ShortDebugString();
  }
  const Request raise = Drafted(ParseRequest("budget { lanes: 5 }"));
  Must("budget { lanes: 1 }");
  Must("product: 'ads' pin {}");
  EXPECT_EQ(Submit(raise).status().code(), StatusCode::kAborted);
}

TEST_F(Commands, AKindThatAnEarlierReleaseCopiedHidesNoChange) {
  Must("set_cap { name: 'heat' lanes: 3 } cap_seconds: 5");
  Pass(5);
  const uint64_t seen = state.version();
  state.mutable_change()->set_version(Plan());
  EXPECT_EQ(Run(ParseRequest(absl::StrCat("pin {} if_version: ", seen))).code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(Commands, ATeamsRollbackBringsBackTheSpeedOfAScorerThatItHadDropped) {
  AddAds();
  Request edit;
  edit.set_product("ads");
  wire::Policy::Product& table = *edit.mutable_apply_product()->mutable_table() = TopLevelProduct(policy());
  table.set_name("ads");
  Must(edit);
  ASSERT_FALSE(policy().classes(0).speed().contains("tiny"));
  ASSERT_EQ(Undo("ads"), absl::OkStatus());
  const PipelinePtr ads = Snapshot::Make(state).value()->pipelines().Named("ads");
  EXPECT_EQ(ads->Speed(0, ads->catalog().FindScorer("tiny").value_or(0)), 2);
}

class RemovedClass : public Commands {
 protected:
  void SetUp() override {
    wire::Policy file = policy();
    *file.add_classes() = file.classes(0);
    file.mutable_classes()->rbegin()->set_name("gen3");
    SetTable(SampleProduct(), file);
    StateSpeed(file);
    Must(Apply(file));
  }
  static void StateSpeed(wire::Policy& file) {
    (*file.mutable_products(0)->mutable_scorers(0)->mutable_speed())["gen3"] += 2;
  }
  static void Improve(wire::Policy& file) {
    wire::Policy::Stage& stage = *file.mutable_products(0)->mutable_depths(1)->mutable_stages(0);
    stage.set_items(stage.items() + 1);
  }
  void Change(const std::function<void(wire::Policy&)>& edit) {
    wire::Policy file = policy();
    edit(file);
    Must(Apply(file));
  }
  void Stage() {
    Request start = Staging(Improve);
    start.set_product("ads");
    Must(start);
  }
  void RemoveClass() { Must(Apply(SamplePolicy())); }
  const wire::Policy::Product& ads() const { return policy().products(0); }
};

TEST_F(RemovedClass, AProductsUndoPassesOverIt) {
  Change(Improve);
  RemoveClass();
  ASSERT_EQ(Undo("ads"), absl::OkStatus());
  EXPECT_EQ(ads().depths(1).stages(0).items(), SampleProduct().depths(1).stages(0).items());
}

TEST_F(RemovedClass, AProductsUndoPassesOverItsReturnAndKeepsTheSpeed) {
  RemoveClass();
  Change(Improve);
  Change([](wire::Policy& file) {
    *file.add_classes() = file.classes(0);
    file.mutable_classes()->rbegin()->set_name("gen3");
    StateSpeed(file);
  });
  ASSERT_EQ(Undo("ads"), absl::OkStatus());
  EXPECT_EQ(ads().depths(1).stages(0).items(), SampleProduct().depths(1).stages(0).items());
  EXPECT_TRUE(ads().scorers(0).speed().contains("gen3"));
}

TEST_F(RemovedClass, ARollbackToAVersionWithoutItDropsALaterSpeed) {
  RemoveClass();
  const Version without{state.version()};
  ASSERT_EQ(Undo(), absl::OkStatus());
  Must(MakeRollback(Reader(), state, "ads", without, /*exact=*/true));
  EXPECT_FALSE(ads().scorers(0).speed().contains("gen3"));
}

TEST_F(RemovedClass, AProductThatWasRemovedBeforeItCanComeBack) {
  Must("product: 'ads' remove_product {}");
  RemoveClass();
  ASSERT_EQ(Undo("ads"), absl::OkStatus());
  EXPECT_EQ(ads().name(), "ads");
}

TEST_F(RemovedClass, AProductsUndoAbortsWhatWasStagedBeforeIt) {
  Stage();
  RemoveClass();
  ASSERT_EQ(Undo("ads"), absl::OkStatus());
  EXPECT_EQ(ads().rollout().step(), Rollout::ABORTED);
}

TEST_F(RemovedClass, AProductsUndoOfItsSpeedFails) {
  Change(StateSpeed);
  RemoveClass();
  EXPECT_EQ(Undo("ads").code(), StatusCode::kNotFound);
}

TEST_F(RemovedClass, ItsReturnLeavesAStagedChangeAsItWas) {
  Stage();
  const std::string digest = TableDigest(policy(), "ads");
  RemoveClass();
  ASSERT_EQ(Undo(), absl::OkStatus());
  ASSERT_EQ(TableDigest(policy(), "ads"), digest);
  EXPECT_TRUE(ads().rollout().candidate().scorers(0).speed().contains("gen3"));
}

TEST_F(Commands, ADrainThatTheFifthReleaseStoredApartIsLikeAnyOther) {
  Must("drain { names: 'east/old/9' }");
  wire::Policy file = SamplePolicy();
  file.mutable_cells(2)->mutable_pools(0)->set_count(9);
  Must(Apply(file));
  const auto is_drained = [&] { return DrainedNames(state.policy()).contains("east/old/9"); };
  state.mutable_policy()->mutable_drained()->Swap(state.mutable_policy()->mutable_unlisted_drains());
  EXPECT_TRUE(is_drained());
  Must("undrain { names: 'east/old/9' }");
  EXPECT_FALSE(is_drained());
  ASSERT_EQ(Undo(), absl::OkStatus());
  EXPECT_TRUE(is_drained());
  Must(Apply(SamplePolicy()));
  EXPECT_THAT(state.policy().drained(), testing::ElementsAre("east/old/9"));
}

TEST_F(Commands, APowerCapThatTheFifthReleaseStoredInLanesStillFollowsItsShare) {
  Must("set_cap { name: 'heat' share: 0.95 }");
  ASSERT_LE(policy().host_budget(), 0.95);
  EXPECT_DOUBLE_EQ(CapLanes(state.policy()).back().value_or(0), 0.95 * 20);
  state.mutable_policy()->mutable_power_caps(0)->set_lanes(0.95 * 20);
  state.mutable_policy()->mutable_power_caps(0)->set_stated_share(0.95);
  wire::Policy file = policy();
  EXPECT_EQ(file.power_caps(0).share(), 0.95);
  EXPECT_THAT(Diff(state.policy(), file), IsEmpty());
  file.mutable_cells(2)->mutable_pools(0)->set_count(9);
  Must(Apply(file));
  EXPECT_DOUBLE_EQ(CapLanes(state.policy()).back().value_or(0), 0.95 * 19);
}

class RandomCommands : public Commands, public testing::WithParamInterface<int> {
 protected:
  size_t Below(size_t limit) { return random_() % limit; }

  Request AnyEdit() {
    const size_t amount = 1 + Below(3);
    const std::vector<std::string> edits = {
        absl::StrCat("budget { lanes: ", amount, " }"),
        absl::StrCat("floor { price: ", amount, " }"),
        absl::StrCat("drain { names: 'east/old/h", amount, "' }"),
        absl::StrCat("undrain { names: 'east/old/h", amount, "' }"),
        absl::StrCat("set_cap { name: 'c", amount, "' lanes: 4 } cap_seconds: 8"),
        absl::StrCat("set_cap { name: 'c", amount, "' lanes: 5 start: ", unix_seconds + 9, " }"),
        absl::StrCat("remove_cap: 'c", amount, "'"),
        "pin { depth: 'base' }",
        "pin {}",
        "retire { names: 'west' }"};
    const size_t pick = Below(edits.size() + 3);
    if (pick < edits.size()) return ParseRequest(edits[pick]);
    return pick == edits.size() ? Apply(policy()) : Staging(Widen);
  }

  // Returns whether it took a rollout further.
  bool PlannersStep() {
    if (!policy().rollout().has_candidate() || Below(2) == 0) {
      Plan();
      Pass(4, policy().drained().empty() ? std::vector<std::string>() : std::vector{policy().drained(0)});
      return false;
    }
    const bool further = Below(2) == 0;
    PlannerMoves(further ? Rollout::PROMOTED : Rollout::ROLLED_BACK);
    return further;
  }

  // By path, the settings that differ, with their values in `to`.
  static std::map<std::string, std::string> Changed(const wire::Policy& from, const wire::Policy& to) {
    std::map<std::string, std::string> values;
    for (const wire::Difference& difference : Diff(from, to)) values[difference.path()] = difference.after();
    return values;
  }
  // A cap's settings count as one.
  static std::string Subject(const std::string& path) {
    return path.starts_with("caps.") ? path.substr(0, path.rfind('.')) : path;
  }

 private:
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(, RandomCommands, testing::Range(0, 8));

// Any copy of any request that was ever sent may arrive at any time.
TEST_P(RandomCommands, TakeEffectAtMostOnceAndOnlyOnWhatTheyRead) {
  struct Command {
    Request request;
    wire::Policy read;
    bool stored = false;
    bool failed = false;
  };
  std::vector<Command> sent;
  for (int step = 0; step < 600; ++step) {
    const size_t kind = Below(20);
    if (kind == 0) Refill(entries.size());
    if (kind == 1 || kind == 2) PlannersStep();
    if (kind >= 12 || sent.empty()) {
      const absl::StatusOr<Request> request = kind == 12 ? MakeUndo(Reader(), state, "", Clock()) : AnyEdit();
      if (request.ok()) sent.push_back({Drafted(*request), policy()});
      continue;
    }
    Command& command =
        sent[sent.size() - 1 - Below(kind < 8 ? std::min<size_t>(2, sent.size()) : sent.size())];
    const wire::State before = state;
    const absl::Status outcome = Submit(command.request).status();
    if (state.version() != before.version()) {
      ASSERT_FALSE(std::exchange(command.stored, true)) << "stored twice at step " << step;
      // A pin, with the rollout that it aborts, does not bear on a budget.
      const Request& made = command.request;
      const bool of_budgets =
          made.has_budget() || made.has_floor() || made.has_set_cap() || made.has_remove_cap();
      for (const auto& [path, value] : Changed(command.read, before.policy()))
        ASSERT_TRUE(of_budgets && (path == "pinned_depth" || path == "stage.default")) << step << " " << path;
    }
    command.failed = command.failed || (!outcome.ok() && !absl::IsUnknown(outcome));
    // A refill drops the receipt of an apply that changed nothing.
    ASSERT_FALSE(command.failed && command.stored && !command.request.has_apply()) << step << ": " << outcome;
    command.request.set_in_doubt(true);
  }
  EXPECT_GT(std::ranges::count(sent, true, &Command::stored), 40);
}

TEST_P(RandomCommands, AnUndoInvertsTheLastChangeAndNothingElseOrFails) {
  // The policy on either side of the last change that an operator made, or that took a rollout further.
  wire::Policy before = policy();
  wire::Policy after = policy();
  int undone = 0;
  for (int step = 0; step < 400; ++step) {
    const wire::Policy last = policy();
    const size_t kind = Below(4);
    bool counts = false;
    if (kind == 0) {
      counts = PlannersStep();
    } else if (kind > 1) {
      const Request request = AnyEdit();
      counts = Run(request).ok() && (request.has_retire() || !Diff(last, policy()).empty());
    } else if (Undo().ok()) {
      counts = true;
      ++undone;
      std::set<std::string> subjects;
      for (const auto& [path, value] : Changed(before, after)) subjects.insert(Subject(path));
      ASSERT_THAT(Changed(last, policy()), testing::Not(IsEmpty())) << step;
      for (const auto& [path, value] : Changed(last, policy()))
        ASSERT_TRUE(subjects.contains(Subject(path))) << step << " " << path;
      AdvancePowerCaps(Clock(), before);
      for (const auto& [path, value] : Changed(before, policy()))
        ASSERT_TRUE(!subjects.contains(Subject(path)) ||
                    (path.starts_with("stage.") && !policy().rollout().has_candidate()))
            << step << " " << path;
    }
    if (counts) std::tie(before, after) = std::pair(last, policy());
  }
  EXPECT_GT(undone, 30);
}

}  // namespace
}  // namespace tariff
