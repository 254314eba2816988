#include "tariff/matcher/roster.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "tariff/frame/host_load.h"
#include "tariff/matcher/ceilings.h"
#include "tariff/policy/lane_weights.h"

namespace tariff {
namespace {

// An overdrawn host counts as busy for no longer than this, or it would idle and overdraw the others.
constexpr Duration kDebtRepaid = FromMillis(90);
constexpr Duration kStallsRepeat = FromMillis(1000);
// Hosts that have lately spent this much of their allowances are at their limit, whether or not they stall.
constexpr float kNearLimit = 0.8F;
constexpr Duration kUseLasts = FromMillis(5);

}  // namespace

void Roster::SetLeaving(Place place, bool leaving) { market_.SetLeaving(At(place).id, leaving); }

void Roster::TakeShare(Place place) {
  Member& member = At(place);
  HostView& host = View(place);
  // A host may have fewer lanes than its class is said to.
  uint32_t lanes = snapshot_->policy().classes(pools_[place.first].hardware).lanes();
  if (member.peer != nullptr && member.peer->hello.lanes() > 0)
    lanes = std::min(lanes, member.peer->hello.lanes());
  const double ceiling =
      std::min(snapshot_->policy().host_budget(), member.ceiling > 0 ? member.ceiling : 1.0);
  const double most = member.uncounted_until ? 0 : lanes * ceiling;
  member.most = most;
  if (!capped_ && member.peer != nullptr) member.share = most;
  host.lanes = static_cast<float>(lanes);
  host.rate = static_cast<float>(std::min(member.share, most));
  expected_ -= member.permitted ? 1 : 0;
  member.permitted = host.rate > 0 && (!member.drained || host.leaving);
  expected_ += member.permitted ? 1 : 0;
  market_.StandingOf(member.id).permitted = member.permitted;
}

bool Roster::SetCeiling(Time now, float ceiling, const PoolNeeds& needs) {
  bool changed = std::exchange(ceiling_, ceiling) != ceiling;
  if (!changed && ceiling == 0) return false;
  const auto set = [&](Place place, float own) {
    if (std::exchange(At(place).ceiling, own) == own) return;
    TakeShare(place);
    changed = true;
  };
  std::vector<Place> sharing;
  std::vector<CeilingHost> hosts;
  for (int index = 0; index < class_count(); ++index) {
    for (Place place{index, 0}; place.second < SlotsOf(index); ++place.second) {
      const Member& member = At(place);
      if (member.peer == nullptr) continue;
      if (ceiling > 0 && member.own && member.permitted) {
        sharing.push_back(place);
        hosts.push_back({PoolAt(place),
                         {View(place).lanes},
                         {LaneWeight(snapshot_->policy(), pools_[index].hardware)},
                         View(place).usable && !member.attendance.Silent(now)});
      } else {
        set(place, ceiling);
      }
    }
  }
  const std::vector<float> spread =
      SpreadCeiling(ceiling, snapshot_->policy().host_budget(), hosts, needs.Of(market_.products()));
  for (size_t host = 0; host < spread.size(); ++host) set(sharing[host], spread[host]);
  if (changed) ++revision_;
  return changed;
}

float Roster::CeilingOf(LinkId link) const {
  const std::optional<Place> place = PlaceOf(link);
  return place ? At(*place).ceiling : ceiling_;
}

void Roster::Leave(Time now, const Peer& peer) {
  const auto place = places_.extract(peer.link);
  if (!place) return;
  last_member_.Forget();
  by_product_.OnGone(peer.link);
  Member& member = At(place.mapped());
  member.peer = nullptr;
  market_.Unlink(member.id);
  member.attendance.OnLeft(now);
  member.unread = {};
  SetLeaving(place.mapped(), false);
  member.own = false;
  member.share = 0;
  TakeShare(place.mapped());
  ++revision_;
  rolled_at_ = kLongAgo;
  Refresh(now, place.mapped());
}

int Roster::Working() const {
  int working = 0;
  for (const PoolView& pool : views()) {
    for (const HostView& host : pool.hosts) working += host.usable || host.resumes ? 1 : 0;
  }
  return working;
}

void Roster::Refresh(Time now, const Peer& peer) {
  if (const auto place = places_.find(peer.link); place != places_.end()) Refresh(now, place->second);
}

void Roster::OnReply(Time now, const Peer& peer, const frame::Reply& reply) {
  Member* member = Find(peer.link);
  if (member == nullptr) return;
  RankerRecord& ranker = member->ranker;
  if (reply.outcome.answer) {
    ranker.OnAnswer();
    answered_at_ = now;
  }
  if (!reply.outcome.refusal || reply.outcome.refusal->reason != v1::Refusal::RANKER_FAILED) return;
  // The requests may be at fault, unless another host has answered one that this one failed, or none answers
  // anything. Once it is benched, those that stand in for it do answer.
  if (peer.suspect_until != kNever && !ranker.Failing(now)) ranker.ExcuseBefore(answered_at_);
  ranker.OnFailure(now);
}

// A standby may get only requests that have failed before, so it needs more than its own record.
bool Roster::TrustsRecord(const Member& member) {
  return member.own || (member.peer != nullptr && member.peer->suspect_until == kNever);
}

bool Roster::Unable(Time now, const Member& member) {
  return member.attendance.Gone(now) || member.attendance.Stopped(now) ||
         member.outlier.Cause(now) != wire::NO_FAULT || (member.ranker.Lasting(now) && TrustsRecord(member));
}

bool Roster::HasStandIn(Time now, const Member& member) const {
  if (!capped_ || !TrustsRecord(member)) return false;
  absl::flat_hash_set<int> sound_pools;
  for (const Pool& pool : pools_) {
    for (const Member& other : pool.hosts) {
      if (other.peer != nullptr && other.peer->beat.serving() && !other.drained && !other.ranker.Failing(now))
        sound_pools.insert(market_.PoolOf(other.id));
    }
  }
  const auto is_covered = [&](const ProductView& product) {
    return product.On(market_.PoolOf(member.id)) == nullptr ||
           std::ranges::any_of(product.stocks,
                               [&](const Stock& stock) { return sound_pools.contains(stock.pool); });
  };
  return !sound_pools.empty() && std::ranges::all_of(market_.products(), is_covered);
}

void Roster::Refresh(Time now, Member& member, HostView& host) {
  if (member.peer != nullptr && member.peer->silent()) member.attendance.OnUnanswered();
  const bool benched = member.outlier.Ejected(now) || (member.ranker.Benched(now) && HasStandIn(now, member));
  const bool works = member.peer != nullptr && member.permitted && !benched && member.peer->beat.serving() &&
                     !member.peer->Ejected(now);
  const bool serves = market_.Serves(member.id);
  const bool resumes = market_.Resumes(member.id);
  const bool usable = works && serves;
  host.resumes = works && resumes;
  const bool fit = member.peer != nullptr && (!member.drained || host.leaving) && !benched &&
                   member.peer->beat.serving() && !member.peer->silent() && !member.attendance.Silent(now) &&
                   (serves || resumes);
  const Fitness speed = member.slowness.slow() ? Fitness::kSlow : Fitness::kFit;
  const Fitness fitness = fit ? speed : Fitness::kOut;
  if (std::exchange(member.fitness, fitness) != fitness) ++revision_;
  usable_ += static_cast<int>(usable) - static_cast<int>(host.usable);
  host.usable = usable;
}

void Roster::OnScorers(Time now, Peer& peer) {
  if (const auto place = places_.find(peer.link); place != places_.end())
    market_.Link(now, At(place->second).id, peer);
}

void Roster::OnBeat(Time now, const Peer& peer) {
  const frame::HostLoad load = frame::LoadOf(peer.beat.host());
  OnLoad(now, peer, peer.beat.received(), &load);
}

void Roster::OnLoad(Time now, const Peer& peer, uint64_t received, const frame::HostLoad* load) {
  Member* const found = Find(peer.link);
  if (found == nullptr) return;
  Member& member = *found;
  HostView& host = market_.View(member.id);
  member.attendance.OnHeard(now, peer.beat.serving());
  if (member.uncounted_until && (now >= *member.uncounted_until || ceiling_ == 0)) {
    member.uncounted_until.reset();
    TakeShare(member.place);
    ++revision_;
  }
  // Only a version that the host stands on counts: one that has just started may hold an older one.
  member.version = std::max(member.version, peer.version);
  if (peer.version >= snapshot_->version()) member.up_to_date_at = now;
  member.unread.OnRead(received);
  if (load != nullptr) {
    TakeLoad(now, member, host, *load);
  } else if (!host.usable || member.fitness == Fitness::kOut || member.ranker.Benched(now)) {
    Refresh(now, member, host);
  }
  if (host.rate > 0) host.NoteUnread(now, member.unread.size());
}

void Roster::TakeLoad(Time now, Member& member, HostView& host, const frame::HostLoad& load) {
  member.short_of_cores = load.short_of_cores;
  const uint64_t spent_us = load.spent_us - std::min(load.spent_us, member.spent_us.value_or(UINT64_MAX));
  if (member.own) pools_[member.place.first].spend.Add(spent_us);
  const Compute spent{static_cast<float>(spent_us) * 1e-3F};
  member.busy.Add(now, spent);
  if (spent_us > 0) member.slowness.OnWork();
  member.spent_us = load.spent_us;
  market_.OnLoad(now, member.id, load, member.own ? spent_us : 0);
  Refresh(now, member, host);
  if (host.rate <= 0) return;

  host.free_at = host.baselines_done_at = now + FromMillis(Sane(load.blocked_ms, 1e3F));
  host.baselines_paid_at = member.lead.OnSpend(now, spent, host.rate);
  host.tight_until = now + FromMillis(Sane(load.tight_ms, 1e6F));
  host.overdrawn = load.overdrawn > 0.5F;
  if (load.overdrawn > 0)
    host.free_at +=
        FromMillis(Sane(load.overdrawn, 1) * Millis(std::min(snapshot_->deadline() / 2, kDebtRepaid)));
  host.Charge(now, {Sane(load.backlog.amount, 1e6F)}, {Sane(load.baseline_backlog.amount, 1e6F)});
  if (member.unread.size() > 0) host.Charge(now, member.unread.cost(), member.unread.baseline_cost());
}

void Roster::Charge(Time now, const Match& match, const Pipeline& pipeline, uint64_t ticket) {
  Member& member = At(places_by_id_[static_cast<size_t>(market_.IdOf(match))]);
  member.unread.Add(ticket, match.cost, match.baseline_cost);
  baselines_.Add(now, match.baseline_cost);
  member.baselines.Add(now, match.baseline_cost);
  market_.Charge(now, match, pipeline).NoteUnread(now, member.unread.size());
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

const Roster::Use& Roster::UseAt(Time now) {
  if (now < use_.until) return use_;
  use_.until = now + kUseLasts;
  use_.spare.assign(views().size(), 0);
  int stalling = 0;
  float spare = 0;
  for (const auto& pool : pools_) {
    for (const Member& member : pool.hosts) {
      if (member.peer == nullptr || !member.permitted) continue;
      const HostView& host = market_.View(member.id);
      const float busy = member.busy.At(now);
      // A meter shows the start of an overload sooner than the mean does.
      const bool metered = host.overdrawn && !member.peer->Unsteady(now);
      use_.spare[market_.PoolOf(member.id)] +=
          kNearLimit * host.rate - (metered ? host.rate : std::min(busy, member.baselines.At(now)));
      if (member.attendance.Silent(now)) continue;
      stalling += now < member.peer->timed_out_at + kStallsRepeat ? 1 : -1;
      spare += kNearLimit * host.rate - busy;
    }
  }
  use_.stalls = stalling > 0 && spare > 0;
  return use_;
}

bool Roster::UnderLimit(Time now, const ProductView& product) {
  const std::vector<float>& by_pool = UseAt(now).spare;
  float spare = 0;
  for (const Stock& stock : product.stocks)
    spare += stock.pool < std::ssize(by_pool) ? by_pool[stock.pool] : 0;
  return spare > 0;
}

void Roster::Describe(Time now, Duration period, const Market& market, wire::CellReport& report) {
  for (int index = 0; index < std::ssize(pools_); ++index) Describe(now, period, index, *report.add_pools());
  market_.Describe(now, period, market, report);
}

void Roster::Describe(Time now, Duration period, int index, wire::CellReport::Pool& report) {
  Pool& pool = pools_[index];
  report.set_hardware(pool.name);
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
    if (member.attendance.Silent(now) || member.peer == nullptr) continue;
    report.set_live_hosts(report.live_hosts() + 1);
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

void Roster::ExcuseSilence(Time from, Time to) {
  for (Pool& pool : pools_) {
    for (Member& member : pool.hosts) {
      if (!member.attendance.Silent(from)) member.attendance.Excuse(to);
    }
  }
}

}  // namespace tariff
