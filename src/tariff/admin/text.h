#pragma once

#include <string>
#include <vector>

#include "tariff/admin/shortfall.h"
#include "tariff/economy/units.h"
#include "tariff/v1/ranking.pb.h"
#include "tariff/wire/admin.pb.h"

namespace tariff {

// What the commands print for a person. Text from the fleet reaches the terminal without control characters.

// `sides` has a letter for each column: l aligns it left, and r right.
std::string Table(std::string_view sides, const std::vector<std::vector<std::string>>& rows);

std::string FormatStatus(const wire::FleetStatus& status);
std::string FormatHistory(const wire::ChangeHistory& history);
// A line for each difference, and for each override that was kept.
std::string FormatDifferences(const wire::ChangeResult& result);
std::string FormatShortfall(const Shortfall& shortfall);
// With its explanation, if it has one.
std::string FormatAnswer(const v1::Answer& answer);

// The regions where `version` is not yet in force, with their laggards. Empty if there are none.
// `with_model` also asks that every gateway is known to have the frozen model.
std::string DescribeLacking(const wire::FleetStatus& status, Version version, bool with_model = false);

}  // namespace tariff
