#include "tariff/admin/survey.h"

#include <algorithm>
#include <optional>
#include <set>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/admin/change.h"
#include "tariff/admin/product_status.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/floors.h"

namespace tariff {
namespace {

using CellHeard = FleetView::Heard<wire::CellReport>;

template <class Heard>
bool IsFresh(const Heard* heard) {
  return heard != nullptr && heard->age < kReportLife;
}

class Surveyor {
 public:
  Surveyor(const Snapshot& snapshot, const FleetView& view)
      : snapshot_(snapshot), policy_(snapshot.policy()), view_(view), regions_(policy_.regions_size()) {
    for (RegionSurvey& region : regions_) {
      region.classes.resize(policy_.classes_size());
      region.routed.resize(regions_.size());
      region.in_force = region.with_model = Number(snapshot.version());
    }
    for (int index = 0; index < policy_.regions_size(); ++index)
      regions_[index].had_standby = view.had_standby.contains(policy_.regions(index).name());
    for (const auto& gateway : view.gateways)
      oldest_gateway_ = std::min(oldest_gateway_, gateway.report->version());
    for (const FleetView::Router& router : view.ahead) ahead_.emplace(router.name, &router);
  }

  std::vector<RegionSurvey> Run() {
    for (const FleetView::Coordinator& peer : view_.coordinators) {
      NameIfLagging(snapshot_.FindRegion(peer.region).value_or(0), peer.name, IsFresh(&peer),
                    Number(peer.version));
    }
    for (int region = 0; region < policy_.regions_size(); ++region) AddMissingGateways(region);
    for (const CellHeard& matcher : view_.matchers) AddMatcher(matcher);
    AddUnheardMatchers();
    for (const wire::Census& row : snapshot_.state().census()) AddUnconfirmed(row);
    AddEmptySeats();
    for (const auto& gateway : view_.gateways) AddGateway(gateway);
    AwaitFrozenModel();
    while (!ahead_.empty()) {
      const FleetView::Router& router = *ahead_.begin()->second;
      NameIfLagging(snapshot_.FindRegion(router.region).value_or(0), router.name, false, 0);
    }
    AddHosts();
    return std::move(regions_);
  }

 private:
  // Builds a name only if it is kept, since a dead region has thousands.
  template <class MakeName>
  wire::FleetStatus::Laggard* AddLaggard(int index, const MakeName& name, bool silent, uint64_t version) {
    RegionSurvey& region = regions_[index];
    if (++region.laggard_count > kNamedLaggards) return nullptr;
    wire::FleetStatus::Laggard& laggard = region.laggards.emplace_back();
    laggard.set_name(name());
    laggard.set_region(policy_.regions(index).name());
    laggard.set_silent(silent);
    laggard.set_version(version);
    return &laggard;
  }

  // A node is not behind while its report may be older than the change.
  void NameIfLagging(int region, const std::string& name, bool fresh, uint64_t version) {
    if (const auto ahead = ahead_.extract(name)) {
      regions_[region].in_force = 0;
      if (auto* named = AddLaggard(
              region, [&] { return name; }, false, Number(ahead.mapped()->version)))
        named->set_ahead(true);
    } else if (!fresh ||
               (version < snapshot_.state().change().version() && view_.change_age >= kReportLife)) {
      AddLaggard(
          region, [&] { return name; }, !fresh, version);
    }
  }

  // Those that this coordinator has never heard, or has forgotten, may have any version.
  void AddMissingGateways(int index) {
    const wire::Policy::Region& region = policy_.regions(index);
    std::set<std::string> known;
    for (const auto& gateway : view_.gateways) {
      if (gateway.report->region() == region.name()) known.insert(gateway.report->name());
    }
    const uint32_t expected = std::min(region.gateways(), CountedGateways(snapshot_.state(), region.name()));
    for (uint32_t number = 0; known.size() < expected; ++number) {
      const auto [name, missing] = known.insert(absl::StrCat(region.name(), "/gateway/", number));
      if (!missing) continue;
      NameIfLagging(index, *name, false, 0);
      regions_[index].with_model = 0;
      ++regions_[index].silent_gateways;
      oldest_gateway_ = 0;
    }
  }

  // A silent matcher may only be cut off. But it gets its work from gateways, each of which first hands it
  // its own version, as it does to its hosts.
  void AddSilentMatcher(int index, const std::string& name, uint64_t version) {
    RegionSurvey& region = regions_[index];
    region.in_force =
        ahead_.contains(name) ? 0 : std::min(region.in_force, std::max(version, oldest_gateway_));
    ++region.silent_matchers;
    silent_matchers_.insert(name);
    NameIfLagging(index, name, false, version);
  }

  // Of the matcher and the hosts that it feeds.
  uint64_t OldestVersion(const wire::CellReport& report) const {
    uint64_t oldest = report.version();
    for (const wire::CellReport::Pool& pool : report.pools()) {
      if (pool.live_hosts() > 0 && snapshot_.FindClass(pool.hardware()))
        oldest = std::min(oldest, pool.oldest_version());
    }
    return oldest;
  }

  void AddMatcher(const CellHeard& heard) {
    const wire::CellReport& report = *heard.report;
    const std::optional<int> index = snapshot_.FindRegion(report.region());
    if (!index) return;
    RegionSurvey& region = regions_[*index];
    const uint64_t oldest = OldestVersion(report);
    region.last_heard = std::min(region.last_heard.value_or(oldest), oldest);
    if (!IsFresh(&heard) || ahead_.contains(report.matcher()))
      return AddSilentMatcher(*index, report.matcher(), report.version());
    NameIfLagging(*index, report.matcher(), true, report.version());
    region.heard = true;
    region.in_force = std::min(region.in_force, oldest);
    ++region.live_matchers;
    for (const wire::CellReport::Pool& pool : report.pools()) {
      const std::optional<int> hardware = snapshot_.FindClass(pool.hardware());
      if (!hardware || pool.live_hosts() == 0) continue;
      RegionSurvey::Class& sum = region.classes[*hardware];
      const uint32_t resting = std::min(pool.resting_hosts(), pool.live_hosts());
      sum.live_hosts += pool.live_hosts();
      sum.resting_hosts += resting;
      sum.allowance += pool.allowance();
      sum.spend += pool.spend();
      sum.price_sum += static_cast<double>(pool.live_hosts() - resting) * pool.price();
      sum.backlog_ms_sum += static_cast<double>(pool.live_hosts() - resting) * pool.backlog_ms();
    }
  }

  // This coordinator may have started since they fell silent. Only those that hold a floor are known by name.
  void AddUnheardMatchers() {
    std::set<std::string_view> heard;
    for (const CellHeard& matcher : view_.matchers) heard.insert(matcher.report->matcher());
    for (const HeldFloor& floor : HeldFloors(snapshot_.state())) {
      const std::optional<int> index = snapshot_.FindRegion(floor.region);
      if (index && floor.lanes > 0 && !heard.contains(floor.matcher))
        AddSilentMatcher(*index, floor.matcher, 0);
    }
    for (RegionSurvey& region : regions_) {
      if (!region.heard || view_.listened < kReportLife / 2)
        region.in_force = std::min(region.in_force, oldest_gateway_);
    }
  }

  // While both a matcher and hosts of the census are silent, a cut that they have not confirmed is not in
  // force.
  void AddUnconfirmed(const wire::Census& row) {
    const std::optional<int> index = snapshot_.FindRegion(row.region());
    if (!index) return;
    RegionSurvey& region = regions_[*index];
    uint64_t live_lanes = 0;
    for (int hardware = 0; hardware < policy_.classes_size(); ++hardware)
      live_lanes += uint64_t{region.classes[hardware].live_hosts} * policy_.classes(hardware).lanes();
    if (live_lanes >= row.lanes() && snapshot_.plan().regions(*index).stranded() == 0) return;
    std::map<std::string_view, const CellHeard*> known;
    for (const CellHeard& matcher : view_.matchers) known[matcher.report->matcher()] = &matcher;
    for (const std::string& name : CountedNames(row)) {
      const CellHeard* heard = known.contains(name) ? known[name] : nullptr;
      if (heard == nullptr && !silent_matchers_.contains(name)) AddSilentMatcher(*index, name, 0);
      if (row.cut() != 0 && !IsFresh(heard))
        region.in_force = std::min(region.in_force,
                                   std::max(row.cut() - 1, heard != nullptr ? heard->report->version() : 0));
      // Nor does this coordinator know the gateways that went with it, which may have been replaced.
      if (heard == nullptr) region.in_force = std::min(region.in_force, row.reached());
    }
  }

  // Cells say how many matchers a region should have.
  void AddEmptySeats() {
    std::vector<int> missing;
    missing.reserve(regions_.size());
    for (const RegionSurvey& region : regions_)
      missing.push_back(-region.live_matchers - region.silent_matchers);
    for (const auto& cell : policy_.cells())
      missing[snapshot_.FindRegion(cell.region()).value_or(0)] += cell.matchers_size();
    std::set<std::string> known = silent_matchers_;
    for (const CellHeard& matcher : view_.matchers) known.insert(matcher.report->matcher());
    for (const auto& cell : policy_.cells()) {
      const int index = snapshot_.FindRegion(cell.region()).value_or(0);
      for (int seat = 0; seat < cell.matchers_size() && missing[index] > 0; ++seat) {
        const std::string name = absl::StrCat(cell.name(), "/matcher/", seat);
        if (known.contains(name)) continue;
        --missing[index];
        NameIfLagging(index, name, false, 0);
      }
    }
  }

  void AddHost(const FleetView::Host& host) {
    const std::vector<std::string> parts = absl::StrSplit(host.report->name(), '/');
    const std::optional<int> index = snapshot_.FindRegion(parts[0]);
    const std::optional<int> hardware = parts.size() == 3 ? snapshot_.FindClass(parts[1]) : std::nullopt;
    if (!index || !hardware) return;
    RegionSurvey& region = regions_[*index];
    RegionSurvey::Class& sum = region.classes[*hardware];
    const wire::HostReport::State state = host.report->state();
    const auto name = [&] { return host.report->name(); };
    if (state == wire::HostReport::SILENT) {
      // One that has been replaced is not missed.
      const uint32_t expected = ExpectedHosts(policy_, *index, *hardware);
      ++sum.hosts;
      if (expected == 0 || sum.live_hosts < expected) AddLaggard(*index, name, true, host.report->version());
    } else if (silent_matchers_.contains(host.matcher->matcher())) {
      ++sum.unknown_hosts;
    } else if (state == wire::HostReport::DRAINED) {
      region.drained_lanes += policy_.classes(*hardware).lanes();
    } else if (state == wire::HostReport::BEHIND || state == wire::HostReport::AHEAD) {
      if (state == wire::HostReport::AHEAD) region.in_force = 0;
      if (auto* named = AddLaggard(*index, name, false, host.report->version()))
        named->set_ahead(state == wire::HostReport::AHEAD);
    }
  }

  void AddHosts() {
    for (const FleetView::Host& host : view_.hosts) {
      if (host.report->state() > wire::HostReport::RESTING ||
          silent_matchers_.contains(host.matcher->matcher()))
        AddHost(host);
    }
    for (int index = 0; index < policy_.regions_size(); ++index) {
      for (int hardware = 0; hardware < policy_.classes_size(); ++hardware) {
        RegionSurvey::Class& sum = regions_[index].classes[hardware];
        const uint32_t expected = ExpectedHosts(policy_, index, hardware);
        const uint32_t running = sum.live_hosts + sum.unknown_hosts;
        // The rest may work for a matcher that this coordinator has never heard.
        if (sum.hosts + running < expected)
          regions_[index].in_force = std::min(regions_[index].in_force, oldest_gateway_);
        sum.hosts = expected == 0 ? sum.hosts + running : std::max(expected, running);
        if (!regions_[index].heard) sum.unknown_hosts = sum.hosts;
      }
    }
  }

  bool IsFrozen() const { return HasFrozenModel(snapshot_); }

  // The model travels apart from the versions. A gateway that has a freeze and its model keeps that.
  // After a thaw, only a gateway that has heard of it is excused.
  bool LacksModel(const wire::GatewayReport& report) const {
    if (!IsFrozen()) return report.version() < snapshot_.state().change().version();
    return LacksFrozenModel(snapshot_, view_, report);
  }

  // Later changes wait neither for a gateway that may be dead, nor for a model that the store may have lost.
  void AwaitFrozenModel() {
    const wire::Change& change = snapshot_.state().change();
    if (!IsFrozen() || !absl::StrContains(change.summary(), kFrozenModelPath)) return;
    for (RegionSurvey& region : regions_) {
      if (region.with_model < change.version())
        region.in_force = std::min(region.in_force, change.version() - 1);
    }
  }

  void AddGateway(const FleetView::Heard<wire::GatewayReport>& heard) {
    const wire::GatewayReport& report = *heard.report;
    const std::optional<int> index = snapshot_.FindRegion(report.region());
    if (!index) return;
    const uint32_t named = regions_[*index].laggard_count;
    NameIfLagging(*index, report.name(), IsFresh(&heard), report.version());
    RegionSurvey& region = regions_[*index];
    region.with_model = std::min(region.with_model, LacksModel(report) ? 0 : report.version());
    if (LacksModel(report) && named == region.laggard_count && view_.change_age >= kReportLife)
      AddLaggard(
          *index, [&] { return report.name(); }, false, report.version());
    ++(IsFresh(&heard) ? region.live_gateways : region.silent_gateways);
    if (!IsFresh(&heard)) return;
    region.gateways_without_hosts += report.lost_regions_size() >= policy_.regions_size() ? 1 : 0;
    const double rate = PerSecond(report);
    region.traffic.Add(report, report.refusals());
    double unassigned = report.refusals();
    for (const wire::ProductTraffic& product : report.products()) unassigned -= Refusals(product);
    region.traffic.unassigned_refusals += std::max(0.0, unassigned) * rate;
    for (const auto& [name, count] : report.routed()) {
      if (const std::optional<int> to = snapshot_.FindRegion(name)) region.routed[*to] += count * rate;
    }
    for (const auto& [name, pressure] : report.pressure()) {
      if (const std::optional<int> of = snapshot_.FindRegion(name))
        regions_[*of].pressure = std::max<double>(regions_[*of].pressure, pressure);
    }
  }

  const Snapshot& snapshot_;
  const wire::Policy& policy_;
  const FleetView& view_;
  std::vector<RegionSurvey> regions_;
  // Those that are not yet named.
  std::map<std::string, const FleetView::Router*> ahead_;
  std::set<std::string> silent_matchers_;
  uint64_t oldest_gateway_ = UINT64_MAX;
};

}  // namespace

std::vector<RegionSurvey> Survey(const Snapshot& snapshot, const FleetView& view) {
  return Surveyor(snapshot, view).Run();
}

std::map<std::string, double> Arriving(const FleetView& view) {
  std::map<std::string, double> rates;
  for (const auto& heard : view.gateways) {
    const wire::GatewayReport& report = *heard.report;
    if (IsFresh(&heard))
      rates[report.region()] += (1.0 * report.answers() + report.refusals()) * PerSecond(report);
  }
  // Matchers report sooner, so they are the first to tell that traffic has begun.
  const auto serves = [](const CellHeard& heard) {
    return IsFresh(&heard) && std::ranges::any_of(heard.report->answers(), std::identity());
  };
  if (std::ranges::any_of(view.matchers, serves))
    std::erase_if(rates, [](const auto& rate) { return rate.second == 0; });
  return rates;
}

}  // namespace tariff
