#include "tariff/control/matcher_book.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "tariff/budget/terms.h"
#include "tariff/policy/census_rows.h"

namespace tariff {
namespace {

constexpr size_t kMostMatchers = 1 << 16;
constexpr size_t kMostHosts = 1 << 20;
constexpr size_t kMostArrivals = 1 << 12;
// After this much silence a matcher's clock may have restarted with it.
constexpr Duration kClockTrusted = std::chrono::seconds(1);

bool Counts(const wire::Census& row, const std::string& matcher) {
  return std::ranges::binary_search(row.matchers(), matcher, {}, &wire::Census::Matcher::name);
}

std::string HardwareOf(const std::string& host) {
  const size_t hardware = host.find('/') + 1;
  return host.substr(hardware, host.find('/', hardware) - hardware);
}

// A census that was stored since its last report does not count it.
bool IsDropped(const wire::Census* row, const wire::CellReport& report) {
  return row != nullptr && row->version() > report.version() && !Counts(*row, report.matcher());
}

}  // namespace

uint32_t MatcherBook::Matcher::LiveHosts() const {
  uint32_t live = 0;
  for (const wire::CellReport::Pool& pool : report.pools()) live += pool.live_hosts();
  return live;
}

bool MatcherBook::Add(Time now, const wire::CellReport& report) {
  if (matchers_.size() >= kMostMatchers && !matchers_.contains(report.matcher())) return false;
  Matcher& matcher = matchers_[report.matcher()];
  if (now - matcher.at < kClockTrusted && report.sent_us() <= matcher.report.sent_us()) return false;
  if (report.version() > matcher.report.version()) matcher.behind_since = kNever;
  matcher.report = report;
  matcher.report.clear_hosts();
  matcher.at = now;
  matcher.taken = 0;
  std::erase_if(matcher.arrivals, [&](const auto& arrival) { return now > arrival.second.at + kFresh; });
  NoteProcesses(report, matcher);
  NoteHosts(report, matcher);
  return true;
}

bool MatcherBook::AddArrivals(Time now, const wire::CellReport& report) {
  const auto matcher = matchers_.find(report.matcher());
  if (matcher == matchers_.end()) return false;
  std::map<uint64_t, Arrival>& arrivals = matcher->second.arrivals;
  const size_t known = arrivals.size();
  for (const wire::HostReport& host : report.hosts()) {
    if (arrivals.size() < kMostArrivals) arrivals.try_emplace(host.process(), Arrival{host, now});
  }
  return arrivals.size() > known;
}

void MatcherBook::NoteProcesses(const wire::CellReport& report, Matcher& matcher) {
  matcher.silent.clear();
  std::map<std::string, std::vector<budget::Attendance::Host>> processes;
  for (const wire::HostReport& host : report.hosts()) {
    // Hosts that it has lost, or could not take, have no process.
    if (host.process() == 0) continue;
    if (host.state() == wire::HostReport::SILENT) matcher.silent.insert(host.process());
    processes[HardwareOf(host.name())].push_back({.process = host.process(),
                                                  .first_version = Version{host.first_version()},
                                                  .resumed_version = Version{host.resumed_version()}});
  }
  if (report.all_hosts()) matcher.processes = std::move(processes);
}

void MatcherBook::ForgetHosts(const std::string& name, Matcher& matcher) {
  for (const std::string& named : std::exchange(matcher.named, {})) {
    if (const auto host = hosts_.find(named); host != hosts_.end() && host->second.matcher == name)
      hosts_.erase(host);
  }
}

void MatcherBook::NoteHosts(const wire::CellReport& report, Matcher& matcher) {
  if (report.all_hosts()) ForgetHosts(report.matcher(), matcher);
  for (const std::string& name : std::exchange(matcher.troubled, {})) {
    if (const auto host = hosts_.find(name);
        host != hosts_.end() && host->second.matcher == report.matcher()) {
      host->second.report.clear_state();
      host->second.report.clear_ejected_for();
    }
  }
  for (const wire::HostReport& said : report.hosts()) {
    if (hosts_.size() >= kMostHosts) return;
    Host& host = hosts_[said.name()];
    if (host.matcher != report.matcher()) {
      const bool was_live = !host.matcher.empty() && host.report.state() != wire::HostReport::SILENT;
      // It only went to another.
      if (was_live && said.state() == wire::HostReport::SILENT) continue;
      if (was_live) ++matchers_.at(host.matcher).taken;
      matcher.named.push_back(said.name());
    }
    host = {said, report.matcher()};
    if (said.state() > wire::HostReport::RESTING || said.ejected_for() != wire::NO_FAULT)
      matcher.troubled.push_back(said.name());
  }
}

void MatcherBook::Prune(Time now, const Snapshot& snapshot) {
  absl::flat_hash_set<std::string_view> heard;
  for (auto it = matchers_.begin(); it != matchers_.end();) {
    auto& [name, matcher] = *it;
    if (now - matcher.at <= kFresh && !heard.insert(matcher.report.region()).second)
      had_standby_.insert(matcher.report.region());
    const bool behind = matcher.report.version() < snapshot.state().change().version();
    matcher.behind_since = behind ? std::min(matcher.behind_since, now) : kNever;
    const wire::Census* row = FindCensus(snapshot.state(), matcher.report.region());
    // The next planner must learn that it has left, if this one has not stored that.
    const bool awaited = matcher.report.leaving() && row != nullptr && Counts(*row, name);
    // Otherwise the census goes on counting it.
    const bool gone =
        !awaited && now - matcher.at >= kReportLife &&
        (matcher.report.leaving() || matcher.taken >= matcher.LiveHosts() || IsDropped(row, matcher.report));
    if (!gone && now - matcher.at < budget::kFloorTerm) {
      ++it;
      continue;
    }
    ForgetHosts(name, matcher);
    it = matchers_.erase(it);
  }
}

// A matcher that is cut off from the coordinators loses a report or two before it finds another way. Had it
// stopped working, its hosts would be with its neighbours by now.
std::vector<const wire::CellReport*> MatcherBook::Current(Time now) const {
  std::set<std::string_view> heard;
  for (const auto& [name, matcher] : matchers_) {
    if (now - matcher.at <= kFresh) heard.insert(matcher.report.region());
  }
  std::vector<const wire::CellReport*> current;
  for (const auto& [name, matcher] : matchers_) {
    if (now - matcher.at <= 2 * kFresh && heard.contains(matcher.report.region()) &&
        2 * matcher.taken <= matcher.LiveHosts())
      current.push_back(&matcher.report);
  }
  return current;
}

budget::Attendance MatcherBook::Attendance(Time now, const Snapshot& snapshot,
                                           const wire::Census& row) const {
  using enum budget::Attendance::Presence;
  const auto lanes_of = [&](const std::string& hardware) {
    const std::optional<int> index = snapshot.FindClass(hardware);
    return index ? snapshot.policy().classes(*index).lanes() : 0;
  };
  const auto class_of = [&](const std::string& hardware) {
    const std::optional<int> index = snapshot.FindClass(hardware);
    return index ? snapshot.policy().classes(*index).name() : std::string_view();
  };
  budget::Attendance attendance;
  for (const auto& [name, matcher] : matchers_) {
    const wire::CellReport& report = matcher.report;
    if (report.region() != row.region()) {
      if (Counts(row, name)) attendance.matchers.push_back({name, kLeft});
      continue;
    }
    // One that reports, but takes no version, can miss a cut like one that is cut off.
    const bool heard = now <= std::min(matcher.at, matcher.behind_since) + kFresh;
    if (!heard && IsDropped(&row, report)) continue;
    uint32_t lanes = 0;
    uint64_t oldest = report.version();
    for (const wire::CellReport::Pool& pool : report.pools()) {
      lanes += pool.live_hosts() * lanes_of(pool.hardware());
      oldest = std::min(oldest, pool.oldest_version());
    }
    attendance.matchers.push_back({name,
                                   report.leaving() ? kLeft
                                   : heard          ? kHeard
                                                    : kSilent,
                                   Version{oldest}, lanes, Version{report.version()}});
    for (const uint64_t process : report.left_hosts()) attendance.hosts.push_back({process, kLeft});
    for (const auto& [process, arrival] : matcher.arrivals) {
      attendance.hosts.push_back({process, kSilent, Version{arrival.host.first_version()},
                                  lanes_of(HardwareOf(arrival.host.name())),
                                  class_of(HardwareOf(arrival.host.name()))});
    }
    if (!matcher.processes) {
      attendance.unlisted_lanes += heard ? lanes : 0;
      continue;
    }
    const bool current = oldest >= snapshot.state().change().version();
    for (const auto& [hardware, hosts] : *matcher.processes) {
      const std::string_view known = class_of(hardware);
      for (const uint32_t each = lanes_of(hardware); const budget::Attendance::Host& host : hosts) {
        attendance.hosts.push_back({host.process,
                                    heard && !matcher.silent.contains(host.process) ? kHeard : kSilent,
                                    host.first_version, each, known, current, host.resumed_version});
      }
    }
  }
  return attendance;
}

void MatcherBook::Fill(Time now, FleetView& view) const {
  view.had_standby = had_standby_;
  for (const auto& [name, matcher] : matchers_) {
    if (!matcher.report.leaving() || now - matcher.at < kReportLife)
      view.matchers.push_back({&matcher.report, now - matcher.at});
  }
  for (const auto& [name, host] : hosts_)
    view.hosts.push_back({&host.report, &matchers_.at(host.matcher).report});
}

}  // namespace tariff
