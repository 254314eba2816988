#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/net/tls.h"

namespace tariff {

struct OperatorCall {
  // HOST:PORT. Any may be dead or silent.
  std::vector<std::string> coordinators;
  // From Tls::Load(folder, "operator") or "operator-NAME".
  TlsPtr tls;
  std::string bind;
  Duration timeout = std::chrono::seconds(10);
};

// Sends `request` once, to the first coordinator that completes a handshake, and blocks for its reply.
// Unavailable means that it was sent to none, and Unauthenticated that this one turned the certificate down.
// After DeadlineExceeded it may have been carried out. `used`, if given, gets the address that it was sent
// to.
absl::StatusOr<wire::Message> CallCoordinator(const OperatorCall& call, const wire::Message& request,
                                              std::string* used = nullptr);

}  // namespace tariff
