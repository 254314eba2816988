// How hosts come onto a roster, get their shares and are reported by name.
#include <algorithm>
#include <utility>

#include "tariff/matcher/roster.h"
#include "tariff/policy/process_drains.h"

namespace tariff {
namespace {

constexpr Duration kRollPeriod = std::chrono::seconds(5);
constexpr Duration kLostMemory = std::chrono::minutes(10);
// For a report to reach a coordinator, and its beat to come back.
constexpr Duration kRecount = FromMillis(1500);
constexpr size_t kMostLost = 256;

}  // namespace

std::vector<LinkId> Roster::AdoptRegion(Time now, const SnapshotPtr& snapshot, std::optional<int> region,
                                        bool drained) {
  snapshot_ = snapshot;
  region_ = region;
  all_drained_ = drained;
  std::vector<Pool> old_pools = std::exchange(pools_, {});
  market_.Adopt(now, snapshot, region);
  const auto old_places = std::exchange(places_, {});
  last_member_.Forget();
  usable_ = expected_ = 0;
  ++revision_;
  for (int index = 0; region && index < snapshot->policy().classes_size(); ++index) {
    const std::string& hardware = snapshot->policy().classes(index).name();
    const auto old = std::ranges::find(old_pools, hardware, &Pool::name);
    Pool& pool = pools_.emplace_back();
    if (old != old_pools.end()) std::swap(pool, *old);
    pool.name = hardware;
    pool.hardware = index;
    for (int offset = 0; offset < std::ssize(pool.hosts); ++offset) {
      pool.hosts[offset].permitted = View({index, offset}).usable = false;
      if (pool.hosts[offset].peer != nullptr) Settle(now, {index, offset});
    }
  }
  Forget(now, old_pools);
  std::vector<LinkId> gone;
  for (const auto& [link, place] : old_places) {
    if (!places_.contains(link)) gone.push_back(link);
  }
  std::ranges::sort(gone);
  return gone;
}

void Roster::Enrol(Time now, Peer& peer, bool own) {
  if (const auto known = places_.find(peer.link); known != places_.end()) {
    if (std::exchange(At(known->second).own, own) != own) rolled_at_ = kLongAgo;
    return;
  }
  const auto pool = std::ranges::find(pools_, peer.hello.hardware(), &Pool::name);
  if (pool == pools_.end()) return;
  const auto index = static_cast<int>(pool - pools_.begin());
  std::vector<Member>& members = pools_[index].hosts;
  const auto offset = static_cast<int>(std::ranges::find(members, nullptr, &Member::peer) - members.begin());
  // The host that had the slot goes only now, so that its pool keeps its price through a restart.
  const Pools::HostId id = market_.Add();
  market_.Link(now, id, peer);
  if (offset < std::ssize(members)) market_.Remove(now, members[offset].id);
  members.resize(std::max<size_t>(members.size(), offset + 1));
  last_member_.Forget();
  Member& member = members[offset] = {};
  member.id = id;
  member.peer = &peer;
  member.own = own;
  member.up_to_date_at = now;
  member.ceiling = ceiling_;
  if (ceiling_ > 0) member.uncounted_until = now + kRecount;
  member.attendance.Excuse(now);
  market_.View(id).free_at = market_.View(id).baselines_done_at = now;
  ++revision_;
  rolled_at_ = kLongAgo;
  Settle(now, {index, offset});
  OnBeat(now, peer);
}

void Roster::Settle(Time now, Place place) {
  Member& member = At(place);
  const wire::Hello& hello = member.peer->hello;
  const auto id = static_cast<size_t>(member.id);
  places_by_id_.resize(std::max(places_by_id_.size(), id + 1));
  places_by_id_[id] = places_[member.peer->link] = member.place = place;
  const bool worked = !member.drained || LeavingAt(place);
  member.drained = all_drained_ || snapshot_->IsDrained(hello.name()) ||
                   (hello.named_after_machine() && !ProcessDrains(snapshot_->state(), hello.name()).empty());
  if (!member.drained) member.undrained = snapshot_->version();
  // Gateways leave a drained region at once.
  SetLeaving(place, member.drained && worked && capped_ && member.own && member.share > 0 && !all_drained_);
  TakeShare(place);
  Refresh(now, place);
}

void Roster::SetShare(Time now, Place place, double lanes) {
  At(place).share = lanes;
  TakeShare(place);
  Refresh(now, place);
}

void Roster::SeeOff(Time now, Place place) {
  SetLeaving(place, false);
  SetShare(now, place, 0);
}

void Roster::SetCapped(Time now, bool capped) {
  if (std::exchange(capped_, capped) == capped) return;
  for (const auto& [link, place] : places_) SeeOff(now, place);
}

void Roster::OnLost(Time now, const std::string& host) {
  if (lost_.size() >= kMostLost)
    lost_.erase(std::ranges::min_element(lost_, {}, [](const auto& entry) { return entry.second; }));
  lost_[host] = now;
}

wire::HostReport::State Roster::StateOf(Time now, const Member& member) {
  if (member.attendance.Silent(now)) return wire::HostReport::SILENT;
  if (now - member.up_to_date_at >= kBehind) return wire::HostReport::BEHIND;
  if (member.drained || member.peer->beat.leaving()) return wire::HostReport::DRAINED;
  if (Unable(now, member)) return wire::HostReport::UNABLE;
  return member.permitted ? wire::HostReport::SERVING : wire::HostReport::RESTING;
}

void Roster::NameHosts(Time now, absl::FunctionRef<bool(const Peer&)> is_ahead, wire::CellReport& report) {
  report.set_all_hosts(now >= rolled_at_ + kRollPeriod);
  if (report.all_hosts()) rolled_at_ = now;
  const auto name = [&](const std::string& host, wire::HostReport::State state, const Peer* peer,
                        float slower = 0, wire::RankerFault ejected_for = wire::NO_FAULT) {
    if (!report.all_hosts() && slower == 0 && ejected_for == wire::NO_FAULT &&
        (state == wire::HostReport::SERVING || state == wire::HostReport::RESTING))
      return;
    wire::HostReport& entry = *report.add_hosts();
    entry.set_name(host);
    entry.set_state(state);
    entry.set_slower(slower);
    if (state == wire::HostReport::UNABLE || state <= wire::HostReport::RESTING)
      entry.set_ejected_for(ejected_for);
    if (peer == nullptr) return;
    entry.set_version(Number(peer->version));
    entry.set_process(peer->hello.token());
    entry.set_release(peer->hello.release());
    entry.set_first_version(peer->beat.first_version());
    entry.set_resumed_version(peer->beat.resumed_version());
  };
  for (int index = static_cast<int>(pools_.size()) - 1; index >= 0; --index) {
    wire::CellReport::Pool& pool = *report.mutable_pools(index);
    for (const Member& member : pools_[index].hosts) {
      if (!member.own) continue;
      const wire::RankerFault cause = member.outlier.Cause(now);
      name(member.peer->hello.name(), is_ahead(*member.peer) ? wire::HostReport::AHEAD : StateOf(now, member),
           member.peer, member.slowness.Outlying(),
           cause != wire::NO_FAULT ? cause : by_product_.Cause(now, member.peer->link));
      const bool usable = !member.attendance.Silent(now) && !member.drained && !Unable(now, member);
      pool.set_usable_hosts(pool.usable_hosts() + (usable ? 1 : 0));
    }
    if (pool.live_hosts() == 0) report.mutable_pools()->DeleteSubrange(index, 1);
  }
  std::erase_if(lost_, [&](const auto& entry) { return now > entry.second + kLostMemory; });
  for (const auto& [host, at] : lost_) name(host, wire::HostReport::SILENT, nullptr);
  std::erase_if(stopped_, [&](const auto& entry) { return now > entry.second + kRollPeriod; });
  for (const auto& [process, at] : stopped_) report.add_left_hosts(process);
}

}  // namespace tariff
