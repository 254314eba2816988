#include "tariff/service/service_request.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/net/http_api.h"
#include "tariff/service/callers_depth.h"
#include "tariff/service/json_field.h"

namespace tariff::service {
namespace {

// PHP and Express drop the parameters after so many, and the depth comes last.
constexpr ptrdiff_t kMostParameters = 1000;

bool IsNoNumber(const std::string& value) {
  return !value.empty() && std::ranges::none_of(value, absl::ascii_isdigit);
}

// Rails and Elasticsearch let a parameter override the body's field of that name. Elsewhere it is the
// caller's data, so it is never taken out. Where depths are numbers, a word is no depth.
bool MayOverrideField(const Service& service, std::string_view query) {
  if (service.place != Service::Place::kField || service.names.size() != 1) return false;
  const std::vector<std::string> values = ValuesInForm(query, service.names.front());
  const auto is_word = [](const auto& entry) { return !absl::ascii_isdigit(entry.second.front()); };
  return std::ranges::any_of(service.values, is_word) ? !values.empty()
                                                      : !std::ranges::all_of(values, IsNoNumber);
}

// With --depth-query, the target ends in `name=`.
absl::StatusOr<std::string> TargetUpToValue(const Service& service, std::string_view target) {
  const std::string& name = service.names.front();
  const size_t mark = target.find('?');
  const std::string_view callers = mark == target.npos ? "" : target.substr(mark + 1);
  if (service.place != Service::Place::kQuery) {
    if (!MayOverrideField(service, callers)) return std::string(target);
    return absl::InvalidArgumentError(absl::StrCat(
        "the query's '", name, "' may override the JSON field that is for Tariff to set; leave it out"));
  }
  const std::string path(target.substr(0, mark));
  const std::string query = FormWithout(callers, name);
  if (std::ranges::count(query, '&') + 1 >= kMostParameters)
    return absl::InvalidArgumentError(
        absl::StrCat("the query has over ", kMostParameters - 1, " parameters"));
  return absl::StrCat(path, "?", query, query.empty() || query.ends_with('&') ? "" : "&", name, "=");
}

void AppendCallersFields(const Service& service, const HttpHead& head, std::string& out) {
  const std::string& name = service.names.front();
  for (const HttpHead::Field& field : head.fields) {
    if (IsTariffHeader(field.name)) continue;
    if (service.place == Service::Place::kHeader && MayBeTakenFor(field.name, name)) continue;
    // PHP's $_REQUEST may prefer a cookie to a parameter.
    const bool cookies = service.place == Service::Place::kQuery && IsNamed(field.name, "cookie");
    cookies ? AppendField(field.name, CookiesWithout(field.value, name), out)
            : AppendField(field.name, field.value, out);
  }
}

// The value goes between each two pieces.
absl::StatusOr<std::vector<std::string>> CutBody(const Service& service, const HttpHead& head,
                                                 std::string_view body) {
  if (service.place == Service::Place::kField) {
    const std::string where = "the depth goes in the JSON field " + absl::StrJoin(service.names, ".");
    if (body.empty()) return absl::InvalidArgumentError("the request has no body, and " + where);
    absl::StatusOr<std::vector<std::string>> pieces = CutAroundField(body, service.names);
    // The header alone proves nothing, since some clients put a charset there.
    if (!pieces.ok() && !IsNamed(head.Find("content-encoding").value_or("identity"), "identity") &&
        !IsWholeJson(body))
      return absl::InvalidArgumentError("the body must not be compressed, since " + where);
    return pieces;
  }
  absl::StatusOr<std::string> whole = service.place == Service::Place::kQuery
                                          ? BodyWithout(head, body, service.names.front())
                                          : std::string(body);
  if (!whole.ok()) return whole.status();
  std::vector<std::string> pieces;
  pieces.push_back(*std::move(whole));
  return pieces;
}

// A gateway packs no chunks, but a caller's own payload may have them.
absl::StatusOr<std::string_view> UnpackRequest(HttpReader& reader, std::string_view payload,
                                               std::string& joined) {
  absl::StatusOr<std::string_view> body = reader.Unpack(payload);
  if (!body.ok() || !reader.head().chunked) return body;
  std::string_view chunks = *body;
  const absl::StatusOr<bool> whole = reader.ReadBody(chunks, joined, payload.size());
  if (!whole.ok()) return whole.status();
  if (!*whole || !chunks.empty()) return absl::InvalidArgumentError("it does not end with its last chunk");
  return joined;
}

}  // namespace

absl::StatusOr<ServiceRequest> ServiceRequest::Make(const Service& service, const v1::RankRequest& request) {
  HttpReader reader(HttpReader::Kind::kRequests);
  std::string joined;
  const absl::StatusOr<std::string_view> body = UnpackRequest(reader, request.payload(), joined);
  if (!body.ok()) {
    return absl::InvalidArgumentError(
        absl::StrCat("the host stands for an HTTP service, so the payload must be an HTTP request: ",
                     body.status().message()));
  }
  const HttpHead& head = reader.head();
  if (absl::Status sound = CheckTarget(head.method, head.target); !sound.ok()) return sound;
  const absl::StatusOr<std::string> target = TargetUpToValue(service, head.target);
  if (!target.ok()) return target.status();
  ServiceRequest made(service);
  made.start_.append(head.method).append(" ").append(*target);
  AppendField("Host", service.authority, made.fields_);
  AppendCallersFields(service, head, made.fields_);
  const std::string& trace = request.traceparent();
  if (!trace.empty() && !head.Find("traceparent") && std::ranges::all_of(trace, absl::ascii_isgraph))
    AppendField("traceparent", trace, made.fields_);
  absl::StatusOr<std::vector<std::string>> pieces = CutBody(service, head, *body);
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
  // With `Connection: close`, some servers would leave the body's end unmarked.
  absl::StrAppend(&out, "X-Tariff-Timeout-Ms: ", std::max<int64_t>(time_left / FromMillis(1), 1), "\r\n");
  if (body_bytes > 0 || !(is_head() || start_.starts_with("GET ")))
    absl::StrAppend(&out, "Content-Length: ", body_bytes, "\r\n");
  out.append("\r\n");
  for (const std::string& piece : body_) out.append(&piece == body_.data() ? "" : value).append(piece);
  return out;
}

}  // namespace tariff::service
