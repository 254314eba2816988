#pragma once

#include <google/protobuf/descriptor.h>

#include <string_view>

#include "absl/status/status.h"

namespace tariff {

// Checks that `json` has the shape that protobuf's JSON mapping gives a message of this type. The error names
// the field.
//
// Protobuf's own converter, up to release 21, takes much that the mapping forbids, and changes its meaning:
// it drops nulls from lists, flattens rows, joins a field that is given twice, and rounds long integers.
// What it does check, such as a number's range, is left to it.
absl::Status CheckProtoJson(std::string_view json, const google::protobuf::Descriptor& type);

}  // namespace tariff
