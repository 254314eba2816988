#pragma once

#include <string>
#include <vector>

#include "tariff/wire/status.pb.h"

namespace tariff {

// A table with a row for each.
std::string FormatProducts(const wire::FleetStatus& status);
std::vector<std::vector<std::string>> WantedRows(const wire::FleetStatus& status);
// The commonest, each with its share of the answers.
std::vector<std::string> TopDepths(
    const google::protobuf::RepeatedPtrField<wire::FleetStatus::Depth>& counted, size_t most);

}  // namespace tariff
