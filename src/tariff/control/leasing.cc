#include "tariff/control/leasing.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "tariff/budget/apportion.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

// Holdings that come within this time are answered together.
constexpr Duration kGrantGap = FromMillis(10);
// Each write is a version, which goes to every router. A floor takes as long as an escrow to move anyway.
constexpr Duration kFloorsGap = budget::kEscrowTerm / 2;

// In lanes. A silent matcher may be dead, so it is opened no real floor. But it may also be spending as
// before, which the others make up for while it is listed.
constexpr double kToken = 1e-6;

double UsableLanes(const wire::Policy& policy, const wire::CellReport& report) {
  double lanes = 0;
  for (const wire::CellReport::Pool& pool : report.pools()) {
    if (const auto* hardware = Named(policy.classes(), pool.hardware()))
      lanes += 1.0 * pool.usable_hosts() * hardware->lanes();
  }
  return lanes;
}

}  // namespace

budget::Giver* Leasing::Find(const std::string& region) {
  const auto giver = givers_.find(region);
  return giver == givers_.end() ? nullptr : &giver->second;
}

void Leasing::Follow(Time now) {
  const std::optional<budget::Office> office = tenure_.Office(now);
  if (!office || office->epoch != epoch_) {
    givers_.clear();
    followed_ = {};
  }
  if (!office || std::exchange(followed_, mesh_.version()) == mesh_.version()) return;
  epoch_ = office->epoch;
  const Snapshot& snapshot = *mesh_.snapshot();
  std::map<std::string, budget::Giver> before = std::exchange(givers_, {});
  const auto follow = [&](const std::string& region, const std::optional<Snapshot::Cap>& cap) {
    if (!cap) return;
    if (auto known = before.extract(region); known && Version{known.mapped().cap().since()} == cap->since) {
      known.mapped().OnVersion(now, cap->lanes, *cap->floors);
      givers_.insert(std::move(known));
      return;
    }
    wire::CapId id;
    id.set_fleet(region.empty());
    id.set_since(Number(cap->since));
    givers_.try_emplace(region, now, *office, id, cap->lanes, *cap->floors);
  };
  follow("", snapshot.FleetCap());
  for (int index = 0; const wire::Policy::Region& region : snapshot.policy().regions())
    follow(region.name(), snapshot.RegionCap(index++));
}

void Leasing::OnHolding(Time now, const wire::Holding& holding) {
  tenure_.NoteEpoch(Version{holding.epoch()});
  Follow(now);
  budget::Giver* giver = Find(holding.cap().fleet() ? "" : holding.region());
  if (giver == nullptr) return;
  giver->OnHolding(now, holding);
  wake_at_ = std::min(wake_at_, std::max(now, granted_at_ + kGrantGap));
}

void Leasing::NoteUnaware(Time now) {
  noted_at_ = now;
  const Snapshot& snapshot = *mesh_.snapshot();
  std::map<std::string_view, const wire::CellReport*> missing;
  for (const wire::CellReport* report : reports_.MissingMatchers(now)) missing[report->matcher()] = report;
  for (const wire::Cap& cap : snapshot.state().caps()) {
    budget::Giver* giver = Find(cap.region());
    if (giver == nullptr) continue;
    for (const wire::Floors::Entry& entry : cap.floors().entries()) {
      const auto last = missing.find(entry.matcher());
      const bool unaware = last != missing.end() && last->second->version() < cap.since();
      giver->NoteUnaware(
          entry.matcher(),
          unaware ? snapshot.policy().host_budget() * UsableLanes(snapshot.policy(), *last->second) : 0);
    }
  }
}

void Leasing::Tick(Time now) {
  wake_at_ = kNever;
  Follow(now);
  if (givers_.empty()) return;
  granted_at_ = now;
  if (now >= noted_at_ + budget::kHoldingPeriod) NoteUnaware(now);
  const Time read_at = tenure_.Renew(now);
  const Snapshot& snapshot = *mesh_.snapshot();
  std::vector<budget::RegionBudget> regions;
  for (int index = 0; const wire::Policy::Region& region : snapshot.policy().regions())
    regions.push_back({region.name(), Find(region.name()), snapshot.plan().regions(index++).wish()});
  budget::Apportion(now, Find(""), regions);
  wire::Message message;
  for (auto& [region, giver] : givers_) {
    giver.OnRead(read_at);
    for (wire::Grant& grant : giver.Grants(now)) {
      *message.mutable_grant() = std::move(grant);
      post_.PassDown(message);
    }
  }
}

LaneTotals Leasing::Stranded(Time now) const {
  const auto fleet = givers_.find("");
  LaneTotals stranded;
  for (const wire::Policy::Region& region : mesh_.snapshot()->policy().regions()) {
    const auto own = givers_.find(region.name());
    const auto giver = own != givers_.end() ? own : fleet;
    stranded.regions.push_back(giver != givers_.end() ? giver->second.Stranded(now, region.name()) : 0);
  }
  if (fleet != givers_.end()) stranded.fleet = fleet->second.Stranded(now);
  return stranded;
}

bool Leasing::AwaitsEntry(Time now) const {
  return std::ranges::any_of(givers_, [&](const auto& giver) { return giver.second.AwaitsEntry(now); });
}

std::optional<google::protobuf::RepeatedPtrField<wire::Cap>> Leasing::ProposeFloors(Time now, bool anyway) {
  Follow(now);
  if (givers_.empty() || (!anyway && now < proposed_at_ + kFloorsGap && !AwaitsEntry(now)))
    return std::nullopt;
  auto caps = mesh_.snapshot()->state().caps();
  bool changed = false;
  for (wire::Cap& cap : caps) {
    budget::Giver* giver = Find(cap.region());
    std::optional<wire::Floors> floors = giver != nullptr ? giver->Propose(now) : std::nullopt;
    if (!floors) continue;
    *cap.mutable_floors() = *std::move(floors);
    changed = true;
  }
  if (!changed) return std::nullopt;
  proposed_at_ = now;
  return caps;
}

void OpenFloors(Time now, const ReportBook& reports, wire::State& state) {
  const wire::Policy& policy = state.policy();
  for (wire::Cap& cap : *state.mutable_caps()) {
    if (cap.since() != state.version()) continue;
    std::vector<budget::OpeningClaim> claims;
    std::map<std::string, double> lanes;
    const auto is_under = [&](const wire::CellReport& report) {
      return Named(policy.regions(), report.region()) != nullptr &&
             (cap.region().empty() || cap.region() == report.region());
    };
    for (const wire::CellReport* report : reports.Matchers(now)) {
      if (!is_under(*report)) continue;
      claims.push_back({report->matcher(), UsableLanes(policy, *report), report->region()});
      lanes[report->region()] += claims.back().weight;
    }
    const auto wish = [&](const std::string& region) {
      return state.plan().regions(*PlaceOf(policy.regions(), region)).wish();
    };
    // A plan that has not seen every region that works is no guide.
    if (std::ranges::all_of(
            lanes, [&](const auto& region) { return region.second == 0 || wish(region.first) > 0; })) {
      for (budget::OpeningClaim& claim : claims)
        claim.weight *= claim.weight > 0 ? wish(claim.region) / lanes[claim.region] : 0;
    }
    for (const wire::CellReport* report : reports.MissingMatchers(now)) {
      if (is_under(*report)) claims.push_back({report->matcher(), kToken, report->region()});
    }
    *cap.mutable_floors() = budget::OpeningFloors(claims);
  }
}

}  // namespace tariff
