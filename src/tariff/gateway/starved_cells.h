#pragma once

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// The cells that have lately said that their hosts stall, or are short of processor time.
class StarvedCells {
 public:
  void Note(Time now, const Peer& matcher) {
    absl::erase_if(until_, [&](const auto& entry) { return entry.second <= now; });
    until_[CellOf(matcher)] = now + kWindow;
  }

  bool Has(Time now, const Peer& matcher) const {
    const auto found = until_.find(CellOf(matcher));
    return found != until_.end() && now < found->second;
  }

  // Whether the matcher's cell is full because they stand still: they are half of its region, not counting
  // it.
  bool Burden(Time now, const Peer& matcher, const std::vector<Peer*>& peers) const {
    if (std::ranges::none_of(until_, [&](const auto& entry) { return now < entry.second; })) return false;
    int balance = 0;
    for (const Peer* peer : peers) {
      if (!peer->Is(wire::Hello::MATCHER) || peer->region != matcher.region) continue;
      balance += CellOf(*peer) != CellOf(matcher) && Has(now, *peer) ? 1 : -1;
    }
    return balance >= 0;
  }

 private:
  static const std::string& CellOf(const Peer& matcher) {
    if (!matcher.hello.cell().empty()) return matcher.hello.cell();
    const std::string& owner = matcher.beat.cell().stands_by_for();
    return owner.empty() ? matcher.hello.name() : owner;
  }

  absl::flat_hash_map<std::string, Time> until_;
};

}  // namespace tariff
