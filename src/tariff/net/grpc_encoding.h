#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace tariff {

// gRPC's compression of messages. Tariff reads it, and does not compress what it sends.

inline constexpr std::string_view kGrpcEncodings = "identity,deflate,gzip";

enum class GrpcEncoding { kIdentity, kZlib, kUnknown };

// From grpc-encoding.
GrpcEncoding ParseGrpcEncoding(std::string_view name);

// Fails with the status that gRPC prescribes, and stops as soon as the result passes `max_bytes`.
absl::StatusOr<std::string> Decompress(GrpcEncoding encoding, std::string_view message, size_t max_bytes);

}  // namespace tariff
