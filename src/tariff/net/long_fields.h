#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tariff {

// Follows one block of HPACK (RFC 7541) without decoding it. libnghttp2 takes no name or value of over 64
// KiB, so such a field is overwritten with as many bytes of shorter ones. They too are more than a call may
// have. The first is larger than the table of fields, so it leaves that as the original would: unchanged, or
// empty.
class LongFields {
 public:
  // Takes the block in any pieces.
  std::string Replace(std::string_view piece);

 private:
  enum class Next { kField, kMoreIndex, kLength, kMoreLength, kText };

  void Read(uint8_t byte);
  void ReadMoreLength(uint8_t byte);
  // Adds a field of many bytes to the stand-in, if the string has that many left.
  void Fill();
  void EndPart() { next_ = strings_ > 0 ? Next::kLength : Next::kField; }

  Next next_ = Next::kField;
  // That the field has yet to begin.
  int strings_ = 0;
  uint64_t length_ = 0;
  int shift_ = 0;
  bool huffman_ = false;
  // While a field is overwritten: the rest of its stand-in, backwards.
  bool replacing_ = false;
  std::string stand_in_;
};

}  // namespace tariff
