#include "tariff/membership/claims.h"

#include <algorithm>
#include <iterator>

#include "tariff/economy/random.h"
#include "tariff/membership/placement.h"

namespace tariff::membership {
namespace {

// A ticket's other bits stand for the name. Two names that share them take each other's claim, which is safe.
constexpr uint64_t kProcessBits = (uint64_t{1} << 24) - 1;
// A host that misses a claim for more versions than this must ask for its own again.
constexpr uint64_t kListedFor = 32;

int CountListed(const wire::HostClaims& claims) {
  return std::min(claims.tickets_size(), claims.versions_size());
}

void ForgetFirst(int count, wire::HostClaims& claims) {
  if (count <= 0) return;
  claims.set_forgotten(claims.versions(count - 1));
  claims.mutable_tickets()->ExtractSubrange(0, count, nullptr);
  claims.mutable_versions()->ExtractSubrange(0, count, nullptr);
}

}  // namespace

uint64_t ClaimTicket(const wire::Hello& host) {
  return (Hash({"claim", host.name()}) & ~kProcessBits) | (Random::Mix(host.token()) & kProcessBits);
}

Standing StandingOf(const wire::HostClaims& claims, uint64_t ticket) {
  Standing standing{.rival = Version{claims.forgotten()}};
  for (int index = 0; index < CountListed(claims); ++index) {
    const uint64_t differs = claims.tickets(index) ^ ticket;
    if (differs > kProcessBits) continue;
    Version& last = differs == 0 ? standing.own : standing.rival;
    last = std::max(last, Version{claims.versions(index)});
  }
  return standing;
}

void GrantClaims(const std::set<uint64_t>& tickets, Version next, wire::HostClaims& claims) {
  const int granted = static_cast<int>(std::min(tickets.size(), kMostTickets));
  ForgetFirst(CountListed(claims) + granted - static_cast<int>(kMostTickets), claims);
  claims.set_last(Number(next));
  claims.mutable_tickets()->Add(tickets.begin(), std::next(tickets.begin(), granted));
  claims.mutable_versions()->Resize(claims.tickets_size(), Number(next));
}

void ForgetOldClaims(Version next, wire::HostClaims& claims) {
  int old = 0;
  while (old < CountListed(claims) && claims.versions(old) + kListedFor < Number(next)) ++old;
  ForgetFirst(old, claims);
}

}  // namespace tariff::membership
