#include "tariff/net/http_api.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/util/json_util.h>
#include <google/protobuf/util/type_resolver_util.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/time/time.h"
#include "tariff/economy/catalog.h"
#include "tariff/economy/stable_hash.h"
#include "tariff/economy/utf8.h"
#include "tariff/mesh/candidates.h"
#include "tariff/mesh/cause.h"
#include "tariff/net/request_parts.h"
#include "tariff/net/strict_json.h"

namespace tariff {
namespace {

namespace protobuf = google::protobuf;

constexpr std::string_view kOwnPaths = "/tariff/";
constexpr std::string_view kOwnHeaders = "x-tariff-";
constexpr double kMostTimeoutMs = 1e9;
constexpr double kValuesRemembered = 2000;

absl::string_view Absl(std::string_view text) { return {text.data(), text.size()}; }

absl::Status Bad(const HttpHead::Field& field, absl::string_view why) {
  return absl::InvalidArgumentError(absl::StrCat("the header ", Absl(field.name), " ", why));
}

uint64_t UserOf(std::string_view text) {
  uint64_t user = 0;
  if (text.empty() || absl::SimpleAtoi(Absl(text), &user)) return user;
  Absorb(user = 0, text);
  return user;
}

absl::Status ReadHeader(const HttpHead::Field& field, v1::RankRequest& request, bool& valued) {
  const std::string_view name = field.name.substr(kOwnHeaders.size());
  double number = 0;
  if (IsNamed(name, "value")) {
    if (!absl::SimpleAtod(Absl(field.value), &number)) return Bad(field, "must be a number");
    request.set_value(number);
    valued = true;
  } else if (IsNamed(name, "timeout-ms")) {
    if (!absl::SimpleAtod(Absl(field.value), &number) || !(number > 0))
      return Bad(field, "must be a number above 0");
    request.set_time_left_us(std::llround(std::ceil(std::min(number, kMostTimeoutMs) * 1000)));
  } else if (IsNamed(name, "user")) {
    request.set_user_id(UserOf(field.value));
  } else if (IsNamed(name, "product") || IsNamed(name, "surface")) {
    std::string& text = IsNamed(name, "product") ? *request.mutable_product() : *request.mutable_surface();
    if (!IsUtf8(text.assign(field.value))) return Bad(field, "must be UTF-8");
  } else {
    return Bad(field, "is unknown: X-Tariff- takes Value, User, Product, Surface or Timeout-Ms");
  }
  return absl::OkStatus();
}

// Without any scheme and host, which name this gateway and choose nothing.
std::string_view PathAndQuery(std::string_view target) {
  const size_t slashes = target.find("://");
  if (slashes == target.npos ||
      !(IsNamed(target.substr(0, slashes), "http") || IsNamed(target.substr(0, slashes), "https")))
    return target;
  return target.substr(std::min(target.find_first_of("/?#", slashes + 3), target.size()));
}

// A parsed request cannot tell a value of 0 from none.
bool HasValueField(const std::string& request) {
  using protobuf::internal::WireFormatLite;
  protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(request.data()),
                                       static_cast<int>(request.size()));
  for (uint32_t tag = input.ReadTag(); tag != 0 && WireFormatLite::SkipField(&input, tag);
       tag = input.ReadTag()) {
    if (WireFormatLite::GetTagFieldNumber(tag) == v1::RankRequest::kValueFieldNumber) return true;
  }
  return false;
}

// The first text or number that follows this key, which is given in its quotes.
std::string_view ScalarAfter(std::string_view json, std::string_view key) {
  constexpr size_t kLongest = 256;
  for (size_t at = json.find(key); at != json.npos; at = json.find(key, at + 1)) {
    std::string_view rest = json.substr(at + key.size(), kLongest);
    const size_t start = rest.find_first_not_of(": \t\r\n\"");
    if (start == rest.npos || rest.substr(0, start).find(':') == rest.npos || rest[start] == '{') continue;
    rest.remove_prefix(start);
    return rest.substr(0, rest.find_first_of(",} \t\r\n\""));
  }
  return {};
}

// Names come from a policy and from hosts, and may hold any letter.
void AppendName(std::string_view header, const std::string& name, std::string& out) {
  const bool plain = std::ranges::all_of(name, [](char letter) { return letter >= ' ' && letter <= '~'; });
  plain ? AppendField(header, name, out) : AppendField(header, absl::CHexEscape(name), out);
}

}  // namespace

bool IsTariffHeader(std::string_view name) {
  return IsNamed(name.substr(0, kOwnHeaders.size()), kOwnHeaders);
}

absl::Status CheckTarget(std::string_view method, std::string_view target) {
  // A fragment would hide a parameter that follows it.
  if (target.starts_with('/') && target.find('#') == target.npos && method != "CONNECT")
    return absl::OkStatus();
  return absl::InvalidArgumentError("the request's target must be a path, with no host and no fragment");
}

absl::StatusOr<HttpRoute> RouteOf(const HttpHead& head) {
  const std::string_view target = PathAndQuery(head.target);
  const bool rootless = target != head.target && !target.starts_with('/') && target.find('#') == target.npos;
  if (absl::Status sound = CheckTarget(head.method, rootless ? "/" : target); !sound.ok()) return sound;
  if (head.hosts > 1 || (head.hosts == 0 && !head.http10))
    return absl::InvalidArgumentError("the request must have one Host header");
  if (!target.starts_with(kOwnPaths)) return HttpRoute::kService;
  const std::string_view path = target.substr(0, target.find('?'));
  if (path == "/tariff/v1/rank" && head.method == "POST") return HttpRoute::kRank;
  if (path == "/tariff/health" && (head.method == "GET" || head.method == "HEAD")) return HttpRoute::kHealth;
  return absl::NotFoundError("under /tariff/ there are only POST /tariff/v1/rank and GET /tariff/health");
}

void PackRequestHead(const HttpHead& head, std::string& payload) {
  const std::string_view target = PathAndQuery(head.target);
  payload.append(head.method)
      .append(target.starts_with('/') ? " " : " /")
      .append(target)
      .append(" HTTP/1.1\r\n");
  for (const HttpHead::Field& field : head.fields) {
    if (!IsTariffHeader(field.name)) AppendField(field.name, field.value, payload);
  }
  payload.append(head.http10 ? "Via: 1.0 tariff\r\n\r\n" : "Via: 1.1 tariff\r\n\r\n");
}

absl::StatusOr<bool> ReadTariffHeaders(const HttpHead& head, v1::RankRequest& request) {
  bool valued = false;
  for (const HttpHead::Field& field : head.fields) {
    if (IsTariffHeader(field.name)) {
      if (absl::Status read = ReadHeader(field, request, valued); !read.ok()) return read;
    } else if (IsNamed(field.name, "traceparent") && request.traceparent().empty()) {
      if (!IsUtf8(request.mutable_traceparent()->assign(field.value))) request.clear_traceparent();
    }
  }
  return valued;
}

absl::StatusOr<bool> ReadJsonRequest(std::string_view json, v1::RankRequest& request) {
  static protobuf::util::TypeResolver* const types =
      protobuf::util::NewTypeResolverForDescriptorPool("type", protobuf::DescriptorPool::generated_pool());
  const auto malformed = [](const std::string& why) {
    return absl::InvalidArgumentError("the body is not a RankRequest in JSON: " + AsCause(why));
  };
  if (const absl::Status shape = CheckProtoJson(json, *v1::RankRequest::descriptor()); !shape.ok())
    return malformed(std::string(shape.message()));
  std::string bytes;
  const auto converted = protobuf::util::JsonToBinaryString(types, "type/tariff.v1.RankRequest",
                                                            {json.data(), json.size()}, &bytes);
  if (!converted.ok()) return malformed(std::string(converted.message()));
  if (bytes.size() > kMaxJsonBytes) return malformed("it would be over 1 MiB in binary");
  if (HasTooManyParts(bytes)) return malformed("it has far more names or outcomes than a sound one can");
  if (!ParseAroundCandidates(bytes, request)) return malformed("its text is not UTF-8");
  return HasValueField(bytes);
}

void SkimJsonRequest(std::string_view json, v1::RankRequest& request) {
  request.mutable_product()->assign(ScalarAfter(json, R"("product")"));
  for (const std::string_view key : {R"("time_left_us")", R"("timeLeftUs")"}) {
    if (int64_t micros = 0; absl::SimpleAtoi(Absl(ScalarAfter(json, key)), &micros) && micros > 0)
      request.set_time_left_us(micros);
  }
}

std::string JsonOf(const v1::RankResponse& response) {
  protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  if (!protobuf::util::MessageToJsonString(response, &json, options).ok()) json = "{}";
  return json + "\n";
}

void AppendTariffHeaders(const v1::RankResponse& response, std::string& out) {
  if (response.has_refusal())
    AppendField("X-Tariff-Refusal", v1::Refusal::Reason_Name(response.refusal().reason()), out);
  if (!response.has_answer()) return;
  const v1::Answer& answer = response.answer();
  AppendName("X-Tariff-Depth", answer.depth(), out);
  if (answer.has_explanation())
    AppendField("X-Tariff-Stop", v1::Explanation::Stop_Name(answer.explanation().stop()), out);
  AppendName("X-Tariff-Host", answer.host(), out);
  absl::StrAppend(&out, "X-Tariff-Version: ", answer.version(), "\r\n");
  if (!answer.receipt().empty()) AppendField("X-Tariff-Receipt", absl::Base64Escape(answer.receipt()), out);
}

void DateField::Append(std::string& out) {
  if (const time_t second = time(nullptr); std::exchange(second_, second) != second)
    field_ =
        absl::FormatTime("Date: %a, %d %b %Y %H:%M:%S GMT\r\n", absl::FromTimeT(second), absl::UTCTimeZone());
  out.append(field_);
}

void MeanValues::Add(const std::string& product, double value) {
  Mean& mean = means_[product == kDefaultProduct ? "" : product];
  mean.count = std::min(mean.count + 1, kValuesRemembered);
  mean.value += (value - mean.value) / mean.count;
}

double MeanValues::Of(const std::string& product) const {
  const auto found = means_.find(product == kDefaultProduct ? "" : product);
  return found != means_.end() ? found->second.value : 1;
}

}  // namespace tariff
