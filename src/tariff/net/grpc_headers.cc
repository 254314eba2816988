#include "tariff/net/grpc_headers.h"

#include <algorithm>
#include <charconv>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"

namespace tariff {
namespace {

constexpr size_t kMaxTraceparentBytes = 256;
constexpr int64_t kMaxTimeoutValue = 99'999'999;
// Clients limit the size of trailers.
constexpr size_t kMaxMessageBytes = 1024;

std::optional<int64_t> ParseDigits(std::string_view text, int base = 10) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

}  // namespace

void GrpcHeaders::Clear() {
  for (std::string* text :
       {&path, &http_status, &timeout, &encoding, &grpc_status, &grpc_message, &traceparent}) {
    text->capacity() > kMaxMessageBytes ? std::string().swap(*text) : text->clear();
  }
  is_post = is_grpc = forwarded = false;
}

void GrpcHeaders::Note(std::string_view name, std::string_view value) {
  if (name == ":path") path = value;
  if (name == ":method") is_post = value == "POST";
  if (name == ":status") http_status = value;
  if (name == "content-type") is_grpc = value.starts_with("application/grpc");
  if (name == "grpc-timeout") timeout = value;
  if (name == "grpc-encoding") encoding = value;
  if (name == "grpc-status") grpc_status = value;
  if (name == "grpc-message") grpc_message = value;
  if (name == "via" || name == "forwarded" || name.starts_with("x-forwarded-")) forwarded = true;
  // W3C has a malformed one ignored. The ranker's library judges the rest, so this only keeps it short, and
  // text.
  if (name == "traceparent" && value.size() <= kMaxTraceparentBytes &&
      std::ranges::all_of(value, absl::ascii_isgraph))
    traceparent = value;
}

std::optional<Duration> ParseGrpcTimeout(std::string_view text) {
  if (text.empty()) return std::nullopt;
  const std::optional<int64_t> value = ParseDigits(text.substr(0, text.size() - 1));
  if (!value || *value > kMaxTimeoutValue) return std::nullopt;
  switch (text.back()) {
    case 'H':
      return std::chrono::hours(*value);
    case 'M':
      return std::chrono::minutes(*value);
    case 'S':
      return std::chrono::seconds(*value);
    case 'm':
      return std::chrono::milliseconds(*value);
    case 'u':
      return Duration(*value);
    case 'n':
      return Duration(*value / 1000);
    default:
      return std::nullopt;
  }
}

std::string FormatGrpcTimeout(Duration timeout) {
  const int64_t us = std::max<int64_t>(timeout.count(), 1);
  if (us <= kMaxTimeoutValue) return absl::StrCat(us, "u");
  return absl::StrCat(std::min(us / 1'000'000, kMaxTimeoutValue), "S");
}

absl::Status ParseGrpcStatus(std::string_view code, std::string_view message) {
  std::string text;
  for (; !message.empty(); message.remove_prefix(1)) {
    const std::optional<int64_t> escaped =
        message.size() >= 3 && message[0] == '%' ? ParseDigits(message.substr(1, 2), 16) : std::nullopt;
    text.push_back(static_cast<char>(escaped.value_or(message[0])));
    if (escaped) message.remove_prefix(2);
  }
  // Abseil's codes are gRPC's.
  const int64_t number = ParseDigits(code).value_or(-1);
  const bool known = number >= 0 && number <= static_cast<int>(absl::StatusCode::kUnauthenticated);
  return {known ? static_cast<absl::StatusCode>(number) : absl::StatusCode::kUnknown, text};
}

absl::Status StatusOfHttp(const std::string& http_status) {
  const std::string text = "not a gRPC response: HTTP status " + http_status + ", without grpc-status";
  switch (ParseDigits(http_status).value_or(0)) {
    case 400:
      return absl::InternalError(text);
    case 401:
      return absl::UnauthenticatedError(text);
    case 403:
      return absl::PermissionDeniedError(text);
    case 404:
      return absl::UnimplementedError(text);
    case 429:
    case 502:
    case 503:
    case 504:
      return absl::UnavailableError(text);
    default:
      return absl::UnknownError(text);
  }
}

std::string FormatGrpcMessage(const absl::Status& status) {
  std::string text;
  for (const char byte : status.message().substr(0, kMaxMessageBytes)) {
    // Spaces too, because a header's value may not start or end with one.
    if (byte > ' ' && byte <= '~' && byte != '%') {
      text.push_back(byte);
    } else {
      absl::StrAppendFormat(&text, "%%%02X", static_cast<uint8_t>(byte));
    }
  }
  return text;
}

}  // namespace tariff
