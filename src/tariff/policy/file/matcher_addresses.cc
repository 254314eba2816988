#include "tariff/policy/file/matcher_addresses.h"

#include <arpa/inet.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

bool IsIp(int family, absl::string_view text) {
  in6_addr ignored{};
  return inet_pton(family, std::string(text).c_str(), &ignored) == 1;
}

bool IsHost(absl::string_view host) {
  if (absl::ConsumePrefix(&host, "[")) {
    return absl::ConsumeSuffix(&host, "]") && IsIp(AF_INET6, host.substr(0, host.find('%')));
  }
  if (IsIp(AF_INET, host)) return true;
  const std::vector<std::string> labels = absl::StrSplit(absl::StripSuffix(host, "."), '.');
  // A resolver would take 10.0.0.010 for 10.0.0.8, and 10.0.1 for 10.0.0.1.
  return std::ranges::all_of(labels, IsName) && !std::ranges::all_of(labels.back(), absl::ascii_isdigit);
}

}  // namespace

std::optional<PolicyFault> FindUndialable(const wire::Policy& policy) {
  for (const wire::Policy::Cell& cell : policy.cells()) {
    for (const std::string& address : cell.matchers()) {
      if (IsHost(address.substr(0, address.rfind(':')))) continue;
      return PolicyFault{{"cells", cell.name(), "matchers"},
                         absl::StrCat(Quote(address), " is not NAME:PORT, IPV4:PORT or [IPV6]:PORT")};
    }
  }
  return std::nullopt;
}

}  // namespace tariff
