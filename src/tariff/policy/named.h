#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

namespace tariff {

// The member of one of a policy's lists that has this name, or null.
template <class List>
auto* Named(List& list, std::string_view name) {
  const auto found =
      std::find_if(list.begin(), list.end(), [&](const auto& item) { return item.name() == name; });
  return found == list.end() ? nullptr : &*found;
}

// Its place in the list.
template <class List>
std::optional<int> PlaceOf(const List& list, std::string_view name) {
  for (int index = 0; index < list.size(); ++index) {
    if (list[index].name() == name) return index;
  }
  return std::nullopt;
}

}  // namespace tariff
