#include "tariff/net/networks.h"

#include <algorithm>
#include <asio/ip/address.hpp>
#include <asio/ip/network_v6.hpp>

#include "absl/strings/numbers.h"

namespace tariff {
namespace {

constexpr int kV4Bits = 32;
constexpr int kV6Bits = 128;

asio::ip::address_v6 AsV6(const asio::ip::address& address) {
  return address.is_v6() ? address.to_v6() : asio::ip::make_address_v6(asio::ip::v4_mapped, address.to_v4());
}

asio::ip::address_v6::bytes_type Prefix(const asio::ip::address& address, int bits) {
  return asio::ip::network_v6(AsV6(address), bits).network().to_bytes();
}

}  // namespace

absl::StatusOr<Networks> Networks::Parse(const std::vector<std::string>& networks) {
  Networks parsed;
  for (const std::string& text : networks) {
    const size_t slash = text.find('/');
    asio::error_code error;
    const asio::ip::address address = asio::ip::make_address(text.substr(0, slash), error);
    const int most = address.is_v4() ? kV4Bits : kV6Bits;
    int bits = most;
    if (error || (slash != text.npos && !absl::SimpleAtoi(text.substr(slash + 1), &bits)) || bits < 0 ||
        bits > most)
      return absl::InvalidArgumentError("'" + text + "' is no network, such as 10.0.0.0/8 or fd00::/8");
    bits += kV6Bits - most;
    parsed.networks_.push_back({Prefix(address, bits), bits});
  }
  return parsed;
}

bool Networks::Contains(const std::string& address) const {
  asio::error_code error;
  const asio::ip::address parsed = asio::ip::make_address(address, error);
  return !error && std::ranges::any_of(networks_, [&](const Network& network) {
    return Prefix(parsed, network.bits) == network.address;
  });
}

}  // namespace tariff
