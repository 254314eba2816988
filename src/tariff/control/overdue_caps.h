#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/control/demand_tracker.h"
#include "tariff/control/report_book.h"
#include "tariff/policy/budgets.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// The ceilings of policy/cap_times.h, for the hosts that a coordinator takes to be at work. Those that it
// hears give up depth, but no baselines, for silent ones that may take more than an equal share.
class OverdueCaps {
 public:
  void Update(Time now, const wire::FleetTime& time, const Snapshot& snapshot, const ReportBook& reports,
              const DemandTracker& demand);
  // For a router of that region, with what it would need to work out a ceiling alone. The time says that the
  // ceiling has been worked out.
  void FillBeat(Time now, const std::string& region, wire::Beat& beat) const;

 private:
  // What the latest reports say of one region, in weighted lanes.
  struct Heard {
    double live = 0;
    double usable = 0;
    // Those in plain lanes, and the baselines a second that they can answer.
    double plain = 0;
    double room = 0;
    bool any_matcher = false;
    // Of the census's matchers: those that report, and those that have the last change.
    int counted_matchers = 0;
    int informed_matchers = 0;
  };
  // What it has seen of one region under this version.
  struct Region {
    // The most that were counted or live, and the latest live ones.
    double most_lanes = 0;
    std::deque<std::pair<Time, double>> live{};
    // `most_lanes`, less the hosts that have since stopped in order, and the lanes of each process that still
    // may.
    double remaining_lanes = 0;
    absl::flat_hash_map<uint64_t, double> processes{};
    Time attended_at = kLongAgo;
    // All its matchers have had the last change, and so know of the cap.
    bool informed = false;

    void NoteLive(Time now, double lanes);
    void NoteDepartures(Version counted, const budget::Attendance& attendance,
                        const budget::LaneWeights& weights);
  };
  struct Count {
    // The plain lanes that can get work, and their weight together with the ones that are no longer heard.
    double heard = 0;
    LaneTotals working;
    // Empty unless silent hosts may take more than an equal share.
    wire::Absence absence;
    double room = 0;
  };

  static std::vector<Heard> Hear(Time now, const Snapshot& snapshot, const ReportBook& reports);
  void Adopt(const Snapshot& snapshot);
  Count Recount(Time now, const Snapshot& snapshot, const ReportBook& reports);

  Version version_{};
  uint64_t change_ = 0;
  LaneTotals counted_;
  std::vector<Region> regions_;
  // When the fleet's time was 0.
  std::optional<Time> epoch_;
  // As in `Beat.working_lanes` and `Beat.absence`.
  std::vector<float> stated_;
  wire::Absence absence_;
  std::map<std::string, float> ceilings_;
};

}  // namespace tariff
