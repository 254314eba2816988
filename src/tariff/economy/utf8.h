// Protobuf writes any bytes into a string field, but refuses the whole message unless they are UTF-8.
#pragma once

#include <boost/locale/encoding_utf.hpp>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace tariff {

// The text without the bytes that are no part of a whole letter.
inline std::string WholeLetters(const std::string& text) {
  return boost::locale::conv::utf_to_utf<char>(text);
}

// Most texts are short names, which two loads that overlap will cover.
inline bool IsAscii(std::string_view text) {
  const auto load = [text](auto word, size_t at) -> uint64_t {
    std::memcpy(&word, text.data() + at, sizeof word);
    return word;
  };
  const size_t size = text.size();
  uint64_t bits = 0;
  if (size >= sizeof(uint64_t)) {
    bits = load(uint64_t{}, size - sizeof(uint64_t));
#pragma GCC unroll 1
    for (size_t at = 0; at + sizeof(uint64_t) < size; at += sizeof(uint64_t)) bits |= load(uint64_t{}, at);
  } else if (size >= sizeof(uint32_t)) {
    bits = load(uint32_t{}, 0) | load(uint32_t{}, size - sizeof(uint32_t));
  } else if (size > 0) {
    bits = load(uint8_t{}, 0) | load(uint8_t{}, size / 2) | load(uint8_t{}, size - 1);
  }
  return (bits & 0x8080'8080'8080'8080) == 0;
}

[[gnu::noinline]] inline bool DecodesAsUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (auto next = text.begin(); next != text.end();) {
    const utf::code_point letter = utf::utf_traits<char>::decode(next, text.end());
    if (letter == utf::illegal || letter == utf::incomplete) return false;
  }
  return true;
}

inline bool IsUtf8(std::string_view text) { return IsAscii(text) || DecodesAsUtf8(text); }

}  // namespace tariff
