#pragma once

#include <string_view>

namespace tariff::budget {

// A region's name with this ending stands for the matchers that a restore may have lost.
inline constexpr std::string_view kStandIn = "/unknown";
// A retired matcher's name with this one stands for its floor, which its heirs may still be lending.
inline constexpr std::string_view kRetired = "/retired";

}  // namespace tariff::budget
