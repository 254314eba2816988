#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"

namespace tariff::lab {

// One row of a CSV file as a spreadsheet or a person may have saved it.
struct Row {
  int line = 0;
  char separator = ',';
  std::vector<std::string> cells;  // trimmed and unquoted
};

using OnRow = std::function<absl::Status(const Row&)>;

// Calls `on_row` for each row with anything in it. Stops at the first error, whose message then starts with
// its line.
absl::Status ReadRows(std::string_view text, char separator, const OnRow& on_row);

// The same from the header on, which is the first row with a cell that spells `known_column`. Commas,
// semicolons, tabs or bars separate cells.
absl::Status ReadTable(std::string_view text, std::string_view known_column, const OnRow& on_row);

// In lower case, with underscores between words: "Time (ms)" is time_ms.
std::string ColumnName(std::string_view cell);

}  // namespace tariff::lab
