#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "tariff/policy/named.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/validate.h"

namespace tariff {

// The checks that all parts of validation use. It keeps the first fault, and a valid policy costs no text.
class FaultFinder {
 protected:
  using Path = std::initializer_list<absl::string_view>;

  static constexpr double kMaxMillis = 60'000;
  // Products of a few such factors stay finite as floats.
  static constexpr double kMaxFactor = 1e6;
  static constexpr double kMinFactor = 1e-6;

  // Every path begins with `prefix`.
  explicit FaultFinder(std::vector<std::string> prefix = {}) : prefix_(std::move(prefix)) {}

  bool failed() const { return fault_.has_value(); }
  std::optional<PolicyFault> TakeFault() { return std::move(fault_); }
  void Keep(std::optional<PolicyFault> fault) {
    if (!fault_) fault_ = std::move(fault);
  }

  template <class... Words>
  void Fail(Path path, const Words&... words) {
    if (fault_) return;
    fault_ = PolicyFault{.path = prefix_, .cause = absl::StrCat(words...)};
    for (const absl::string_view key : path) fault_->path.emplace_back(key);
  }

  void Within(Path path, double value, double low, double high) {
    if (value >= low && value <= high) return;
    Fail(path, "must be from ", FormatNumber(low), " to ", FormatNumber(high), ", not ", FormatNumber(value));
  }

  void Share(Path path, double value) {
    if (!(value > 0 && value <= 1)) Fail(path, "must be above 0 and at most 1, not ", FormatNumber(value));
  }

  void Name(Path path, const std::string& name) {
    if (!IsName(name)) Fail(path, kNameRule);
  }

  template <class List>
  void Refers(Path path, const List& list, const char* kind, const std::string& name) {
    if (Named(list, name) == nullptr) Fail(path, "there is no ", kind, " ", Quote(name));
  }

  template <class List>
  void NamedList(const char* key, const List& list, int least, int most) {
    if (list.size() < least || list.size() > most) {
      return Fail({key}, "there must be ", least, " to ", most, ", not ", list.size());
    }
    absl::flat_hash_set<absl::string_view> seen;
    for (const auto& item : list) {
      Name({key, item.name()}, item.name());
      if (!seen.insert(item.name()).second) Fail({key, item.name()}, "is given twice");
    }
  }

 private:
  std::vector<std::string> prefix_;
  std::optional<PolicyFault> fault_;
};

}  // namespace tariff
