#pragma once

#include <array>
#include <map>
#include <optional>

#include "tariff/host/scheduler.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Sets a host's meters by its version and by the terms of its matchers' leases. It follows one of the two,
// the lessor, which is the last to have given it a lease. A fall binds at once, and a raise only with a lease
// for it, or once the last has ended. Shares are in lanes.
class PlannedAllowance {
 public:
  PlannedAllowance(Scheduler& scheduler, Ledger* ledger) : scheduler_(scheduler), ledger_(ledger) {}

  void Start(Time now) { started_ = now; }
  // A version that is current. `planned` is the plan's allowance, absent if it has no place for the host.
  void Adopt(Time now, const Snapshot& snapshot, std::optional<double> planned, int stated_lanes);
  // Returns whether the allowance has changed.
  bool OnBeat(Time now, const Peer& matcher);
  void OnGone(const Peer& matcher);
  // `sent_at` is no later than the matcher sent it.
  void OnWork(Time now, const Peer& matcher, Time sent_at);
  void OnGrant(Time now, const Peer& matcher, const wire::Lease& lease);
  // For work that would outlast its lease.
  wire::Lease Ask(Time now);

  Time NextWake() const { return std::min(raise_at_, record_at_); }
  // Returns whether the allowance has changed.
  bool OnWake(Time now);
  // Until the first version, when a predecessor's work is paid for at the latest.
  std::optional<Time> UnknownUntil() const {
    return version_ == Version{} ? std::optional(started_ + kLongestLead) : std::nullopt;
  }

 private:
  struct Seat {
    const Peer* link = nullptr;
    // When the work that it sent to the host's predecessors is paid for.
    Time paid_at = kNever;
    // Absent: whatever the plan says.
    std::optional<double> share = 0;
    // When that last rose, and the least that it has been since a lease ended before then.
    Time rose_at = kLongAgo;
    double least = 0;
  };

  static size_t SeatOf(const Peer& matcher) { return matcher.hello.seat() == 0 ? 0 : 1; }
  MeteredLanes& lanes() const { return scheduler_.lanes(); }
  bool Warm(Time now) const { return now >= lanes().usable_from(); }
  void NotePlanned(const Snapshot& snapshot);
  // What a lease from the seat is for, as a share of the host's lane time.
  double From(size_t seat) const;
  // Makes the seat its lessor, with a lease until then. Returns whether the allowance has changed.
  bool Follow(Time now, size_t seat, Time until);
  void Set(Time now, double allowance);
  void Record(Time now);

  Scheduler& scheduler_;
  Ledger* ledger_;
  Time started_;
  std::array<Seat, 2> seats_;
  size_t lessor_ = 0;
  Version version_{};
  bool divided_ = false;
  Duration longest_lease_{};
  double planned_ = 0;
  // The same by version, for the last few that no operator's cut has overtaken, and the cell's total in the
  // last.
  std::map<Version, double> lately_planned_;
  double cell_total_ = 0;
  double highest_allowance_ = 0;
  // What a share is spread over.
  double lanes_ = 1;
  // When a raise that came without a lease can be taken up.
  Time raise_at_ = kNever;
  // Of the ledger's last entry.
  Version recorded_{};
  Time recorded_at_;
  double recorded_allowance_ = 0;
  // When a fall that a running call holds up is complete.
  Time record_at_ = kNever;
};

}  // namespace tariff
