#pragma once

#include <string>

#include "absl/strings/match.h"

namespace tariff {

// Joins a warning to those of an answer, unless they say it already. Either may be empty.
inline void AddWarning(const std::string& warning, std::string& all) {
  if (absl::StrContains(all, warning)) return;
  all = absl::StrContains(warning, all) ? warning : all + "; " + warning;
}

}  // namespace tariff
