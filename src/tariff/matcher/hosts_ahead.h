#pragma once

#include <span>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/lineage.h"

namespace tariff {

// The number that a starting host remembers, if `own` is lower and yet has its changes. Otherwise 0.
inline uint64_t NumberToPass(const Peer& host, const Snapshot& own) {
  const wire::Beat& beat = host.beat;
  if (beat.wants_claim()) return 0;
  const bool remembers_more = !beat.vouches() && Version{beat.tip().version()} > own.version();
  return remembers_more && Replaces(own.state(), beat.tip()) ? beat.tip().version() : 0;
}

// The hosts that hold a version which the store has lost. They take no version up to their own, and are
// offered none that lacks their last change. So no change is in force on them, whatever its number.
class HostsAhead {
 public:
  // With each report. Returns whether the matcher must start a read, to tell such a host from one that
  // another matcher has given a version that is still on its way.
  bool Update(Time now, std::span<Peer* const> peers, const Snapshot& own) {
    absl::flat_hash_map<LinkId, Lead> leads;
    bool asks = false;
    for (const Peer* peer : peers) {
      if (!peer->Is(wire::Hello::HOST) || DivergesFrom(own, peer->tip())) continue;
      const auto known = leads_.find(peer->link);
      Lead lead = known != leads_.end() && known->second.version == peer->version ? known->second
                                                                                  : Lead{peer->version, now};
      if (!lead.lost && peer->version <= own.version()) continue;
      if (now >= lead.since + kUsualDelivery && !std::exchange(lead.asked, true)) asks = true;
      leads[peer->link] = lead;
    }
    leads_ = std::move(leads);
    return asks;
  }
  bool Has(const Peer& host, const Snapshot& own) const {
    const auto lead = leads_.find(host.link);
    return DivergesFrom(own, host.tip()) ||
           (lead != leads_.end() && lead->second.lost && lead->second.version == host.version);
  }
  // The last read that it started has ended, and left it with that version.
  void OnRead(Version own) {
    for (auto& [link, lead] : leads_) lead.lost = lead.lost || (lead.asked && lead.version > own);
  }

 private:
  static constexpr Duration kUsualDelivery = FromMillis(400);

  struct Lead {
    Version version{};
    Time since;
    bool asked = false;
    // It stays so when the store gives that number to another state.
    bool lost = false;
  };

  absl::flat_hash_map<LinkId, Lead> leads_;
};

}  // namespace tariff
