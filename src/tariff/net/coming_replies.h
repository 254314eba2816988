#pragma once

#include <cstdint>
#include <string_view>

#include "tariff/mesh/role.h"

namespace tariff {

// Both tell `role` which requests the first few of `frames` answer, and return how many frames they looked
// at. They read only a fixed frame's first field, and pass over all else.

size_t ExpectReplies(std::string_view frames, const Role& role);
// For a gRPC stream of responses.
size_t ExpectResponses(std::string_view frames, const Role& role);

}  // namespace tariff
