#pragma once

#include <filesystem>
#include <set>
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

// The voters that do not answer, and for which this member waits although its log was never shared with them.
// `heard` has the addresses of the other servers that answer. Only an operator may drop them, since the log
// may be an old one.
std::vector<join::Machine> NeverSeated(const store::Report& own, const join::Registry& registry,
                                       const std::set<std::string>& heard);

// Whether that member's store may hold a recovery that no coordinator has taken up. If one restarted now, the
// rest could not vouch for what matchers hold of a cap, and would set all of it aside. It blocks briefly.
bool AwaitsCoordinators(const std::string& member, const std::filesystem::path& certs);

}  // namespace tariff::server
