#pragma once

#include <map>
#include <string>
#include <vector>

#include "tariff/admin/status.h"

namespace tariff {

// The matchers that have reported, and the hosts that each has named. No policy lists either.
class MatcherBook {
 public:
  // Longer than a matcher's reports are apart, with one missed.
  static constexpr Duration kFresh = std::chrono::milliseconds(1300);

  // Returns false for a copy of a report that it has, or an older one.
  bool Add(Time now, const wire::CellReport& report);
  void Prune(Time now, const Snapshot& snapshot);

  // The reports that stand for the fleet's hosts and demand now.
  std::vector<const wire::CellReport*> Current(Time now) const;
  // The last reports of the others, less the hosts that have gone elsewhere, if any are left.
  std::vector<const wire::CellReport*> Missing(Time now) const;
  bool MayRun(const std::string& host) const {
    const auto found = hosts_.find(host);
    return found != hosts_.end() && found->second.report.state() != wire::HostReport::SILENT;
  }
  size_t size() const { return matchers_.size(); }
  void Fill(Time now, FleetView& view) const;

 private:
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
    // That report without them. Only while there are any.
    wire::CellReport rest;

    void Lose(const wire::HostReport& host);
    uint32_t LiveHosts() const;
  };
  struct Host {
    wire::HostReport report;
    // A key of `matchers_`.
    std::string matcher;
  };

  void NoteHosts(const wire::CellReport& report, Matcher& matcher);
  void ForgetHosts(const std::string& name, Matcher& matcher);

  std::map<std::string, Matcher> matchers_;
  std::map<std::string, Host> hosts_;
};

}  // namespace tariff
