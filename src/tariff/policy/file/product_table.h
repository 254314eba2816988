#pragma once

#include "tariff/policy/file/file_value.h"

namespace tariff::policy_file {

// Reads one product's keys: at the top of the fleet's file, under `products`, or in a team's file. The table
// may also have `other_keys`, which the caller reads.
wire::Policy::Product ReadProduct(const Value& table, const std::string& name,
                                  std::vector<absl::string_view> other_keys = {});

}  // namespace tariff::policy_file
