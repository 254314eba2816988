#include "tariff/admin/nodes.h"

#include <algorithm>
#include <map>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "tariff/admin/budgets.h"
#include "tariff/admin/text.h"
#include "tariff/policy/cells.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/floors.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"
#include "tariff/policy/process_drains.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

using Status = wire::FleetStatus;

bool HasOpenHost(const wire::Policy& policy, const std::vector<std::string>& hosts) {
  const absl::flat_hash_set<std::string> drained = DrainedNames(policy);
  return std::ranges::any_of(hosts, [&](const std::string& host) {
    const std::pair<std::string, std::string> place = absl::StrSplit(host, '/');
    const auto& [region, hardware] = place;
    return Named(policy.regions(), region) != nullptr && Named(policy.classes(), hardware) != nullptr &&
           !drained.contains(region) && !drained.contains(host);
  });
}

absl::Status CheckLabels(const wire::Policy& policy, const absl::flat_hash_set<std::string>& labels,
                         const wire::ChangeRequest& request) {
  for (const std::string& name : (request.has_drain() ? request.drain() : request.undrain()).names()) {
    if (absl::StrContains(name, '/') || Named(policy.regions(), name) != nullptr ||
        Named(policy.cells(), name) != nullptr || std::ranges::count(policy.drained(), name) > 0 ||
        std::ranges::count(policy.unlisted_drains(), name) > 0 || labels.contains(name))
      continue;
    return absl::InvalidArgumentError(
        absl::StrCat("there is no region, cell or host ", Quote(name), "; a host is REGION/CLASS/NAME"));
  }
  return absl::OkStatus();
}

}  // namespace

void ListNodes(const Snapshot& snapshot, const FleetView& view, Status& status) {
  std::map<std::string, Status::Matcher> matchers;
  for (const wire::Census& row : snapshot.state().census()) {
    for (const std::string& name :
         row.cut() != 0 || row.has_doubted_lanes() ? CountedNames(row) : std::vector<std::string>()) {
      matchers[name].set_region(row.region());
      matchers[name].set_silent(true);
    }
  }
  for (const HeldFloor& floor : HeldFloors(snapshot.state())) {
    Status::Matcher& matcher = matchers[floor.matcher];
    matcher.set_region(floor.region);
    matcher.set_floor(InUnit(snapshot.policy(), floor.lanes));
    matcher.set_silent(true);
  }
  for (const auto& [report, age] : view.matchers) {
    Status::Matcher& matcher = matchers[report->matcher()];
    matcher.set_region(report->region());
    matcher.set_silent(age >= kReportLife);
    matcher.set_cell(report->cell());
    matcher.set_version(report->version());
    for (const wire::CellReport::Pool& pool : report->pools()) {
      if (matcher.silent()) break;
      matcher.set_live_hosts(matcher.live_hosts() + pool.live_hosts());
      if (matcher.has_floor())
        matcher.set_allowance(
            matcher.allowance() +
            InUnit(snapshot.policy(), pool.allowance() * LaneWeight(snapshot.policy(), pool.hardware())));
    }
  }
  for (const auto& [report, matcher] : view.hosts) {
    Status::Host& host = *status.add_hosts();
    host.set_name(report->name());
    host.set_matcher(matcher->matcher());
    const auto state = matchers[host.matcher()].silent() ? wire::HostReport::SILENT : report->state();
    const bool ejected = state == wire::HostReport::UNABLE && report->ejected_for() != wire::NO_FAULT;
    host.set_state(ejected ? "ejected" : absl::AsciiStrToLower(wire::HostReport::State_Name(state)));
  }
  for (auto& [name, matcher] : matchers) {
    matcher.set_name(name);
    *status.add_matchers() = std::move(matcher);
  }
}

std::string FormatNodes(const Status& status) {
  if (status.matchers().empty()) return "";
  const auto lanes = [](bool known, double amount) { return known ? absl::StrFormat("%.2f", amount) : "-"; };
  const std::string unit = status.has_power() ? " KW" : "";
  std::vector<std::vector<std::string>> matchers = {
      {"MATCHER", "REGION", "VERSION", "HOSTS", "ALLOWANCE" + unit, "FLOOR" + unit}};
  for (const Status::Matcher& matcher : status.matchers()) {
    matchers.push_back({matcher.name(), matcher.region(), absl::StrCat(matcher.version()),
                        matcher.silent() ? "silent" : absl::StrCat(matcher.live_hosts()),
                        lanes(matcher.has_allowance(), matcher.allowance()),
                        lanes(matcher.has_floor(), matcher.floor())});
  }
  std::vector<std::vector<std::string>> hosts = {{"HOST", "MATCHER", "STATE"}};
  for (const Status::Host& host : status.hosts())
    hosts.push_back({host.name(), host.matcher(), host.state()});
  return absl::StrCat("\n", Table("llrrrr", matchers), "\n", Table("lll", hosts));
}

const wire::CellReport* FindRunning(const FleetView& view, const std::string& name) {
  for (const auto& [report, age] : view.matchers) {
    if (age < kReportLife && Retires(name, report->matcher(), report->region())) return report;
  }
  return nullptr;
}

absl::Status CheckMatchers(const wire::Policy& policy, const FleetView& view,
                           const wire::ChangeRequest& request) {
  absl::flat_hash_set<std::string> labels;
  for (const auto& heard : view.matchers) labels.insert(heard.report->cell());
  if (absl::Status known = CheckLabels(policy, labels, request); !known.ok()) return known;
  for (const std::string& name : request.retire().names()) {
    if (const wire::CellReport* report = FindRunning(view, name))
      return absl::FailedPreconditionError(
          absl::StrCat("the matcher ", report->matcher(), " is still running; stop it first"));
  }
  return absl::OkStatus();
}

absl::Status CheckMatchers(const wire::Policy& policy, const Status& status,
                           const wire::ChangeRequest& request) {
  absl::flat_hash_set<std::string> labels;
  for (const Status::Matcher& matcher : status.matchers()) {
    if (matcher.has_cell()) labels.insert(matcher.cell());
  }
  return CheckLabels(policy, labels, request);
}

absl::Status CheckUndrain(const wire::State& state, const wire::ChangeRequest& request) {
  const auto& names = request.undrain().names();
  for (const std::string& name : names) {
    if (std::ranges::count(state.policy().drained(), name) > 0) continue;
    for (const std::string& former : ProcessDrains(state, name)) {
      if (std::ranges::count(names, former) > 0) continue;
      return absl::InvalidArgumentError(
          absl::StrCat(name, " is drained under the name that it had in 0.5.0; undrain ", former));
    }
  }
  return absl::OkStatus();
}

std::vector<std::string> RunningHosts(const Status& status) {
  std::vector<std::string> names;
  for (const Status::Host& host : status.hosts()) {
    if (host.state() != "silent" && host.state() != "unable") names.push_back(host.name());
  }
  return names;
}

absl::Status CheckHosts(const Status& status, const wire::ChangeRequest& request, const wire::Policy& before,
                        const wire::Policy& after) {
  absl::flat_hash_set<std::string> known(before.drained().begin(), before.drained().end());
  for (const Status::Host& host : status.hosts()) known.insert(host.name());
  for (const std::string& name : request.drain().names()) {
    // The policy has been checked against the numbers that its cells list.
    const bool listed =
        !before.cells().empty() && std::ranges::all_of(name.substr(name.rfind('/') + 1), absl::ascii_isdigit);
    if (absl::StrContains(name, '/') && !listed && !known.contains(name))
      return absl::InvalidArgumentError(absl::StrCat("there is no region, cell or host ", Quote(name),
                                                     "; `tariff status --hosts` lists the hosts"));
  }
  const std::vector<std::string> running = RunningHosts(status);
  if (!HasOpenHost(before, running) || HasOpenHost(after, running)) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(
      "no host would be left to serve",
      std::ssize(running) < status.hosts_size() ? ": the others are not running, or are cut off" : ""));
}

}  // namespace tariff
