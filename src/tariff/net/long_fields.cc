#include "tariff/net/long_fields.h"

#include <algorithm>

namespace tariff {
namespace {

constexpr uint64_t kLongest = 64 << 10;
constexpr uint8_t kMore = 0x80;
constexpr uint8_t kDigit = 0x7f;
// The first digit of a length that can take it past the longest.
constexpr int kThirdDigit = 14;
// One character that a name may have: as it is, and in Huffman's code.
constexpr char kLetter = '*';
constexpr char kHuffmanLetter = '\xf9';
// A whole field, from the static table.
constexpr char kFiller = '\x90';
// Backwards, what comes before the value in a field that is not indexed and has a name from that table.
// Decoding takes time for each field, so most of the filling is these.
constexpr std::string_view kBulkHead = "\x07\x80\x7f\x01\x0f";
constexpr size_t kBulkValueBytes = 127 + (7 << 7);

}  // namespace

std::string LongFields::Replace(std::string_view piece) {
  std::string replaced(piece);
  for (char& byte : replaced) {
    replacing_ = replacing_ && next_ != Next::kField;
    if (replacing_ && stand_in_.empty()) Fill();
    Read(static_cast<uint8_t>(byte));
    if (!replacing_) continue;
    byte = stand_in_.empty() ? kFiller : stand_in_.back();
    if (!stand_in_.empty()) stand_in_.pop_back();
  }
  return replaced;
}

void LongFields::Fill() {
  if (next_ == Next::kText && length_ >= kBulkHead.size() + kBulkValueBytes)
    stand_in_.assign(kBulkValueBytes, kLetter).append(kBulkHead);
}

void LongFields::Read(uint8_t byte) {
  switch (next_) {
    case Next::kField: {
      const bool resizes = (byte & 0xe0) == 0x20;
      const bool indexed = (byte & 0x80) != 0;
      const int mask = indexed ? 0x7f : ((byte & 0x40) != 0 ? 0x3f : (resizes ? 0x1f : 0x0f));
      strings_ = indexed || resizes ? 0 : ((byte & mask) == 0 ? 2 : 1);
      next_ = Next::kMoreIndex;
      if ((byte & mask) != mask) EndPart();
      return;
    }
    case Next::kMoreIndex:
      if ((byte & kMore) == 0) EndPart();
      return;
    case Next::kLength:
      --strings_;
      huffman_ = (byte & kMore) != 0;
      length_ = byte & kDigit;
      shift_ = 0;
      next_ = length_ == kDigit ? Next::kMoreLength : Next::kText;
      if (length_ == 0) EndPart();
      return;
    case Next::kMoreLength:
      return ReadMoreLength(byte);
    case Next::kText:
      if (--length_ == 0) EndPart();
  }
}

void LongFields::ReadMoreLength(uint8_t byte) {
  const uint64_t before = length_;
  length_ += static_cast<uint64_t>(byte & kDigit) << shift_;
  if (shift_ == kThirdDigit && !replacing_ && ((byte & kMore) != 0 || length_ > kLongest)) {
    // This digit becomes a last one of 1. If the string is a name, an empty value follows.
    replacing_ = true;
    stand_in_.assign(strings_, 0);
    stand_in_.append(before + (1 << kThirdDigit), huffman_ ? kHuffmanLetter : kLetter);
    stand_in_.push_back(1);
  }
  shift_ = std::min(shift_ + 7, 35);
  if ((byte & kMore) == 0) next_ = Next::kText;
}

}  // namespace tariff
