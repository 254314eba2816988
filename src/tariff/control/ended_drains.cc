#include "tariff/control/ended_drains.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"

namespace tariff {

std::vector<std::string> EndedDrains::Find(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  std::map<std::string, Time> before = std::exchange(absent_since_, {});
  if (now - std::exchange(called_at_, now) > kReportLife) before.clear();
  std::vector<std::string> ended;
  if (snapshot.policy().drained().empty()) return ended;
  std::set<std::string> heard;
  for (const wire::CellReport* report : reports.Matchers(now)) heard.insert(report->region());
  for (const std::string& name : snapshot.policy().drained()) {
    const std::vector<std::string> parts = absl::StrSplit(name, '/');
    if (parts.size() != 3 || std::ranges::all_of(parts[2], absl::ascii_isdigit) ||
        !heard.contains(parts[0]) || reports.MayRun(name))
      continue;
    const Time since = absent_since_[name] = before.try_emplace(name, now).first->second;
    if (now - since >= kAbsence) ended.push_back(name);
  }
  return ended;
}

}  // namespace tariff
