// How a roster compares each host's ranker with those of its pool. outlier.h has the rule.
#include <algorithm>

#include "tariff/matcher/roster.h"

namespace tariff {
namespace {

constexpr Duration kUsualLasts = FromMillis(250);

}  // namespace

std::vector<float> Roster::SharesBeside(Time now, const Member& member) const {
  std::vector<float> shares;
  for (const auto& pool : pools_) {
    for (const Member& other : pool.hosts) {
      if (&other != &member && other.peer != nullptr && other.fitness != Fitness::kOut &&
          !other.outlier.Ejected(now) && other.outlier.Known(now))
        shares.push_back(other.outlier.share());
    }
  }
  return shares;
}

Roster::Peers Roster::PeersOf(Time now, Place place) const {
  Peers peers;
  std::vector<float> shares;
  for (const Member& other : pools_[place.first].hosts) {
    if (&other == &At(place) || other.peer == nullptr || market_.PoolOf(other.id) != PoolAt(place)) continue;
    if (other.outlier.Ejected(now)) {
      ++peers.ejected;
    } else if (other.fitness != Fitness::kOut) {
      ++peers.fit;
      if (other.outlier.Known(now)) shares.push_back(other.outlier.share());
    }
  }
  // Without peers in its pool, a host would be a suspect wherever many requests are bad or find nothing.
  if (shares.empty()) shares = SharesBeside(now, At(place));
  if (shares.empty()) return peers;
  const auto median = shares.begin() + (std::ssize(shares) - 1) / 2;
  std::ranges::nth_element(shares, median);
  peers.usual = *median;
  return peers;
}

bool Roster::OnFirstReply(Time now, LinkId link, wire::RankerFault fault) {
  Member* const found = Find(link);
  if (found == nullptr) return false;
  Member& member = *found;
  if ((fault != wire::NO_FAULT || member.outlier.suspect()) && now >= member.usual_until) {
    member.usual_faults = PeersOf(now, member.place).usual;
    member.usual_until = now + kUsualLasts;
  }
  member.outlier.OnReply(now, fault, member.usual_faults);
  return member.outlier.suspect();
}

bool Roster::IsSuspect(LinkId link) const {
  const std::optional<Place> place = PlaceOf(link);
  return place && At(*place).outlier.suspect();
}

void Roster::OnServedElsewhere(Time now, LinkId link, wire::RankerFault fault) {
  const std::optional<Place> place = PlaceOf(link);
  if (!place) return;
  Member& member = At(*place);
  if (member.outlier.Ejected(now) || !member.outlier.OnProof()) return;
  const Peers peers = PeersOf(now, *place);
  member.usual_faults = peers.usual;
  // At least half of a pool stays.
  member.outlier.Judge(now, fault, peers.usual, /*room=*/peers.fit > peers.ejected);
  Refresh(now, *place);
}

}  // namespace tariff
