#pragma once

#include "absl/status/status.h"
#include "tariff/mesh/role.h"
#include "tariff/wire/admin.pb.h"

namespace tariff {

// An operator may ask anything. A team may read all, and change only its own product's table.
absl::Status MayAsk(const Credential& caller, const wire::AdminRequest& request);
// Only operators add products. A team could otherwise bring a removed one back, without its weight and share.
absl::Status MayChange(const Credential& caller, const wire::ChangeRequest& change,
                       const wire::Policy& policy);

}  // namespace tariff
