#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/policy/digest.h"

namespace tariff {

// A node's key, and the authorities that it trusts. Both may be renewed at any time. A signer is a
// certificate with its intermediate authorities.
class Notary {
 public:
  virtual ~Notary() = default;

  // This node.
  virtual const std::string& Signer() = 0;
  // With the key of the last Signer().
  virtual std::string Sign(const std::string& statement) = 0;
  // Random bytes, the same throughout the process. A simulated node has none, and goes by its seed.
  virtual std::string Secret() { return {}; }

  // When the certificate was issued, above 0. Fails unless it is a coordinator's, from a trusted authority
  // and not revoked. It may have expired, since a fleet must outlast its coordinators. Quick when asked
  // again.
  virtual absl::StatusOr<int64_t> Issued(const std::string& signer) = 0;
  // Fails for such a signer too.
  virtual absl::Status Verify(const std::string& signer, const std::string& statement,
                              const std::string& signature) = 0;
};

// For ids that no other process may have. Operators can give many nodes one `seed`, also across restarts.
inline uint64_t ProcessSeed(Notary* notary, uint64_t seed) {
  const std::string secret = notary != nullptr ? notary->Secret() : "";
  return secret.empty() ? seed : std::hash<std::string>()(Digest({"process", secret}));
}

}  // namespace tariff
