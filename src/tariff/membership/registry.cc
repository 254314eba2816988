#include "tariff/membership/registry.h"

#include <algorithm>
#include <utility>

namespace tariff::membership {

bool Registry::Hear(Time now, std::span<const Member> members) {
  listened_ += std::min(now - std::exchange(heard_at_, now), kHeartbeat);
  bool changed = false;
  for (const Member& member : members) {
    const auto [entry, added] = entries_.try_emplace(member.name);
    changed |= added || entry->second.address != member.address;
    entry->second = {member.address, listened_};
  }
  if (listened_ < swept_at_ + kHeartbeat) return changed;
  swept_at_ = listened_;
  const auto expired = [&](const auto& entry) { return listened_ > entry.second.heard_at + kRegistration; };
  return std::erase_if(entries_, expired) > 0 || changed;
}

std::vector<Member> Registry::members() const {
  std::vector<Member> members;
  members.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) members.push_back({name, entry.address});
  return members;
}

}  // namespace tariff::membership
