// Checked access to a scenario's TOML. Each function throws a toml::parse_error that names the line.
#pragma once

#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <set>
#include <span>

#include "fmt/format.h"
#include "tariff/economy/units.h"

namespace tariff::lab::reading {

struct Range {
  double low;
  double high;
  bool above_low = false;
  bool below_high = false;
};
inline constexpr Range kShare{0, 1, true};
inline constexpr Range kPositive{0, 1e12, true};
inline constexpr Range kAtLeastZero{0, 1e12};
inline constexpr Range kSeconds{0, 1e7};
inline constexpr int64_t kLargest = std::numeric_limits<int64_t>::max();
inline constexpr size_t kMaxNameBytes = 40;

inline Duration ToDuration(double seconds) { return Duration(std::llround(seconds * 1e6)); }

// Unwinds to ParseScenario, with the line at fault.
[[noreturn]] inline void Fail(const toml::node& where, const std::string& message) {
  throw toml::parse_error(message.c_str(), where.source());
}

inline double AsNumber(const toml::node& node, std::string_view what, Range range) {
  const double number = node.is_number() ? node.value_or(std::nan("")) : std::nan("");
  if (!(number >= range.low && number <= range.high) || (range.above_low && number == range.low) ||
      (range.below_high && number == range.high)) {
    Fail(node, fmt::format("{} must be a number {} {:g} and {} {:g}", what,
                           range.above_low ? "above" : "of at least", range.low,
                           range.below_high ? "below" : "at most", range.high));
  }
  return number;
}

inline int64_t AsInteger(const toml::node& node, std::string_view what, int64_t low, int64_t high) {
  const std::optional<int64_t> number = node.is_number() ? node.value<int64_t>() : std::nullopt;
  if (!number || *number < low || *number > high) {
    Fail(node, fmt::format("{} must be a whole number from {} to {}", what, low, high));
  }
  return *number;
}

inline int AsChoice(const toml::node& node, std::string_view what, std::span<const std::string_view> words) {
  const auto found = std::ranges::find(words, node.value_or(std::string_view()));
  if (found == words.end()) Fail(node, fmt::format("{} must be one of: {}", what, fmt::join(words, ", ")));
  return static_cast<int>(found - words.begin());
}

inline const toml::array& AsArray(const toml::node& node, std::string_view what) {
  if (!node.is_array()) Fail(node, fmt::format("{} must be a list", what));
  return *node.as_array();
}

inline const toml::array& AsPair(const toml::node& node, std::string_view what) {
  if (!node.is_array() || node.as_array()->size() != 2) Fail(node, fmt::format("{} must be a pair", what));
  return *node.as_array();
}

template <class Named>
std::vector<std::string_view> Names(const std::vector<Named>& all) {
  std::vector<std::string_view> names;
  names.reserve(all.size());
  for (const Named& one : all) names.emplace_back(one.name);
  return names;
}

// A table whose keys must all be asked for.
class Table {
 public:
  Table(const toml::node& node, std::string name) : node_(node), name_(std::move(name)) {
    if (!node.is_table()) Fail(node, fmt::format("{} must be a table", name_));
  }

  const toml::node* Find(std::string_view key) {
    known_.insert(key);
    return node_.as_table()->get(key);
  }

  // A setting that is off where its table is absent or empty.
  std::optional<Table> Optional(std::string_view key) {
    const toml::node* found = Find(key);
    if (found == nullptr || (found->is_table() && found->as_table()->empty())) return std::nullopt;
    return Table(*found, std::string(key));
  }

  const toml::node& Need(std::string_view key) {
    const toml::node* found = Find(key);
    if (found == nullptr) Fail(node_, fmt::format("{} needs `{}`", name_, key));
    return *found;
  }

  double Number(std::string_view key, Range range) { return AsNumber(Need(key), key, range); }
  double Number(std::string_view key, Range range, double fallback) {
    return Find(key) != nullptr ? Number(key, range) : fallback;
  }
  int64_t Integer(std::string_view key, int64_t low, int64_t high, int64_t fallback) {
    return Find(key) != nullptr ? AsInteger(Need(key), key, low, high) : fallback;
  }
  bool Flag(std::string_view key) {
    const toml::node* found = Find(key);
    if (found != nullptr && !found->is_boolean()) Fail(*found, fmt::format("{} must be true or false", key));
    return found != nullptr && found->value_or(false);
  }
  int Choice(std::string_view key, std::span<const std::string_view> words) {
    return AsChoice(Need(key), key, words);
  }
  std::optional<int> ChoiceIfAny(std::string_view key, std::span<const std::string_view> words) {
    return Find(key) != nullptr ? std::optional(Choice(key, words)) : std::nullopt;
  }

  // The tables in this one, in the file's order. Their names end up in paths, certificates and CSV files.
  std::vector<std::pair<std::string, Table>> Children() const {
    std::vector<std::pair<toml::source_position, std::string_view>> keys;
    for (const auto& [key, child] : *node_.as_table()) keys.emplace_back(key.source().begin, key.str());
    std::ranges::sort(keys, [](const auto& a, const auto& b) { return a.first < b.first; });
    if (keys.empty()) Fail(node_, fmt::format("{} is empty", name_));
    std::vector<std::pair<std::string, Table>> children;
    for (const auto& [position, key] : keys) {
      const toml::node& child = *node_.as_table()->get(key);
      const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c == '-'; };
      if (key.empty() || key.size() > kMaxNameBytes || !std::ranges::all_of(key, plain)) {
        Fail(child, fmt::format("a name has 1 to {} letters, digits, - or _", kMaxNameBytes));
      }
      children.emplace_back(key, Table(child, fmt::format("{}.{}", name_, key)));
    }
    return children;
  }

  void RejectTheRest() const {
    for (const auto& [key, child] : *node_.as_table()) {
      if (known_.contains(key.str())) continue;
      Fail(child,
           fmt::format("unknown key `{}` in {}; it takes: {}", key.str(), name_, fmt::join(known_, ", ")));
    }
  }

  const toml::node& node() const { return node_; }

 private:
  const toml::node& node_;
  std::string name_;
  std::set<std::string_view> known_;
};

}  // namespace tariff::lab::reading
