#include "tariff/control/census_book.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/budget/stand_in.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/floors.h"
#include "tariff/policy/lane_weights.h"

namespace tariff {
namespace {

constexpr Duration kCensusPeriod = FromMillis(250);
// Each write is a version, which goes to every router. Nodes that come or go mostly bring a plan within this
// time.
constexpr Duration kGathering = std::chrono::seconds(2);

}  // namespace

void CensusBook::Take(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  if (std::exchange(version_, snapshot.version()) == snapshot.version() && now < taken_at_ + kCensusPeriod)
    return;
  if (taken_at_ != kLongAgo && now > taken_at_ + budget::kSilence) resumed_at_ = now;
  taken_at_ = now;
  std::erase_if(regions_, [&](const auto& named) {
    return FindCensus(snapshot.state(), named.first) == nullptr && !snapshot.FindRegion(named.first);
  });
  for (const wire::Census& row : snapshot.state().census()) Take(now, snapshot, reports, row);
  // Earlier releases stored no census.
  for (const wire::Policy::Region& region : snapshot.policy().regions()) {
    if (FindCensus(snapshot.state(), region.name()) != nullptr) continue;
    wire::Census row;
    row.set_region(region.name());
    Take(now, snapshot, reports, row);
  }
}

void CensusBook::Take(Time now, const Snapshot& snapshot, const ReportBook& reports,
                      const wire::Census& row) {
  const uint64_t change = snapshot.state().change().version();
  auto known = regions_.find(row.region());
  // An operator has retired some of its nodes.
  if (known == regions_.end() || (known->second.stored.version() != row.version() && row.version() <= change))
    known = regions_.insert_or_assign(row.region(), Region{row, budget::Census(now, row)}).first;
  known->second.stored = row;

  budget::Attendance attendance = reports.Attendance(now, snapshot, row);
  for (const HeldFloor& floor :
       row.version() == 0 ? HeldFloors(snapshot.state()) : std::vector<HeldFloor>()) {
    const bool listed =
        std::ranges::count(attendance.matchers, floor.matcher, &budget::Attendance::Matcher::name) > 0;
    if (floor.region == row.region() && floor.lanes > 0 && row.matchers().empty() && !listed)
      attendance.matchers.push_back({floor.matcher, budget::Attendance::Presence::kSilent});
  }
  // Its namesake's reports hide a matcher that may be cut off.
  for (const wire::Cap& cap : snapshot.state().caps()) {
    for (const wire::Floors::Entry& entry : cap.floors().entries()) {
      if (entry.region() == row.region() && entry.floor() > 0 && entry.matcher().ends_with(budget::kFormer))
        attendance.matchers.push_back({entry.matcher(), budget::Attendance::Presence::kSilent});
    }
  }
  const std::optional<int> index = snapshot.FindRegion(row.region());
  budget::Census::Basis basis{Version{change}, Version{snapshot.plan().restored_version()}};
  if (index) basis.expected_lanes = static_cast<uint64_t>(snapshot.expected_lanes().regions[*index]);
  if (row.has_doubted_lanes()) basis.doubted_lanes = row.doubted_lanes();
  basis.generation = Version{row.generation()};
  basis.resumed_at = resumed_at_;
  basis.weighted = StatesWatts(snapshot.policy());
  basis.class_lanes = LanesOfAHost(snapshot.policy());
  basis.version = snapshot.version();
  known->second.census.Take(now, basis, attendance);
}

const budget::Census* CensusBook::Find(const std::string& region) const {
  const auto found = regions_.find(region);
  return found == regions_.end() ? nullptr : &found->second.census;
}

budget::WeightedLanes CensusBook::WeighSilent(const Snapshot& snapshot, const std::string& region,
                                              budget::PlainLanes lanes) const {
  const wire::Policy& policy = snapshot.policy();
  const budget::Census* census = Find(region);
  if (lanes.amount <= 0 || census == nullptr || !StatesWatts(policy)) return lanes * budget::Weight{};
  budget::ClassLanes most = census->SilentClasses();
  const std::optional<int> index = census->CountsExpected() ? snapshot.FindRegion(region) : std::nullopt;
  for (int hardware = 0; index && hardware < policy.classes_size(); ++hardware) {
    uint64_t& own = most[policy.classes(hardware).name()];
    own = std::max(own, uint64_t{ExpectedHosts(policy, *index, hardware)} * policy.classes(hardware).lanes());
  }
  return budget::HeaviestOf(lanes, most, LaneWeights(policy));
}

void CensusBook::BoundUnheard(Time now, const Snapshot& snapshot, const std::string& scope,
                              budget::Giver& giver) const {
  std::map<std::string, budget::Giver::Elsewhere> bounds;
  for (const auto& [name, region] : regions_) {
    if ((!scope.empty() && scope != name) || !giver.HasUnknownHosts(name)) continue;
    const std::optional<uint64_t> lanes = region.census.LanesElsewhere(giver.FoundHosts(now, name));
    if (!lanes) continue;
    const wire::Census& row = region.stored;
    // Hosts that are heard may be of any class.
    const budget::PlainLanes silent{static_cast<double>(std::min(*lanes, region.census.SilentLanes()))};
    const budget::PlainLanes heard = budget::PlainLanes{static_cast<double>(*lanes)} - silent;
    bounds[name] = {(WeighSilent(snapshot, name, silent) + heard * budget::Weight{}) *
                        std::max(row.host_budget(), snapshot.policy().host_budget()),
                    row.cut() != 0 && std::isinf(scope.empty() ? row.fleet_cap() : row.region_cap())};
  }
  giver.SetElsewhere(now, std::move(bounds));
}

void CensusBook::Inform(Time now, const Snapshot& snapshot,
                        std::map<std::string, budget::Giver>& givers) const {
  for (auto& [scope, giver] : givers) BoundUnheard(now, snapshot, scope, giver);
  std::map<std::string, std::map<std::string, budget::WeightedLanes>> by_cap;
  for (const auto& [name, region] : regions_) {
    const wire::Census& row = region.stored;
    const auto unconfirmed = static_cast<double>(row.cut() == 0 ? 0 : region.census.UnconfirmedLanes());
    double lanes = WeighSilent(snapshot, name, {unconfirmed}).amount * row.host_budget();
    const double doubted =
        WeighSilent(snapshot, name, {region.census.DoubtedLanes()}).amount * row.host_budget();
    const std::map<std::string, double> loosest = {{name, row.region_cap()}, {"", row.fleet_cap()}};
    for (const auto& [scope, cap] : loosest) {
      if (lanes <= 0 || std::isinf(cap)) continue;
      const auto giver = givers.find(scope);
      lanes = std::min(lanes, (giver != givers.end() ? giver->second.SilentShare(now, name) : 1) * cap);
    }
    for (const auto& [scope, cap] : loosest) {
      if (const auto giver = givers.find(scope); giver != givers.end())
        by_cap[scope][name] = {std::max(lanes, budget::Within(doubted, giver->second.lanes()))};
    }
  }
  for (auto& [scope, giver] : givers) giver.SetSilentSpend(std::move(by_cap[scope]));
}

std::optional<CensusBook::Rows> CensusBook::Propose(Time now, const Snapshot& snapshot, bool anyway) {
  using News = budget::Census::News;
  Rows rows;
  News news = News::kNone;
  for (const auto& [name, region] : regions_) {
    wire::Census row = region.stored;
    news = std::max(news, region.census.Update(Version{Number(snapshot.version()) + 1}, row));
    if (snapshot.FindRegion(name) || (row.cut() != 0 && !row.matchers().empty()) || row.has_doubted_lanes())
      rows.Add(std::move(row));
  }
  urgent_since_ = news == News::kUrgent ? std::min(urgent_since_, now) : kNever;
  if (news == News::kNone || (!anyway && urgent_since_ > now - kGathering)) return std::nullopt;
  return rows;
}

}  // namespace tariff
