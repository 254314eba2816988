#include "tariff/mesh/name_claims.h"

#include <algorithm>
#include <utility>

#include "tariff/mesh/mesh_role.h"

namespace tariff {
namespace {

constexpr size_t kMostRanks = 16;

// What a host was offered includes what its beats have stated, and those go before its answers.
void Bequeath(const Peer& holder, Peer& heir) {
  if (holder.Is(wire::Hello::HOST) && heir.hello.token() != holder.hello.token())
    heir.inherited = std::max({heir.inherited, holder.inherited, holder.offered});
}

}  // namespace

void NameClaims::Enter(Peer& peer) {
  std::vector<Claim>& claims = claims_[peer.hello.name()];
  std::vector<uint64_t>& ranks = ranks_[peer.hello.name()];
  const auto rank = [&](const Claim& claim) { return std::ranges::find(ranks, claim.peer->hello.token()); };
  if (rank(claims.emplace_back(Claim{&peer})) == ranks.end() && ranks.size() < kMostRanks)
    ranks.push_back(peer.hello.token());
  std::ranges::stable_sort(claims, {}, rank);
  peer.namesake = true;
  Settle(peer.hello.name());
}

void NameClaims::Leave(const Peer& peer) {
  const auto found = claims_.find(peer.hello.name());
  if (found == claims_.end()) return;
  std::erase_if(found->second, [&](const Claim& claim) { return claim.peer == &peer; });
  for (const Claim& claim : found->second) {
    if (!peer.namesake) Bequeath(peer, *claim.peer);
  }
  if (!found->second.empty()) return Settle(found->first);
  ranks_.erase(found->first);
  claims_.erase(found);
}

void NameClaims::Settle(const std::string& name) {
  std::vector<Claim>& claims = claims_[name];
  const auto answering = std::ranges::find(claims, false, &Claim::silent);
  const uint64_t holder = (answering != claims.end() ? *answering : claims.front()).peer->hello.token();
  contested_.erase(name);
  for (const Claim& claim : claims) {
    const bool namesake = claim.peer->hello.token() != holder;
    if (!std::exchange(claim.peer->namesake, namesake) && namesake) {
      ousted_.push_back(claim.peer->link);
      for (const Claim& heir : claims) Bequeath(*claim.peer, *heir.peer);
    }
    if (namesake) contested_.insert(name);
  }
}

std::vector<Peer*> NameClaims::Probe(Time now) {
  std::vector<Peer*> probed;
  for (const std::string& name : std::set(contested_)) {
    for (Claim& claim : claims_[name]) {
      if (claim.peer->heard_at > claim.probed_at) {
        claim.probed_at = now;
        probed.push_back(claim.peer);
      }
      claim.silent = now > claim.probed_at + claim.peer->round_trip() + kBeatPeriod / 2;
    }
    Settle(name);
  }
  return probed;
}

std::vector<LinkId> NameClaims::TakeOusted() { return std::exchange(ousted_, {}); }

bool NameClaims::SpeaksForItself(Time now, const std::string& name) const {
  const auto found = claims_.find(name);
  return found != claims_.end() && std::ranges::any_of(found->second, [&](const Claim& claim) {
           return !claim.peer->namesake && claim.peer->beat.reaches_control() && claim.peer->IsFresh(now);
         });
}

}  // namespace tariff
