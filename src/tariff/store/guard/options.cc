#include "tariff/store/guard/options.h"

#include <algorithm>

#include "absl/algorithm/container.h"
#include "absl/strings/str_cat.h"
#include "tariff/net/endpoint.h"

namespace tariff::store {
namespace {

bool IsElsewhere(const std::string& member) {
  const Endpoints found = Resolve(member);
  return found.ok() && !CheckSource(found->front().address().to_string()).ok();
}

// etcd listens only on IP addresses.
absl::StatusOr<std::string> OwnAddress(const GuardOptions& options) {
  const Endpoints found = Resolve(options.listen);
  if (!found.ok()) return found.status();
  for (const Endpoint& endpoint : *found) {
    std::string ip = endpoint.address().to_string();
    // Debian's /etc/hosts gives a machine's own name a loopback address, which no other member could reach.
    const bool hidden =
        endpoint.address().is_loopback() && std::ranges::any_of(options.access.members, IsElsewhere);
    if (!hidden && CheckSource(ip).ok()) return ip;
  }
  return absl::InvalidArgumentError(absl::StrCat(
      options.listen, " stands for ", found->front().address().to_string(),
      ", at which the other members cannot reach this machine; say where to listen with --bind IP"));
}

}  // namespace

std::string BoundAddress(const GuardOptions& options) {
  return FormatAddress({options.bind, ParseAddress(options.listen).value_or(HostPort()).port});
}

absl::StatusOr<GuardOptions> Complete(GuardOptions options) {
  if (!absl::c_linear_search(options.access.members, options.listen)) {
    return absl::InvalidArgumentError("--members must list this member, " + options.listen);
  }
  const absl::StatusOr<HostPort> address = ParseAddress(options.listen);
  if (address.ok() && IsIpAddress(address->host) && options.bind.empty()) {
    options.bind = options.access.bind = address->host;
  }
  absl::Status valid = Validate(options.access);
  valid.Update(CheckCredential(options.access.certs, "store"));
  valid.Update(CheckSource(options.bind));
  if (!valid.ok()) return valid;
  const absl::StatusOr<std::string> bind = options.bind.empty() ? OwnAddress(options) : options.bind;
  if (!bind.ok()) return bind.status();
  options.bind = *bind;
  std::ranges::sort(options.access.members);
  options.access.certs = std::filesystem::absolute(options.access.certs);
  const absl::StatusOr<TlsPtr> credential = Tls::Load(options.access.certs, "store", "store-ca");
  if (!credential.ok()) return credential.status();
  options.credential = *credential;
  options.authority_file = options.access.certs / "store-ca.crt";
  options.certificate_file = options.access.certs / "store.crt";
  options.key_file = options.access.certs / "store.key";
  return options;
}

}  // namespace tariff::store
