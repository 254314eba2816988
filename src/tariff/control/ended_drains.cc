#include "tariff/control/ended_drains.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "tariff/policy/named.h"
#include "tariff/policy/stored_form.h"
#include "tariff/policy/validate.h"

namespace tariff {

std::vector<std::string> EndedDrains::Find(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  std::map<std::string, Time> before = std::exchange(absent_since_, {});
  if (now - std::exchange(called_at_, now) > kReportLife) before.clear();
  std::vector<std::string> ended;
  if (!HasDrains(snapshot.policy())) return ended;
  const wire::Policy& policy = snapshot.policy();
  std::set<std::string> heard;
  std::set<std::string> labels;
  for (const wire::CellReport* report : reports.Matchers(now)) {
    heard.insert(report->region());
    labels.insert(report->cell());
  }
  if (std::exchange(listed_for_, snapshot.version()) != snapshot.version()) {
    const std::vector<std::string> known =
        KnownPlaces(policy, {policy.drained().begin(), policy.drained().end()});
    places_ = {known.begin(), known.end()};
  }
  const auto has_gone = [&](const std::string& name) {
    const std::vector<std::string> parts = absl::StrSplit(name, '/');
    if (parts.size() != 3)
      return !places_.contains(name) && !labels.contains(name) && std::ssize(heard) >= policy.regions_size();
    const bool is_place = std::ranges::all_of(parts[2], absl::ascii_isdigit) && places_.contains(name);
    return !is_place && heard.contains(parts[0]) && !reports.MayRun(name);
  };
  auto names = policy.drained();
  names.MergeFrom(policy.unlisted_drains());
  for (const std::string& name : names) {
    // Such a host runs under another name.
    if (Named(snapshot.state().drained_hosts(), name) != nullptr || !has_gone(name)) continue;
    const Time since = absent_since_[name] = before.try_emplace(name, now).first->second;
    if (now - since >= kAbsence) ended.push_back(name);
  }
  return ended;
}

}  // namespace tariff
