#pragma once

#include <cstdint>
#include <string_view>

#include "tariff/mesh/role.h"

namespace tariff {

// Both tell `role` which requests the first few of `frames` answer, and return how many frames they looked
// at. They read only a frame's first fields, and pass over any that is not as Tariff writes it.

// For frames of this type that hold a `wire::Message`.
size_t ExpectReplies(std::string_view frames, uint8_t type, const Role& role);
// For a gRPC stream of `RankResponse`s.
size_t ExpectResponses(std::string_view frames, const Role& role);

}  // namespace tariff
