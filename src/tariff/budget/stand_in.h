#pragma once

#include <string_view>

namespace tariff::budget {

// A region's name with this ending stands for the matchers that a restore may have lost.
inline constexpr std::string_view kStandIn = "/unknown";

}  // namespace tariff::budget
