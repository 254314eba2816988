#pragma once

#include <cstdint>
#include <vector>

#include "tariff/economy/bid.h"
#include "tariff/economy/units.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// The probe rule. Work that is thought too dear is not run, so only a probe can correct its figure. A probe
// that was in vain is a debt, which is repaid out of kShare of the allowance, in the order in which debts
// arose. A figure is probed again once its own debt is repaid. So the stalest figure goes first, and one that
// owes nothing never waits for another caller's.
class Probes {
 public:
  // One mean cost.
  struct Figure {
    // Its upper half names the caller, as in `Study.cost_source`.
    uint64_t source;
    // A host's key, or kWholeBaseline.
    int64_t scorer;

    bool operator==(const Figure&) const = default;
  };
  static constexpr int kWholeBaseline = -1;
  // The source of a host's own figures.
  static constexpr uint64_t kOwn = uint64_t{1} << 32;
  // Stands for all calls that requests make alone only to be measured.
  static constexpr Figure kOwnCalls{kOwn << 1, 0};
  static constexpr double kShare = 0.02;

  // Costs that no caller stated go by their surface.
  static uint64_t SourceOf(const frame::Bid& bid, std::string_view surface);

  bool MayRun(Time now, Figure figure) const;
  // `lanes` is the allowance.
  void Charge(Time now, Figure figure, Duration waste, double lanes);

  // A probe has borne out a prior. Others like it then need none.
  void Confirm(Figure figure, Time until);
  bool Confirmed(Time now, Figure figure) const;

 private:
  struct Entry {
    Figure figure;
    Time until;
  };

  // Each list has a figure once at most, and is short: the entry that ends first makes way.
  static void Note(std::vector<Entry>& entries, Entry entry);

  std::vector<Entry> debts_;
  std::vector<Entry> confirmed_;
  Time repaid_at_ = kLongAgo;
};

}  // namespace tariff
