#include "tariff/matcher/roster.h"

#include <algorithm>
#include <cmath>

namespace tariff {
namespace {

// An overdrawn host counts as busy for no longer than this, or it would idle and overdraw the others.
constexpr Duration kDebtRepaid = FromMillis(90);
// Reported spend covers four usual periods, or more of the short ones that follow a leap in demand.
constexpr Duration kSpendWindow = FromMillis(1900);
constexpr Duration kStallsRepeat = FromMillis(1000);
// Hosts that have lately spent this much of their allowances are at their limit, whether or not they stall.
constexpr float kNearLimit = 0.8F;

// Hosts' figures cross a socket.
float Sane(float figure, float most) { return figure >= 0 ? std::min(figure, most) : 0; }

float Median(std::vector<float>& figures) {
  const auto middle = figures.begin() + static_cast<ptrdiff_t>(figures.size() / 2);
  std::nth_element(figures.begin(), middle, figures.end());
  return *middle;
}

}  // namespace

std::vector<LinkId> Roster::Adopt(Time now, const SnapshotPtr& snapshot, std::optional<int> cell,
                                  bool heard) {
  const bool same_layout = snapshot_ && snapshot_->catalog().layout() == snapshot->catalog().layout();
  snapshot_ = snapshot;
  cell_ = cell;
  if (cell) region_ = snapshot->RegionOf(*cell);
  lending_.Adopt(now, *snapshot, cell);
  std::vector<Pool> old_pools = std::exchange(pools_, {});
  std::vector<PoolView> old_views = std::exchange(views_, {});
  places_.clear();
  usable_ = expected_ = 0;
  for (int index = 0; cell && index < snapshot->policy().cells(*cell).pools_size(); ++index) {
    const std::string& hardware = snapshot->policy().cells(*cell).pools(index).hardware();
    const auto old = std::ranges::find(old_views, hardware, &PoolView::hardware);
    const bool known = old != old_views.end();
    AdoptPool(now, index, known ? &old_pools[old - old_views.begin()] : nullptr, known ? &*old : nullptr,
              heard);
    for (Member& member : pools_.back().hosts) {
      if (!same_layout) member.pace.clear();
    }
  }
  Survey();
  std::vector<LinkId> gone;
  for (const Pool& pool : old_pools) {
    for (const Member& member : pool.hosts) {
      if (member.peer != nullptr && !places_.contains(member.peer->link)) gone.push_back(member.peer->link);
    }
  }
  return gone;
}

void Roster::AdoptPool(Time now, int index, Pool* old, PoolView* old_view, bool heard) {
  const int cell = cell_.value_or(0);
  const wire::Policy::Cell& stated_cell = snapshot_->policy().cells(cell);
  const wire::Policy::Pool& stated = stated_cell.pools(index);
  Pool& pool = pools_.emplace_back();
  PoolView& view = views_.emplace_back();
  pool.hardware = snapshot_->FindClass(stated.hardware()).value_or(0);
  view.hardware = stated.hardware();
  view.floor = snapshot_->Floor(stated_cell.region(), stated.hardware());
  if (old != nullptr) pool = {pool.hardware, {}, old->spent_us, old->periods};
  const bool any_drained = !snapshot_->policy().drained().empty();

  for (uint32_t offset = 0; offset < stated.count(); ++offset) {
    Member& member = pool.hosts.emplace_back();
    HostView& host = view.hosts.emplace_back();
    const uint32_t number = stated.first() + offset;
    if (const size_t was = old != nullptr ? number - old->hosts.front().number : 0;
        old != nullptr && was < old->hosts.size()) {
      member = old->hosts[was];
      host = old_view->hosts[was];
    } else {
      member.number = number;
      member.up_to_date_at = now;
      member.attendance.Excuse(now);
    }
    host.usable = host.leaving = false;
    member.drained =
        snapshot_->IsCellDrained(cell) ||
        (any_drained && snapshot_->IsDrained(HostName(stated_cell.region(), view.hardware, number)));
    if (!member.drained) member.undrained = snapshot_->version();
    // Gateways leave a drained cell at once.
    lending_.SetDrained(now, {index, offset}, member.drained,
                        heard && member.permitted && !snapshot_->IsCellDrained(cell));
    member.permitted = false;
    TakeShare({index, offset});
    if (member.peer == nullptr) continue;
    places_[member.peer->link] = {index, offset};
    const auto& scorers = member.peer->hello.scorers();
    host.depths = member.depths = snapshot_->catalog().Servable({scorers.begin(), scorers.end()});
    Refresh(now, {index, offset});
  }
}

void Roster::SetLeaving(Place place, bool leaving) {
  views_[place.first].leaving += static_cast<int>(leaving) - static_cast<int>(LeavingAt(place));
  views_[place.first].hosts[place.second].leaving = leaving;
}

void Roster::TakeShare(Place place) {
  Member& member = At(place);
  HostView& host = views_[place.first].hosts[place.second];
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
  HostView& host = views_[seat->pool].hosts[offset];
  host.free_at = host.baselines_done_at = now;
  TakeShare({seat->pool, offset});
  host.depths = member.depths =
      snapshot_->catalog().Servable({peer.hello.scorers().begin(), peer.hello.scorers().end()});
  return true;
}

void Roster::Leave(Time now, const Peer& peer) {
  const auto place = places_.extract(peer.link);
  if (!place) return;
  Member& member = At(place.mapped());
  member.peer = nullptr;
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
  HostView& host = views_[place.first].hosts[place.second];
  if (member.peer != nullptr && member.peer->silent()) member.attendance.OnUnanswered();
  const bool benched = Benched(now, member);
  const bool usable = member.peer != nullptr && member.permitted && !benched && member.peer->beat.serving() &&
                      !member.peer->Ejected(now) && Has(host.depths, kBaseline);
  const bool fit = member.peer != nullptr && (!member.drained || host.leaving) && !benched &&
                   member.peer->beat.serving() && !member.peer->silent() && !member.attendance.Silent(now) &&
                   Has(host.depths, kBaseline);
  const Fitness speed = member.slowness.slow() ? Fitness::kSlow : Fitness::kFit;
  const Fitness fitness = fit ? speed : Fitness::kOut;
  if (std::exchange(member.fitness, fitness) != fitness) ++revision_;
  if (cell_) lending_.SetFitness(now, place, fitness);
  usable_ += static_cast<int>(usable) - static_cast<int>(host.usable);
  host.usable = usable;
}

void Roster::OnScorers(const Peer& peer) {
  const auto& scorers = peer.hello.scorers();
  if (const auto place = places_.find(peer.link); place != places_.end())
    At(place->second).depths = snapshot_->catalog().Servable({scorers.begin(), scorers.end()});
}

void Roster::OnLoad(Time now, const Peer& peer, uint64_t received, const wire::HostLoad& load) {
  const auto found = places_.find(peer.link);
  if (found == places_.end()) return;
  const auto [pool, offset] = found->second;
  Member& member = pools_[pool].hosts[offset];
  HostView& host = views_[pool].hosts[offset];
  member.attendance.OnHeard(now, peer.beat.serving(), peer.version, Duration(load.settles_in_us()));
  // Only a version that the host stands on counts: one that has just started may hold an older one.
  member.version = std::max(member.version, peer.version);
  if (peer.version >= snapshot_->version()) member.up_to_date_at = now;
  const uint64_t spent_us = load.spent_us() - std::min(load.spent_us(), member.spent_us.value_or(UINT64_MAX));
  if (member.own) pools_[pool].spent_us += spent_us;
  busy_.Add(now, {static_cast<float>(spent_us) * 1e-3F});
  member.spent_us = load.spent_us();
  host.depths = member.depths & ~load.failing_depths();
  member.cell_price = {Sane(load.cell_price(), 1e25F)};
  if (load.pace_size() == snapshot_->catalog().scorer_count() &&
      std::ranges::all_of(load.pace(), [](float pace) { return pace > 1e-12F && pace < 1e12F; })) {
    member.pace.assign(load.pace().begin(), load.pace().end());
    for (int scorer = 0; scorer < std::min(load.call_ms_size(), load.pace_size()); ++scorer)
      member.call_ms[scorer] = Sane(load.call_ms(scorer), 1e4F);
    host.speed = views_[pool].pace[baseline_scorer()] / member.pace[baseline_scorer()];
  }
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

void Roster::Charge(Time now, const Match& match, uint64_t ticket) {
  Member& member = At({match.pool, match.host});
  member.unread.Add(ticket, match.cost, match.baseline_cost);
  if (cell_) lending_.OnWork(now, {match.pool, match.host});
  baselines_.Add(now, match.baseline_cost);
  views_[match.pool].hosts[match.host].Charge(now, match.cost, match.baseline_cost);
}

void Roster::Refund(Time now, LinkId link, uint64_t ticket, Compute cost, Compute baseline_cost) {
  const auto place = places_.find(link);
  if (place == places_.end()) return;
  At(place->second).unread.Cancel(ticket);
  HostView& host = views_[place->second.first].hosts[place->second.second];
  if (host.rate <= 0) return;
  host.Charge(now, cost * -1, baseline_cost * -1);
  host.free_at = std::max(host.free_at, host.baselines_done_at);
}

Duration Roster::Lease(Time now, const Peer& peer, Duration length) {
  const auto place = places_.find(peer.link);
  return place == places_.end() ? Duration::zero() : lending_.Grant(now, place->second, length);
}

std::vector<PoolView> Roster::Only(absl::FunctionRef<bool(const Peer&)> eligible) const {
  std::vector<PoolView> views = views_;
  for (size_t pool = 0; pool < views.size(); ++pool) {
    for (size_t offset = 0; offset < views[pool].hosts.size(); ++offset) {
      bool& usable = views[pool].hosts[offset].usable;
      usable = usable && eligible(*pools_[pool].hosts[offset].peer);
    }
  }
  return views;
}

void Roster::Survey() {
  for (size_t index = 0; index < pools_.size(); ++index) Survey(pools_[index], views_[index]);
}

void Roster::Survey(Pool& pool, PoolView& view) const {
  const int base = baseline_scorer();
  std::vector<float> figures;
  // What a resting host last measured may be long out of date.
  const bool any_permitted = std::ranges::any_of(pool.hosts, &Member::permitted);
  const auto median = [&](auto figure_of, float otherwise) {
    figures.clear();
    for (const Member& member : pool.hosts) {
      if (member.peer != nullptr && member.permitted == any_permitted && !member.pace.empty() &&
          figure_of(member) > 0)
        figures.push_back(figure_of(member));
    }
    return figures.empty() ? otherwise : Median(figures);
  };
  const float stated_base = 1 / snapshot_->Speed(pool.hardware, base);
  const float base_pace = median([&](const Member& member) { return member.pace[base]; }, stated_base);
  for (int scorer = 0; scorer < snapshot_->catalog().scorer_count(); ++scorer) {
    view.pace[scorer] =
        base_pace * median([&](const Member& member) { return member.pace[scorer] / member.pace[base]; },
                           1 / snapshot_->Speed(pool.hardware, scorer) / stated_base);
    view.call[scorer] = {median([&](const Member& member) { return member.call_ms[scorer]; }, 0)};
  }
  const wire::Plan::Region& plan = snapshot_->plan().regions(region_.value_or(0));
  view.published = {median([](const Member& member) { return member.cell_price.amount; },
                           static_cast<float>(plan.class_prices(pool.hardware)))};
  for (size_t offset = 0; offset < pool.hosts.size(); ++offset) {
    const Member& member = pool.hosts[offset];
    view.hosts[offset].speed = member.pace.empty() ? 1 : base_pace / member.pace[base];
  }
}

bool Roster::AwaitsAllowance() const {
  for (size_t pool = 0; pool < pools_.size(); ++pool) {
    for (size_t offset = 0; offset < pools_[pool].hosts.size(); ++offset) {
      const Peer* peer = pools_[pool].hosts[offset].peer;
      if (views_[pool].hosts[offset].rate == 0 && peer != nullptr && peer->beat.serving()) return true;
    }
  }
  return false;
}

bool Roster::Crowded(Time now, Duration wait) const {
  return std::ranges::none_of(views_, [&](const PoolView& pool) {
    return std::ranges::any_of(pool.hosts, [&](const HostView& host) {
      return host.usable && host.baselines_done_at < now + wait && !(host.overdrawn && host.free_at > now);
    });
  });
}

bool Roster::Stalls(Time now) const {
  int balance = 0;
  float allowed = 0;
  for (size_t index = 0; index < pools_.size(); ++index) {
    for (size_t offset = 0; offset < pools_[index].hosts.size(); ++offset) {
      const Member& member = pools_[index].hosts[offset];
      if (member.peer == nullptr || !member.permitted || member.attendance.Silent(now)) continue;
      balance += now < member.peer->timed_out_at + kStallsRepeat ? 1 : -1;
      allowed += views_[index].hosts[offset].rate;
    }
  }
  return balance > 0 && busy_.At(now) < kNearLimit * allowed;
}

Duration Roster::ShortestWait(Time now) const {
  Time soonest = now + std::max(kWindow, snapshot_->deadline());
  for (const PoolView& pool : views_) {
    for (const HostView& host : pool.hosts) {
      if (host.usable) soonest = std::min(soonest, host.baselines_done_at);
    }
  }
  return std::max(soonest - now, Duration::zero());
}

void Roster::Describe(const Market& market, wire::CellLoad& load) const {
  float capacity = 0;
  float income = 0;
  float allowed = 0;
  float baselines_a_ms = 0;
  for (int index = 0; index < static_cast<int>(views_.size()); ++index) {
    const PoolView& view = views_[index];
    float lanes = 0;
    for (size_t offset = 0; offset < view.hosts.size(); ++offset) {
      // A host that is ejected for a moment is still capacity.
      const Member& member = pools_[index].hosts[offset];
      const bool live = member.peer != nullptr && member.permitted && member.peer->beat.serving();
      if (!live || member.peer->silent()) continue;
      allowed += view.hosts[offset].rate;
      lanes += view.hosts[offset].rate * view.hosts[offset].speed;
    }
    float baseline_us = 0;
    for (const Stage& stage : snapshot_->catalog().depths()[kBaseline].stages) {
      const float item_us = snapshot_->catalog().scorers()[stage.scorer].item_cost_us;
      baseline_us += static_cast<float>(stage.items) * item_us * view.pace[stage.scorer] +
                     view.call[stage.scorer].amount * 1e3F;
    }
    baselines_a_ms += lanes * 1e3F / baseline_us;
    capacity += lanes * snapshot_->MeanSpeed(pools_[index].hardware);
    income += lanes * market.PriceOf(index).amount;
  }
  load.set_capacity(capacity);
  load.set_baseline_ms(baselines_a_ms > 0 ? allowed / baselines_a_ms : 0);
  load.set_price(capacity > 0 ? income / capacity : 0);
}

void Roster::Describe(Time now, Duration period, const Market& market, wire::CellReport& report) {
  for (int index = 0; index < static_cast<int>(pools_.size()); ++index) {
    wire::CellReport::Pool& pool = *report.mutable_pools(index);
    pool.set_price(std::max(market.PriceOf(index), views_[index].floor).amount);
    Describe(now, period, index, pool);
  }
  for (int scorer = 0; scorer < snapshot_->catalog().scorer_count() && !pools_.empty(); ++scorer) {
    float ratio = 0;
    for (size_t index = 0; index < pools_.size(); ++index) {
      // Hosts that never run a scorer only repeat the policy, so the pool that errs most speaks.
      const float own = views_[index].pace[scorer] * snapshot_->Speed(pools_[index].hardware, scorer);
      if (index == 0 || std::abs(std::log(own)) > std::abs(std::log(ratio))) ratio = own;
    }
    report.add_cost_ratio(ratio);
  }
}

void Roster::Describe(Time now, Duration period, int index, wire::CellReport::Pool& report) {
  Pool& pool = pools_[index];
  const PoolView& view = views_[index];
  pool.periods.emplace_back(std::exchange(pool.spent_us, 0), period);
  uint64_t spent_us = 0;
  Duration elapsed{};
  auto first = pool.periods.end();
  while (first != pool.periods.begin() && elapsed < kSpendWindow) {
    --first;
    spent_us += first->first;
    elapsed += first->second;
  }
  pool.periods.erase(pool.periods.begin(), first);
  report.set_spend(static_cast<float>(spent_us) / static_cast<float>(elapsed.count()));
  Version oldest_live = snapshot_->version();
  float backlog_ms = 0;
  float working = 0;
  float allowance = 0;
  DepthSet held = 0;
  const Speeds speeds = SpeedsOf(view);
  for (size_t offset = 0; offset < pool.hosts.size(); ++offset) {
    Member& member = pool.hosts[offset];
    member.slowness.Observe(period, view.hosts[offset], speeds);
    Refresh(now, {index, offset});
    if (!member.own) continue;
    if (Unable(now, member)) report.add_unable(member.number);
    if (member.attendance.Silent(now) || member.peer == nullptr) continue;
    if (now - member.up_to_date_at >= kBehind) report.add_behind(member.number);
    oldest_live = std::min(oldest_live, InForce({index, offset}, member.version));
    if (!member.drained) allowance += view.hosts[offset].rate;
    if (!member.drained) held |= member.depths;
    if (view.hosts[offset].rate == 0) continue;
    backlog_ms += view.hosts[offset].BacklogMs(now);
    ++working;
  }
  report.set_allowance(allowance);
  if (held != 0) report.set_lacking_depths(snapshot_->catalog().enabled() & ~held);
  report.set_resting_hosts(report.live_hosts() - static_cast<uint32_t>(working));
  report.set_backlog_ms(working > 0 ? backlog_ms / working : 0);
  for (int scorer = 0; scorer < snapshot_->catalog().scorer_count(); ++scorer) {
    report.add_pace(view.pace[scorer] / speeds.mean);
    report.add_call_ms(view.call[scorer].amount);
  }
  report.set_oldest_version(Number(oldest_live));
}

Version Roster::Acknowledged(Time now, const std::string& hardware, uint32_t number) const {
  const auto view = std::ranges::find(views_, hardware, &PoolView::hardware);
  if (view == views_.end()) return {};
  const std::vector<Member>& members = pools_[view - views_.begin()].hosts;
  const uint32_t offset = number - members.front().number;
  return offset < members.size() ? members[offset].attendance.Acknowledged(now) : Version{};
}

void Roster::CountHeads(Time now, wire::CellReport& report) const {
  for (size_t index = 0; index < pools_.size(); ++index) {
    wire::CellReport::Pool& pool = *report.add_pools();
    pool.set_hardware(views_[index].hardware);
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
