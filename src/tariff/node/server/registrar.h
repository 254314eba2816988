#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "tariff/join/call.h"
#include "tariff/node/server/authority.h"
#include "tariff/node/server/stored_registry.h"

namespace tariff::server {

// Changes the registry. Each call blocks for a few seconds at most, and all are for one thread.
class Registrar {
 public:
  Registrar(join::MachineFolder& folder, const Authority& authority)
      : folder_(folder), authority_(authority), stored_(folder) {}

  absl::StatusOr<join::Answer> Join(const join::Request& request);
  absl::Status Revoke(const join::Request::Revoke& request);
  // On an operator's word, and without the store: lets provisional voters run, and revokes `unseated`.
  absl::Status Recover(const std::vector<Machine>& unseated);
  // Lists the certificates of revoked servers whose time to drain is over. It needs no store.
  absl::Status EndDrains();
  // Makes three voters, if enough of the servers with these ids have no vote, and the present voters are all
  // in service.
  void FillVotes(const std::set<std::string>& running);
  void Sync(const std::string& member);

 private:
  absl::Status Change(const StoredRegistry::Edit& edit);
  absl::Status Complete(const StoredRegistry::Edit& edit, Registry& registry);
  bool HasDrained(const Machine& revoked);
  absl::Status FitHost(Machine& host);
  absl::StatusOr<wire::State> ReadVersion(const Registry& registry) const;
  absl::Status CheckVotersMayChange(const Registry& registry, const std::string& leaving) const;

  join::MachineFolder& folder_;
  const Authority& authority_;
  StoredRegistry stored_;
  // By id, when each revoked server's time to drain ends, and those for which EndDrains is done.
  std::map<std::string, Time> drains_until_;
  std::set<std::string> ended_;
  // Why the store was last found to have no majority, and until when hosts are told so without another try.
  absl::Status outage_;
  Time outage_until_ = kLongAgo;
};

inline constexpr const char* kCallersNote =
    "a server's client.crt is revoked with it; give callers their own, from `tariff certs --callers`";

// What a machine with a wrong secret is told.
absl::Status WrongSecret(Machine::Kind kind);

}  // namespace tariff::server
