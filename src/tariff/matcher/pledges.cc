#include "tariff/matcher/pledges.h"

#include <algorithm>

#include "tariff/matcher/leases.h"

namespace tariff {

void Pledges::Start(Time now) { inherited_until_ = now + WithDrift(kLength); }

void Pledges::Adopt(const Snapshot& snapshot, std::optional<int> cell) {
  const bool first = std::exchange(version_, snapshot.version()) == Version{};
  const uint64_t change = snapshot.state().change().version();
  if (std::exchange(change_, change) == change && !first) return;
  hosts_.clear();
  hands_over_ = !cell;
  if (!cell) return;
  const wire::Policy::Cell& own = snapshot.policy().cells(*cell);
  hands_over_ = std::ranges::count(snapshot.plan().handovers(), own.name(), &wire::Plan::Handover::from) > 0;
  for (const wire::Policy::Pool& pool : own.pools()) {
    for (uint32_t offset = 0; offset < pool.count(); ++offset)
      hosts_.push_back(HostName(own.region(), pool.hardware(), pool.first() + offset));
  }
  if (snapshot.DividesBudgets()) return;
  Ends& ends = ends_[change];
  for (const std::string& host : hosts_) ends[host] = read_change_ ? kLongAgo : inherited_until_;
}

void Pledges::OnHost(const Peer& host) {
  const auto lists_it = [&](const auto& given) { return given.second.contains(host.hello.name()); };
  if (stated_.contains(host.hello.name()) || std::ranges::any_of(ends_, lists_it) ||
      std::ranges::count(hosts_, host.hello.name()) > 0)
    stated_[host.hello.name()] = host.version;
  pledged_change_ = std::max(pledged_change_, host.beat.pledge().change());
}

std::optional<Version> Pledges::Least(Time now, const Ends& ends) const {
  std::vector<Version> versions;
  for (const auto& [host, end] : ends) {
    if (now < end) versions.push_back(StatedBy(host));
  }
  if (versions.size() <= ends.size() / 2) return std::nullopt;
  const auto last_needed = versions.begin() + std::ssize(ends) / 2;
  std::ranges::nth_element(versions, last_needed);
  return *last_needed;
}

Version Pledges::StatedBy(const std::string& host) const {
  const auto found = stated_.find(host);
  return found == stated_.end() ? Version{} : found->second;
}

bool Pledges::KnowsPledgesUpTo(Time now, uint64_t change) const {
  if (now >= inherited_until_ || pledged_change_ >= change) return true;
  return !hands_over_ && std::ranges::all_of(hosts_, [&](const std::string& host) {
    return StatedBy(host) >= Version{change};
  });
}

void Pledges::ForgetVoid(Time now) {
  std::erase_if(ends_, [&](const auto& given) {
    return given.first != change_ && Least(now, given.second).value_or(version_) >= Version{change_};
  });
}

void Pledges::Give(Time now, const Peer& host, wire::Beat& beat) {
  ForgetVoid(now);
  const bool bound_by_older = !ends_.empty() && ends_.begin()->first != change_;
  if (host.offered < version_ || bound_by_older || !KnowsPledgesUpTo(now, read_change_.value_or(change_)))
    return;
  beat.mutable_pledge()->set_change(change_);
  if (ends_.empty()) return;
  const auto end = ends_.begin()->second.find(host.hello.name());
  if (end == ends_.begin()->second.end()) return;
  end->second = now + WithDrift(kLength);
  beat.mutable_pledge()->set_lasts_us(kLength.count());
}

Version Pledges::Settleable(Time now) {
  if (settleable_ == version_ || !read_change_ || !KnowsPledgesUpTo(now, *read_change_)) return settleable_;
  ForgetVoid(now);
  Version least = version_;
  for (const auto& [change, ends] : ends_) least = std::min(least, Least(now, ends).value_or(least));
  return settleable_ = std::max(settleable_, least);
}

bool Pledges::AreWitnesses(const std::vector<Peer*>& peers) const {
  const auto witnesses = std::ranges::count_if(peers, [&](const Peer* peer) {
    const wire::Pledge& pledge = peer->beat.pledge();
    return peer->Is(wire::Hello::HOST) && peer->version <= version_ && pledge.change() == change_ &&
           pledge.lasts_us() > 0;
  });
  return witnesses > std::ssize(hosts_) / 2;
}

}  // namespace tariff
