#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/wire/joining.pb.h"

namespace tariff::join {

using wire::joining::Machine;
using wire::joining::Registry;

// A server's ports, counted from that of its address. The store takes three.
enum class Port { kJoin = 0, kCoordinator = 1, kMatcher = 2, kGrpc = 3, kStore = 4, kHttp = 10 };
inline constexpr uint16_t kDefaultPort = 7470;

// HOST:PORT, from that or from HOST alone.
absl::StatusOr<std::string> ServerAddress(const std::string& text);
// `server` is such an address.
std::string AddressOf(const std::string& server, Port port);

// "host" or "server".
std::string WordFor(Machine::Kind kind);
// As in "the host rank-1".
std::string Describe(const Machine& machine);

// All that either has. The result is the same in any order, and is sorted.
Registry Merged(const Registry& a, const Registry& b);
// Equal for equal results of Merged.
std::string DigestOf(const Registry& registry);
// What a host needs: the servers, the revocations and its own entry.
Registry PartFor(const Registry& registry, const std::string& host_id);

// Both give null if there is none. A revoked machine keeps its id, but not its name.
const Machine* FindById(const Registry& registry, const std::string& id);
const Machine* FindByName(const Registry& registry, Machine::Kind kind, const std::string& name);

// Those that are not revoked, in the order of their addresses.
std::vector<Machine> Servers(const Registry& registry);
std::vector<Machine> Voters(const Registry& registry);
std::vector<std::string> AddressesOf(const std::vector<Machine>& servers, Port port);

// What a revoked machine is told.
absl::Status Revoked(const Machine& machine);

}  // namespace tariff::join
