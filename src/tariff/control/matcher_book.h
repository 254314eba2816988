#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tariff/admin/status.h"
#include "tariff/budget/census.h"

namespace tariff {

// The matchers that have reported, and the hosts that each has named. No policy lists either.
class MatcherBook {
 public:
  // Longer than a matcher's reports are apart, with one missed.
  static constexpr Duration kFresh = std::chrono::milliseconds(1300);

  // Returns false for a copy of a report that it has, or an older one.
  bool Add(Time now, const wire::CellReport& report);
  // Likewise, for hosts that have asked the matcher for their first read.
  bool AddArrivals(Time now, const wire::CellReport& report);
  void Prune(Time now, const Snapshot& snapshot);

  // The reports that stand for the fleet's hosts and demand now.
  std::vector<const wire::CellReport*> Current(Time now) const;
  // Of the row's region. It leaves out silent matchers that the row has dropped.
  budget::Attendance Attendance(Time now, const Snapshot& snapshot, const wire::Census& row) const;
  size_t size() const { return matchers_.size(); }
  void Fill(Time now, FleetView& view) const;

 private:
  struct Arrival {
    wire::HostReport host;
    Time at;
  };
  struct Matcher {
    // Without its hosts.
    wire::CellReport report;
    Time at = kLongAgo;
    // Those of its last whole list, and of any since.
    std::vector<std::string> named;
    // Those of its last report that neither serve nor rest.
    std::vector<std::string> troubled;
    // How many of its live hosts others have named since that report.
    uint32_t taken = 0;
    // The processes in its last whole list, by class, if one has come. Their lanes are not filled in.
    std::optional<std::map<std::string, std::vector<budget::Attendance::Host>>> processes;
    // Those that its last report calls silent.
    std::set<uint64_t> silent;
    // By process. They count as silent hosts, until a later report has had the time to name them.
    std::map<uint64_t, Arrival> arrivals;
    // When it first reported a version without the last change, or kNever if it has that.
    Time behind_since = kNever;

    uint32_t LiveHosts() const;
  };
  struct Host {
    wire::HostReport report;
    // A key of `matchers_`.
    std::string matcher;
  };

  static void NoteProcesses(const wire::CellReport& report, Matcher& matcher);
  void NoteHosts(const wire::CellReport& report, Matcher& matcher);
  void ForgetHosts(const std::string& name, Matcher& matcher);

  std::map<std::string, Matcher> matchers_;
  std::map<std::string, Host> hosts_;
  // As in `FleetView`. It outlasts the matchers, since a dead one is forgotten once its hosts have moved.
  std::set<std::string> had_standby_;
};

}  // namespace tariff
