#include "tariff/budget/holder.h"

namespace tariff::budget {

Holder::Holder(Version since, double lanes, std::optional<Opening> opening)
    : since_(since), opened_(opening.has_value()) {
  if (!opening) return;
  terms_.set_floor(Within(opening->floor, 1));
  // No lane can spend more, and with more, one host that died with this matcher would strand the whole floor.
  terms_.set_per_lane(Within(1 / lanes, 1));
  terms_.set_spread(terms_.per_lane());
  floor_until_ = opening->read_at + kFloorTerm;
  if (opening->withheld > 0) ceiling_ = (1 - Within(opening->withheld, 1)) * terms_.floor();
}

Time Holder::NextFall(Time at) const {
  return std::min(lease_until_ > at ? lease_until_ : kNever, floor_until_ > at ? floor_until_ : kNever);
}

Time Holder::NextRelease(Time now) const {
  return std::min(former_lease_.NextFall(now, Lease(now) * (1 + kWorthSending)),
                  former_floor_.NextFall(now, Share(now) * (1 + kWorthSending)));
}

void Holder::Take(Time now, const wire::Terms& terms, bool only_lower, Time leased_until) {
  former_lease_.Add(now, Lease(now), leased_until);
  former_floor_.Add(now, Floor(now), leased_until);
  former_per_lane_.Add(now, terms_.per_lane(), now + kEscrowTerm);
  former_spread_.Add(now, terms_.spread(), now + kEscrowTerm);
  terms_.set_spread(Within(terms.spread(), only_lower ? terms_.spread() : 1));
  terms_.set_lease(Within(terms.lease(), only_lower ? Lease(now) : 1));
  terms_.set_floor(Within(terms.floor(), only_lower ? Floor(now) : 1));
  terms_.set_per_lane(Within(terms.per_lane(), only_lower ? terms_.per_lane() : 1));
}

bool Holder::OnGrant(Time now, const wire::Grant& grant, Time leased_until) {
  const Order order(grant.epoch(), grant.serial());
  if (order <= taken_) return false;
  taken_ = order;
  granted_at_ = now;
  Take(now, grant.terms(), /*only_lower=*/closed_ || !grant.has_admits(), leased_until);
  lease_until_ = std::min(FromStamp(grant.lease_until_us()), now + kLeaseTerm);
  floor_until_ = std::min(FromStamp(grant.floor_until_us()), now + kFloorTerm);
  if (!grant.keeps_withholding()) {
    kept_.reset();
  } else if (!kept_) {
    kept_ = {ceiling_, depth_ceiling_};
  }
  ceiling_ = grant.withheld() > 0 ? (1 - Within(grant.withheld(), 1)) * Share(now) : 1;
  depth_ceiling_ = grant.baselines_only() > 0
                       ? (1 - Within(grant.baselines_only(), 1)) * std::min(ceiling_, Share(now))
                       : ceiling_;
  if (!kept_) return true;
  ceiling_ = std::min(ceiling_, kept_->first);
  depth_ceiling_ = std::min(depth_ceiling_, kept_->second);
  return true;
}

void Holder::Close(Time now, Time leased_until) {
  closed_ = true;
  Take(now, {}, /*only_lower=*/true, leased_until);
}

// Rule 7. It keeps to the least of the escrows, since each vouches only for the sessions of its own time.
bool Holder::OnEscrow(Time now, const wire::Escrow& escrow, Time started, Time leased_until) {
  if (opened_ || closed_ || taken_ != Order()) return false;
  const Time until = started + std::clamp(Duration(escrow.floor_left_us()), {}, kFloorTerm);
  Take(now, escrow.terms(), /*only_lower=*/adopted_, leased_until);
  floor_until_ = adopted_ ? std::min(floor_until_, until) : until;
  if (escrow.has_ceiling()) ceiling_ = Within(escrow.ceiling(), ceiling_);
  if (escrow.has_depth_ceiling()) depth_ceiling_ = Within(escrow.depth_ceiling(), depth_ceiling_);
  adopted_ = true;
  return true;
}

void Holder::Show(Time now, wire::Holding& holding) const {
  holding.set_epoch(taken_.first);
  holding.set_serial(taken_.second);
  wire::Terms& held = *holding.mutable_held();
  held.set_lease(std::max(Lease(now), former_lease_.At(now)));
  held.set_floor(std::max(Floor(now), former_floor_.At(now)));
  held.set_per_lane(std::max(terms_.per_lane(), former_per_lane_.At(now)));
  held.set_spread(std::max(terms_.spread(), former_spread_.At(now)));
}

void Holder::Deposit(const Echo& host, wire::Escrow& escrow) const {
  escrow.mutable_terms()->set_floor(terms_.floor());
  escrow.mutable_terms()->set_per_lane(terms_.per_lane());
  escrow.mutable_terms()->set_spread(terms_.spread());
  if (ceiling_ < 1) escrow.set_ceiling(ceiling_);
  if (depth_ceiling_ < 1) escrow.set_depth_ceiling(depth_ceiling_);
  escrow.set_floor_until_us(host.Translate(std::max(floor_until_, host.heard_at)));
}

}  // namespace tariff::budget
