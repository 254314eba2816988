#include "tariff/budget/census.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "tariff/budget/fence.h"

namespace tariff::budget {
namespace {

using enum Attendance::Presence;

constexpr Duration kTerm = NoShorter(kAssuranceTerm);
// Replaced hosts cost nothing while all matchers are heard, so they wait this long for a plan's version.
constexpr Duration kLingering = std::chrono::minutes(1);

uint64_t Excess(uint64_t amount, uint64_t over) { return amount - std::min(amount, over); }

}  // namespace

Census::Census(Time now, const wire::Census& stored)
    : unnamed_{stored.lanes(), now},
      unnamed_classes_(ClassesOf(stored)),
      stored_in_{stored.version()},
      counted_(stored.version() != 0),
      most_matchers_(stored.most_matchers()),
      most_lanes_(stored.most_lanes()) {
  for (const wire::Census::Matcher& matcher : stored.matchers())
    matchers_[matcher.name()] = {matcher.lanes(), now};
}

void Census::Note(Time now, const Attendance::Matcher& matcher) {
  if (matcher.presence == kLeft) {
    most_matchers_ = Excess(most_matchers_, matchers_.erase(matcher.name));
  } else if (matcher.presence == kHeard) {
    matchers_[matcher.name] = {matcher.lanes, now, true};
  } else {
    matchers_.try_emplace(matcher.name, Node{matcher.lanes, now});
  }
}

void Census::Note(Time now, const Attendance::Host& host) {
  const auto [known, added] = hosts_.try_emplace(host.process, Node{host.lanes, now});
  const uint64_t before = known->second.lanes;
  const Version counted_in = added ? basis_.version : known->second.counted_in;
  if (host.presence == kHeard) {
    const bool resumed = host.resumed_version != Version{} && host.resumed_version < host.first_version;
    known->second = {before, now, true, resumed ? host.resumed_version : host.first_version};
  }
  // A host keeps the lanes that its class had until it shows that it has the change.
  known->second.lanes =
      host.presence == kHeard && host.current ? host.lanes : std::max<uint64_t>(before, host.lanes);
  most_lanes_ = Excess(most_lanes_, Excess(before, known->second.lanes));
  known->second.hardware = host.hardware;
  known->second.counted_in = counted_in;
  Name(now, host, added);
}

void Census::Name(Time now, const Attendance::Host& host, bool added) {
  // A restore begins a generation, and drops nobody.
  const bool dropped_any = basis_.generation > basis_.restore;
  const Version since = std::max(host.first_version, dropped_any ? host.resumed_version : Version{});
  first_joined_ = std::min(first_joined_, host.first_version);
  last_joined_ = std::max(last_joined_, since);
  // Its first reports may not have said that it was away.
  if (const auto named = since >= stored_in_ ? named_.find(host.process) : named_.end();
      named != named_.end()) {
    unnamed_.lanes += named->second.lanes;
    unnamed_classes_[""] += named->second.lanes;
    named_.erase(named);
  }
  // A host that has yet to get a version stands for none of the stored ones.
  if (!added || host.first_version == Version{} || since >= stored_in_) return;
  const uint64_t lanes = std::min<uint64_t>(unnamed_.lanes, host.lanes);
  named_[host.process] = {lanes, now};
  unnamed_.lanes -= lanes;
  uint64_t& own = unnamed_classes_[std::string(host.hardware)];
  const uint64_t elsewhere = Excess(host.lanes, own);
  own = Excess(own, host.lanes);
  unnamed_classes_[""] = Excess(unnamed_classes_[""], elsewhere);
}

// A raise can reach hosts that are not heard.
void Census::FollowLanes(const ClassLanes& class_lanes) {
  const double growth = Growth(basis_.class_lanes, class_lanes);
  if (growth <= 1) return;
  unnamed_.lanes = Grown(unnamed_.lanes, growth);
  for (auto& [hardware, lanes] : unnamed_classes_) lanes = Grown(lanes, growth);
  for (auto& [process, host] : hosts_) {
    if (const auto own = class_lanes.find(host.hardware); own != class_lanes.end())
      host.lanes = std::max(host.lanes, own->second);
  }
}

void Census::Take(Time now, const Basis& basis, const Attendance& attendance) {
  FollowLanes(basis.class_lanes);
  absl::erase_if(named_, [&](const auto& host) { return now >= host.second.heard_at + kTerm; });
  basis_ = basis;
  for (auto& [name, matcher] : matchers_) matcher.heard = false;
  for (auto& [process, host] : hosts_) host.heard = false;
  for (const Attendance::Matcher& matcher : attendance.matchers) Note(now, matcher);
  absl::flat_hash_set<uint64_t> left;
  for (const Attendance::Host& host : attendance.hosts) {
    if (host.presence != kLeft && !left_.contains(host.process)) continue;
    left.insert(host.process);
    if (const auto known = hosts_.extract(host.process))
      most_lanes_ = Excess(most_lanes_, known.mapped().lanes);
  }
  for (const Attendance::Host& host : attendance.hosts) {
    if (!left.contains(host.process)) Note(now, host);
  }
  left_ = std::move(left);
  FollowGeneration(now, attendance);
  FindCompany();

  heard_matchers_ = std::ranges::count_if(matchers_, [](const auto& named) { return named.second.heard; });
  heard_lanes_ = 0;
  lanes_ = unnamed_.lanes;
  for (const auto& [process, host] : hosts_) {
    lanes_ += host.lanes;
    heard_lanes_ += host.heard ? host.lanes : 0;
  }
  most_matchers_ = std::max(most_matchers_, heard_matchers_);
  most_lanes_ = std::max(most_lanes_, heard_lanes_);
  heard_lanes_ += attendance.unlisted_lanes;
  // Those may be counted twice, so nothing lasting rests on them.
  all_listed_ = attendance.unlisted_lanes == 0;
  if (!all_listed_) return;
  DropReplaced(now);
  WantGeneration(now);
  counted_ |= heard() && !MissesMatchers();

  const auto lags = [&](const Attendance::Matcher& it) {
    return it.presence != kLeft && it.version < basis.change;
  };
  if (!counted_ || MissesMatchers() || std::ranges::any_of(attendance.matchers, lags)) return;
  if (std::exchange(reached_, basis.change) != basis.change) reached_at_ = now;
  // Rule 11. Until then, silent hosts could assure a restarted matcher that there is no cap.
  if (SilentLanes() == 0 || now >= reached_at_ + kTerm) confirmed_ = reached_;
}

void Census::FollowGeneration(Time now, const Attendance& attendance) {
  if (std::exchange(generation_, basis_.generation) != basis_.generation) {
    generation_from_ = wanted_at_ == kNever ? kLongAgo : wanted_at_;
    wanted_at_ = spread_at_ = kNever;
    wanted_urgently_ = false;
  }
  const bool lags = std::ranges::any_of(attendance.matchers, [&](const Attendance::Matcher& it) {
    return it.presence == kHeard && it.own_version < generation_;
  });
  spread_at_ = lags ? kNever : std::min(spread_at_, now);
  known_from_ = spread_at_ <= now - Fence::kNoticed ? generation_from_ : kLongAgo;
  // The fence takes nodes that have none to be of different ones.
  if (generation_ == Version{}) known_from_ = now;
  for (auto& [name, matcher] : matchers_) {
    if (matcher.heard) matcher.generation_from = known_from_;
  }
  for (auto& [process, host] : hosts_) {
    if (host.heard) host.generation_from = known_from_;
  }
}

void Census::FindCompany() {
  std::vector<const Node*> silent;
  for (const auto& [name, matcher] : matchers_) {
    if (!matcher.heard) silent.push_back(&matcher);
  }
  const auto find = [&](Node& node) {
    if (node.heard || node.accompanied) return;
    node.accompanied =
        node.heard_at < basis_.resumed_at + kTerm || std::ranges::any_of(silent, [&](const Node* other) {
          return other != &node && std::chrono::abs(node.heard_at - other->heard_at) < kTerm;
        });
  };
  for (auto& [name, matcher] : matchers_) find(matcher);
  for (auto& [process, host] : hosts_) find(host);
}

// A host spends only beside a matcher, so a silent node stays while the fence may let it work with a silent
// one of the other kind. Nodes that crashed alone must not hold each other, or each would add to the count
// for good.
void Census::DropReplaced(Time now) {
  const bool has_spare_hosts = HasSpareHosts();
  if (!HasSpareMatchers() && !has_spare_hosts) return;
  const auto went_with = [&](const Node& node, const Node& other) {
    const auto [earlier, later] = std::ranges::minmax(node, other, {}, &Node::heard_at);
    const bool one_generation = later.generation_from < earlier.heard_at + Fence::kNoticed;
    // Company may yet follow it.
    const bool accompanied = later.accompanied || now < later.heard_at + kTerm;
    return !other.heard && (later.heard_at < earlier.heard_at + kTerm || (one_generation && accompanied));
  };
  const auto went_alone = [&](const Node& node, const auto& others) {
    return now >= node.heard_at + kTerm && known_from_ >= node.heard_at + Fence::kNoticed &&
           std::ranges::none_of(others, [&](const auto& named) { return went_with(node, named.second); });
  };
  if (counted_ || SilentLanes() == 0) {
    std::erase_if(matchers_, [&](const auto& named) {
      return HasSpareMatchers() && went_alone(named.second, hosts_) &&
             !(unnamed_.lanes > 0 && went_with(named.second, unnamed_));
    });
  }
  if (!has_spare_hosts) return;
  // In order, so that a simulated run repeats.
  std::map<uint64_t, uint64_t> gone;
  for (const auto& [process, host] : hosts_) {
    if (went_alone(host, matchers_)) gone[process] = host.lanes;
  }
  const uint64_t dropped =
      went_alone(unnamed_, matchers_) ? std::min(unnamed_.lanes, lanes_ - most_lanes_) : 0;
  unnamed_.lanes -= dropped;
  lanes_ -= dropped;
  for (const auto& [process, lanes] : gone) {
    if (lanes_ < most_lanes_ + lanes) continue;
    lanes_ -= lanes;
    hosts_.erase(process);
  }
}

void Census::WantGeneration(Time now) {
  Time oldest = kNever;
  const auto note = [&](const Node& node) {
    const Time noticed_at = node.heard_at + Fence::kNoticed;
    if (now >= noticed_at && generation_from_ < noticed_at) oldest = std::min(oldest, node.heard_at);
  };
  // One at a time, or a host that keeps crashing would let none spread.
  if (known_from_ == generation_from_ && HasSpareMatchers()) {
    for (const auto& [name, matcher] : matchers_) note(matcher);
  }
  if (known_from_ == generation_from_ && HasSpareHosts()) {
    for (const auto& [process, host] : hosts_) note(host);
    if (unnamed_.lanes > 0) note(unnamed_);
  }
  wanted_at_ = oldest == kNever ? kNever : std::min(wanted_at_, now);
  wanted_urgently_ = oldest <= now - (MissesMatchers() ? Fence::kNoticed : kLingering);
}

uint64_t Census::SilentLanes() const {
  return Excess(counted_ ? lanes_ : std::max(lanes_, basis_.expected_lanes), heard_lanes_);
}

ClassLanes Census::Classes(bool with_heard) const {
  ClassLanes classes;
  for (const auto& [hardware, lanes] : unnamed_classes_) classes[hardware] = std::min(lanes, unnamed_.lanes);
  for (const auto& [process, host] : hosts_)
    classes[host.hardware] += with_heard || !host.heard ? host.lanes : 0;
  return classes;
}

bool Census::UpdateClasses(wire::Census& row) const {
  ClassLanes before = ClassesOf(row);
  row.clear_classes();
  if (!basis_.weighted) return false;
  ClassLanes silent = SilentClasses();
  bool grown = false;
  for (const auto& [hardware, lanes] : Classes(/*with_heard=*/true)) {
    if (lanes == 0) continue;
    grown |= lanes - silent[hardware] > before[hardware];
    wire::Census::ClassLanes& listed = *row.add_classes();
    listed.set_hardware(hardware);
    listed.set_lanes(lanes);
  }
  return grown;
}

uint64_t Census::UnconfirmedLanes() const {
  return confirmed_ < basis_.change && (MissesMatchers() || (!counted_ && !heard())) ? SilentLanes() : 0;
}

std::optional<uint64_t> Census::LanesElsewhere(size_t found) const {
  if (!counted_ || !all_listed_ || basis_.doubted_lanes) return std::nullopt;
  uint64_t heard = 0;
  uint64_t widest = 0;
  for (const auto& [process, host] : hosts_) {
    heard += host.heard ? 1 : 0;
    widest = std::max(widest, host.lanes);
  }
  return std::min(lanes_, SilentLanes() + Excess(heard, found) * widest);
}

double Census::DoubtedLanes() const {
  if (!basis_.doubted_lanes) return 0;
  if (!heard()) return HUGE_VAL;
  // Any beyond these had been replaced before the restore, and can spend only beside a silent matcher.
  const uint64_t unreplaced = std::max(most_lanes_, basis_.expected_lanes);
  // Where no host has outlived the restore, new ones are taken for the old ones, restarted.
  if (first_joined_ >= basis_.restore) {
    const uint64_t lanes = *basis_.doubted_lanes;
    return static_cast<double>(Excess(MissesMatchers() ? lanes : std::min(lanes, unreplaced), heard_lanes_));
  }
  // Any number of hosts may have joined a silent matcher since the backup.
  if (MissesMatchers()) return HUGE_VAL;
  uint64_t survivors = 0;
  for (const auto& [process, host] : hosts_)
    survivors += host.heard && host.joined < basis_.restore ? host.lanes : 0;
  return static_cast<double>(std::min(SilentLanes(), Excess(unreplaced, survivors)));
}

Census::News Census::Update(Version next, wire::Census& row) const {
  if (!counted_) return News::kNone;
  const wire::Census before = row;
  row.clear_matchers();
  for (const auto& [name, matcher] : matchers_) {
    wire::Census::Matcher& listed = *row.add_matchers();
    listed.set_name(name);
    listed.set_lanes(static_cast<uint32_t>(matcher.lanes));
  }
  const bool class_grown = UpdateClasses(row);
  row.set_lanes(lanes_);
  row.set_most_matchers(most_matchers_);
  row.set_most_lanes(most_lanes_);
  row.set_reached(std::max(row.reached(), Number(reached_)));
  if (row.generation() == 0 || wanted_at_ != kNever) row.set_generation(Number(next));
  if (confirmed_ >= basis_.change) row.clear_cut();
  if (all_listed_ && DoubtedLanes() == 0) row.clear_doubted_lanes();
  if (Number(last_joined_) < row.version() && row.SerializeAsString() == before.SerializeAsString())
    return News::kNone;
  if (all_listed_) row.set_version(Number(next));
  constexpr auto kName = &wire::Census::Matcher::name;
  const bool same_nodes = std::ranges::equal(row.matchers(), before.matchers(), {}, kName, kName) &&
                          most_lanes_ == before.most_lanes() && !class_grown;
  // Hosts that have been replaced can spend only beside a silent matcher.
  const bool covered = lanes_ <= before.lanes() || !MissesMatchers();
  // A host that caught up after it was stored would count twice under the next planner.
  const bool misdated =
      std::ranges::any_of(hosts_, [&, stored = Version{before.version()}](const auto& host) {
        return host.second.counted_in < stored && stored <= host.second.joined;
      });
  return same_nodes && covered && !misdated && !wanted_urgently_ && row.cut() == before.cut() &&
                 row.has_doubted_lanes() == before.has_doubted_lanes()
             ? News::kCanWait
             : News::kUrgent;
}

}  // namespace tariff::budget
