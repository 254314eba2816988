// How a scenario file spells each enumeration, in the enumeration's order.
#pragma once

#include <array>
#include <string_view>

namespace tariff::lab {

inline constexpr std::array<std::string_view, 11> kKindWords = {
    "kill",  "pause",       "isolate",        "slow",  "budget", "policy",
    "floor", "value_scale", "estimator_bias", "stall", "squeeze"};
inline constexpr std::array<std::string_view, 6> kRoleWords = {"host",  "router", "control",
                                                               "store", "all",    "machine"};
inline constexpr std::array<std::string_view, 3> kDiskWords = {"kept", "empty", "old"};
inline constexpr std::array<std::string_view, 4> kFromWords = {"everyone", "control", "other_regions",
                                                               "coordinators"};
inline constexpr std::array<std::string_view, 3> kDirectionWords = {"both", "in", "out"};
inline constexpr std::array<std::string_view, 2> kOfWords = {"gain", "cost"};
inline constexpr std::array<std::string_view, 2> kValueModelWords = {"exact", "none"};

}  // namespace tariff::lab
