#include "tariff/net/address.h"

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"

namespace tariff {

absl::StatusOr<HostPort> ParseAddress(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon == std::string_view::npos || host.empty() ||
      host.find_first_of(bracketed ? " /" : " /:") != std::string_view::npos ||
      !absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(absl::StrCat("\"", std::string(address), "\" is not HOST:PORT"));
  }
  return HostPort{std::string(host), static_cast<uint16_t>(port)};
}

std::string FormatAddress(const HostPort& address) {
  const bool bracketed = address.host.find(':') != std::string::npos;
  return absl::StrCat(bracketed ? "[" : "", address.host, bracketed ? "]:" : ":", address.port);
}

std::optional<std::string> SocketPath(std::string_view address) {
  for (const std::string_view scheme : {"unix://", "unix:"}) {
    if (address.starts_with(scheme) && !ParseAddress(address).ok()) {
      return std::string(address.substr(scheme.size()));
    }
  }
  return std::nullopt;
}

bool IsIpAddress(const std::string& text) {
  std::error_code error;
  asio::ip::make_address(text, error);
  return !error;
}

absl::Status CheckSource(const std::string& source) {
  if (source.empty()) return absl::OkStatus();
  try {
    asio::io_context context;
    const asio::ip::udp::socket trial(context, {asio::ip::make_address(source), 0});
    return absl::OkStatus();
  } catch (const std::system_error& error) {
    return absl::InvalidArgumentError(absl::StrCat("cannot bind to ", source, ": ", error.code().message()));
  }
}

bool IsLoopback(std::string_view address) {
  const absl::StatusOr<HostPort> parsed = ParseAddress(address);
  if (!parsed.ok()) return SocketPath(address).has_value();
  if (IsIpAddress(parsed->host)) return asio::ip::make_address(parsed->host).is_loopback();
  const std::string name = absl::AsciiStrToLower(parsed->host);
  return name == "localhost" || name == "localhost.";
}

}  // namespace tariff
