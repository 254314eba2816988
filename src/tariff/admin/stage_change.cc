#include "tariff/admin/stage_change.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "google/protobuf/util/message_differencer.h"
#include "tariff/admin/diff.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/stage_text.h"
#include "tariff/economy/arms.h"
#include "tariff/economy/product_salt.h"
#include "tariff/policy/named.h"
#include "tariff/policy/products.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

using Policy = wire::Policy;
using Rollout = wire::Rollout;

// Of a move's cause and findings, which stay in the policy.
constexpr size_t kMaxMoveBytes = 1024;

bool SameButForLearning(Policy::Product a, Policy::Product b) {
  for (Policy::Product* table : {&a, &b}) {
    table->clear_rollout();
    table->clear_learning();
  }
  return google::protobuf::util::MessageDifferencer::Equals(a, b);
}

void End(Rollout::Step how, const std::string& cause, Rollout& rollout) {
  rollout.set_step(how);
  rollout.set_cause(cause);
  rollout.clear_candidate();
}

// A class's speed for a scorer that comes or goes belongs to the candidate, and not to the fleet.
void MoveSpeeds(const Policy& policy, const Policy::Product& stable, Policy::Product& candidate,
                Policy& wanted) {
  for (Policy::HardwareClass& hardware : *wanted.mutable_classes()) {
    const Policy::HardwareClass* was = Named(policy.classes(), hardware.name());
    if (was == nullptr) continue;
    auto& speeds = *hardware.mutable_speed();
    for (Policy::Scorer& scorer : *candidate.mutable_scorers()) {
      const std::string& name = scorer.name();
      if (Named(stable.scorers(), name) != nullptr || !speeds.contains(name) || was->speed().contains(name))
        continue;
      scorer.mutable_speed()->insert({hardware.name(), speeds.at(name)});
      speeds.erase(name);
    }
    for (const auto& [name, speed] : was->speed()) {
      if (Named(stable.scorers(), name) != nullptr && Named(candidate.scorers(), name) == nullptr)
        speeds.insert({name, speed});
    }
  }
}

absl::Status CheckNothingElseDiffers(const Policy& policy, const Policy::Product& stable, Policy wanted) {
  if (wanted.deadline_ms() > policy.deadline_ms() ||
      (wanted.deadline_ms() < policy.deadline_ms() && Tables(policy).size() > 1)) {
    return absl::InvalidArgumentError(
        "deadline_ms: the fleet's deadline can be staged only downwards, and with one product; give the "
        "product a "
        "deadline of its own, and stage a change of that");
  }
  wanted.set_deadline_ms(policy.deadline_ms());
  SetTable(stable, wanted);
  if (const std::vector<std::string> others = ChangedProducts(policy, wanted);
      !others.empty() && !Diff(policy, wanted).empty())
    return absl::InvalidArgumentError(absl::StrCat("a staged change is for one product, here ", stable.name(),
                                                   ", and this one changes ", others.front()));
  const std::vector<wire::Difference> differences = Diff(policy, wanted);
  if (differences.empty()) return absl::OkStatus();
  const std::string& path = differences.front().path();
  const bool budget =
      path.ends_with("budget") || path.ends_with("budget_lanes") || path.ends_with("budget_kw");
  return absl::InvalidArgumentError(absl::StrCat(
      path,
      budget ? ": a budget is never staged" : ": this is the same for all users, so it cannot be staged",
      "; apply that by itself"));
}

bool UpsetsStagedDeadline(const Policy& old, const Policy& policy, const Rollout& rollout) {
  return rollout.has_fleet_deadline_ms() &&
         (policy.deadline_ms() != old.deadline_ms() || Tables(policy).size() > 1);
}

// An abort holds at any step. A trial takes the next id when it becomes a staged change.
bool IsMeant(const wire::ChangeRequest::MoveStage& move, const Rollout& rollout) {
  if (move.to() != Rollout::ABORTED) return rollout.id() == move.id() && rollout.step() == move.from();
  return rollout.id() == move.id() || (rollout.id() == move.id() + 1 && !IsTrial(rollout));
}

// Empty if the rollout can go on.
std::string WhyItEnds(const Policy& old, const Policy& policy, const Policy::Product& table) {
  const Rollout& rollout = table.rollout();
  if (!IsTrial(rollout) && Named(policy.regions(), rollout.region()) == nullptr)
    return "its region was removed";
  if (UpsetsStagedDeadline(old, policy, rollout))
    return "it changes the fleet's deadline, and another change set that or added a product";
  if (rollout.candidate().deadline_ms() > policy.deadline_ms())
    return "the fleet's deadline fell below its own";
  return "";
}

// Whether the request is at odds with the product's rollout, even if it leaves the stable table as it is.
// `stated` is the rollout that the edit itself gave the product.
bool Overrules(const wire::ChangeRequest& request, const Policy::Product& was, const Rollout& stated) {
  const Rollout& rollout = was.rollout();
  if (request.rollback()) return stated.id() != rollout.id() || stated.step() != rollout.step();
  if (request.product() != kEach && ProductName(request.product()) != was.name()) return false;
  if (request.has_pin()) return !request.pin().depth().empty() || !rollout.candidate().pinned_depth().empty();
  return std::ranges::any_of(request.disabled().names(), [&](const std::string& name) {
    const Policy::Scorer* scorer = Named(rollout.candidate().scorers(), name);
    return scorer != nullptr && !scorer->disabled();
  });
}

}  // namespace

Rollout DefaultTerms(double deadline_ms, bool trial) {
  Rollout terms;
  terms.set_share(0.05);
  terms.set_step_s(120);
  Rollout::Limits& limits = *terms.mutable_limits();
  limits.set_refusals(0.005);
  // A trial is there to measure the others.
  if (trial) return terms;
  limits.set_latency_ms(deadline_ms / 10);
  limits.set_worth(0.05);
  limits.set_quality(0.02);
  return terms;
}

absl::Status StartStage(const wire::ChangeRequest& request, const Policy& wanted, Policy& policy) {
  absl::StatusOr<Policy::Product> stable = FindProduct(policy, request.product());
  std::optional<Policy::Product> candidate = TableOf(wanted, request.product());
  if (stable.ok() != candidate.has_value())
    return absl::InvalidArgumentError(
        "adding or removing a product cannot be staged, as there is nothing to compare");
  if (!stable.ok() || !candidate) return stable.status();
  if (IsUnderWay(stable->rollout())) {
    return absl::FailedPreconditionError(absl::StrCat(NameRollout(stable->name(), stable->rollout()),
                                                      " is under way; promote or abort it first"));
  }
  Policy rest = wanted;
  MoveSpeeds(policy, *stable, *candidate, rest);
  if (absl::Status alone = CheckNothingElseDiffers(policy, *stable, std::move(rest)); !alone.ok())
    return alone;
  const std::vector<wire::Difference> differences = Diff(policy, wanted);
  Rollout rollout = request.stage().terms();
  if (differences.empty() && !IsTrial(rollout))
    return absl::InvalidArgumentError("there is no difference to stage");
  if (rollout.region().empty()) rollout.set_region(policy.regions(0).name());
  if (Named(policy.regions(), rollout.region()) == nullptr)
    return absl::InvalidArgumentError("there is no region " + Quote(rollout.region()));

  rollout.DiscardUnknownFields();
  // The salt keeps products apart where requests have no id.
  rollout.set_id((request.id() != 0 ? request.id() : stable->rollout().id() + 1) +
                 SaltOf(IdOfProduct(stable->name())));
  rollout.set_step(Rollout::USERS);
  rollout.set_summary(Summarize(differences));
  rollout.clear_cause();
  rollout.clear_findings();
  rollout.clear_fleet_deadline_ms();
  if (wanted.deadline_ms() != policy.deadline_ms()) rollout.set_fleet_deadline_ms(wanted.deadline_ms());
  candidate->clear_rollout();
  *rollout.mutable_candidate() = *std::move(candidate);
  *stable->mutable_rollout() = std::move(rollout);
  SetTable(*std::move(stable), policy);
  return absl::OkStatus();
}

Rollout::Step NextStep(const Rollout& rollout) {
  if (IsTrial(rollout)) return Rollout::USERS;
  return rollout.step() == Rollout::USERS ? Rollout::REGION : Rollout::PROMOTED;
}

wire::ChangeRequest MakeMove(const Policy::Product& table, Rollout::Step to) {
  wire::ChangeRequest request;
  request.set_product(table.name());
  request.mutable_move_stage()->set_id(table.rollout().id());
  request.mutable_move_stage()->set_from(table.rollout().step());
  request.mutable_move_stage()->set_to(to);
  return request;
}

absl::Status MoveStage(const wire::ChangeRequest& request, Policy& policy) {
  const wire::ChangeRequest::MoveStage& move = request.move_stage();
  absl::StatusOr<Policy::Product> table = FindProduct(policy, request.product());
  if (!table.ok()) return table.status();
  Rollout rollout = table->rollout();
  if (!table->has_rollout())
    return absl::FailedPreconditionError("nothing is staged for the product " + table->name());
  if (!IsUnderWay(rollout) || !IsMeant(move, rollout)) {
    return absl::FailedPreconditionError(absl::StrCat(NameRollout(table->name(), rollout),
                                                      IsUnderWay(rollout) ? " is now at " : " has been ",
                                                      DescribeStep(rollout)));
  }
  const bool ends = move.to() >= Rollout::PROMOTED && Rollout::Step_IsValid(move.to());
  if ((!ends && move.to() != NextStep(rollout)) || move.ByteSizeLong() > kMaxMoveBytes)
    return absl::InvalidArgumentError("that is not the rollout's next step, or its cause is too long");

  if (move.to() == Rollout::PROMOTED) {
    *table = rollout.candidate();
    if (rollout.has_fleet_deadline_ms()) policy.set_deadline_ms(rollout.fleet_deadline_ms());
  }
  if (ends) {
    End(move.to(), move.cause(), rollout);
    *rollout.mutable_findings() = move.findings();
    rollout.mutable_findings()->clear_waiting();
    rollout.DiscardUnknownFields();
  } else if (IsTrial(rollout)) {
    // Its figures would not be those of the change, and a new id drops them.
    rollout.set_id(rollout.id() + 1);
    rollout.clear_trial_depth();
    Rollout::Limits limits =
        DefaultTerms(table->has_deadline_ms() ? table->deadline_ms() : policy.deadline_ms(), false).limits();
    limits.MergeFrom(rollout.limits());
    *rollout.mutable_limits() = limits;
    if (Named(policy.regions(), rollout.region()) == nullptr) rollout.set_region(policy.regions(0).name());
  }
  rollout.set_step(move.to());
  *table->mutable_rollout() = std::move(rollout);
  SetTable(*std::move(table), policy);
  DropUnusedSpeeds(policy);
  return absl::OkStatus();
}

absl::StatusOr<Policy> Promoted(Policy policy, const std::string& product) {
  const absl::StatusOr<Policy::Product> table = FindProduct(policy, product);
  absl::Status status = table.ok() ? MoveStage(MakeMove(*table, Rollout::PROMOTED), policy) : table.status();
  if (status.ok()) status = ValidatePolicy(policy);
  if (!status.ok()) return status;
  return policy;
}

void CarryRollouts(const wire::ChangeRequest& request, const Policy& old, Policy& policy) {
  for (Policy::Product& table : Tables(policy)) {
    Policy::Product was = TableOf(old, table.name()).value_or(Policy::Product());
    if (!was.has_rollout() && !table.has_rollout()) continue;
    TakeSpeedsOfNewClasses(old, table, was);
    DropSpeedsOfLostClasses(policy, was);
    const bool overruled = Overrules(request, was, table.rollout());
    table.clear_rollout();
    if (was.has_rollout()) *table.mutable_rollout() = was.rollout();
    if (IsUnderWay(table.rollout())) {
      Policy::Product& candidate = *table.mutable_rollout()->mutable_candidate();
      candidate.clear_learning();
      if (table.has_learning()) *candidate.mutable_learning() = table.learning();
      const bool intact = !overruled && SameButForLearning(was, table) && !FindProductFault(table);
      const std::string cause =
          intact ? WhyItEnds(old, policy, table) : "another change was made to its product";
      if (!cause.empty()) End(Rollout::ABORTED, cause, *table.mutable_rollout());
    }
    SetTable(std::move(table), policy);
  }
}

absl::Status CheckSparesRollouts(const wire::ChangeRequest& request, const Policy& before,
                                 const Policy& after) {
  if (request.rollback() || (!request.has_apply() && !request.has_apply_product())) return absl::OkStatus();
  for (Policy::Product& was : Tables(before)) {
    const auto table = IsUnderWay(was.rollout()) ? TableOf(after, was.name()) : std::nullopt;
    if (!table) continue;
    DropSpeedsOfLostClasses(after, was);
    const bool same = SameButForLearning(was, *table);
    if (same && !UpsetsStagedDeadline(before, after, was.rollout())) continue;
    return absl::FailedPreconditionError(
        absl::StrCat(NameRollout(was.name(), was.rollout()), " is under way, and this ",
                     same ? "sets the same deadline or adds a product under it" : "changes the same product",
                     "; first run `tariff stage abort --product ", was.name(), "`, or promote it"));
  }
  return absl::OkStatus();
}

}  // namespace tariff
