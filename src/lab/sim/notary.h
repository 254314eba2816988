#pragma once

#include <string>

#include "tariff/mesh/notary.h"

namespace tariff::lab::sim {

// Signatures without keys, as simulated links are TLS without ciphers. They are as long as real ones.
class KeylessNotary final : public Notary {
 public:
  explicit KeylessNotary(bool of_coordinator) : of_coordinator_(of_coordinator) {}

  const std::string& Signer() override { return CertificateOf(of_coordinator_); }
  std::string Sign(const std::string& statement) override { return Mark(of_coordinator_, statement); }
  absl::StatusOr<int64_t> Issued(const std::string& signer) override {
    if (signer != CertificateOf(true)) return absl::UnauthenticatedError("its signer is no coordinator");
    return 1;
  }
  absl::Status Verify(const std::string& signer, const std::string& statement,
                      const std::string& signature) override {
    if (signature != Mark(true, statement)) return absl::UnauthenticatedError("it is not what was signed");
    return Issued(signer).status();
  }

 private:
  static const std::string& CertificateOf(bool coordinator) {
    static const std::string of_coordinator(560, 'c');
    static const std::string of_other(560, 'o');
    return coordinator ? of_coordinator : of_other;
  }
  static std::string Mark(bool coordinator, const std::string& statement) {
    return CertificateOf(coordinator).substr(0, 24) + statement;
  }

  bool of_coordinator_;
};

}  // namespace tariff::lab::sim
