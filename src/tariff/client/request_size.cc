#include "tariff/client/request_size.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/unknown_field_set.h>

namespace tariff {
namespace {

using google::protobuf::UnknownField;

constexpr int kReportField = v1::RankRequest::kReportFieldNumber;
// The key and length of the empty report that stands beside a serialized one.
constexpr size_t kEmptyReportBytes = 3;

const std::string* SerializedReport(const v1::RankRequest& request) {
  if (!request.has_report()) return nullptr;
  const auto& fields = v1::RankRequest::GetReflection()->GetUnknownFields(request);
  if (fields.empty()) return nullptr;
  const UnknownField& last = fields.field(fields.field_count() - 1);
  const bool is_report = last.number() == kReportField && last.type() == UnknownField::TYPE_LENGTH_DELIMITED;
  return is_report ? &last.length_delimited() : nullptr;
}

std::string& AddSerializedReport(v1::RankRequest& request) {
  return *v1::RankRequest::GetReflection()->MutableUnknownFields(&request)->AddLengthDelimited(kReportField);
}

}  // namespace

size_t RequestBytes(const v1::RankRequest& request) {
  using google::protobuf::io::CodedOutputStream;
  const size_t time_left =
      request.has_time_left_us() ? 1 + CodedOutputStream::VarintSize64(request.time_left_us()) : 0;
  return request.ByteSizeLong() - time_left - (SerializedReport(request) != nullptr ? kEmptyReportBytes : 0);
}

void SerializeReport(v1::RankRequest& request) {
  if (request.report().outcomes().empty()) return;
  request.report().SerializeToString(&AddSerializedReport(request));
  request.clear_report();
  request.mutable_report();
}

void CopyReport(const v1::RankRequest& request, v1::RankRequest& message) {
  if (const std::string* serialized = SerializedReport(request)) {
    AddSerializedReport(message) = *serialized;
  } else {
    *message.mutable_report() = request.report();
  }
}

}  // namespace tariff
