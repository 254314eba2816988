#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace tariff::service {

// Cuts a JSON object into pieces that, joined with a value between each two, are that object with the field
// at `path` set to the value. The field and its parents are added if they are missing. Every other byte
// stays, so numbers keep their digits and keys their order. A key that differs only in case is set too, since
// Go's decoder takes it for the same. A parent that is spelt only in another case is an error: to add a
// second would hide the first from a service that ignores case, and not to would hide the depth from any
// other. The path's keys need no escapes.
absl::StatusOr<std::vector<std::string>> CutAroundField(std::string_view json,
                                                        std::span<const std::string> path);

// Whether a text is sound JSON as far as it goes, but ends too soon.
bool IsCutShort(std::string_view json);
// Whether a text is one whole JSON object or list. A number would not show its end.
bool IsWholeJson(std::string_view text);

}  // namespace tariff::service
