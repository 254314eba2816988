#include "tariff/join/registry.h"

#include <algorithm>
#include <map>
#include <set>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/join/secret.h"
#include "tariff/net/address.h"

namespace tariff::join {
namespace {

using Texts = google::protobuf::RepeatedPtrField<std::string>;

void Unite(const Texts& more, Texts& into) {
  std::set<std::string> all(into.begin(), into.end());
  all.insert(more.begin(), more.end());
  into.Assign(all.begin(), all.end());
}

}  // namespace

absl::StatusOr<std::string> ServerAddress(const std::string& text) {
  const bool bare = IsIpAddress(text) || text.find(':') == std::string::npos;
  const absl::StatusOr<HostPort> address = ParseAddress(bare ? FormatAddress({text, kDefaultPort}) : text);
  if (!address.ok()) return address.status();
  constexpr int kHighest = UINT16_MAX - static_cast<int>(Port::kHttp);
  if (address->port == 0 || address->port > kHighest)
    return absl::InvalidArgumentError(absl::StrCat(text, ": a server's port is from 1 to ", kHighest));
  return FormatAddress(*address);
}

std::string AddressOf(const std::string& server, Port port) {
  HostPort address = ParseAddress(server).value_or(HostPort());
  address.port += static_cast<int>(port);
  return FormatAddress(address);
}

std::string WordFor(Machine::Kind kind) { return kind == Machine::SERVER ? "server" : "host"; }

std::string Describe(const Machine& machine) {
  return absl::StrCat("the ", WordFor(machine.kind()), " ", machine.name(),
                      machine.address().empty() ? "" : " at ", machine.address());
}

std::string Describe(const std::vector<Machine>& machines) {
  return absl::StrJoin(machines, ", ", [](std::string* text, const Machine& one) { *text += Describe(one); });
}

Registry Merged(const Registry& a, const Registry& b) {
  Registry all;
  std::map<std::string, Machine> machines;
  for (const Registry* part : {&a, &b}) {
    for (const Machine& machine : part->machines()) {
      Machine& kept = machines.try_emplace(machine.id(), machine).first->second;
      kept.set_votes(kept.votes() || machine.votes());
      kept.set_revoked(kept.revoked() || machine.revoked());
      kept.set_secrets_replaced(kept.secrets_replaced() || machine.secrets_replaced());
      kept.set_accepts_loss(kept.accepts_loss() || machine.accepts_loss());
      kept.set_settled(kept.settled() || machine.settled());
      kept.set_secret(std::max(kept.secret(), machine.secret()));
      Unite(machine.replaces(), *kept.mutable_replaces());
      Unite(machine.serials(), *kept.mutable_serials());
    }
    Unite(part->revocations(), *all.mutable_revocations());
  }
  all.set_region(std::max(a.region(), b.region()));
  all.set_growth_proof(std::max(a.growth_proof(), b.growth_proof()));
  all.set_host_secret(std::max(a.host_secret(), b.host_secret()));
  all.set_server_secret(std::max(a.server_secret(), b.server_secret()));
  for (auto& [id, machine] : machines) {
    if (IsProvisional(machine) && machine.secret() < all.server_secret()) machine.set_revoked(true);
    *all.add_machines() = std::move(machine);
  }
  return all;
}

std::string DigestOf(const Registry& registry) { return Sha256(registry.SerializeAsString()); }

bool Covers(const Registry& all, const Registry& part) {
  return Merged(all, part).SerializeAsString() == all.SerializeAsString();
}

bool AreOfOneFleet(const Registry& a, const Registry& b) {
  return std::ranges::any_of(a.machines(), [&](const Machine& machine) {
    return machine.votes() && FindById(b, machine.id()) != nullptr;
  });
}

Registry PartFor(const Registry& registry, const std::string& host_id) {
  Registry part = registry;
  part.clear_machines();
  for (const Machine& machine : registry.machines()) {
    if (machine.kind() == Machine::SERVER || machine.id() == host_id || machine.revoked())
      *part.add_machines() = machine;
  }
  return part;
}

const Machine* FindById(const Registry& registry, const std::string& id) {
  const auto found = std::ranges::find(registry.machines(), id, &Machine::id);
  return found == registry.machines().end() ? nullptr : &*found;
}

const Machine* FindByName(const Registry& registry, Machine::Kind kind, const std::string& name) {
  const auto found = std::ranges::find_if(registry.machines(), [&](const Machine& machine) {
    return !machine.revoked() && machine.kind() == kind && machine.name() == name;
  });
  return found == registry.machines().end() ? nullptr : &*found;
}

std::vector<Machine> Servers(const Registry& registry) {
  std::vector<Machine> servers;
  for (const Machine& machine : registry.machines()) {
    if (machine.kind() == Machine::SERVER && !machine.revoked()) servers.push_back(machine);
  }
  std::ranges::stable_sort(servers, {}, &Machine::address);
  return servers;
}

std::vector<Machine> Voters(const Registry& registry) {
  std::vector<Machine> voters = Servers(registry);
  std::erase_if(voters, [](const Machine& server) { return !server.votes(); });
  // Servers that cannot reach each other may each admit a replacement for the same voter. Only one can run.
  const auto repeats = std::ranges::unique(voters, {}, &Machine::address);
  voters.erase(repeats.begin(), repeats.end());
  return voters;
}

std::vector<std::string> AddressesOf(const std::vector<Machine>& servers, Port port) {
  std::vector<std::string> addresses;
  addresses.reserve(servers.size());
  for (const Machine& server : servers) addresses.push_back(AddressOf(server.address(), port));
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  return addresses;
}

std::map<std::string, bool> VoterHistory(const Registry& registry) {
  std::map<std::string, bool> history;
  for (const Machine& machine : registry.machines()) {
    if (machine.votes()) history[machine.address()] |= !machine.revoked();
  }
  return history;
}

}  // namespace tariff::join
