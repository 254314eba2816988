#include "tariff/matcher/witnesses.h"

#include <algorithm>

namespace tariff {
namespace {

std::vector<std::string> HostsOf(const Snapshot& snapshot, const std::string& name) {
  std::vector<std::string> hosts;
  const std::optional<int> index = snapshot.FindCell(name);
  if (!index) return hosts;
  const wire::Policy::Cell& cell = snapshot.policy().cells(*index);
  for (const wire::Policy::Pool& pool : cell.pools()) {
    for (uint32_t offset = 0; offset < pool.count(); ++offset)
      hosts.push_back(HostName(cell.region(), pool.hardware(), pool.first() + offset));
  }
  return hosts;
}

bool Names(const wire::Memo& memo, const std::string& address) {
  return std::ranges::count(memo.coordinators(), address) > 0;
}

}  // namespace

Witnesses::Witnesses(std::string cell, const std::vector<std::string>& coordinators)
    : cell_(std::move(cell)) {
  for (const std::string& address : coordinators) coordinators_[address] = {};
}

void Witnesses::Adopt(const Snapshot& snapshot) {
  version_ = snapshot.version();
  const std::optional<int> cell = snapshot.FindCell(cell_);
  tight_ = cell && snapshot.plan().regions(snapshot.RegionOf(*cell)).tight();
  const wire::Change& change = snapshot.state().change();
  const std::optional<uint64_t> last_change = std::exchange(last_change_, change.version());
  if (last_change == change.version()) return;
  absl::flat_hash_map<std::string, Host> hosts;
  bool same = last_change == change.previous_version();
  for (std::string& name : HostsOf(snapshot, cell_)) {
    const auto known = hosts_.find(name);
    same = same && known != hosts_.end();
    hosts.emplace(std::move(name), known != hosts_.end() ? known->second : Host{});
  }
  if (!same || hosts.size() != hosts_.size()) {
    regrouped_ = Version{change.version()};
    for (auto& [address, coordinator] : coordinators_) coordinator.counts = true;
  }
  hosts_ = std::move(hosts);
}

void Witnesses::OnBeatFrom(const Peer& peer) {
  if (const auto known = coordinators_.find(peer.address); known != coordinators_.end())
    known->second.version = std::max(known->second.version, peer.version);
  const auto known = hosts_.find(peer.hello.name());
  if (!peer.Is(wire::Hello::HOST) || known == hosts_.end()) return;
  Host& host = known->second;
  host.version = std::max(host.version, peer.version);
  host.vouched = host.vouched || peer.beat.vouches();
  host.memo_id = peer.beat.memo_id();
  witnessed_ = std::max(witnessed_, Version{peer.beat.memo().witnessed()});
}

void Witnesses::OnBeatTo(const Peer& host, wire::Beat& beat) const {
  if (memo_.id() != 0 && host.beat.memo_id() != memo_.id()) *beat.mutable_memo() = memo_;
}

void Witnesses::Review(uint64_t id, const std::vector<Peer*>& linked) {
  wire::Memo memo;
  for (auto& [address, coordinator] : coordinators_) {
    if (tight_ || std::ranges::count(linked, address, &Peer::address) == 0) continue;
    // One that returns must first have all that was confirmed without it.
    if (!Names(memo_, address) && coordinator.version < version_) continue;
    memo.add_coordinators(address);
    coordinator.counts = true;
  }
  // A successor takes each change for a regrouping, unless it is told that the change was witnessed.
  const bool change_witnessed = memo_.witnessed() < last_change_ && Number(witnessed_) >= last_change_;
  if (change_witnessed || !std::ranges::equal(memo.coordinators(), memo_.coordinators()) || memo_.id() == 0) {
    memo.set_id(id);
    memo.set_witnessed(Number(witnessed_));
    memo_ = std::move(memo);
  }
  const auto behind = [&](const auto& named) { return named.second.memo_id != memo_.id(); };
  if (std::cmp_greater_equal(std::ranges::count_if(hosts_, behind), Quarter())) return;
  for (auto& [address, coordinator] : coordinators_) coordinator.counts = Names(memo_, address);
}

bool Witnesses::Vouch(const std::vector<Peer*>& peers) const {
  const auto vouches = [&](const Peer* peer, wire::Hello::Kind kind) {
    return peer->Is(kind) && peer->beat.vouches() && peer->version <= version_;
  };
  return !hosts_.empty() && std::ranges::any_of(peers, [&](const Peer* coordinator) {
    const auto names_it = [&](const Peer* host) {
      return vouches(host, wire::Hello::HOST) && Names(host->beat.memo(), coordinator->address);
    };
    return vouches(coordinator, wire::Hello::COORDINATOR) &&
           std::cmp_greater_equal(std::ranges::count_if(peers, names_it), Quarter());
  });
}

Version Witnesses::InEveryQuarter() const {
  if (hosts_.empty()) return version_;
  std::vector<Version> versions;
  versions.reserve(hosts_.size());
  for (const auto& [name, host] : hosts_) versions.push_back(host.version);
  const auto newest_of_oldest = versions.begin() + static_cast<ptrdiff_t>(Quarter() - 1);
  std::ranges::nth_element(versions, newest_of_oldest);
  return std::min(*newest_of_oldest, version_);
}

Version Witnesses::Confirmable() {
  Version at_coordinators = version_;
  for (const auto& [address, coordinator] : coordinators_) {
    if (coordinator.counts || witnessed_ < regrouped_)
      at_coordinators = std::min(at_coordinators, coordinator.version);
  }
  witnessed_ = std::max(witnessed_, at_coordinators);
  if (witnessed_ >= regrouped_) witnessed_ = std::max(witnessed_, InEveryQuarter());
  return std::min(witnessed_, version_);
}

bool Witnesses::KnowsPastOf(const Peer& host) const {
  const auto known = hosts_.find(host.hello.name());
  return known != hosts_.end() && known->second.vouched && known->second.version <= version_;
}

}  // namespace tariff
