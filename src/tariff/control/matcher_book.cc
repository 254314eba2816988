#include "tariff/control/matcher_book.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/budget/terms.h"

namespace tariff {
namespace {

constexpr size_t kMostMatchers = 1 << 16;
constexpr size_t kMostHosts = 1 << 20;
// After this much silence a matcher's clock may have restarted with it.
constexpr Duration kClockTrusted = std::chrono::seconds(1);

// It last reported under a cap that no longer lists it. A restore may only have lost its name.
bool IsRetired(const Snapshot& snapshot, const wire::CellReport& report) {
  const auto drops = [&](const std::optional<Snapshot::Cap>& cap) {
    return cap && report.version() >= std::max(Number(cap->since), snapshot.plan().restored_version()) &&
           !cap->FloorOf(report.matcher());
  };
  const std::optional<int> region = snapshot.FindRegion(report.region());
  return snapshot.state().change().version() > report.version() &&
         (drops(snapshot.FleetCap()) || (region && drops(snapshot.RegionCap(*region))));
}

}  // namespace

uint32_t MatcherBook::Matcher::LiveHosts() const {
  uint32_t live = 0;
  for (const wire::CellReport::Pool& pool : report.pools()) live += pool.live_hosts();
  return live;
}

void MatcherBook::Matcher::Lose(const wire::HostReport& host) {
  if (taken++ == 0) rest = report;
  if (host.state() > wire::HostReport::RESTING) return;
  for (wire::CellReport::Pool& pool : *rest.mutable_pools()) {
    if (pool.usable_hosts() == 0 ||
        !host.name().starts_with(absl::StrCat(rest.region(), "/", pool.hardware(), "/")))
      continue;
    pool.set_allowance(pool.allowance() - pool.allowance() / static_cast<float>(pool.usable_hosts()));
    pool.set_usable_hosts(pool.usable_hosts() - 1);
  }
}

bool MatcherBook::Add(Time now, const wire::CellReport& report) {
  if (matchers_.size() >= kMostMatchers && !matchers_.contains(report.matcher())) return false;
  Matcher& matcher = matchers_[report.matcher()];
  if (now - matcher.at < kClockTrusted && report.sent_us() <= matcher.report.sent_us()) return false;
  matcher.report = report;
  matcher.report.clear_hosts();
  matcher.at = now;
  matcher.taken = 0;
  NoteHosts(report, matcher);
  return true;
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
    if (const auto host = hosts_.find(name); host != hosts_.end() && host->second.matcher == report.matcher())
      host->second.report.clear_state();
  }
  for (const wire::HostReport& said : report.hosts()) {
    if (hosts_.size() >= kMostHosts) return;
    Host& host = hosts_[said.name()];
    if (host.matcher != report.matcher()) {
      const bool was_live = !host.matcher.empty() && host.report.state() != wire::HostReport::SILENT;
      // It only went to another.
      if (was_live && said.state() == wire::HostReport::SILENT) continue;
      if (was_live) matchers_.at(host.matcher).Lose(host.report);
      matcher.named.push_back(said.name());
    }
    host = {said, report.matcher()};
    if (said.state() > wire::HostReport::RESTING) matcher.troubled.push_back(said.name());
  }
}

void MatcherBook::Prune(Time now, const Snapshot& snapshot) {
  for (auto it = matchers_.begin(); it != matchers_.end();) {
    auto& [name, matcher] = *it;
    // It has no host that it could feed unseen. Any other is missed for as long as it could hold a floor.
    const bool gone = now - matcher.at >= kReportLife &&
                      (matcher.report.leaving() || matcher.taken >= matcher.LiveHosts() ||
                       IsRetired(snapshot, matcher.report));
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

std::vector<const wire::CellReport*> MatcherBook::Missing(Time now) const {
  const std::vector<const wire::CellReport*> current = Current(now);
  std::vector<const wire::CellReport*> missing;
  for (auto next = current.begin(); const auto& [name, matcher] : matchers_) {
    if (next != current.end() && *next == &matcher.report) {
      ++next;
    } else if (matcher.taken < matcher.LiveHosts() && !matcher.report.leaving()) {
      missing.push_back(matcher.taken > 0 ? &matcher.rest : &matcher.report);
    }
  }
  return missing;
}

void MatcherBook::Fill(Time now, FleetView& view) const {
  for (const auto& [name, matcher] : matchers_) view.matchers.push_back({&matcher.report, now - matcher.at});
  for (const auto& [name, host] : hosts_)
    view.hosts.push_back({&host.report, &matchers_.at(host.matcher).report});
}

}  // namespace tariff
