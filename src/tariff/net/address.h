#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace tariff {

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

// HOST:PORT, where HOST is a name, an IPv4 address, or an IPv6 address in brackets.
absl::StatusOr<HostPort> ParseAddress(std::string_view address);
std::string FormatAddress(const HostPort& address);

// The PATH of unix:PATH or unix://PATH, as gRPC writes a Unix socket. Only diallers take those.
std::optional<std::string> SocketPath(std::string_view address);

bool IsIpAddress(const std::string& text);
// Whether connections can be made from this IP address. Empty leaves the choice to the system.
absl::Status CheckSource(const std::string& source);
// Whether the host of HOST:PORT is `localhost` or a loopback address, or the address is a Unix socket.
bool IsLoopback(std::string_view address);

}  // namespace tariff
