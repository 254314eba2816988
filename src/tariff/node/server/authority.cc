#include "tariff/node/server/authority.h"

#include <array>
#include <set>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/disk/files.h"
#include "tariff/net/address.h"
#include "tariff/net/certificates.h"
#include "tariff/net/revocation.h"

namespace tariff::server {
namespace {

namespace fs = std::filesystem;

// From which the secrets are derived, so that neither the registry nor a backup holds one.
constexpr const char* kKeyFile = "join.key";
constexpr std::array kSharedByServers = {"ca.crt",       "ca.key", "store-ca.crt",
                                         "store-ca.key", kKeyFile, join::kAuthorityFile};

// With this folder, `tariff certs` makes no key that is good for every host.
absl::Status MakeFolders(const fs::path& certs) {
  std::error_code error;
  fs::create_directories(certs / "host", error);
  return error ? absl::ErrnoToStatus(error.value(), "cannot make " + certs.string()) : absl::OkStatus();
}

absl::StatusOr<Authority::Files> FilesIn(const fs::path& folder) {
  Authority::Files files;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != end(entry); entry.increment(error)) {
    if (entry->is_directory(error)) continue;
    const absl::StatusOr<std::string> text = ReadFile(entry->path());
    if (!text.ok()) return text.status();
    files[entry->path().filename()] = *text;
  }
  if (error) return absl::ErrnoToStatus(error.value(), "cannot list " + folder.string());
  return files;
}

absl::StatusOr<Authority::Files> MakeFor(Machine& machine, const std::string& region, const fs::path& certs) {
  const bool serves = machine.kind() == Machine::SERVER;
  const std::string host = KeyNameOf(machine, region);
  CertificateOptions options;
  serves ? options.hosts.push_back(ParseAddress(machine.address()).value_or(HostPort()).host)
         : options.host_keys.push_back(host);
  absl::Status made = MakeFolders(certs);
  if (made.ok()) made = MakeCertificates(certs, options).status();
  absl::StatusOr<Authority::Files> files = made.ok() ? FilesIn(serves ? certs : certs / "host" / host) : made;
  if (!files.ok()) return files;
  if (!serves) {
    machine.add_serials(SerialOf((*files)["host.crt"]));
    return files;
  }
  for (const char* name : kRevocable) machine.add_serials(SerialOf((*files)[absl::StrCat(name, ".crt")]));
  return files;
}

}  // namespace

std::string KeyNameOf(const Machine& host, const std::string& region) {
  return absl::StrCat(region, "/", host.hardware(), "/", host.name());
}

absl::Status Authority::Found(join::MachineFolder& folder, const std::string& region) {
  join::Identity identity = folder.identity();
  Registry registry;
  registry.set_region(region);
  Machine& first = *registry.add_machines() = identity.machine();
  first.set_votes(true);
  absl::StatusOr<Files> files = MakeFor(first, region, folder.certs());
  if (!files.ok()) return files.status();
  const absl::StatusOr<std::string> key = join::DrawKey();
  if (!key.ok()) return key.status();
  absl::Status kept = join::KeepPrivate(folder.certs() / kKeyFile, *key);
  if (kept.ok()) kept = join::KeepPrivate(folder.certs() / join::kAuthorityFile, (*files)["ca.crt"]);
  if (kept.ok()) kept = folder.Merge(registry);
  if (kept.ok()) kept = SyncTree(folder.path());
  identity.set_joined(true);
  identity.set_founds(true);
  return kept.ok() ? folder.Save(identity) : kept;
}

absl::StatusOr<Authority> Authority::Load(const join::MachineFolder& folder) {
  const absl::StatusOr<std::string> certificate = ReadFile(folder.certs() / join::kAuthorityFile);
  if (!certificate.ok()) return certificate.status();
  const absl::StatusOr<std::string> key = ReadFile(folder.certs() / kKeyFile);
  if (!key.ok()) return key.status();
  // Anyone could derive the secrets of an empty key.
  if (!join::IsKey(*key)) return absl::DataLossError((folder.certs() / kKeyFile).string() + " is damaged");
  Authority authority;
  authority.certs_ = folder.certs();
  authority.certificate_ = *certificate;
  authority.key_ = *key;
  return authority;
}

join::Secret Authority::SecretFor(Machine::Kind kind, uint32_t number) const {
  return {kind, join::Sha256(certificate_), join::Hmac(key_, absl::StrCat(join::WordFor(kind), " ", number))};
}

join::Secret Authority::SecretFor(Machine::Kind kind, const Registry& registry) const {
  return SecretFor(kind, SecretNumber(registry, kind));
}

std::string Authority::ServerProof() const { return join::Hmac(key_, "proof"); }

std::string Authority::SealOf(const std::string& part) const {
  return join::Hmac(key_, "part " + join::Sha256(part));
}

absl::StatusOr<Authority::Files> Authority::Issue(Machine& machine, const std::string& region) const {
  const fs::path scratch = certs_.parent_path() / "issuing";
  std::error_code error;
  fs::remove_all(scratch, error);
  absl::Status copied = MakeFolders(scratch);
  for (const char* file : kSharedByServers) {
    if (copied.ok() && !fs::copy_file(certs_ / file, scratch / file, error))
      copied = absl::ErrnoToStatus(error.value(), absl::StrCat("cannot copy ", (certs_ / file).string()));
  }
  absl::StatusOr<Files> files = copied.ok() ? MakeFor(machine, region, scratch) : copied;
  fs::remove_all(scratch, error);
  return files;
}

absl::Status Authority::AddRevocations(Registry& registry,
                                       absl::FunctionRef<bool(const Machine&)> is_due) const {
  const std::set<std::string> listed = SerialsRevokedIn(absl::StrJoin(registry.revocations(), ""));
  for (const Machine& machine : registry.machines()) {
    if (!machine.revoked() || !is_due(machine)) continue;
    for (const std::string& serial : machine.serials()) {
      if (listed.contains(serial)) continue;
      const absl::StatusOr<std::string> line = RevocationOf(certs_, serial);
      if (!line.ok()) return line.status();
      registry.add_revocations(*line);
    }
  }
  return absl::OkStatus();
}

}  // namespace tariff::server
