#pragma once

#include <memory>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/notary.h"
#include "tariff/net/tls.h"

namespace tariff {

// Signs and checks with the credential and the authorities of a node's links.
class TlsNotary final : public Notary {
 public:
  explicit TlsNotary(TlsPtr tls) : tls_(std::move(tls)) {}

  const std::string& Signer() override;
  std::string Sign(const std::string& statement) override;
  std::string Secret() override;
  absl::StatusOr<int64_t> Issued(const std::string& signer) override;
  absl::Status Verify(const std::string& signer, const std::string& statement,
                      const std::string& signature) override;

 private:
  using Certificate = std::shared_ptr<X509>;

  const absl::StatusOr<Certificate>& Trusted(const std::string& signer);

  const TlsPtr tls_;
  Tls::Context signing_;
  std::string signer_;
  // Decoding a certificate takes longer than checking a signature, so these are kept while `checking_` lasts.
  Tls::Context checking_;
  absl::flat_hash_map<std::string, absl::StatusOr<Certificate>> signers_;
};

}  // namespace tariff
