#include "tariff/admin/product_change.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/economy/catalog.h"
#include "tariff/policy/named.h"
#include "tariff/policy/products.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

using Policy = wire::Policy;
using Request = wire::ChangeRequest;
using Names = google::protobuf::RepeatedPtrField<std::string>;

std::string FirstFew(const std::vector<std::string>& names) {
  constexpr size_t kFew = 8;
  if (names.size() <= kFew) return absl::StrJoin(names, ", ");
  return absl::StrCat(absl::StrJoin(names.begin(), names.begin() + kFew, ", "), " and ", names.size() - kFew,
                      " more");
}

void KeepOnly(google::protobuf::Map<std::string, double>& speeds,
              absl::FunctionRef<bool(const std::string&)> known) {
  for (auto speed = speeds.begin(); speed != speeds.end();)
    speed = known(speed->first) ? std::next(speed) : speeds.erase(speed);
}

// A pin on a depth that is gone fails validation.
void KeepOverrides(const Policy::Product& old, Policy::Product& table, Names& kept) {
  const std::string whose = table.name() == kDefaultProduct ? "" : " of " + table.name();
  if (table.pinned_depth().empty() && !old.pinned_depth().empty()) {
    table.set_pinned_depth(old.pinned_depth());
    table.set_shadow(old.shadow());
    kept.Add(absl::StrCat("the pin", whose, " to ", old.pinned_depth()));
  }
  if (old.learning().has_frozen_model() && !table.learning().has_frozen_model()) {
    table.mutable_learning()->set_frozen_model(old.learning().frozen_model());
    kept.Add(absl::StrCat("the freeze", whose, " at model ", old.learning().frozen_model()));
  }
}

absl::Status Apply(const Request& request, Policy& policy, Names& kept) {
  Policy::Product table = request.apply_product().table();
  if (table.name() != ProductName(request.product())) {
    return absl::InvalidArgumentError(absl::StrCat("the change is for the product ",
                                                   Quote(ProductName(request.product())),
                                                   ", and its table is that of ", Quote(table.name())));
  }
  if (const std::optional<PolicyFault> fault = FindProductFault(table))
    return absl::InvalidArgumentError(fault->Text());
  if (request.rollback()) DropSpeedsOfLostClasses(policy, table);
  const std::optional<Policy::Product> old = TableOf(policy, table.name());
  if (old && !request.apply_product().exact()) KeepOverrides(*old, table, kept);
  SetTable(std::move(table), policy);
  DropUnusedSpeeds(policy);
  return absl::OkStatus();
}

absl::Status Remove(const std::string& name, Policy& policy) {
  if (absl::Status found = FindProduct(policy, name).status(); !found.ok()) return found;
  RemoveTable(name, policy);
  DropUnusedSpeeds(policy);
  if (HasTopLevelProduct(policy) || !policy.products().empty()) return absl::OkStatus();
  return absl::InvalidArgumentError("no product would be left");
}

absl::Status SetDisabled(const Names& names, std::vector<Policy::Product>& tables) {
  absl::flat_hash_set<std::string> unused(names.begin(), names.end());
  const absl::flat_hash_set<std::string> disabled = unused;
  for (Policy::Product& table : tables) {
    for (auto& scorer : *table.mutable_scorers()) {
      scorer.set_disabled(disabled.contains(scorer.name()));
      unused.erase(scorer.name());
    }
  }
  for (const std::string& name : names) {
    if (unused.contains(name)) return absl::InvalidArgumentError("there is no scorer " + Quote(name));
  }
  return absl::OkStatus();
}

absl::Status Override(const Request& request, std::vector<Policy::Product>& tables) {
  if (request.has_disabled()) return SetDisabled(request.disabled().names(), tables);
  if (request.freeze().has_model() && request.product() == kEach)
    return absl::InvalidArgumentError("each product numbers its own models, so name one product");
  for (Policy::Product& table : tables) {
    if (request.has_pin()) {
      const std::string& depth = request.pin().depth();
      table.set_pinned_depth(depth == kEach ? table.depths(kBaseline).name() : depth);
      table.set_shadow(request.pin().shadow());
    } else if (request.freeze().has_model()) {
      table.mutable_learning()->set_frozen_model(request.freeze().model());
    } else if (table.has_learning()) {
      table.mutable_learning()->clear_frozen_model();
    }
  }
  return absl::OkStatus();
}

}  // namespace

// A team's edit must not fail for a line in the fleet's file.
void DropUnusedSpeeds(Policy& policy) {
  absl::flat_hash_set<std::string> scorers;
  for (const Policy::Product& table : Tables(policy)) {
    for (const auto& scorer : table.scorers()) scorers.insert(scorer.name());
  }
  for (auto& hardware : *policy.mutable_classes())
    KeepOnly(*hardware.mutable_speed(), [&](const std::string& scorer) { return scorers.contains(scorer); });
}

// The fleet's edit must not fail for a line in a team's file.
void DropSpeedsOfLostClasses(const Policy& policy, Policy::Product& table) {
  const auto drop = [&](Policy::Product& from) {
    for (auto& scorer : *from.mutable_scorers()) {
      KeepOnly(*scorer.mutable_speed(),
               [&](const std::string& hardware) { return Named(policy.classes(), hardware) != nullptr; });
    }
  };
  drop(table);
  if (table.rollout().has_candidate()) drop(*table.mutable_rollout()->mutable_candidate());
}

void TakeSpeedsOfNewClasses(const Policy& old, const Policy::Product& from, Policy::Product& table) {
  for (Policy::Scorer& scorer : *table.mutable_scorers()) {
    const Policy::Scorer* stated = Named(from.scorers(), scorer.name());
    if (stated == nullptr) continue;
    for (const auto& speed : stated->speed()) {
      if (Named(old.classes(), speed.first) == nullptr) scorer.mutable_speed()->insert(speed);
    }
  }
  if (table.rollout().has_candidate() && table.rollout().id() == from.rollout().id())
    TakeSpeedsOfNewClasses(old, from.rollout().candidate(), *table.mutable_rollout()->mutable_candidate());
}

void CopyWeightAndShare(const std::string& product, const Policy& from, Policy& to) {
  if (const auto weight = from.product_weights().find(product); weight != from.product_weights().end())
    to.mutable_product_weights()->insert(*weight);
  if (const auto share = from.shares().find("product/" + product); share != from.shares().end())
    to.mutable_shares()->insert(*share);
}

absl::StatusOr<Policy::Product> FindProduct(const Policy& policy, const std::string& name) {
  if (std::optional<Policy::Product> table = TableOf(policy, name)) return *std::move(table);
  std::vector<std::string> names;
  for (const Policy::Product& table : Tables(policy)) names.push_back(table.name());
  return absl::InvalidArgumentError(
      absl::StrCat("there is no product ", Quote(ProductName(name)), "; the policy has ", FirstFew(names)));
}

absl::Status EditProducts(const Request& request, Policy& policy, Names& kept) {
  if (request.has_apply_product()) return Apply(request, policy, kept);
  if (request.has_remove_product()) return Remove(request.product(), policy);
  std::vector<Policy::Product> tables;
  if (request.product() == kEach) {
    tables = Tables(policy);
  } else {
    absl::StatusOr<Policy::Product> table = FindProduct(policy, request.product());
    if (!table.ok()) return table.status();
    tables.push_back(*std::move(table));
  }
  if (absl::Status made = Override(request, tables); !made.ok()) return made;
  for (Policy::Product& table : tables) SetTable(std::move(table), policy);
  return absl::OkStatus();
}

void KeepProducts(const Request& request, const Policy& old, Policy& policy, Names& kept) {
  std::vector<std::string> unmentioned;
  for (Policy::Product& was : Tables(old)) {
    if (std::optional<Policy::Product> table = TableOf(policy, was.name())) {
      KeepOverrides(was, *table, kept);
      SetTable(*std::move(table), policy);
      continue;
    }
    unmentioned.push_back(was.name());
    DropSpeedsOfLostClasses(policy, was);
    if (request.rollback()) {
      // That version had nothing staged for it, and could not state its weight or share.
      was.clear_rollout();
      CopyWeightAndShare(was.name(), old, policy);
    }
    SetTable(std::move(was), policy);
  }
  if (!unmentioned.empty())
    kept.Add(absl::StrCat("the product", unmentioned.size() > 1 ? "s " : " ", FirstFew(unmentioned)));
}

void ClearOverrides(Policy::Product& table) {
  table.clear_pinned_depth();
  table.clear_shadow();
  if (table.has_learning()) table.mutable_learning()->clear_frozen_model();
  // A candidate's learning is always its table's.
  if (table.rollout().candidate().has_learning())
    table.mutable_rollout()->mutable_candidate()->mutable_learning()->clear_frozen_model();
}

}  // namespace tariff
