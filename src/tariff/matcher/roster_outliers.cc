// How a roster compares each host's ranker with its peers', as a whole and for each product. outlier.h has
// the rule.
#include <algorithm>

#include "tariff/matcher/roster.h"

namespace tariff {

std::vector<const Outlier*> Roster::RecordsBeside(Time now, const Member& member) const {
  std::vector<const Outlier*> records;
  for (const auto& pool : pools_) {
    for (const Member& other : pool.hosts) {
      if (&other != &member && other.peer != nullptr && other.fitness != Fitness::kOut &&
          !other.outlier.Ejected(now) && other.outlier.Known(now))
        records.push_back(&other.outlier);
    }
  }
  return records;
}

Roster::Peers Roster::PeersOf(Time now, Place place) const {
  Peers peers;
  std::vector<const Outlier*> records;
  for (const Member& other : pools_[place.first].hosts) {
    if (&other == &At(place) || other.peer == nullptr || market_.PoolOf(other.id) != PoolAt(place)) continue;
    if (other.outlier.Ejected(now)) {
      ++peers.ejected;
    } else if (other.fitness != Fitness::kOut) {
      ++peers.fit;
      if (other.outlier.Known(now)) records.push_back(&other.outlier);
    }
  }
  // Without peers in its pool, a host would be a suspect wherever many requests are bad or find nothing.
  peers.usual = Outlier::UsualAmong(records.empty() ? RecordsBeside(now, At(place)) : std::move(records));
  return peers;
}

bool Roster::CountReply(Time now, ProductId product, LinkId link, wire::RankerFault fault) {
  Member* const found = Find(link);
  if (found == nullptr) return false;
  Member& member = *found;
  if ((fault != wire::NO_FAULT || member.outlier.suspect()) && now >= member.usual_until) {
    member.usual_faults = PeersOf(now, member.place).usual;
    member.usual_until = now + Outlier::kUsualLasts;
  }
  member.outlier.OnReply(now, fault, member.usual_faults);
  if (market_.products().size() == 1) return member.outlier.suspect();
  if (fault == wire::NO_FAULT) member.served.Add(now, product);
  return by_product_.OnReply(now, product, link, market_.PoolOf(member.id), fault) ||
         member.outlier.suspect();
}

bool Roster::IsSuspect(ProductId product, LinkId link) const {
  const Member* member = Find(link);
  return member != nullptr && (member->outlier.suspect() || by_product_.IsSuspect(product, link));
}

bool Roster::IsSick(Time now, ProductId product, LinkId link) const {
  const Member* member = Find(link);
  return member != nullptr && (member->outlier.Cause(now) != wire::NO_FAULT ||
                               by_product_.Cause(now, product, link) != wire::NO_FAULT);
}

int Roster::UsableHolders(const ProductView& product) const {
  int holders = 0;
  for (const Stock& stock : product.stocks)
    holders += static_cast<int>(std::ranges::count_if(views()[stock.pool].hosts, &HostView::usable));
  return holders;
}

bool Roster::SetAsideFor(Time now, const ProductView& product, LinkId link, bool late, Duration patience) {
  const Member* member = Find(link);
  if (member == nullptr) return false;
  const int pool = market_.PoolOf(member->id);
  // A late host may be slow at everything, so it goes as a whole wherever the other products can spare it.
  const bool needed = std::ranges::any_of(market_.products(), [&](const ProductView& other) {
    return &other != &product && other.OffsetOf(pool) < other.size() && (!late || UsableHolders(other) <= 2);
  });
  if (!needed) return false;
  int holders = 0;
  for (size_t at = 0; at < product.size(); ++at) holders += market_.SizeOf(product[at].pool);
  by_product_.SetAside(now, product.pipeline->product(), link, holders, patience);
  return true;
}

std::span<const PoolView> Roster::ViewsFor(Time now, const ProductView& product) {
  const ProductId id = product.pipeline->product();
  if (!by_product_.AvoidsAny(now, id)) return views();
  product_views_.assign(views().begin(), views().end());
  for (const auto& [link, place] : places_) {
    if (PoolAt(place) < 0 || !by_product_.Avoids(now, id, link)) continue;
    const Match at = market_.PlaceOf(IdAt(place));
    HostView& host = product_views_[at.pool].hosts[at.host];
    host.usable = host.resumes = false;
  }
  return product_views_;
}

void Roster::OnServedElsewhere(Time now, ProductId product, LinkId link, wire::RankerFault fault) {
  by_product_.OnServedElsewhere(now, product, link, fault);
  const std::optional<Place> place = PlaceOf(link);
  if (!place) return;
  Member& member = At(*place);
  if (member.outlier.Ejected(now) || !member.outlier.OnProof()) return;
  const Peers peers = PeersOf(now, *place);
  member.usual_faults = peers.usual;
  // At least half of a pool stays, and so does a host that serves other products.
  const bool room = peers.fit > peers.ejected && !member.served.AnyBut(now, product);
  member.outlier.Judge(now, fault, peers.usual, room);
  Refresh(now, *place);
}

}  // namespace tariff
