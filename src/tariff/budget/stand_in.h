#pragma once

#include <string_view>

namespace tariff::budget {

// A region's name with this ending stands for the matchers that a restore may have lost.
inline constexpr std::string_view kStandIn = "/unknown";
// A retired matcher's name with this one stands for its floor, which its heirs may still be lending.
inline constexpr std::string_view kRetired = "/retired";
// A matcher's name with this one stands for its processes at other addresses, which may still run.
inline constexpr std::string_view kFormer = "/former";

// Whether a process can have the name.
constexpr bool NamesAMatcher(std::string_view name) {
  return !name.ends_with(kStandIn) && !name.ends_with(kRetired) && !name.ends_with(kFormer);
}

}  // namespace tariff::budget
