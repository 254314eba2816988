#pragma once

#include <span>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// The hosts that hold a version which the store has lost. They take no version up to their own, so no change
// is in force on them, whatever its number.
class HostsAhead {
 public:
  // With each report. `informed` says that the matcher would soon be given any newer version than its `own`.
  void Describe(Time now, std::span<Peer* const> peers, Version own, bool informed,
                wire::CellReport& report) {
    absl::flat_hash_map<LinkId, Lead> leads;
    for (const Peer* peer : peers) {
      if (!peer->Is(wire::Hello::HOST) || peer->hello.unnumbered()) continue;
      const auto known = leads_.find(peer->link);
      Lead lead = known != leads_.end() && known->second.version == peer->version ? known->second
                                                                                  : Lead{peer->version, now};
      if (!lead.lost && (!informed || peer->version <= own)) continue;
      lead.lost = lead.lost || now >= lead.since + kLongestDelivery;
      leads[peer->link] = lead;
      if (lead.lost) Name(*peer, report);
    }
    leads_ = std::move(leads);
  }

 private:
  static constexpr Duration kLongestDelivery = std::chrono::seconds(1);

  struct Lead {
    Version version{};
    Time since;
    // It stays so when the store gives that number to another state.
    bool lost = false;
  };

  static void Name(const Peer& host, wire::CellReport& report) {
    for (wire::CellReport::Pool& pool : *report.mutable_pools()) {
      if (pool.hardware() != host.hello.hardware()) continue;
      pool.add_ahead(host.hello.number());
      pool.set_ahead_version(std::max(pool.ahead_version(), Number(host.version)));
    }
  }

  absl::flat_hash_map<LinkId, Lead> leads_;
};

}  // namespace tariff
