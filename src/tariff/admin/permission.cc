#include "tariff/admin/permission.h"

#include "absl/strings/str_cat.h"
#include "tariff/policy/products.h"
#include "tariff/policy/validate.h"

namespace tariff {

absl::Status MayAsk(const Credential& caller, const wire::AdminRequest& request) {
  if (caller.kind == Credential::Kind::kOperator) return absl::OkStatus();
  if (caller.kind != Credential::Kind::kTeam)
    return absl::PermissionDeniedError("only an operator's certificate may ask this");
  if (!request.has_change() && !request.has_restore()) return absl::OkStatus();
  const wire::ChangeRequest& change = request.change();
  const std::string own = caller.name.substr(0, caller.name.find('/'));
  // Not a removal, which would shed the weight and the share that operators have set.
  const bool of_a_table =
      change.has_apply_product() || change.has_disabled() || change.has_pin() || change.has_freeze();
  if (of_a_table && IsName(own) && ProductName(change.product()) == own) return absl::OkStatus();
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
