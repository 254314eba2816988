#include "tariff/admin/rollback.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "tariff/admin/change.h"
#include "tariff/admin/diff.h"
#include "tariff/admin/power_caps.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/stage_change.h"
#include "tariff/economy/arms.h"
#include "tariff/policy/named.h"
#include "tariff/policy/products.h"
#include "tariff/policy/stored_form.h"

namespace tariff {
namespace {

using Entry = wire::ChangeHistory::Entry;
using Policy = wire::Policy;
using Request = wire::ChangeRequest;

// One change, with the policy on either side of it.
struct Step {
  Entry before;
  Entry after;
};

wire::Rollout RolloutOf(const Policy& policy, const std::string& product) {
  return TableOf(policy, product).value_or(Policy::Product()).rollout();
}

// The table in `current` whose rollout the step began or moved, if that is still under way.
std::optional<Policy::Product> StagedBy(const Step& step, const Policy& current) {
  for (const Policy::Product& table : Tables(current)) {
    if (!IsUnderWay(table.rollout())) continue;
    const wire::Rollout was = RolloutOf(step.before.policy(), table.name());
    const wire::Rollout made = RolloutOf(step.after.policy(), table.name());
    if (made.id() == table.rollout().id() && (was.id() != made.id() || was.step() != made.step()))
      return table;
  }
  return std::nullopt;
}

// Whether an undo means this step, if it means none of the later ones.
bool Counts(const Step& step, const Policy& current) {
  const wire::Change& change = step.after.change();
  if (Diff(step.before.policy(), step.after.policy()).empty()) return false;
  if (change.author() != kPlannerAuthor || StagedBy(step, current)) return true;
  return std::ranges::any_of(change.products(), [&](const std::string& product) {
    return RolloutOf(step.after.policy(), product).step() == wire::Rollout::PROMOTED;
  });
}

absl::Status CannotUndo(const wire::Change& change, const char* why) {
  return absl::NotFoundError(
      absl::StrCat("the last change is ", NameChange(change), ", and ", why,
                   "; to go further back, give a version from `tariff policy history`"));
}

absl::StatusOr<Step> LastStep(const HistoryReader& read, const wire::State& current) {
  Step step;
  *step.before.mutable_change() = current.change();
  *step.before.mutable_policy() = current.policy();
  do {
    step.after = step.before;
    const wire::Change& change = step.after.change();
    // Earlier releases stated no kind.
    if (KindOf(change) == wire::Change::RETIRE || absl::StartsWith(change.summary(), "- the floor of "))
      return CannotUndo(change, "a `retire` cannot be undone");
    absl::StatusOr<Entry> earlier = FindEntryBefore(read, current, step.after);
    if (!earlier.ok()) return earlier.status();
    step.before = *std::move(earlier);
    // They also ended drains between two entries.
    if (KindOf(change) == wire::Change::UNSTATED) {
      if (absl::StrContains(change.summary(), " drained.")) break;
      if (!absl::EndsWith(change.summary(), " more"))
        *step.after.mutable_policy()->mutable_drained() = step.before.policy().drained();
    }
  } while (!Counts(step, current.policy()));
  return step;
}

// The speeds that come and go with a class are no change of the product's own.
std::string DigestWithClassesOf(const Policy& fleet, Policy policy, const std::string& product) {
  if (std::optional<Policy::Product> table = TableOf(policy, product)) {
    DropSpeedsOfLostClasses(fleet, *table);
    SetTable(*std::move(table), policy);
  }
  return TableDigest(policy, product);
}

absl::StatusOr<Step> LastStepOf(const std::string& product, const HistoryReader& read,
                                const wire::State& current) {
  std::string digest = TableDigest(current.policy(), product);
  wire::AdminRequest::History query;
  query.set_at_most(current.version());
  query.set_limit(1);
  while (true) {
    const absl::StatusOr<wire::ChangeHistory> last = ProductHistory(read, query, product);
    if (!last.ok()) return last.status();
    if (last->entries().empty())
      return absl::NotFoundError("the history holds no change to the product " + product);
    const absl::StatusOr<Entry> after = FindPolicyAt(read, Version{last->entries(0).change().version()});
    if (!after.ok()) return after.status();
    // A restore may have replaced the table since.
    if (TableDigest(after->policy(), product) != digest) {
      return absl::NotFoundError(absl::StrCat("the history lacks the last change to the product ", product,
                                              "; give a version from `tariff policy history`"));
    }
    const absl::StatusOr<Entry> before = FindEntryBefore(read, current, *after);
    if (!before.ok()) return before.status();
    const bool differs = DigestWithClassesOf(after->policy(), before->policy(), product) !=
                         DigestWithClassesOf(before->policy(), after->policy(), product);
    digest = TableDigest(before->policy(), product);
    if (Step step{*before, *after}; differs && Counts(step, current.policy())) return step;
    query.set_at_most(before->change().version());
  }
}

// The policy before the step, but with today's rollouts, and today's caps and drains where the step left
// those alone. Nothing else can have changed since the last step that counts.
Policy Without(const Step& step, const Policy& current) {
  const Policy before = AsStated(step.before.policy());
  const Policy after = AsStated(step.after.policy());
  Policy policy = before;
  const auto touched = [&](const Policy::PowerCap& cap) {
    const Policy::PowerCap* was = Named(before.power_caps(), cap.name());
    const Policy::PowerCap* made = Named(after.power_caps(), cap.name());
    return was == nullptr || made == nullptr ? was != made
                                             : was->SerializeAsString() != made->SerializeAsString();
  };
  policy.clear_power_caps();
  for (const Policy::PowerCap& cap : before.power_caps()) {
    if (const Policy::PowerCap* kept = touched(cap) ? &cap : Named(current.power_caps(), cap.name()))
      *policy.add_power_caps() = *kept;
  }
  absl::flat_hash_set<std::string> ended(after.drained().begin(), after.drained().end());
  for (const std::string& name : current.drained()) ended.erase(name);
  policy.clear_drained();
  for (const std::string& name : before.drained()) {
    if (!ended.contains(name)) policy.add_drained(name);
  }
  CarryRollouts(Request(), current, policy);
  return policy;
}

// An undo passes over the change that brought them.
void KeepSpeedsOfNewClasses(const std::string& product, const Policy& today, Policy& earlier) {
  const std::optional<Policy::Product> now = TableOf(today, product);
  std::optional<Policy::Product> table = TableOf(earlier, product);
  if (!now || !table) return;
  TakeSpeedsOfNewClasses(earlier, *now, *table);
  SetTable(*std::move(table), earlier);
}

Request ToPolicy(Policy policy, bool exact) {
  Request request;
  *request.mutable_apply()->mutable_policy() = std::move(policy);
  request.mutable_apply()->set_exact(exact);
  return request;
}

// A removal also takes the product's weight, its share, and classes' speeds for its scorers.
Policy WithProductBack(Policy::Product table, const Policy& earlier, Policy policy) {
  const auto copy = [](const auto& from, const std::string& key, auto& to) {
    if (from.contains(key)) to.insert({key, from.at(key)});
  };
  copy(earlier.product_weights(), table.name(), *policy.mutable_product_weights());
  copy(earlier.shares(), "product/" + table.name(), *policy.mutable_shares());
  for (Policy::HardwareClass& hardware : *policy.mutable_classes()) {
    const Policy::HardwareClass* was = Named(earlier.classes(), hardware.name());
    if (was == nullptr) continue;
    for (const Policy::Scorer& scorer : table.scorers())
      copy(was->speed(), scorer.name(), *hardware.mutable_speed());
  }
  DropSpeedsOfLostClasses(policy, table);
  SetTable(std::move(table), policy);
  return policy;
}

// Classes lose their speeds for a scorer that no product has. A team may not edit classes, so its table
// states them.
void TakeDroppedSpeeds(const Policy& earlier, const Policy& current, Policy::Product& table) {
  const std::vector<Policy::Product> tables = Tables(current);
  for (Policy::Scorer& scorer : *table.mutable_scorers()) {
    const auto has_it = [&](const Policy::Product& other) {
      return Named(other.scorers(), scorer.name()) != nullptr;
    };
    if (std::ranges::any_of(tables, has_it)) continue;
    for (const Policy::HardwareClass& was : earlier.classes()) {
      if (was.speed().contains(scorer.name()) && Named(current.classes(), was.name()) != nullptr)
        scorer.mutable_speed()->insert({was.name(), was.speed().at(scorer.name())});
    }
  }
}

absl::StatusOr<Request> ToTable(const std::string& product, const Entry& target, const Policy& current,
                                bool exact) {
  std::optional<Policy::Product> table = TableOf(target.policy(), product);
  if (!table) {
    return absl::NotFoundError(absl::StrCat("version ", target.change().version(), " had no product ",
                                            product, "; `tariff product remove` removes one"));
  }
  Request request;
  if (TableOf(current, product)) {
    if (!exact) ClearOverrides(*table);
    TakeDroppedSpeeds(target.policy(), current, *table);
    *request.mutable_apply_product()->mutable_table() = *std::move(table);
    request.mutable_apply_product()->set_exact(exact);
  } else {
    request = ToPolicy(WithProductBack(*std::move(table), target.policy(), current), /*exact=*/true);
  }
  request.set_product(product);
  return request;
}

absl::StatusOr<Request> AsRollback(absl::StatusOr<Request> request, const Entry& target) {
  if (!request.ok()) return request;
  request->set_rollback(true);
  request->set_reason(absl::StrCat("rollback to version ", target.change().version()));
  return request;
}

}  // namespace

absl::StatusOr<Request> MakeRollback(const HistoryReader& read, const wire::State& current,
                                     const std::string& product, Version version, bool exact) {
  absl::StatusOr<Entry> target = FindPolicyAt(read, version);
  if (!target.ok()) return target.status();
  if (!product.empty()) return AsRollback(ToTable(product, *target, current.policy(), exact), *target);
  if (!exact) ClearOverrides(current.policy(), *target->mutable_policy());
  return AsRollback(ToPolicy(target->policy(), exact), *target);
}

absl::StatusOr<Request> MakeUndo(const HistoryReader& read, const wire::State& current,
                                 const std::string& product, const wire::FleetTime& time) {
  const absl::StatusOr<Step> step =
      product.empty() ? LastStep(read, current) : LastStepOf(product, read, current);
  if (!step.ok()) return step.status();
  Entry target = step->before;
  if (const std::optional<Policy::Product> staged = StagedBy(*step, current.policy()))
    return AsRollback(MakeMove(*staged, wire::Rollout::ABORTED), target);
  if (const wire::Rollout made = RolloutOf(step->after.policy(), product);
      !product.empty() && made.has_fleet_deadline_ms() &&
      step->before.policy().deadline_ms() != step->after.policy().deadline_ms()) {
    return absl::FailedPreconditionError(
        absl::StrCat("the last change is ", NameChange(step->after.change()),
                     ", and it also set the fleet's deadline; roll it back without --product"));
  }
  Policy today = AsStated(current.policy());
  Policy& policy = *target.mutable_policy() = Without(*step, today);
  if (!product.empty()) KeepSpeedsOfNewClasses(product, today, policy);
  AdvancePowerCaps(time, today);
  AdvancePowerCaps(time, policy);
  if (product.empty() ? Diff(today, policy).empty()
                      : TableDigest(today, product) == DigestWithClassesOf(today, policy, product)) {
    return CannotUndo(step->after.change(),
                      "the cap, drain or staged change that it concerns has ended, or the class has gone");
  }
  return AsRollback(product.empty() ? ToPolicy(policy, /*exact=*/true)
                                    : ToTable(product, target, current.policy(), /*exact=*/true),
                    target);
}

}  // namespace tariff
