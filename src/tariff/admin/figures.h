#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"

// How the commands write numbers and lists.
namespace tariff::figures {

using Row = std::vector<std::string>;

inline constexpr size_t kNamesShown = 8;

inline std::string Line(std::string text) {
  std::ranges::replace_if(text, absl::ascii_iscntrl, '?');
  absl::StripTrailingAsciiWhitespace(&text);
  return text + "\n";
}

inline std::string Fixed(double number, int digits) { return absl::StrFormat("%.*f", digits, number); }
inline std::string Figure(double number) { return absl::StrFormat("%.3g", number); }
inline std::string Lanes(double lanes) { return Fixed(lanes, lanes < 10 ? 2 : 1); }
inline std::string Percent(double part, double whole) {
  return whole > 0 ? Fixed(100 * part / whole, 0) + "%" : "-";
}
// A silent region may only be cut off, and still at work.
inline std::string IfKnown(bool known, std::string figure) { return known ? std::move(figure) : "?"; }
// For a sum that leaves out what nobody reports, if it is `partial`.
inline std::string AndMore(bool partial, const std::string& figure) {
  return partial && figure != "?" ? figure + "+?" : figure;
}
inline std::string Words(const std::string& constant) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(constant), {{"_", " "}});
}

inline std::string FirstFew(std::vector<std::string> names) {
  const size_t count = names.size();
  names.resize(std::min(count, kNamesShown));
  return absl::StrCat(absl::StrJoin(names, ", "), count > kNamesShown ? " and more" : "");
}

}  // namespace tariff::figures
