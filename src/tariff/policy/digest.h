#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

namespace tariff {

// The SHA-256 of the parts, each preceded by its size, so that no other list has the same.
std::string Digest(std::initializer_list<std::string_view> parts);

}  // namespace tariff
