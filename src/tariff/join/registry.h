#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/wire/joining.pb.h"

namespace tariff::join {

using wire::joining::Machine;
using wire::joining::Registry;
using wire::joining::SealedPart;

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
std::string Describe(const std::vector<Machine>& machines);

// All that either has, sorted. A provisional voter whose secret turns out to have been replaced is revoked.
Registry Merged(const Registry& a, const Registry& b);
// Equal for equal results of Merged.
std::string DigestOf(const Registry& registry);
// Whether `all`, a result of Merged, has everything that `part` has.
bool Covers(const Registry& all, const Registry& part);
// Every copy of a fleet's registry lists its first server.
bool AreOfOneFleet(const Registry& a, const Registry& b);
// What a host keeps: all but the other hosts that are not revoked.
Registry PartFor(const Registry& registry, const std::string& host_id);

// Both give null if there is none. A revoked machine keeps its id, but not its name.
const Machine* FindById(const Registry& registry, const std::string& id);
const Machine* FindByName(const Registry& registry, Machine::Kind kind, const std::string& name);

// Those that are not revoked, in the order of their addresses.
std::vector<Machine> Servers(const Registry& registry);
std::vector<Machine> Voters(const Registry& registry);
// Each once.
std::vector<std::string> AddressesOf(const std::vector<Machine>& servers, Port port);

// Each address that has ever had a vote, and whether it still has. A replacement leaves this as it is.
std::map<std::string, bool> VoterHistory(const Registry& registry);
// Whether it was admitted without a majority, and the store has yet to settle that.
inline bool IsProvisional(const Machine& machine) {
  return !machine.replaces().empty() && !machine.settled() && !machine.revoked();
}

}  // namespace tariff::join
