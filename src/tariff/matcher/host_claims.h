#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "tariff/membership/claims.h"
#include "tariff/mesh/mesh_role.h"

// A matcher passes its hosts' wishes for claims up, and the answers down (membership/README.md, rule 8).
namespace tariff {

inline const wire::HostClaims& ClaimsIn(const Snapshot& version, const std::string& region) {
  const auto& regions = version.state().host_claims();
  const auto found = regions.find(region);
  return found != regions.end() ? found->second : wire::HostClaims::default_instance();
}

inline void TellStanding(const Peer& host, const wire::HostClaims& claims, wire::Beat& beat) {
  const membership::Standing standing = membership::StandingOf(claims, membership::ClaimTicket(host.hello));
  beat.set_last_claim(claims.last());
  beat.set_own_claim(Number(standing.own));
  beat.set_rival_claim(Number(standing.rival));
}

inline void AskForClaim(const Peer& host, const wire::HostClaims& claims, wire::CellReport& report) {
  if (!host.beat.wants_claim() || host.beat.first_version() > report.version()) return;
  const uint64_t ticket = membership::ClaimTicket(host.hello);
  if (membership::StandingOf(claims, ticket).Granted()) return;
  report.set_claim_above(std::max({report.claim_above(), host.beat.first_version(), claims.last()}));
  report.add_claim_tickets(ticket);
}

}  // namespace tariff
