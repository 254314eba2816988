#pragma once

#include <toml++/toml.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/time/civil_time.h"
#include "absl/types/span.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/validate.h"

namespace tariff::policy_file {

// A place in the file, which may be empty. What it cannot read it throws as a PolicyFault, as toml++ throws
// its own.
class Value {
 public:
  Value(const toml::node* node, std::vector<std::string> path) : node_(node), path_(std::move(path)) {}

  explicit operator bool() const { return node_ != nullptr; }
  bool IsTable() const { return node_ != nullptr && node_->is_table(); }
  const std::string& key() const { return path_.back(); }

  [[noreturn]] void Fail(std::string cause) const { throw PolicyFault{path_, std::move(cause)}; }

  Value operator[](const std::string& key) const {
    std::vector<std::string> path = path_;
    path.push_back(key);
    return {node_ == nullptr ? nullptr : Table().get(key), std::move(path)};
  }

  // In the order of the file.
  std::vector<Value> Members() const {
    std::vector<Value> members;
    if (node_ == nullptr) return members;
    for (const auto& [key, member] : Table()) members.push_back((*this)[std::string(key.str())]);
    std::ranges::stable_sort(members, std::less(),
                             [](const Value& value) { return value.node_->source().begin; });
    return members;
  }

  // A misspelt key must not fall back to a default.
  void AllowOnly(absl::Span<const absl::string_view> keys) const {
    for (const Value& member : Members()) {
      if (std::ranges::count(keys, absl::string_view(member.key())) == 0) {
        member.Fail("unknown key; the keys here are " + absl::StrJoin(keys, ", "));
      }
    }
  }

  std::vector<Value> Items() const {
    std::vector<Value> items;
    if (node_ == nullptr) return items;
    if (!node_->is_array()) Fail("must be a list");
    for (const toml::node& item : *node_->as_array()) items.emplace_back(&item, path_);
    return items;
  }

  double Number(std::optional<double> otherwise = {}) const { return Read(otherwise, "a number"); }
  bool Flag(bool otherwise = false) const { return Read<bool>(otherwise, "true or false"); }
  std::string Text(std::optional<std::string> otherwise = {}) const {
    return Read(std::move(otherwise), "text in quotes");
  }
  uint32_t Count(std::optional<uint32_t> otherwise = {}) const {
    const double number = Read<double>(otherwise, "a whole number");
    if (!(number >= 0 && number <= UINT32_MAX) || number != static_cast<uint32_t>(number)) {
      Fail(absl::StrCat("must be a whole number from 0 to ", UINT32_MAX, ", not ", FormatNumber(number)));
    }
    return static_cast<uint32_t>(number);
  }
  // In Unix seconds, or 0 if it is absent.
  int64_t Moment() const {
    if (node_ == nullptr) return 0;
    const std::optional<toml::date_time> it = node_->value<toml::date_time>();
    if (!it || !it->offset)
      Fail("must be a time with its zone and no quotes, such as 2030-07-01T16:00:00-05:00");
    const absl::CivilSecond civil(it->date.year, it->date.month, it->date.day, it->time.hour,
                                  it->time.minute - it->offset->minutes, it->time.second);
    return civil - absl::CivilSecond(1970);
  }

 private:
  const toml::table& Table() const {
    if (!node_->is_table()) Fail("must be a table");
    return *node_->as_table();
  }

  template <class T>
  T Read(std::optional<T> otherwise, const char* kind) const {
    if (node_ == nullptr && !otherwise) Fail("is missing");
    if (node_ == nullptr) return *std::move(otherwise);
    std::optional<T> value = std::is_same_v<T, double> ? node_->value<T>() : node_->value_exact<T>();
    if (!value) Fail(absl::StrCat("must be ", kind));
    return *std::move(value);
  }

  const toml::node* node_;
  std::vector<std::string> path_;
};

inline void ReadNumbers(const Value& table, google::protobuf::Map<std::string, double>& numbers) {
  for (const Value& member : table.Members()) numbers[member.key()] = member.Number();
}

}  // namespace tariff::policy_file
