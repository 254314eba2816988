#pragma once

#include <string>

#include "absl/strings/escaping.h"
#include "absl/strings/str_replace.h"
#include "tariff/economy/utf8.h"

namespace tariff {

// Why a user's code calls a request malformed, fit to be sent. It may quote the payload, and text that is not
// UTF-8 would spoil the whole message.
inline std::string AsCause(absl::string_view text) {
  constexpr size_t kLongest = 512;
  constexpr size_t kLongestLetter = 4;
  const std::string head(text.substr(0, kLongest));
  std::string letters = WholeLetters(head);
  const size_t may_be_cut = text.size() > kLongest ? kLongestLetter - 1 : 0;
  if (head.starts_with(letters) && letters.size() + may_be_cut >= head.size()) return letters;
  return absl::StrReplaceAll(absl::CHexEscape(head), {{"\\'", "'"}});
}

}  // namespace tariff
