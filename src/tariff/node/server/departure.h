#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tariff/join/registry.h"
#include "tariff/store/guard/operations.h"

// The store's guards wait for an operator once their list has dropped a member. A revocation is that
// operator's word, and these say when acting on it can lose nothing.
namespace tariff::server {

// Whether a server that voted has been revoked, and none has taken its address.
bool MayHaveDeparted(const join::Registry& registry);

// Whether the voters' members all wait with undamaged logs, and lack only one member, which is revoked. They
// are then a majority of the former members, so one of them has each acknowledged write.
bool MayGoOnWithoutRevoked(const std::vector<store::MemberStatus>& voters, const join::Registry& registry);

// Whether that member's store may hold a recovery that no coordinator has taken up. If one restarted now, the
// rest could not vouch for what matchers hold of a cap, and would set all of it aside. It blocks briefly.
bool AwaitsCoordinators(const std::string& member, const std::filesystem::path& certs);

}  // namespace tariff::server
