#pragma once

#include <array>
#include <vector>

#include "tariff/gateway/region_moves.h"
#include "tariff/mesh/role.h"

namespace tariff {

// What a gateway has done, for its reports and its metrics.
class Tally {
 public:
  void Follow(const RegionMoves& moves) { moves.Carry(routed_); }
  void OnRouted(int region) { ++routed_.at(region); }
  void OnEstimate(bool fell_back) { totals_.fallbacks += fell_back ? 1 : 0; }
  void OnResponse(const v1::RankResponse& response, Duration took, Duration deadline);
  void OnRefusals(v1::Refusal::Reason reason, uint64_t count) { totals_.AddRefusals(reason, count); }
  void OnCallersRefusals(const v1::OwnRefusals& refusals);

  // Writes what has happened since the last time.
  void Flush(const Snapshot& snapshot, wire::GatewayReport& report);
  void Collect(MetricSink& sink) const;

 private:
  struct Totals {
    void AddRefusals(int reason, uint64_t count);

    uint64_t answers = 0;
    uint64_t refusals = 0;
    uint64_t errors = 0;
    uint64_t fallbacks = 0;
    std::array<uint64_t, v1::Refusal::Reason_ARRAYSIZE> by_reason{};
  };

  Totals totals_;
  Totals reported_;
  std::array<uint32_t, 32> routed_{};
  // Of answers only: quick refusals would make an outage look fast.
  std::array<uint32_t, 20> latency_{};
};

}  // namespace tariff
