#include "tariff/control/overdue_caps.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <optional>

#include "tariff/budget/terms.h"
#include "tariff/policy/cap_times.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

// For this long, a host that moves can be in two matchers' reports.
constexpr Duration kMove = FromMillis(750);
// Listing every host takes a while. Reports name one that has stopped for several seconds.
constexpr Duration kAttendancePeriod = FromMillis(500);
// Each new ceiling goes to every host, so one that follows demand moves only by this much.
constexpr double kStep = 0.02;
// A second, for each lane. A share that fits only the mean of a trickle is too thin for any one request.
constexpr double kSpareBaselines = 4;

}  // namespace

void OverdueCaps::Region::NoteLive(Time now, double lanes) {
  live.emplace_back(now, lanes);
  while (live.size() > 1 && live[1].first <= now - kMove) live.pop_front();
  if (live.front().first > now - kMove) return;
  for (const auto& [at, earlier] : live) lanes = std::min(lanes, earlier);
  most_lanes = std::max(most_lanes, lanes);
  remaining_lanes = std::max(remaining_lanes, lanes);
}

// `counted` is the version whose census the count began with.
void OverdueCaps::Region::NoteDepartures(Version counted, const budget::Attendance& attendance,
                                         const budget::LaneWeights& weights) {
  using enum budget::Attendance::Presence;
  absl::flat_hash_set<uint64_t> left;
  for (const budget::Attendance::Host& host : attendance.hosts) {
    if (host.presence != kLeft) continue;
    left.insert(host.process);
    if (const auto known = processes.extract(host.process))
      remaining_lanes = std::max(remaining_lanes - known.mapped(), 0.0);
  }
  // An earlier report may name a host that this census has already dropped, which must not go twice.
  const auto is_earlier = [&](const auto& matcher) {
    return matcher.presence == kHeard && matcher.own_version < counted;
  };
  if (std::ranges::any_of(attendance.matchers, is_earlier)) return;
  processes.clear();
  for (const budget::Attendance::Host& host : attendance.hosts) {
    if (host.presence == kHeard && !left.contains(host.process))
      processes[host.process] = host.lanes * budget::WeightOf(weights, host.hardware);
  }
}

std::vector<OverdueCaps::Heard> OverdueCaps::Hear(Time now, const Snapshot& snapshot,
                                                  const ReportBook& reports) {
  std::vector<Heard> regions(snapshot.policy().regions_size());
  for (const wire::CellReport* report : reports.Matchers(now)) {
    const std::optional<int> region = snapshot.FindRegion(report->region());
    if (!region) continue;
    Heard& heard = regions[*region];
    heard.any_matcher = true;
    const wire::Census* row = FindCensus(snapshot.state(), report->region());
    if (row != nullptr && Named(row->matchers(), report->matcher()) != nullptr) {
      ++heard.counted_matchers;
      if (report->version() >= snapshot.state().change().version()) ++heard.informed_matchers;
    }
    const auto& yields = snapshot.plan().regions(*region).baseline_yields();
    for (const wire::CellReport::Pool& pool : report->pools()) {
      const std::optional<int> hardware = snapshot.FindClass(pool.hardware());
      if (!hardware) continue;
      const double lanes = snapshot.policy().classes(*hardware).lanes();
      const double weight = LaneWeight(snapshot.policy(), *hardware);
      heard.live += lanes * pool.live_hosts() * weight;
      heard.usable += lanes * pool.usable_hosts() * weight;
      heard.plain += lanes * pool.usable_hosts();
      heard.room += *hardware < yields.size() ? lanes * pool.usable_hosts() * yields[*hardware] : 0;
    }
  }
  return regions;
}

void OverdueCaps::Adopt(const Snapshot& snapshot) {
  version_ = snapshot.version();
  counted_ = CountedLanes(snapshot.state());
  const uint64_t change = snapshot.state().change().version();
  if (std::exchange(change_, change) != change) regions_.clear();
  regions_.resize(counted_.regions.size());
  for (size_t index = 0; index < regions_.size(); ++index)
    regions_[index] = {.most_lanes = counted_.regions[index],
                       .remaining_lanes = counted_.regions[index],
                       .informed = regions_[index].informed};
}

void OverdueCaps::Update(Time now, const wire::FleetTime& time, const Snapshot& snapshot,
                         const ReportBook& reports, const DemandTracker& demand) {
  const wire::Policy& policy = snapshot.policy();
  if (!HasWaitingCap(policy)) {
    *this = {};
    return;
  }
  if (version_ != snapshot.version()) Adopt(snapshot);
  const Count count = Recount(now, snapshot, reports);
  epoch_.reset();
  if (time.reached_ms() != 0) epoch_ = now - std::chrono::milliseconds(time.reached_ms());
  stated_.clear();
  if (!std::ranges::equal(count.working.regions, counted_.regions, std::less_equal())) {
    for (const double region : count.working.regions) stated_.push_back(static_cast<float>(region));
    stated_.push_back(static_cast<float>(count.working.fleet));
  }
  absence_.Clear();
  if (!count.absence.regions().empty() && count.room > 0) {
    const std::vector<double> rates = demand.Rates();
    const double baselines =
        (budget::kHeadroom * std::reduce(rates.begin(), rates.end()) + kSpareBaselines * count.heard) /
        count.room;
    absence_ = count.absence;
    absence_.set_least_ceiling(static_cast<float>(kStep * std::ceil(baselines / kStep)));
  }
  ceilings_ = CeilingsForOverdueCaps(time, policy, count.working, absence_);
}

OverdueCaps::Count OverdueCaps::Recount(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  const std::vector<Heard> heard = Hear(now, snapshot, reports);
  const budget::LaneWeights weights = LaneWeights(snapshot.policy());
  const LaneTotals expected =
      weights.empty() ? snapshot.expected_lanes() : AllWeightedLanes(snapshot.policy());
  Count count;
  double all = 0;
  double known = 0;
  for (int index = 0; index < std::ssize(regions_); ++index) {
    Region& region = regions_[index];
    const Heard& its = heard[index];
    const wire::Census* row = FindCensus(snapshot.state(), snapshot.policy().regions(index).name());
    region.informed |=
        (its.any_matcher && (row == nullptr || its.informed_matchers == row->matchers_size())) ||
        (row != nullptr && row->reached() >= change_);
    if (row != nullptr && now >= region.attended_at + kAttendancePeriod) {
      region.attended_at = now;
      region.NoteDepartures(version_, reports.Attendance(now, snapshot, *row), weights);
    }
    region.NoteLive(now, its.live);
    // Replaced hosts can still spend beside a silent matcher. Most are dead, so they cost only depth.
    const bool misses_matchers = row != nullptr && its.counted_matchers < row->matchers_size();
    // Hosts that have stopped may be back behind a matcher that is not heard.
    const double most = its.any_matcher && !misses_matchers ? region.remaining_lanes : region.most_lanes;
    const double lanes = std::max(
        most,
        misses_matchers
            ? budget::HeaviestOf({static_cast<double>(row->lanes())}, budget::ClassesOf(*row), weights).amount
            : 0);
    const double silent = std::max(lanes - its.live, 0.0);
    // After a retirement all silent hosts pass for replaced, even if too few have been heard in their place.
    const double unreplaced = most > 0 ? std::clamp(expected.regions[index], most, lanes) : lanes;
    count.heard += its.plain;
    count.working.fleet +=
        count.working.regions.emplace_back(its.usable + std::max(unreplaced - its.live, 0.0));
    all += its.usable + silent;
    count.room += its.room;
    wire::Absence::Region& absent = *count.absence.add_regions();
    absent.set_heard_lanes(static_cast<float>(its.usable));
    absent.set_silent_lanes(static_cast<float>(silent));
    // Hosts that are cut off know of none that have joined elsewhere since.
    absent.set_known_lanes(static_cast<float>(silent > 0 ? region.most_lanes : counted_.regions[index]));
    absent.set_informed(region.informed);
    known += absent.known_lanes();
  }
  const auto takes_more = [&](const wire::Absence::Region& region) {
    return region.silent_lanes() > 0 && (!region.informed() || known < all);
  };
  if (std::ranges::none_of(count.absence.regions(), takes_more)) count.absence.Clear();
  return count;
}

void OverdueCaps::FillBeat(Time now, const std::string& region, wire::Beat& beat) const {
  if (!epoch_) return;
  beat.set_fleet_ms((now - *epoch_) / std::chrono::milliseconds(1));
  if (ceilings_.contains(region)) beat.set_ceiling(ceilings_.at(region));
  beat.mutable_working_lanes()->Assign(stated_.begin(), stated_.end());
  if (!absence_.regions().empty()) *beat.mutable_absence() = absence_;
}

}  // namespace tariff
