#pragma once

#include <array>
#include <vector>

#include "absl/functional/function_ref.h"
#include "tariff/economy/rota.h"
#include "tariff/gateway/region_moves.h"
#include "tariff/mesh/latencies.h"
#include "tariff/mesh/role.h"

namespace tariff {

// What a gateway has done, in all and for each product, for its reports and its metrics. A request of no
// known product counts only in all.
class Tally {
 public:
  // The origin of the learned model that the gateway holds.
  using ModelOf = absl::FunctionRef<uint64_t(ProductId)>;

  void Adopt(Time now, const Pipelines& pipelines);
  void Follow(const RegionMoves& moves) { moves.Carry(routed_); }
  void OnRouted(int region) { ++routed_.at(region); }
  void OnFallback(ProductId product);
  // `deadline` is the fleet's.
  void OnResponse(ProductId product, const frame::Outcome& outcome, Duration took, Duration deadline);
  void OnRefusals(v1::Refusal::Reason reason, uint64_t count) { all_.totals.AddRefusals(reason, count); }
  void OnCallersRefusals(const v1::OwnRefusals& refusals);

  // Writes what has happened since the last time. The products take turns.
  void Flush(Time now, const Snapshot& snapshot, ModelOf model_of, wire::GatewayReport& report);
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
  struct Account {
    void Add(const frame::Outcome& outcome, Duration took, Duration deadline);
    // Into a `GatewayReport` or a `ProductTraffic`.
    template <class Report>
    void Flush(Report& report);

    // Of answers only: quick refusals would make an outage look fast.
    std::array<uint32_t, 20> latency{};
    Totals totals;
    Totals reported;
  };
  struct Product {
    // 0 if it has nothing to say.
    double Urgency(const Pipeline& pipeline, uint64_t model) const;

    Duration deadline{};
    Account account{};
    Time reported_at;
    uint64_t reported_model = 0;
    Latencies latencies{};
  };

  Account all_;
  ByProduct<Product> products_;
  Rota rota_;
  std::array<uint32_t, 32> routed_{};
};

}  // namespace tariff
