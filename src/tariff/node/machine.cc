#include "tariff/node/machine.h"

#include <sys/utsname.h>

#include "tariff/net/endpoint.h"
#include "tariff/policy/validate.h"

namespace tariff {

std::string MachineName() {
  utsname machine{};
  uname(&machine);
  return machine.nodename;
}

std::string DefaultHostName() {
  std::string name = MachineName();
  // Generated names differ at their ends.
  while (!name.empty() && !IsName(name)) name.erase(0, 1);
  return name.empty() ? "unnamed" : name;
}

bool IsWildcard(const std::string& address) {
  return address.starts_with("0.0.0.0:") || address.starts_with("[::]:");
}

std::string ReachableAddress(const std::string& listen) {
  const absl::StatusOr<HostPort> parsed = ParseAddress(listen);
  if (!parsed.ok() || !IsWildcard(listen)) return listen;
  // A container's name is known only inside it. Many other machines call themselves by a loopback address.
  std::string named = FormatAddress({MachineName(), parsed->port});
  for (const Endpoint& found : Resolve(named).value_or(std::vector<Endpoint>())) {
    if (!found.address().is_loopback()) return FormatAddress({found.address().to_string(), parsed->port});
  }
  return named;
}

}  // namespace tariff
