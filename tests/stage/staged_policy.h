#pragma once

#include <gmock/gmock.h>

#include "absl/strings/str_replace.h"
#include "tariff/admin/change.h"
#include "tariff/admin/stage_change.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/products.h"
#include "tariff/policy/succession.h"

namespace tariff {

// A stored policy of two products, and an operator who changes it.
class StagedPolicy : public testing::Test {
 protected:
  using Replacements = std::vector<std::pair<std::string, std::string>>;

  static wire::Policy File(const Replacements& edits = {}) {
    return ParsePolicy(absl::StrReplaceAll(R"(
      format = 1
      deadline_ms = 180
      fleet_budget = 1
      [scorers]
      light.item_cost_us = 15
      large.item_cost_us = 240
      [depths]
      base = { stages = [{ light = 200 }], quality = 4 }
      deep = { stages = [{ light = 200 }, { large = 100 }], quality = 5 }
      [products.ads]
      scorers.small.item_cost_us = 8
      depths.quick.stages = [{ small = 50 }]
      [classes.gen2]
      [regions.east]
      hosts = { gen2 = 2 }
    )",
                                           edits),
                       "policy.toml")
        .value();
  }
  static wire::ChangeRequest Apply(const Replacements& edits) {
    wire::ChangeRequest request;
    *request.mutable_apply()->mutable_policy() = File(edits);
    return request;
  }
  static wire::ChangeRequest Stage(const Replacements& edits = {{"large = 100", "large = 150"}}) {
    wire::ChangeRequest request;
    *request.mutable_stage()->mutable_change() = Apply(edits);
    *request.mutable_stage()->mutable_terms() = DefaultTerms(180, false);
    return request;
  }

  // Returns the error, which is empty if the change is made.
  std::string Make(const wire::ChangeRequest& request) {
    const absl::StatusOr<Proposal> proposal = Propose(*snapshot_, request, "ann");
    if (!proposal.ok()) return std::string(proposal.status().message());
    wire::State next = WithPolicy(snapshot_->state(), proposal->policy.value());
    *next.mutable_change() = proposal->change;
    snapshot_ = Snapshot::Make(next).value();
    return "";
  }
  wire::ChangeRequest Move(wire::Rollout::Step to) const { return MakeMove(TopLevelProduct(policy()), to); }
  const wire::Policy& policy() const { return snapshot_->policy(); }

  SnapshotPtr snapshot_ = Snapshot::Make(FirstState(File())).value();
};

}  // namespace tariff
