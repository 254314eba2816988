#pragma once

#include <string_view>

namespace tariff::budget {

// A region's name with this ending stands for the matchers that a restore may have lost.
inline constexpr std::string_view kStandIn = "/unknown";
// With this one, for the floors of retired matchers, which their heirs may still be lending.
inline constexpr std::string_view kRetired = "/retired";

}  // namespace tariff::budget
