#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "tariff/budget/terms.h"
#include "tariff/wire/budget.pb.h"

namespace tariff::budget {

// Rule 8: a matcher's floor in a version that divides a budget, which its last read found undivided.
struct Opening {
  double floor = 0;
  // When that read began.
  Time read_at;
  // The part of the cap that silent hosts may be spending.
  double withheld = 0;
};

// What one matcher process holds of one cap, in shares. Wherever its terms may fall, `leased_until` is when
// the last sublease so far ends.
class Holder {
 public:
  // `lanes` is the cap.
  Holder(Version since, double lanes, std::optional<Opening> opening);

  Version since() const { return since_; }
  uint64_t epoch() const { return taken_.first; }
  // Its lease, or its floor once that has ended.
  double Share(Time at) const { return std::max(Lease(at), Floor(at)); }
  double Floor(Time at) const { return at < floor_until_ ? terms_.floor() : 0; }
  double per_lane() const { return terms_.per_lane(); }
  // Rule 12: its share while hosts of so many lanes are present.
  double ShareFor(Time at, double lanes) const { return std::min(Share(at), terms_.spread() * lanes); }
  double LeaseFor(Time at, double lanes) const { return std::min(Lease(at), terms_.spread() * lanes); }
  // The most that it should spend, while it makes up for a cut that others have missed.
  double ceiling() const { return ceiling_; }
  // Only baselines may take it past this.
  double depth_ceiling() const { return depth_ceiling_; }
  // Whether a planner raises the ceiling as baselines grow.
  bool CeilingIsPlanned(Time now) const { return Connected(now) && !kept_; }
  // The next time after `at` at which Share falls.
  Time NextFall(Time at) const;
  // The next time at which its holding will show less.
  Time NextRelease(Time now) const;
  // Whether a planner has lately answered it.
  bool Connected(Time now) const { return now < granted_at_ + kSilence; }
  // This process was running before the cap began, so no predecessor has had any of it.
  bool opened() const { return opened_; }
  // No planner has heard of its sessions, so none limits it to them.
  bool AdmitsAll() const { return opened_ && taken_ == Order(); }

  // Each returns whether it was taken.
  bool OnGrant(Time now, const wire::Grant& grant, Time leased_until);
  // `started` is when this process did.
  bool OnEscrow(Time now, const wire::Escrow& escrow, Time started, Time leased_until);

  // Gives up all that it holds, and takes no more.
  void Close(Time now, Time leased_until);

  // Fills in the last grant, and what is held apart from escrows.
  void Show(Time now, wire::Holding& holding) const;
  void Deposit(const Echo& host, wire::Escrow& escrow) const;

 private:
  // A grant's epoch and serial.
  using Order = std::pair<uint64_t, uint64_t>;

  double Lease(Time at) const { return at < lease_until_ ? terms_.lease() : 0; }
  // With `only_lower`, no term rises.
  void Take(Time now, const wire::Terms& terms, bool only_lower, Time leased_until);

  Version since_;
  bool opened_ = false;
  bool adopted_ = false;
  bool closed_ = false;
  Order taken_;
  Time granted_at_ = kLongAgo;
  wire::Terms terms_;
  double ceiling_ = 1;
  double depth_ceiling_ = 1;
  // Both, as they were before the grants that lift neither.
  std::optional<std::pair<double, double>> kept_;
  Time lease_until_ = kLongAgo;
  Time floor_until_ = kLongAgo;
  // Earlier terms that subleases or escrows may still rest on.
  Outstanding former_lease_;
  Outstanding former_floor_;
  Outstanding former_per_lane_;
  Outstanding former_spread_;
};

}  // namespace tariff::budget
