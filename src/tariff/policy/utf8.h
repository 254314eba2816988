// Protobuf writes any bytes into a string field, but refuses the whole message unless they are UTF-8.
#pragma once

#include <boost/locale/encoding_utf.hpp>
#include <string>

namespace tariff {

// The text without the bytes that are no part of a whole letter.
inline std::string WholeLetters(const std::string& text) {
  return boost::locale::conv::utf_to_utf<char>(text);
}

inline bool IsUtf8(const std::string& text) { return WholeLetters(text) == text; }

}  // namespace tariff
