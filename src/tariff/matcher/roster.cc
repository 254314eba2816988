#include "tariff/matcher/roster.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "tariff/mesh/reach.h"

namespace tariff {
namespace {

// An overdrawn host counts as busy for no longer than this, or it would idle and overdraw the others.
constexpr Duration kDebtRepaid = FromMillis(90);
constexpr Duration kStallsRepeat = FromMillis(1000);
// Hosts that have lately spent this much of their allowances are at their limit, whether or not they stall.
constexpr float kNearLimit = 0.8F;

}  // namespace

std::vector<LinkId> Roster::Adopt(Time now, const SnapshotPtr& snapshot, std::optional<int> cell,
                                  bool heard) {
  snapshot_ = snapshot;
  cell_ = cell;
  if (cell) region_ = snapshot->RegionOf(*cell);
  lending_.Adopt(now, *snapshot, cell);
  std::vector<Pool> old_pools = std::exchange(pools_, {});
  market_.Adopt(now, snapshot, cell ? region_ : std::nullopt);
  places_.clear();
  usable_ = expected_ = 0;
  for (int index = 0; cell && index < snapshot->policy().cells(*cell).pools_size(); ++index) {
    const std::string& hardware = snapshot->policy().cells(*cell).pools(index).hardware();
    const auto old = std::ranges::find(old_pools, hardware, &Pool::name);
    AdoptPool(now, index, old != old_pools.end() ? &*old : nullptr, heard);
  }
  Forget(now, old_pools);
  std::vector<LinkId> gone;
  for (const Pool& pool : old_pools) {
    for (const Member& member : pool.hosts) {
      if (member.peer != nullptr && !places_.contains(member.peer->link)) gone.push_back(member.peer->link);
    }
  }
  return gone;
}

void Roster::AdoptPool(Time now, int index, Pool* old, bool heard) {
  const int cell = cell_.value_or(0);
  const wire::Policy::Cell& stated_cell = snapshot_->policy().cells(cell);
  const wire::Policy::Pool& stated = stated_cell.pools(index);
  Pool& pool = pools_.emplace_back();
  pool.name = stated.hardware();
  pool.hardware = snapshot_->FindClass(stated.hardware()).value_or(0);
  if (old != nullptr) pool.spend = old->spend;
  const bool any_drained = !snapshot_->policy().drained().empty();

  for (uint32_t offset = 0; offset < stated.count(); ++offset) {
    Member& member = pool.hosts.emplace_back();
    const uint32_t number = stated.first() + offset;
    if (const size_t was = old != nullptr ? number - old->hosts.front().number : 0;
        old != nullptr && was < old->hosts.size()) {
      member = old->hosts[was];
    } else {
      member.id = market_.Add();
      member.number = number;
      member.up_to_date_at = now;
      member.attendance.Excuse(now);
    }
    market_.View(member.id).usable = false;
    member.drained = snapshot_->IsCellDrained(cell) ||
                     (any_drained && snapshot_->IsDrained(HostName(stated_cell.region(), pool.name, number)));
    if (!member.drained) member.undrained = snapshot_->version();
    // Gateways leave a drained cell at once.
    lending_.SetDrained(now, {index, offset}, member.drained,
                        heard && member.permitted && !snapshot_->IsCellDrained(cell));
    member.permitted = false;
    TakeShare({index, offset});
    if (member.peer == nullptr) continue;
    places_[member.peer->link] = {index, offset};
    Refresh(now, {index, offset});
  }
}

void Roster::SetLeaving(Place place, bool leaving) { market_.SetLeaving(At(place).id, leaving); }

void Roster::TakeShare(Place place) {
  Member& member = At(place);
  HostView& host = View(place);
  // A host may have fewer lanes than its class is said to.
  uint32_t lanes = snapshot_->policy().classes(pools_[place.first].hardware).lanes();
  if (member.peer != nullptr && member.peer->hello.lanes() > 0)
    lanes = std::min(lanes, member.peer->hello.lanes());
  const double most = lanes * snapshot_->policy().host_budget();
  member.most = most;
  if (cell_) {
    lending_.SetReach(place, most);
    member.share = lending_.Share(place);
    SetLeaving(place, lending_.Leaving(place));
  } else if (!capped_ && member.peer != nullptr) {
    member.share = most;
  }
  host.lanes = static_cast<float>(lanes);
  host.rate = static_cast<float>(std::min(member.share, most));
  expected_ -= member.permitted ? 1 : 0;
  member.permitted = host.rate > 0 && (!member.drained || host.leaving);
  expected_ += member.permitted ? 1 : 0;
  market_.StandingOf(member.id).permitted = member.permitted;
}

std::vector<Peer*> Roster::Reshare(Time now) {
  std::vector<Peer*> changed;
  lending_.SetBaselines(baselines_.At(now));
  for (const Place& place : lending_.Update(now)) {
    TakeShare(place);
    Refresh(now, place);
    if (At(place).peer != nullptr) changed.push_back(At(place).peer);
  }
  return changed;
}

void Roster::StateTerms(Time now, const Peer& peer, wire::Beat& beat) const {
  if (snapshot_->leased()) return;
  const auto place = places_.find(peer.link);
  if (place == places_.end()) return beat.set_share(0);
  if (lending_.divided()) beat.set_share(lending_.Share(place->second));
  if (!peer.beat.serving())
    beat.set_paid_in_us((std::max(lending_.PaidAt(place->second), now) - now).count());
}

bool Roster::Join(Time now, Peer& peer) {
  if (!cell_) return false;
  const std::optional<Snapshot::Seat> seat =
      snapshot_->FindHost(peer.hello.region(), peer.hello.hardware(), peer.hello.number());
  if (!seat || seat->cell != *cell_) return false;
  std::vector<Member>& members = pools_[seat->pool].hosts;
  const auto offset = static_cast<int>(peer.hello.number() - members.front().number);
  Member& member = members[offset];
  if (member.peer != nullptr) return false;
  member.peer = &peer;
  member.spent_us.reset();
  member.ranker = {};
  member.up_to_date_at = now;
  places_[peer.link] = {seat->pool, offset};
  market_.Link(now, member.id, peer);
  HostView& host = market_.View(member.id);
  host.free_at = host.baselines_done_at = now;
  TakeShare({seat->pool, offset});
  return true;
}

void Roster::Leave(Time now, const Peer& peer) {
  const auto place = places_.extract(peer.link);
  if (!place) return;
  Member& member = At(place.mapped());
  member.peer = nullptr;
  market_.Unlink(member.id);
  member.attendance.OnLeft(now);
  member.unread = {};
  if (!cell_) SetLeaving(place.mapped(), false);
  if (!cell_) {
    member.own = false;
    member.share = 0;
    TakeShare(place.mapped());
    ++revision_;
    rolled_at_ = kLongAgo;
  }
  Refresh(now, place.mapped());
}

void Roster::Refresh(Time now, const Peer& peer) {
  if (const auto place = places_.find(peer.link); place != places_.end()) Refresh(now, place->second);
}

void Roster::OnReply(Time now, const Peer& peer, const wire::Reply& reply) {
  const auto place = places_.find(peer.link);
  if (place == places_.end()) return;
  RankerRecord& ranker = At(place->second).ranker;
  if (reply.has_answer()) {
    ranker.OnAnswer();
    answered_at_ = now;
  }
  if (reply.refusal().reason() != v1::Refusal::RANKER_FAILED) return;
  // The requests may be at fault, unless another host has answered one that this one failed, or none answers
  // anything. Once it is benched, those that stand in for it do answer.
  if (peer.suspect_until != kNever && !ranker.Failing(now)) ranker.ExcuseBefore(answered_at_);
  ranker.OnFailure(now);
}

// A standby may get only requests that have failed before, so it needs more than its own record.
bool Roster::TrustsRecord(Time now, const Member& member) const {
  return (cell_ ? owner_ : member.own) || now < member.reported_out_at + kWindow ||
         (member.peer != nullptr && member.peer->suspect_until == kNever);
}

bool Roster::Unable(Time now, const Member& member) const {
  return member.attendance.Gone(now) || member.attendance.Stopped(now) ||
         (member.ranker.Lasting(now) && TrustsRecord(now, member));
}

bool Roster::Benched(Time now, const Member& member) const {
  if (!member.ranker.Benched(now) || !(capped_ || (lending_.divided() && lending_.paired(now)))) return false;
  if (!TrustsRecord(now, member)) return false;
  return std::ranges::any_of(pools_, [&](const Pool& pool) {
    return std::ranges::any_of(pool.hosts, [&](const Member& other) {
      return other.peer != nullptr && other.peer->beat.serving() && !other.drained &&
             !other.ranker.Failing(now);
    });
  });
}

void Roster::Refresh(Time now, Place place) {
  Member& member = At(place);
  HostView& host = View(place);
  if (member.peer != nullptr && member.peer->silent()) member.attendance.OnUnanswered();
  const bool benched = Benched(now, member);
  const bool works = member.peer != nullptr && member.permitted && !benched && member.peer->beat.serving() &&
                     !member.peer->Ejected(now);
  const bool usable = works && market_.Serves(member.id);
  host.resumes = works && market_.Resumes(member.id);
  const bool fit = member.peer != nullptr && (!member.drained || host.leaving) && !benched &&
                   member.peer->beat.serving() && !member.peer->silent() && !member.attendance.Silent(now) &&
                   (market_.Serves(member.id) || market_.Resumes(member.id));
  const Fitness speed = member.slowness.slow() ? Fitness::kSlow : Fitness::kFit;
  const Fitness fitness = fit ? speed : Fitness::kOut;
  if (std::exchange(member.fitness, fitness) != fitness) ++revision_;
  if (cell_) lending_.SetFitness(now, place, fitness);
  usable_ += static_cast<int>(usable) - static_cast<int>(host.usable);
  host.usable = usable;
}

void Roster::OnScorers(Time now, Peer& peer) {
  if (const auto place = places_.find(peer.link); place != places_.end())
    market_.Link(now, At(place->second).id, peer);
}

void Roster::OnLoad(Time now, const Peer& peer, uint64_t received, const wire::HostLoad& load) {
  const auto found = places_.find(peer.link);
  if (found == places_.end()) return;
  const auto [pool, offset] = found->second;
  Member& member = pools_[pool].hosts[offset];
  HostView& host = market_.View(member.id);
  member.attendance.OnHeard(now, peer.beat.serving(), peer.version, Duration(load.settles_in_us()));
  // Only a version that the host stands on counts: one that has just started may hold an older one.
  member.version = std::max(member.version, peer.version);
  if (peer.version >= snapshot_->version()) member.up_to_date_at = now;
  const uint64_t spent_us = load.spent_us() - std::min(load.spent_us(), member.spent_us.value_or(UINT64_MAX));
  if (member.own) pools_[pool].spend.Add(spent_us);
  busy_.Add(now, {static_cast<float>(spent_us) * 1e-3F});
  member.spent_us = load.spent_us();
  market_.OnLoad(now, member.id, load, member.own ? spent_us : 0);
  Refresh(now, found->second);
  if (host.rate <= 0) return;

  member.unread.OnRead(received);
  host.free_at = host.baselines_done_at = now + FromMillis(Sane(load.blocked_ms(), 1e3F));
  host.tight_until = now + FromMillis(Sane(load.tight_ms(), 1e6F));
  host.overdrawn = load.overdrawn() > 0.5F;
  host.free_at +=
      FromMillis(Sane(load.overdrawn(), 1) * Millis(std::min(snapshot_->deadline() / 2, kDebtRepaid)));
  host.Charge(now, {Sane(load.backlog_ms(), 1e6F)}, {Sane(load.baseline_ms(), 1e6F)});
  host.Charge(now, member.unread.cost(), member.unread.baseline_cost());
}

void Roster::Charge(Time now, const Match& match, const Pipeline& pipeline, uint64_t ticket) {
  const Place place = places_.at(market_.HostOf(match).link);
  At(place).unread.Add(ticket, match.cost, match.baseline_cost);
  if (cell_) lending_.OnWork(now, place);
  baselines_.Add(now, match.baseline_cost);
  market_.Charge(now, match, pipeline);
}

void Roster::Refund(Time now, LinkId link, uint64_t ticket, Compute cost, Compute baseline_cost) {
  const auto place = places_.find(link);
  if (place == places_.end()) return;
  At(place->second).unread.Cancel(ticket);
  HostView& host = View(place->second);
  if (host.rate <= 0) return;
  host.Charge(now, cost * -1, baseline_cost * -1);
  host.free_at = std::max(host.free_at, host.baselines_done_at);
}

Duration Roster::Lease(Time now, const Peer& peer, Duration length) {
  const auto place = places_.find(peer.link);
  return place == places_.end() ? Duration::zero() : lending_.Grant(now, place->second, length);
}

void Roster::Forget(Time now, const std::vector<Pool>& former) {
  absl::flat_hash_set<Pools::HostId> kept;
  for (const Pool& pool : pools_) {
    for (const Member& member : pool.hosts) kept.insert(member.id);
  }
  for (const Pool& pool : former) {
    for (const Member& member : pool.hosts) {
      if (!kept.contains(member.id)) market_.Remove(now, member.id);
    }
  }
}

bool Roster::AwaitsAllowance() const {
  for (const auto& pool : pools_) {
    for (const Member& member : pool.hosts) {
      if (market_.View(member.id).rate == 0 && member.peer != nullptr && member.peer->beat.serving())
        return true;
    }
  }
  return false;
}

bool Roster::Stalls(Time now) const {
  int balance = 0;
  float allowed = 0;
  for (const auto& pool : pools_) {
    for (const Member& member : pool.hosts) {
      if (member.peer == nullptr || !member.permitted || member.attendance.Silent(now)) continue;
      balance += now < member.peer->timed_out_at + kStallsRepeat ? 1 : -1;
      allowed += market_.View(member.id).rate;
    }
  }
  return balance > 0 && busy_.At(now) < kNearLimit * allowed;
}

void Roster::DescribeReach(wire::CellLoad& load) const {
  size_t index = 0;
  for (const Pool& pool : pools_) {
    for (const Member& member : pool.hosts) {
      if (market_.View(member.id).rate > 0) NoteReach(index, member.peer != nullptr, load);
      ++index;
    }
  }
}

void Roster::Describe(Time now, Duration period, const Market& market, wire::CellReport& report) {
  for (int index = 0; index < std::ssize(pools_); ++index)
    Describe(now, period, index, *report.mutable_pools(index));
  market_.Describe(now, period, market, report);
}

void Roster::Describe(Time now, Duration period, int index, wire::CellReport::Pool& report) {
  Pool& pool = pools_[index];
  report.set_spend(pool.spend.Lanes(period));
  Version oldest_live = snapshot_->version();
  float backlog_ms = 0;
  float working = 0;
  float allowance = 0;
  std::vector<Speeds> speeds;
  for (const PoolView& view : views()) speeds.push_back(SpeedsOf(view));
  for (size_t offset = 0; offset < pool.hosts.size(); ++offset) {
    Member& member = pool.hosts[offset];
    const HostView& host = market_.View(member.id);
    const int among = market_.PoolOf(member.id);
    member.slowness.Observe(period, host, among >= 0 ? speeds[among] : Speeds{});
    Pools::Standing& standing = market_.StandingOf(member.id);
    standing.live = member.own && member.peer != nullptr && !member.attendance.Silent(now);
    standing.drained = member.drained;
    Refresh(now, {index, offset});
    if (!member.own) continue;
    if (Unable(now, member)) report.add_unable(member.number);
    if (member.attendance.Silent(now) || member.peer == nullptr) continue;
    if (now - member.up_to_date_at >= kBehind) report.add_behind(member.number);
    oldest_live = std::min(oldest_live, InForce({index, offset}, member.version));
    if (!member.drained) allowance += host.rate;
    if (host.rate == 0) continue;
    backlog_ms += host.BacklogMs(now);
    ++working;
  }
  report.set_allowance(allowance);
  report.set_resting_hosts(report.live_hosts() - static_cast<uint32_t>(working));
  report.set_backlog_ms(working > 0 ? backlog_ms / working : 0);
  report.set_oldest_version(Number(oldest_live));
}

Version Roster::Acknowledged(Time now, const std::string& hardware, uint32_t number) const {
  const auto pool = std::ranges::find(pools_, hardware, &Pool::name);
  if (pool == pools_.end()) return {};
  const std::vector<Member>& members = pool->hosts;
  const uint32_t offset = number - members.front().number;
  return offset < members.size() ? members[offset].attendance.Acknowledged(now) : Version{};
}

void Roster::CountHeads(Time now, wire::CellReport& report) const {
  for (size_t index = 0; index < pools_.size(); ++index) {
    wire::CellReport::Pool& pool = *report.add_pools();
    pool.set_hardware(pools_[index].name);
    Version acknowledged = snapshot_->version();
    for (int offset = 0; const Member& member : pools_[index].hosts) {
      if (!member.own) continue;
      acknowledged = std::min(acknowledged, InForce({index, offset++}, member.attendance.Acknowledged(now)));
      if (member.attendance.Silent(now)) {
        pool.add_silent(member.number);
      } else if (member.peer != nullptr) {
        pool.set_live_hosts(pool.live_hosts() + 1);
      }
    }
    pool.set_acknowledged_version(Number(acknowledged));
  }
}

void Roster::ExcuseSilence(Time from, Time to) {
  for (Pool& pool : pools_) {
    for (Member& member : pool.hosts) {
      if (!member.attendance.Silent(from)) member.attendance.Excuse(to);
    }
  }
}

}  // namespace tariff
