#include "tariff/matcher/lending.h"

#include <algorithm>
#include <cmath>

#include "tariff/economy/meter.h"
#include "tariff/economy/random.h"
#include "tariff/policy/loans.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

// How often the owner renews the promises: while shares move, while they could, and under no divided budget.
constexpr Duration kMovingPeriod = 10ms;
constexpr Duration kDividedPeriod = 50ms;
constexpr Duration kIdlePeriod = 250ms;
// Each move idles a share for a lease, so a host that returns waits this long unless it is needed.
constexpr Duration kProbation = 5000ms;
// A matcher that has sent no work for this long may not have noticed which hosts are out.
constexpr Duration kFeeding = 250ms;
// The most of a cell's allowance that is idle because it moves between hosts that could spend it.
constexpr double kMostIdle = 0.15;
// And that while baselines take nearly all of it.
constexpr double kLeastIdle = 0.05;
// A drain, like any change, is in force within a second.
constexpr Duration kLongestLeaving = 850ms;
constexpr double kRounding = 1e-7;

bool AreAmounts(const google::protobuf::RepeatedField<double>& amounts, size_t count) {
  return std::cmp_equal(amounts.size(), count) &&
         std::ranges::all_of(amounts, [](double amount) { return std::isfinite(amount) && amount >= 0; });
}

Fitness FitnessIn(const wire::Shares& message, size_t host) {
  return static_cast<Fitness>(std::clamp<int>(message.fitness()[host], 0, 2));
}

// The echo is a reading of this matcher's own clock.
Time PromiseIn(Time now, const wire::Shares& message) {
  const Duration length = std::clamp(Duration(message.promise_us()), {}, LongestLease(kWindow));
  return Time(Duration(std::clamp(message.echo_us(), Stamp(now - length), Stamp(now)))) + length;
}

}  // namespace

Duration Lending::lease() const { return divided_ ? kShortLease : kLease; }

bool Lending::Feeds(Time now) const { return now < fed_at_ + kFeeding; }

void Lending::Regroup(const Snapshot& snapshot, std::optional<int> cell) {
  const std::vector<Host> old_hosts = std::exchange(hosts_, {});
  const std::vector<std::string> old_classes = std::exchange(classes_, {});
  const std::vector<size_t> old_firsts = std::exchange(firsts_, {});
  suspects_.clear();
  uint64_t layout = 1;
  for (int pool = 0; cell && pool < snapshot.policy().cells(*cell).pools_size(); ++pool) {
    const wire::Policy::Pool& stated = snapshot.policy().cells(*cell).pools(pool);
    const int old_pool =
        static_cast<int>(std::ranges::find(old_classes, stated.hardware()) - old_classes.begin());
    classes_.push_back(stated.hardware());
    firsts_.push_back(hosts_.size());
    for (const char letter : stated.hardware()) layout = Random::Mix(layout + letter);
    layout = Random::Mix(Random::Mix(layout + stated.first()) + stated.count());
    for (uint32_t number = stated.first(); number - stated.first() < stated.count(); ++number) {
      size_t was = old_hosts.size();
      if (old_pool < std::ssize(old_firsts))
        was = old_firsts[old_pool] + (number - old_hosts[old_firsts[old_pool]].number);
      const bool known = was < old_hosts.size() && old_hosts[was].pool == old_pool;
      hosts_.push_back(known ? old_hosts[was] : Host{.number = number, .earlier_paid_at = leases_end_at_});
      hosts_.back().pool = pool;
    }
  }
  if (std::exchange(layout_, layout) != layout) regrouped_ = snapshot.version();
}

void Lending::Adopt(Time now, const Snapshot& snapshot, std::optional<int> cell) {
  contested_ = cell && !MayLend(snapshot.policy(), snapshot.plan(), *cell);
  version_ = snapshot.version();
  longest_lease_ = std::max(longest_lease_, LongestLease(snapshot.longest_deadline()));
  bound_until_ = std::max(bound_until_, PredecessorEnds());
  trail_.Add(std::max(leases_end_at_, PredecessorEnds()), version_);
  Regroup(snapshot, cell);
  planned_.clear();
  prices_.clear();
  const bool was_divided = std::exchange(divided_, false);
  for (Host& host : hosts_) {
    const int hardware = snapshot.FindClass(classes_[host.pool]).value_or(0);
    const double lanes = snapshot.policy().classes(hardware).lanes();
    if (std::ssize(prices_) == host.pool)
      prices_.push_back(snapshot.plan().regions(snapshot.RegionOf(cell.value_or(0))).class_prices(hardware));
    host.reach = host.most = lanes * snapshot.policy().host_budget();
    planned_.push_back(lanes * snapshot.Allowance({cell.value_or(0), host.pool}, host.number));
    divided_ = divided_ || planned_.back() < host.most;
  }
  for (Host& host : hosts_) host.changed = host.changed || divided_ != was_divided;
  std::vector<double> shares = Shares();
  FitToPlan(planned_, shares);
  SetShares(now, shares);
  speak_at_ = update_at_ = now;
}

std::vector<double> Lending::Shares() const {
  std::vector<double> shares;
  shares.reserve(hosts_.size());
  for (const Host& host : hosts_) shares.push_back(host.leases.share());
  return shares;
}

void Lending::SetShares(Time now, const std::vector<double>& shares) {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    Host& host = hosts_[index];
    const double share = std::min(shares[index], host.most);
    if (share == host.leases.share()) continue;
    host.leases.SetShare(now, share);
    host.changed = true;
    if (owner_) speak_at_ = now;
  }
}

void Lending::SetFitness(Time now, Place place, Fitness fitness) {
  Host& host = At(place);
  if (std::exchange(host.fitness, fitness) == fitness || !divided_) return;
  update_at_ = std::min(update_at_, now + kMovingPeriod);
  if (owner_ && fitness == Fitness::kOut) speak_at_ = update_at_ = now;
}

void Lending::SetDrained(Time now, Place place, bool drained, bool gently) {
  Host& host = At(place);
  if (std::exchange(host.drained, drained) == drained) return;
  host.leaves_by = drained && gently && divided_ ? now + kLongestLeaving : kNever;
}

Time Lending::SeeOff(Time now) {
  Time next = kNever;
  for (Host& host : hosts_) {
    if (host.leaves_by != kNever && (now >= host.leaves_by || host.leases.share() == 0 || !divided_)) {
      host.leaves_by = kNever;
      host.changed = true;
    }
    next = std::min(next, host.leaves_by);
  }
  return next;
}

void Lending::OnWork(Time now, Place place) {
  fed_at_ = now;
  At(place).leases.Add(now, lease());
  leases_end_at_ = std::max(leases_end_at_, At(place).leases.paid_at());
}

Duration Lending::Grant(Time now, Place place, Duration asked) {
  HostLeases& leases = At(place).leases;
  Duration length = std::min(asked, longest_lease_);
  // A loan ends with the partner's promise.
  if (leases.share() > planned_[firsts_[place.first] + place.second])
    length = std::min(length, (promised_until_ - now) * 49 / 50);
  if (length <= Duration::zero() || leases.share() == 0) return {};
  leases.Add(now, length);
  leases_end_at_ = std::max(leases_end_at_, leases.paid_at());
  return length;
}

void Lending::OnPartnerChange(Time now) {
  met_at_ = speak_at_ = update_at_ = now;
  heard_us_.reset();
  standby_trail_ = {};
  // An owner that has yet to meet a host has not found it to be out.
  for (Host& host : hosts_) host.partner_fitness = owner_ ? host.partner_fitness : Fitness::kOut;
}

void Lending::OnPartnerMessage(Time now, const wire::Shares& message) {
  if (message.layout() != layout_ || !AreAmounts(message.shares(), hosts_.size()) ||
      message.fitness().size() != hosts_.size() || (owner_ && !AreAmounts(message.held(), hosts_.size()))) {
    return;
  }
  if (!owner_) speak_at_ = now;
  update_at_ = now;
  // One of the two may have forgotten a version on which hosts gave their word.
  if (!has_read_ || !message.has_read()) return;
  // The next message promises as much from the partner's stamp, which is earlier.
  bound_until_ = std::max(bound_until_, now + WithDrift(longest_lease_));
  heard_us_ = message.sent_us();
  promise_ = longest_lease_;
  OnFirm(Version{message.firm()});
  owner_ ? OnStandbyMessage(now, message) : OnOwnerMessage(now, message);
  knows_shares_ = true;
}

void Lending::OnOwnerMessage(Time now, const wire::Shares& message) {
  if (message.has_echo_us()) promised_until_ = std::max(promised_until_, PromiseIn(now, message));
  std::vector<double> shares(message.shares().begin(), message.shares().end());
  FitToPlan(planned_, shares);
  SetShares(now, shares);
  for (size_t index = 0; index < hosts_.size(); ++index) {
    Host& host = hosts_[index];
    const Fitness before = std::exchange(host.partner_fitness, FitnessIn(message, index));
    if (divided_ && before != Fitness::kOut && host.partner_fitness == Fitness::kOut)
      suspects_.push_back(PlaceOf(index));
  }
}

void Lending::OnStandbyMessage(Time now, const wire::Shares& message) {
  if (!knows_shares_) SetShares(now, {message.shares().begin(), message.shares().end()});
  // Otherwise it may be a predecessor's, which lay in a buffer.
  if (!message.has_echo_us() || message.echo_us() < Stamp(met_at_)) return;
  promised_until_ = std::max(promised_until_, PromiseIn(now, message));
  standby_trail_ = Version{message.trail()};
  standby_feeds_ = message.feeding();
  for (int index = 0; Host & host : hosts_) {
    host.standby_held =
        std::max(message.held(index), message.echo_us() >= changed_us_ ? host.ordered : host.standby_held);
    host.partner_fitness = FitnessIn(message, index++);
  }
  const Version cleared = std::min(trail_.At(now), standby_trail_);
  if (cleared < regrouped_ || Room(now) <= -kRounding) return;
  agreed_ = std::max(agreed_, cleared);
  settled_ = std::max(settled_, std::min(cleared, Version{message.firm()}));
}

double Lending::Room(Time now) const {
  double room = 0;
  for (size_t index = 0; index < hosts_.size(); ++index) room += planned_[index] - Held(now, hosts_[index]);
  return room;
}

std::vector<double> Lending::Wanted(Time now) {
  const bool feeds = Feeds(now);
  std::vector<Candidate> candidates;
  candidates.reserve(hosts_.size());
  for (Host& host : hosts_) {
    Fitness fitness = host.fitness;
    if (standby_feeds_) fitness = feeds ? std::max(fitness, host.partner_fitness) : host.partner_fitness;
    const bool leaving = host.leaves_by != kNever && fitness != Fitness::kOut;
    if (host.drained) fitness = Fitness::kOut;
    if (fitness == Fitness::kOut && host.leases.paid_at() != kLongAgo) host.out_at = now;
    const double planned = planned_[candidates.size()];
    const double most = contested_ ? std::min(host.reach, planned) : host.reach;
    candidates.push_back({host.pool, planned, host.leases.share(), most, most > 0 ? fitness : Fitness::kOut,
                          now < host.out_at + kProbation, now < host.leases.paid_at() && !leaving});
  }
  return FormCrew(candidates, prices_);
}

void Lending::Lower(Time now, const std::vector<double>& wanted) {
  std::vector<double> shares = Shares();
  double idle = 0;
  double total = 0;
  double excess = 0;
  double leaving = 0;
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (now >= hosts_[index].leases.paid_at()) shares[index] = std::min(shares[index], wanted[index]);
    total += wanted[index];
    idle += wanted[index] - shares[index];
    const double more = std::max(0.0, shares[index] - wanted[index]);
    excess += more;
    leaving += hosts_[index].leaves_by != kNever ? more : 0;
  }
  // Slower hosts may be near their limit by the time that the last of a share leaves.
  const double spare = leaving > 0 ? leaving : total - baselines_;
  const double most = std::clamp(spare / 2, kLeastIdle * total, kMostIdle * total);
  const double room = most - idle;
  const double part = room >= excess ? 1 : room < most / 2 ? 0 : room / excess;
  // The last step is to send them no more. They finish their work on what is left of their leases.
  const bool last = leaving > 0 && part > 0 && leaving <= 2 * kLeastIdle * total;
  for (size_t index = 0; index < hosts_.size(); ++index) {
    Host& host = hosts_[index];
    if (shares[index] <= wanted[index]) continue;
    if (last && host.leaves_by != kNever) {
      host.leaves_by = now;
    } else {
      shares[index] = std::lerp(shares[index], wanted[index], part);
    }
  }
  SetShares(now, shares);
}

void Lending::Raise(Time now, const std::vector<double>& wanted) {
  const double room = Room(now);
  // Leases to hosts that have left, and those of either matcher's predecessor, are not in that sum.
  if (room < -kRounding || std::min(trail_.At(now), standby_trail_) < regrouped_) return;
  double needed = 0;
  for (size_t index = 0; index < hosts_.size(); ++index)
    needed += std::max(0.0, wanted[index] - Held(now, hosts_[index]));
  const double part = room + kRounding >= needed ? 1 : room < kRounding ? 0 : room / needed;
  std::vector<double> shares = Shares();
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (shares[index] < wanted[index])
      shares[index] = std::lerp(std::min(wanted[index], Held(now, hosts_[index])), wanted[index], part);
  }
  SetShares(now, shares);
}

std::vector<Lending::Place> Lending::Update(Time now) {
  bool moving = false;
  if (!divided_ || !bound(now)) {
    SetShares(now, planned_);
    knows_shares_ = true;
  } else if (!paired(now)) {
    std::vector<double> shares = Shares();
    std::ranges::transform(shares, planned_, shares.begin(),
                           [](double a, double b) { return std::min(a, b); });
    SetShares(now, shares);
  } else if (owner_) {
    const std::vector<double> wanted = Wanted(now);
    Lower(now, wanted);
    Raise(now, wanted);
    moving = Shares() != wanted || std::ranges::any_of(hosts_, [&](const Host& host) {
               return host.fitness == Fitness::kOut && now < host.leases.paid_at();
             });
  }
  trail_.At(now);
  update_at_ = now + (moving ? kMovingPeriod : divided_ ? kDividedPeriod : kIdlePeriod);
  // A new owner waits to hear the standby's shares, which it heeds only after its read.
  if (owner_ || (divided_ && !heard_us_)) speak_at_ = std::min(speak_at_, spoke_at_ + (update_at_ - now));
  if (owner_ && speak_at_ > now) update_at_ = std::min(update_at_, speak_at_);
  if (divided_ && paired(now)) update_at_ = std::min(update_at_, promised_until_ - WithDrift(lease()));
  if (divided_ && bound(now)) update_at_ = std::min(update_at_, bound_until_);
  update_at_ = std::min(update_at_, SeeOff(now));
  std::vector<Place> changed;
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (std::exchange(hosts_[index].changed, false)) changed.push_back(PlaceOf(index));
  }
  return changed;
}

std::optional<wire::Shares> Lending::TakeMessage(Time now) {
  if (now < speak_at_ || version_ == Version{}) return std::nullopt;
  speak_at_ = kNever;
  spoke_at_ = now;
  // The standby would take its zeros for orders.
  if (owner_ && !knows_shares_) return std::nullopt;
  wire::Shares message;
  sent_us_ = std::max(sent_us_ + 1, Stamp(now));
  message.set_sent_us(sent_us_);
  if (heard_us_) message.set_echo_us(*heard_us_);
  message.set_promise_us(promise_.count());
  message.set_layout(layout_);
  for (Host& host : hosts_) {
    message.add_shares(host.leases.share());
    message.mutable_fitness()->push_back(static_cast<char>(host.fitness));
    if (!owner_) {
      message.add_held(host.leases.Held(now));
    } else {
      host.standby_held = std::max(host.standby_held, host.leases.share());
      if (std::exchange(host.ordered, host.leases.share()) != host.leases.share()) changed_us_ = sent_us_;
    }
  }
  message.set_trail(Number(trail_.At(now)));
  message.set_has_read(has_read_);
  message.set_firm(Number(firm_));
  message.set_feeding(Feeds(now));
  return message;
}

}  // namespace tariff
