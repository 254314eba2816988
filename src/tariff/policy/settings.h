#pragma once

#include <string>
#include <vector>

#include "tariff/wire/policy.pb.h"

namespace tariff {

inline constexpr int kPolicyFileFormat = 1;
inline constexpr double kDefaultSampleShare = 0.001;
inline constexpr double kDefaultExploreShare = 0.02;
inline constexpr double kDefaultJudgeShare = 0.02;

// One line of a policy file, each part as TOML writes it.
struct Setting {
  // Empty at the top level.
  std::string table;
  std::string key;
  std::string value;

  std::string Path() const { return table.empty() ? key : table + "." + key; }
};

// The whole policy, in the order of a file. Files and differences are both made from this.
std::vector<Setting> ListSettings(const wire::Policy& stored);

// Text that ParsePolicy turns back into a valid `policy`.
std::string FormatPolicy(const wire::Policy& policy);
// Likewise, a team's file.
std::string FormatProduct(const wire::Policy::Product& product);

// The shortest text that reads back as `number`.
std::string FormatNumber(double number);
std::string FormatTime(int64_t unix_seconds);
// In quotes, with anything unprintable escaped.
std::string Quote(const std::string& text);
// Quoted only if TOML needs that.
std::string FormatKey(const std::string& key);
// REGION/CLASS, with * for all.
std::string FloorKey(const wire::Policy::PriceFloor& floor);

}  // namespace tariff
