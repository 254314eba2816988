#include "tariff/admin/change.h"

#include <algorithm>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "tariff/admin/budgets.h"
#include "tariff/admin/diff.h"
#include "tariff/admin/drains.h"
#include "tariff/admin/power_caps.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/releases.h"
#include "tariff/admin/stage_change.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/floors.h"
#include "tariff/policy/history_length.h"
#include "tariff/policy/named.h"
#include "tariff/policy/products.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/stored_form.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

using Policy = wire::Policy;
using Request = wire::ChangeRequest;
using Names = google::protobuf::RepeatedPtrField<std::string>;

constexpr size_t kMaxReasonLength = 500;
// Keeps a response far below the size of a frame.
constexpr size_t kMaxReported = 1000;

absl::Status Unknown(const char* kind, const std::string& name) {
  return absl::InvalidArgumentError(absl::StrCat("there is no ", kind, " ", Quote(name)));
}

template <class List, class Predicate>
void EraseIf(List& list, const Predicate& unwanted) {
  list.erase(std::remove_if(list.begin(), list.end(), unwanted), list.end());
}

bool Covers(const Policy& policy, const Policy::PriceFloor& floor) {
  return (floor.region().empty() || Named(policy.regions(), floor.region()) != nullptr) &&
         (floor.hardware().empty() || Named(policy.classes(), floor.hardware()) != nullptr);
}

// A floor goes only with the thing that it refers to.
void KeepFloors(const Policy& old, Policy& policy, Names& kept) {
  for (const auto& floor : old.price_floors()) {
    if (!Covers(policy, floor) || std::ranges::count(policy.price_floors(), FloorKey(floor), FloorKey) > 0)
      continue;
    *policy.add_price_floors() = floor;
    kept.Add("the price floor on " + FloorKey(floor));
  }
}

absl::Status SetFloor(const Policy::PriceFloor& floor, Policy& policy) {
  if (!Covers(policy, floor)) return Unknown("region and class", FloorKey(floor));
  EraseIf(*policy.mutable_price_floors(),
          [&](const auto& other) { return FloorKey(other) == FloorKey(floor); });
  if (floor.price() != 0) *policy.add_price_floors() = floor;
  return absl::OkStatus();
}

absl::Status Apply(const Request& request, const Policy& old, Policy& policy, Names& kept) {
  policy = request.apply().policy();
  // A command of 0.5.0 sends these along. They are kept below, as other drains are.
  if (!request.apply().exact()) policy.clear_unlisted_drains();
  policy = AsStated(std::move(policy));
  if (absl::Status valid = ValidatePolicy(policy, Extent::kPart); !valid.ok()) return valid;
  AdvancePowerCaps(request.time(), policy);
  if (!request.apply().exact()) {
    KeepProducts(request, old, policy, kept);
    KeepFloors(old, policy, kept);
  }
  if (absl::Status known = ApplyDrains(request, old, policy, kept); !known.ok()) return known;
  if (!request.apply().exact()) {
    KeepPowerCaps(old, policy, kept);
    for (std::string& cut : KeepCuts(old, policy)) kept.Add(std::move(cut));
  }
  return absl::OkStatus();
}

absl::Status EditUnchecked(const Request& request, const Policy& old, Policy& policy, Names& kept) {
  switch (request.edit_case()) {
    case Request::kApply:
      return Apply(request, old, policy, kept);
    case Request::kBudget:
      return SetBudget(request.budget(), policy) ? absl::OkStatus()
                                                 : Unknown("region", request.budget().region());
    case Request::kFloor:
      return SetFloor(request.floor(), policy);
    case Request::kDrain:
    case Request::kUndrain:
      return EditDrains(request, policy);
    case Request::kDisabled:
    case Request::kPin:
    case Request::kFreeze:
    case Request::kApplyProduct:
    case Request::kRemoveProduct:
      return EditProducts(request, policy, kept);
    case Request::kSetCap:
    case Request::kRemoveCap:
      return EditPowerCaps(request, policy);
    case Request::kElapse:
      // By the caps as they are now, since an operator may have moved one after the planner looked.
      AdvancePowerCaps(request.time(), policy);
      return absl::OkStatus();
    case Request::kRetire:
      return absl::OkStatus();
    case Request::kStage:
    case Request::kMoveStage:
      return absl::InvalidArgumentError("a staged change cannot hold another");
    case Request::EDIT_NOT_SET:
      break;
  }
  return absl::InvalidArgumentError("the request holds no change that this release knows");
}

absl::Status EditWithRollouts(const Request& request, const Policy& old, Policy& policy, Names& kept) {
  if (request.has_move_stage()) return MoveStage(request, policy);
  if (!request.has_stage()) {
    absl::Status edited = EditUnchecked(request, old, policy, kept);
    if (edited.ok()) CarryRollouts(request, old, policy);
    return edited;
  }
  Policy wanted = old;
  absl::Status status;
  Request staged = request.stage().change();
  *staged.mutable_time() = request.time();
  if (request.stage().has_change()) status = EditUnchecked(staged, old, wanted, kept);
  if (status.ok()) CarryRollouts(request, old, wanted);
  if (status.ok()) status = ValidatePolicy(wanted);
  return status.ok() ? StartStage(request, wanted, policy) : status;
}

// That of the last change that did not come by the clock.
uint64_t DecidedVersion(const wire::Change& last) {
  return KindOf(last) == wire::Change::ELAPSE ? last.decided_version() : last.version();
}

absl::Status CheckRequest(const wire::State& current, const Request& request) {
  const wire::Change& last = current.change();
  if (request.reason().size() > kMaxReasonLength ||
      std::ranges::any_of(request.reason(), absl::ascii_iscntrl)) {
    return absl::InvalidArgumentError(
        absl::StrCat("a reason is one line of at most ", kMaxReasonLength, " bytes"));
  }
  if (absl::Status known = CheckSenderKnows(request); !known.ok()) return known;
  // A copy of a rejected request is told the cause again.
  if (absl::Status based = CheckBase(current, request); !based.ok() && !IsRejected(current, request))
    return based;
  if (request.has_if_version() && request.if_version() > current.version()) {
    return absl::FailedPreconditionError(
        absl::StrCat("there is no version ", request.if_version(), "; the newest is ", current.version()));
  }
  if (const uint64_t decided = DecidedVersion(last);
      request.has_if_version() && request.if_version() < decided) {
    return absl::FailedPreconditionError(
        absl::StrCat("the policy has changed since version ", request.if_version(), ": ",
                     decided == last.version()
                         ? absl::StrCat(last.author(), " made version ", decided, " (", last.summary(), ")")
                         : absl::StrCat("see version ", decided, " in `tariff policy history`")));
  }
  if (request.has_if_product() && request.if_product() != TableDigest(current.policy(), request.product())) {
    return absl::FailedPreconditionError(
        absl::StrCat("the product ", ProductName(request.product()), " has changed since that version"));
  }
  return absl::OkStatus();
}

// A file states every budget, if only by default, so an old one would lift a cut that its author never saw.
// `next` is the policy that it makes, with the caps that were kept.
absl::Status CheckBudgets(const Request& request, const wire::State& current, const Policy& next) {
  if (!request.has_apply() || request.apply().exact() || request.has_if_version()) return absl::OkStatus();
  std::optional<std::string> raise = FindRaise(current.policy(), request.apply().policy());
  if (!raise) raise = FindLiftByWatts(current.policy(), next);
  if (const auto cap =
          ChangedPowerCap(request.time(), AsStated(current.policy()), AsStated(request.apply().policy())))
    raise = "change the cap " + *cap;
  for (const Policy::PowerCap& cap : current.policy().power_caps()) {
    if (!HasPlace(request.apply().policy(), cap)) raise = "remove the cap " + cap.name() + " with its region";
  }
  if (!raise) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "this would ", *raise, ", which may undo a cut made on purpose; to go ahead, add --if-version ",
      current.change().version()));
}

absl::Status ListFreedFloors(const Request& request, const wire::State& current, wire::ChangeResult& result) {
  for (const std::string& name : request.retire().names()) {
    double lanes = -1;
    for (const HeldFloor& floor : HeldFloors(current)) {
      if (Retires(name, floor.matcher, floor.region)) lanes = std::max(lanes, 0.0) + floor.lanes;
    }
    for (const wire::Census& row : current.census()) {
      for (const std::string& counted : CountedNames(row))
        lanes = Retires(name, counted, row.region()) ? std::max(lanes, 0.0) : lanes;
    }
    if (lanes < 0 && Named(current.policy().regions(), name) == nullptr)
      return Unknown("region, or matcher with a floor,", name);
    if (lanes < 0) continue;
    wire::Difference& freed = *result.add_differences();
    freed.set_path("the floor of " + name);
    freed.set_before(absl::StrFormat("%.2f %s", InUnit(current.policy(), lanes), UnitOf(current.policy())));
  }
  return absl::OkStatus();
}

void CountEntry(bool by_planner, google::protobuf::RepeatedField<uint32_t>& planner_entries) {
  if (!by_planner || planner_entries.empty()) planner_entries.Add(0);
  if (by_planner) ++*planner_entries.rbegin();
  const auto kept = planner_entries.end() - std::min(planner_entries.size(), kHistoryLength);
  planner_entries.erase(planner_entries.begin(), std::find_if(kept, planner_entries.end(), std::identity()));
}

// Makes `change` the entry of `version`, but for its summary and its products.
void Enter(const Request& request, const std::string& author, uint64_t version, wire::Change& change) {
  change.set_decided_version(request.has_elapse() ? DecidedVersion(change) : 0);
  change.set_kind(request.has_elapse()   ? wire::Change::ELAPSE
                  : request.has_retire() ? wire::Change::RETIRE
                                         : wire::Change::EDIT);
  CountEntry(author == kPlannerAuthor, *change.mutable_planner_entries());
  change.set_previous_version(change.version());
  change.set_version(version);
  change.set_kind_version(version);
  change.set_author(author);
  change.set_unix_ms(request.unix_ms());
  change.clear_former_unix_ms();
  change.set_reason(request.reason());
}

}  // namespace

absl::StatusOr<wire::ChangeResult> Edit(const Request& request, Policy& policy) {
  wire::ChangeResult result;
  policy = AsStated(std::move(policy));
  Policy next = policy;
  absl::Status status = EditWithRollouts(request, policy, next, *result.mutable_kept());
  if (status.ok()) status = ValidatePolicy(next);
  if (const auto fault = status.ok() ? FindEmptyBudget(next, &policy) : std::nullopt)
    status = absl::InvalidArgumentError(fault->Text());
  if (status.ok() && ListsOpenHost(policy) && !ListsOpenHost(next))
    status = absl::InvalidArgumentError("no host would be left to serve");
  if (!status.ok()) return status;
  for (wire::Difference& difference : Diff(policy, next))
    result.mutable_differences()->Add(std::move(difference));
  policy = std::move(next);
  return result;
}

absl::StatusOr<Proposal> Propose(const Snapshot& current, const Request& request, const std::string& author) {
  Proposal proposal{.policy = std::nullopt, .change = current.state().change(), .result = {}};
  wire::Change& change = proposal.change;
  if (const std::optional<uint64_t> stored = FindReceipt(current.state(), request)) {
    proposal.result.set_version(*stored);
    return proposal;
  }
  if (absl::Status allowed = CheckRequest(current.state(), request); !allowed.ok()) return allowed;
  absl::StatusOr<wire::ChangeResult> result = Edit(request, proposal.policy.emplace(current.policy()));
  if (!result.ok()) return result.status();
  if (absl::Status held = ListFreedFloors(request, current.state(), *result); !held.ok()) return held;
  if (absl::Status spared = CheckSparesRollouts(request, current.policy(), *proposal.policy); !spared.ok())
    return spared;
  if (absl::Status safe = CheckBudgets(request, current.state(), *proposal.policy); !safe.ok()) return safe;

  if (IsRejected(current.state(), request))
    return absl::FailedPreconditionError(
        "another attempt at this change was rejected; run the command again");

  const uint64_t version = Number(current.version()) + 1;
  // A job that applies one file every hour must not push the real changes out of the history. But a reason
  // that the history lacks would be lost.
  const bool said =
      request.reason().empty() || (request.reason() == change.reason() && author == change.author());
  const bool idle = (request.has_apply() || request.has_apply_product()) && request.id() != 0 &&
                    result->differences().empty() && said;
  if (!idle) {
    Enter(request, author, version, change);
    change.set_summary(Summarize({result->differences().begin(), result->differences().end()}));
    if (result->differences().empty() && SetsModel(request, *result))
      absl::StrAppend(change.mutable_summary(), " to ", kFrozenModelPath);
    const std::vector<std::string> products = ChangedProducts(current.policy(), *proposal.policy);
    change.mutable_products()->Assign(products.begin(), products.end());
  }
  AddReceipt(request.id(), version, change);
  NoteProductEdit(current.state(), request, change);

  proposal.result = *std::move(result);
  proposal.result.set_version(version);
  auto& differences = *proposal.result.mutable_differences();
  if (static_cast<size_t>(differences.size()) > kMaxReported)
    differences.erase(differences.begin() + kMaxReported, differences.end());
  return proposal;
}

bool IsPlan(const wire::State& state) {
  return state.change().version() != state.version() &&
         std::ranges::count(state.change().recent_versions(), state.version()) == 0;
}

bool SetsModel(const wire::ChangeRequest& request, const wire::ChangeResult& result) {
  if (request.freeze().has_model()) return true;
  return std::ranges::any_of(result.differences(), [](const wire::Difference& difference) {
    return difference.path().ends_with(kFrozenModelPath) && !difference.after().empty();
  });
}

void ClearOverrides(const Policy& today, Policy& policy) {
  policy = AsStated(std::move(policy));
  const std::vector<std::string> placed =
      PossiblePlaces(today, {policy.drained().begin(), policy.drained().end()});
  const std::set<std::string> drains(placed.begin(), placed.end());
  EraseIf(*policy.mutable_drained(), [&](const auto& name) { return drains.contains(name); });
  EraseIf(*policy.mutable_price_floors(), [&](const auto& floor) { return Covers(today, floor); });
  EraseIf(*policy.mutable_power_caps(), [&](const auto& cap) {
    return HasPlace(today, cap) || Named(today.power_caps(), cap.name()) != nullptr;
  });
  for (Policy::Product& table : Tables(policy)) {
    if (TableOf(today, table.name())) ClearOverrides(table);
    SetTable(std::move(table), policy);
  }
}

}  // namespace tariff
