#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "tariff/economy/units.h"

namespace tariff {

// The values of gRPC's own HTTP/2 headers.

// What a header block has said.
struct GrpcHeaders {
  // Keeps the room in its strings.
  void Clear();
  void Note(std::string_view name, std::string_view value);

  std::string path;
  std::string timeout;
  std::string encoding;
  std::string http_status;
  std::string grpc_status;
  std::string grpc_message;
  std::string traceparent;
  bool is_post = false;
  bool is_grpc = false;
  // It has a header that only proxies add.
  bool forwarded = false;
};

std::optional<Duration> ParseGrpcTimeout(std::string_view text);
std::string FormatGrpcTimeout(Duration timeout);

// From grpc-status and grpc-message.
absl::Status ParseGrpcStatus(std::string_view code, std::string_view message);
std::string FormatGrpcMessage(const absl::Status& status);
// Of a response without grpc-status, by gRPC's doc/http-grpc-status-mapping.md.
absl::Status StatusOfHttp(const std::string& http_status);

// How a call ends that its server never began, as when it crosses a GOAWAY. It is safe to make again.
inline absl::Status RefusedCall() { return absl::UnavailableError("call reset: REFUSED_STREAM"); }

}  // namespace tariff
