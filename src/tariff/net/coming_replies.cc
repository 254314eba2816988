#include "tariff/net/coming_replies.h"

#include <google/protobuf/wire_format_lite.h>

#include <array>

#include "tariff/net/frames.h"

namespace tariff {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// Enough for their waits to overlap, and few enough to stay in the nearest cache.
constexpr size_t kMostExpected = 24;

// Reads the next field's first number, which is its value or its length, if it is that field.
bool Read(CodedInputStream& input, int field, WireFormatLite::WireType form, uint64_t& number) {
  return input.ExpectTag(WireFormatLite::MakeTag(field, form)) && input.ReadVarint64(&number);
}

template <class ReadId>
size_t Expect(std::string_view frames, uint8_t wanted, const Role& role, ReadId read) {
  std::array<uint64_t, kMostExpected> ids;
  size_t count = 0;
  size_t seen = 0;
  ForEachWholeFrame(frames, [&](uint8_t type, std::string_view body) {
    ++seen;
    CodedInputStream input(reinterpret_cast<const uint8_t*>(body.data()), static_cast<int>(body.size()));
    if (type == wanted && read(input, ids[count])) ++count;
    return count < ids.size();
  });
  if (count > 0) role.Expect(std::span(ids).first(count));
  return seen;
}

}  // namespace

size_t ExpectReplies(std::string_view frames, uint8_t type, const Role& role) {
  return Expect(frames, type, role, [](CodedInputStream& input, uint64_t& id) {
    return Read(input, wire::Message::kReplyFieldNumber, WireFormatLite::WIRETYPE_LENGTH_DELIMITED, id) &&
           Read(input, wire::Reply::kIdFieldNumber, WireFormatLite::WIRETYPE_VARINT, id);
  });
}

size_t ExpectResponses(std::string_view frames, const Role& role) {
  return Expect(frames, /*wanted=*/0, role, [](CodedInputStream& input, uint64_t& id) {
    Read(input, v1::RankResponse::kRequestIdFieldNumber, WireFormatLite::WIRETYPE_VARINT, id);
    return Read(input, v1::RankResponse::kTagFieldNumber, WireFormatLite::WIRETYPE_VARINT, id);
  });
}

}  // namespace tariff
