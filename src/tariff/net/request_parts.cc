#include "tariff/net/request_parts.h"

#include <google/protobuf/wire_format_lite.h>

namespace tariff {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// What parts cost to build, where a number costs 1. The most is some milliseconds' worth.
constexpr int kMostCost = 200'000;
constexpr int kMessageCost = 3;
constexpr int kUnknownCost = 4;
constexpr int kMapEntryCost = 100;
// No shorter request comes near that.
constexpr size_t kWorthCounting = 4 << 10;

// It stops at what is malformed, which the parser will find. No message of the API contains itself.
void AddCost(CodedInputStream& input, const Descriptor& type, int& cost) {
  for (uint32_t tag = 0; cost <= kMostCost && (tag = input.ReadTag()) != 0;) {
    const FieldDescriptor* field = type.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
    const WireFormatLite::WireType form = WireFormatLite::GetTagWireType(tag);
    // A list of values has no limit but the message's size, and no gateway parses it.
    if (field != nullptr && field->message_type() != nullptr &&
        field->message_type() != v1::Values::descriptor() &&
        form == WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      cost += field->is_map() ? kMapEntryCost : kMessageCost;
      const CodedInputStream::Limit outer = input.ReadLengthAndPushLimit();
      AddCost(input, *field->message_type(), cost);
      input.PopLimit(outer);
      continue;
    }
    const int from = input.CurrentPosition();
    if (!WireFormatLite::SkipField(&input, tag)) return;
    cost += field != nullptr ? 1 : kUnknownCost;
    if (form == WireFormatLite::WIRETYPE_START_GROUP) cost += kUnknownCost * (input.CurrentPosition() - from);
  }
}

int CostOf(std::string_view bytes, const Descriptor& type) {
  CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
  int cost = 0;
  AddCost(input, type, cost);
  return cost;
}

}  // namespace

bool HasTooManyParts(std::string_view request) {
  return request.size() >= kWorthCounting && CostOf(request, *v1::RankRequest::descriptor()) > kMostCost;
}

bool HasTooManyParts(const frame::Request& request) {
  const std::string_view estimate = request.estimate.value_or("");
  const std::string_view candidates = request.candidates.value_or("");
  return estimate.size() + candidates.size() >= kWorthCounting &&
         CostOf(estimate, *v1::Estimate::descriptor()) + CostOf(candidates, *v1::Candidates::descriptor()) >
             kMostCost;
}

size_t Footprint(std::string_view bytes, const v1::RankRequest& request) {
  const bool has_parts = request.has_report() || request.has_estimate() || request.has_own_refusals();
  const size_t worth_counting = has_parts ? 256 : 2 << 10;
  return bytes.size() > worth_counting + request.payload().size()
             ? std::max(bytes.size(), request.SpaceUsedLong())
             : bytes.size();
}

bool ReachesPayload(std::string_view beginning) {
  CodedInputStream input(reinterpret_cast<const uint8_t*>(beginning.data()),
                         static_cast<int>(beginning.size()));
  for (uint32_t tag = 0; (tag = input.ReadTag()) != 0;) {
    const int field = WireFormatLite::GetTagFieldNumber(tag);
    if (field == v1::RankRequest::kPayloadFieldNumber || field == v1::RankRequest::kCandidatesFieldNumber)
      return true;
    if (!WireFormatLite::SkipField(&input, tag)) break;
  }
  return false;
}

}  // namespace tariff
