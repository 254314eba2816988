#pragma once

#include <set>
#include <string>

#include "tariff/join/call.h"
#include "tariff/node/server/authority.h"
#include "tariff/node/server/stored_registry.h"

namespace tariff::server {

// Changes the registry. Each call blocks for a few seconds at most, and all are for one thread.
class Registrar {
 public:
  Registrar(join::MachineFolder& folder, const Authority& authority)
      : folder_(folder), authority_(authority), stored_(folder) {}

  // A join, a server's order to revoke, or a host's true proof of the fleet's growth.
  absl::StatusOr<join::Answer> Handle(const join::Request& request);
  // Makes three voters, if enough of the servers with these ids have no vote, and the present voters are all
  // in service.
  void FillVotes(const std::set<std::string>& running);
  void Sync(const std::string& member) { stored_.Sync(member); }

 private:
  absl::StatusOr<join::Answer> Join(const join::Request& request);
  absl::Status Revoke(const join::Request::Revoke& request);
  absl::StatusOr<wire::State> ReadVersion(const Registry& registry) const;
  absl::Status CheckVotersMayChange(const Registry& registry, const std::string& leaving) const;

  join::MachineFolder& folder_;
  const Authority& authority_;
  StoredRegistry stored_;
};

// What a machine with a wrong secret is told.
absl::Status WrongSecret(Machine::Kind kind);

}  // namespace tariff::server
