#include "tariff/admin/permission.h"

#include "absl/strings/str_cat.h"
#include "tariff/policy/products.h"
#include "tariff/policy/validate.h"

namespace tariff {

absl::Status MayAsk(const Credential& caller, const wire::AdminRequest& request) {
  if (request.change().has_elapse()) return absl::PermissionDeniedError("only the planner says what is due");
  if (caller.kind == Credential::Kind::kOperator) return absl::OkStatus();
  if (caller.kind != Credential::Kind::kTeam)
    return absl::PermissionDeniedError("only an operator's certificate may ask this");
  if (!request.has_change() && !request.has_restore()) return absl::OkStatus();
  const wire::ChangeRequest& change = request.change();
  const std::string own = caller.name.substr(0, caller.name.find('/'));
  // Not a removal, which would shed the weight and the share that operators have set.
  const auto of_own_table = [&](const wire::ChangeRequest& edit) {
    return (edit.has_apply_product() || edit.has_disabled() || edit.has_pin() || edit.has_freeze() ||
            edit.has_move_stage()) &&
           ProductName(edit.product()) == own;
  };
  const bool stages_own =
      change.has_stage() && ProductName(change.product()) == own && of_own_table(change.stage().change());
  if (IsName(own) && (of_own_table(change) || stages_own)) return absl::OkStatus();
  return absl::PermissionDeniedError(
      absl::StrCat("the certificate of ", caller.name,
                   " may change only the scorers, depths, deadline, pin and learning of the product ", own));
}

absl::Status MayChange(const Credential& caller, const wire::ChangeRequest& change,
                       const wire::Policy& policy) {
  if (caller.kind == Credential::Kind::kOperator || TableOf(policy, change.product()))
    return absl::OkStatus();
  return absl::PermissionDeniedError(absl::StrCat("there is no product ", ProductName(change.product()),
                                                  ", and ", caller.name,
                                                  " may not add one; an operator must apply it first"));
}

}  // namespace tariff
