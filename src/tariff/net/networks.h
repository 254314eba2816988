#pragma once

#include <array>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace tariff {

// A set of IP networks.
class Networks {
 public:
  // Each is ADDRESS/BITS or one address, of either family.
  static absl::StatusOr<Networks> Parse(const std::vector<std::string>& networks);

  // An IPv4 address is the same as the IPv6 one that it is mapped to.
  bool Contains(const std::string& address) const;

 private:
  struct Network {
    std::array<unsigned char, 16> address;
    int bits = 0;
  };

  std::vector<Network> networks_;
};

}  // namespace tariff
