// Protobuf writes any bytes into a string field, but refuses the whole message unless they are UTF-8.
#pragma once

#include <boost/locale/encoding_utf.hpp>
#include <string>
#include <string_view>

namespace tariff {

// The text without the bytes that are no part of a whole letter.
inline std::string WholeLetters(const std::string& text) {
  return boost::locale::conv::utf_to_utf<char>(text);
}

inline bool IsUtf8(std::string_view text) {
  unsigned char high = 0;
  for (const char byte : text) high |= byte;
  if (high < 0x80) return true;
  namespace utf = boost::locale::utf;
  for (auto next = text.begin(); next != text.end();) {
    const utf::code_point letter = utf::utf_traits<char>::decode(next, text.end());
    if (letter == utf::illegal || letter == utf::incomplete) return false;
  }
  return true;
}

}  // namespace tariff
