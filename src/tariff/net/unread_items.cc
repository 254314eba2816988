#include "tariff/net/unread_items.h"

#include <google/protobuf/wire_format_lite.h>

#include <cstdint>

namespace tariff {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// Fewer are decoded sooner than an unknown field is allocated.
constexpr size_t kLeastBytes = 256;
constexpr size_t kLongestVarint = 10;

CodedInputStream StreamOf(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
}

// If `bytes` begin with that field, removes it and returns its body.
std::string_view CutField(std::string_view& bytes, int field) {
  CodedInputStream input = StreamOf(bytes);
  uint64_t size = 0;
  if (input.ReadTag() != WireFormatLite::MakeTag(field, WireFormatLite::WIRETYPE_LENGTH_DELIMITED) ||
      !input.ReadVarint64(&size) || size > bytes.size() - input.CurrentPosition())
    return {};
  const std::string_view body = bytes.substr(input.CurrentPosition(), size);
  bytes.remove_prefix(input.CurrentPosition() + size);
  return body;
}

uint64_t CutId(std::string_view& reply) {
  CodedInputStream input = StreamOf(reply);
  uint64_t id = 0;
  if (input.ReadTag() ==
          WireFormatLite::MakeTag(wire::Reply::kIdFieldNumber, WireFormatLite::WIRETYPE_VARINT) &&
      input.ReadVarint64(&id))
    reply.remove_prefix(input.CurrentPosition());
  return id;
}

// One malformed response would end its caller's whole stream.
bool AreVarints(std::string_view list) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(list.data());
  uint8_t unended = bytes[list.size() - 1];
  const size_t starts = list.size() - kLongestVarint;
#pragma omp simd reduction(| : unended)
  for (size_t at = 0; at < starts; ++at) {
    const uint8_t* run = bytes + at;
    unended |= run[0] & run[1] & run[2] & run[3] & run[4] & run[5] & run[6] & run[7] & run[8] & run[9];
  }
  return unended < 0x80;
}

bool Merge(std::string_view bytes, google::protobuf::MessageLite& into) {
  return into.ParseFrom<wire::Message::kMerge>(google::protobuf::StringPiece(bytes.data(), bytes.size()));
}

const google::protobuf::Reflection& Answers() {
  static const google::protobuf::Reflection* const reflection = v1::Answer::GetReflection();
  return *reflection;
}

}  // namespace

bool ParseAroundItems(std::string_view bytes, wire::Message& message) {
  if (bytes.size() < kLeastBytes) return false;
  std::string_view reply = CutField(bytes, wire::Message::kReplyFieldNumber);
  const uint64_t id = CutId(reply);
  std::string_view answer = CutField(reply, wire::Reply::kAnswerFieldNumber);
  const std::string_view items = CutField(answer, v1::Answer::kItemsFieldNumber);
  if (!bytes.empty() || items.size() < kLeastBytes || !AreVarints(items)) return false;
  wire::Reply& parsed = *message.mutable_reply();
  parsed.set_id(id);
  v1::Answer& rest = *parsed.mutable_answer();
  Answers().MutableUnknownFields(&rest)->AddLengthDelimited(v1::Answer::kItemsFieldNumber)->assign(items);
  // Further items would be written before these.
  if (Merge(answer, rest) && Merge(reply, parsed) && parsed.answer().items().empty()) return true;
  message.Clear();
  return false;
}

size_t ItemBytes(const v1::Answer& answer) {
  return sizeof(uint64_t) * answer.items_size() +
         Answers().GetUnknownFields(answer).SpaceUsedExcludingSelfLong();
}

}  // namespace tariff
