#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <string>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "tariff/join/machine_folder.h"
#include "tariff/join/secret.h"

namespace tariff::server {

using join::Machine;
using join::Registry;

// The keys with which any server can admit a machine.
class Authority {
 public:
  // Texts by the names of their files.
  using Files = std::map<std::string, std::string>;

  // Makes a folder that has just begun that of a fleet's first server.
  static absl::Status Found(join::MachineFolder& folder, const std::string& region);
  static absl::StatusOr<Authority> Load(const join::MachineFolder& folder);

  // In PEM.
  const std::string& certificate() const { return certificate_; }
  // A revocation replaces a secret by the one of the next number.
  join::Secret SecretFor(Machine::Kind kind, uint32_t number) const;
  join::Secret SecretFor(Machine::Kind kind, const Registry& registry) const;
  // What only a server can know.
  std::string ServerProof() const;
  // For `SealedPart.seal`.
  std::string SealOf(const std::string& part) const;

  // Makes new credentials, and adds to `machine` those that can be revoked. One thread at a time may call it.
  absl::StatusOr<Files> Issue(Machine& machine, const std::string& region) const;
  // Lists each certificate of a revoked machine that is not yet listed, if `is_due` says so of the machine.
  absl::Status AddRevocations(Registry& registry, absl::FunctionRef<bool(const Machine&)> is_due) const;

 private:
  std::filesystem::path certs_;
  std::string certificate_;
  std::string key_;
};

// The names of a server's certificates that its revocation ends.
inline constexpr std::array kRevocable = {"client", "router", "coordinator", "operator"};

// What a host's certificate names, and its folder under `certs/host`.
std::string KeyNameOf(const Machine& host, const std::string& region);

inline uint32_t SecretNumber(const Registry& registry, Machine::Kind kind) {
  return kind == Machine::SERVER ? registry.server_secret() : registry.host_secret();
}

}  // namespace tariff::server
