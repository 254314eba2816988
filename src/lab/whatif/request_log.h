#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "lab/traffic.h"

namespace tariff::lab::whatif {

// Requests that were really made. docs/lab.md lists the columns.
struct RequestLog {
  // In order of time, from 0. Their origins index the list below.
  std::vector<Request> requests;
  std::vector<std::string> origins;  // as ColumnName spells them; one empty name if there is no such column
  // What stood in for columns that the log lacks.
  std::vector<std::string> assumptions;

  // Until the request after the last would have come.
  Duration Span() const;
};

// An error starts with SOURCE:LINE.
absl::StatusOr<RequestLog> ParseRequestLog(std::string_view text, const std::string& source);

}  // namespace tariff::lab::whatif
