#pragma once

#include <string>

#include "absl/status/status.h"
#include "tariff/wire/admin.pb.h"

// A drain is a name. No edit of the cells puts a drained host back to work.
namespace tariff {

// For `drain` and `undrain`.
absl::Status EditDrains(const wire::ChangeRequest& request, wire::Policy& policy);

// For the `policy` of an apply. It gets the drains of `old`, unless the apply is exact, and a drain by name
// for each host that has left a drained cell.
absl::Status ApplyDrains(const wire::ChangeRequest& request, const wire::Policy& old, wire::Policy& policy,
                         google::protobuf::RepeatedPtrField<std::string>& kept);

// False if it has cells, and all their hosts are drained. Only the running fleet knows any others.
bool ListsOpenHost(const wire::Policy& policy);

}  // namespace tariff
