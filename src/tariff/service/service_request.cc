#include "tariff/service/service_request.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "tariff/net/http_api.h"
#include "tariff/service/json_field.h"

namespace tariff::service {
namespace {

// Frameworks differ in which names they take for the same: many ignore case, and CGI's turn '-' into '_'.
bool MayBeTakenFor(std::string_view name, std::string_view wanted) {
  const auto fold = [](char letter) { return letter == '_' ? '-' : absl::ascii_tolower(letter); };
  return std::ranges::equal(name, wanted, {}, fold, fold);
}

std::string PercentDecoded(absl::string_view text) {
  std::string decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool escape = text[at] == '%' && at + 2 < text.size() && absl::ascii_isxdigit(text[at + 1]) &&
                        absl::ascii_isxdigit(text[at + 2]);
    decoded += escape ? absl::HexStringToBytes(text.substr(at + 1, 2))[0] : text[at];
    at += escape ? 2 : 0;
  }
  return decoded;
}

// The target ends in `name=`, and has that parameter nowhere else.
void AppendTargetUpToValue(absl::string_view target, const std::string& name, std::string& out) {
  const std::pair<absl::string_view, absl::string_view> parts =
      absl::StrSplit(target, absl::MaxSplits('?', 1));
  absl::StrAppend(&out, parts.first, "?");
  for (const absl::string_view parameter : absl::StrSplit(parts.second, '&', absl::SkipEmpty())) {
    if (!MayBeTakenFor(PercentDecoded(parameter.substr(0, parameter.find('='))), name))
      absl::StrAppend(&out, parameter, "&");
  }
  absl::StrAppend(&out, name, "=");
}

}  // namespace

absl::StatusOr<ServiceRequest> ServiceRequest::Make(const Service& service, const v1::RankRequest& request) {
  HttpReader reader(HttpReader::Kind::kRequests);
  const absl::StatusOr<std::string_view> body = reader.Unpack(request.payload());
  if (!body.ok()) {
    return absl::InvalidArgumentError(
        absl::StrCat("the host stands for an HTTP service, so the payload must be an HTTP request: ",
                     body.status().message()));
  }
  const HttpHead& head = reader.head();
  if (absl::Status sound = CheckTarget(head); !sound.ok()) return sound;
  ServiceRequest made(service);
  made.start_.append(head.method).append(" ");
  if (service.place == Service::Place::kQuery) {
    AppendTargetUpToValue({head.target.data(), head.target.size()}, service.names.front(), made.start_);
  } else {
    made.start_.append(head.target);
  }
  AppendField("Host", service.authority, made.fields_);
  for (const HttpHead::Field& field : head.fields) {
    const bool depth =
        service.place == Service::Place::kHeader && MayBeTakenFor(field.name, service.names.front());
    if (!depth && !IsTariffHeader(field.name)) AppendField(field.name, field.value, made.fields_);
  }
  const std::string& trace = request.traceparent();
  if (!trace.empty() && !head.Find("traceparent") && std::ranges::all_of(trace, absl::ascii_isgraph))
    AppendField("traceparent", trace, made.fields_);
  if (service.place != Service::Place::kField) {
    made.body_.emplace_back(*body);
    return made;
  }
  if (body->empty()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "the request has no body, and the depth goes in the JSON field ", absl::StrJoin(service.names, ".")));
  }
  absl::StatusOr<std::vector<std::string>> pieces = CutAroundField(*body, service.names);
  if (!pieces.ok()) return pieces.status();
  made.body_ = *std::move(pieces);
  return made;
}

std::string ServiceRequest::Write(std::string_view value, Duration time_left) const {
  constexpr size_t kOwnFieldsBytes = 256;
  size_t body_bytes = value.size() * (body_.size() - 1);
  for (const std::string& piece : body_) body_bytes += piece.size();
  std::string out;
  out.reserve(start_.size() + fields_.size() + kOwnFieldsBytes + body_bytes);
  out.append(start_).append(service_->place == Service::Place::kQuery ? value : "").append(" HTTP/1.1\r\n");
  out.append(fields_);
  if (service_->place == Service::Place::kHeader) AppendField(service_->names.front(), value, out);
  absl::StrAppend(&out, "Connection: close\r\nX-Tariff-Timeout-Ms: ",
                  std::max<int64_t>(time_left / FromMillis(1), 1), "\r\n");
  if (body_bytes > 0 || !(is_head() || start_.starts_with("GET ")))
    absl::StrAppend(&out, "Content-Length: ", body_bytes, "\r\n");
  out.append("\r\n");
  for (const std::string& piece : body_) out.append(&piece == body_.data() ? "" : value).append(piece);
  return out;
}

}  // namespace tariff::service
