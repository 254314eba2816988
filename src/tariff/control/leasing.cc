#include "tariff/control/leasing.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "tariff/budget/apportion.h"
#include "tariff/control/doubted_floors.h"

namespace tariff {
namespace {

// Holdings that come within this time are answered together.
constexpr Duration kGrantGap = FromMillis(10);
// Each write is a version, which goes to every router. A floor takes as long as an escrow to move anyway.
constexpr Duration kFloorsGap = budget::kEscrowTerm / 2;

}  // namespace

budget::Giver* Leasing::Find(const std::string& region) {
  const auto giver = givers_.find(region);
  return giver == givers_.end() ? nullptr : &giver->second;
}

void Leasing::Follow(Time now) {
  const std::optional<budget::Office> office = tenure_.Office(now);
  if (!office || office->epoch != epoch_) {
    givers_.clear();
    followed_ = nullptr;
    earlier_.clear();
    census_ = {};
  }
  if (!office) return;
  epoch_ = office->epoch;
  const Snapshot& snapshot = *mesh_.snapshot();
  census_.Take(now, snapshot, reports_);
  if (followed_ && followed_->version() == snapshot.version()) return;
  if (SnapshotPtr last = std::exchange(followed_, mesh_.snapshot())) earlier_.push_back(std::move(last));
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

void Leasing::KeepToReleased() {
  const Version released = quorum_.released()->version();
  if (followed_->version() <= released) earlier_.clear();
  while (earlier_.size() > 1 && earlier_[1]->version() <= released) earlier_.pop_front();
  for (auto& [region, giver] : givers_) {
    std::vector<const wire::Floors*> floors;
    for (const SnapshotPtr& version : earlier_) {
      for (const wire::Cap& cap : version->state().caps()) {
        if (cap.region() == region && cap.since() == giver.cap().since()) floors.push_back(&cap.floors());
      }
    }
    giver.KeepTo(floors);
  }
}

void Leasing::Tick(Time now) {
  wake_at_ = kNever;
  Follow(now);
  if (givers_.empty()) return;
  granted_at_ = now;
  KeepToReleased();
  census_.Inform(now, *mesh_.snapshot(), givers_);
  const Time read_at = tenure_.Renew(now);
  const Snapshot& snapshot = *mesh_.snapshot();
  std::vector<budget::RegionBudget> regions;
  for (int index = 0; const wire::Policy::Region& region : snapshot.policy().regions())
    regions.push_back({region.name(), Find(region.name()), snapshot.plan().regions(index++).wish()});
  budget::Apportion(now, Find(""), regions);
  if (const std::optional<budget::Office> office = tenure_.Office(now)) rolls_.Tick(now, *office, givers_);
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
  if (givers_.empty()) return std::nullopt;
  bool changed = rolls_.NeedsVersion(now);
  // Should the planner die, a floor that lags behind growing baselines would refuse them until the next one.
  const bool urgent =
      std::ranges::any_of(givers_, [&](const auto& giver) { return giver.second.StoresTooLittle(now); });
  const Duration gap = urgent ? budget::kHoldingPeriod : kFloorsGap;
  if (!anyway && !changed && now < proposed_at_ + gap && !AwaitsEntry(now)) return std::nullopt;
  auto caps = mesh_.snapshot()->state().caps();
  for (wire::Cap& cap : caps) {
    budget::Giver* giver = Find(cap.region());
    std::optional<wire::Floors> floors = giver != nullptr ? giver->Propose(now) : std::nullopt;
    if (!floors) continue;
    *cap.mutable_floors() = *std::move(floors);
    changed = true;
  }
  if (!NarrowDoubts(*mesh_.snapshot(), census_, caps) && !changed) return std::nullopt;
  proposed_at_ = now;
  return caps;
}

std::optional<CensusBook::Rows> Leasing::ProposeCensus(Time now, bool anyway) {
  Follow(now);
  return followed_ ? census_.Propose(now, *followed_, anyway) : std::nullopt;
}

}  // namespace tariff
