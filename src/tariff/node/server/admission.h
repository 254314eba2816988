#pragma once

#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/join/registry.h"
#include "tariff/wire/policy.pb.h"

// The rules by which the registry changes. Each may be applied again to its own result.
//
// One server votes, or three. Two would stop at the loss of either, so they occur only after one of three is
// revoked, and until another has joined.
namespace tariff::server {

using join::Machine;
using join::Registry;

inline constexpr size_t kVoters = 3;
// Revoked ones count. With its revocation a host takes about 500 bytes, and the store takes a value of 1 MiB.
inline constexpr int kMostMachines = 2000;
// Past that, so that a full fleet can still make up for lost servers.
inline constexpr int kMostMoreServers = 20;

// `region` is the fleet's, or empty for a new fleet.
absl::Status CheckServersCanRun(const wire::Policy& policy, const std::string& region);
// Fills in the class of a host that names none, if the policy has only one.
absl::Status FitToPolicy(const wire::Policy& policy, Machine& host);

// Returns the machine's entry. With `replace`, it revokes one of the same name, and takes its vote.
absl::StatusOr<Machine*> Admit(const Machine& machine, bool replace, Registry& registry);

// The same for a voter's replacement while the store has no majority. This registry may lack revocations, so
// the entry is provisional: it revokes nobody yet, and is void if its secret turns out to have been replaced.
absl::StatusOr<Machine*> AdmitProvisionally(const Machine& machine, Registry& registry);
// Ends that state of each such entry. Only a registry that has been merged with the store's may be settled.
void Settle(Registry& registry);
// The operator's word for all provisional voters.
void AcceptLoss(Registry& registry);

// Also replaces the secrets that the machine may know.
absl::Status Revoke(const wire::joining::Request::Revoke& request, Registry& registry);

// Revokes those voters, whatever number that leaves. They never held data, so their secrets stay.
void WithdrawVotes(const std::vector<Machine>& voters, Registry& registry);

// Gives votes to enough of the servers with these ids to make three, or else to none. Says which it did.
bool GiveVotes(const std::set<std::string>& running, Registry& registry);

}  // namespace tariff::server
