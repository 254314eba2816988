#include "tariff/gateway/tally.h"

#include <algorithm>

#include "absl/strings/ascii.h"

namespace tariff {

void Tally::Totals::AddRefusals(int reason, uint64_t count) {
  refusals += count;
  by_reason[v1::Refusal::Reason_IsValid(reason) ? reason : v1::Refusal::REASON_UNSPECIFIED] += count;
}

void Tally::OnCallersRefusals(const v1::OwnRefusals& refusals) {
  for (int reason = 0; reason < refusals.counts_size(); ++reason) {
    totals_.AddRefusals(reason, refusals.counts(reason));
    if (refusals.overdue()) reported_.AddRefusals(reason, refusals.counts(reason));
  }
}

void Tally::OnResponse(const v1::RankResponse& response, Duration took, Duration deadline) {
  if (response.has_error()) {
    ++totals_.errors;
    return;
  }
  if (!response.has_answer()) return OnRefusals(response.refusal().reason(), 1);
  ++totals_.answers;
  const auto buckets = static_cast<int64_t>(latency_.size());
  ++latency_[std::clamp<int64_t>(took * buckets / deadline, 0, buckets - 1)];
}

void Tally::Flush(const Snapshot& snapshot, wire::GatewayReport& report) {
  for (int region = 0; region < snapshot.policy().regions_size(); ++region) {
    if (routed_[region] > 0)
      (*report.mutable_routed())[snapshot.policy().regions(region).name()] = routed_[region];
  }
  report.mutable_latency()->Add(latency_.begin(), latency_.end());
  report.set_answers(totals_.answers - reported_.answers);
  report.set_refusals(totals_.refusals - reported_.refusals);
  report.set_errors(totals_.errors - reported_.errors);
  report.set_fallbacks(totals_.fallbacks - reported_.fallbacks);
  for (uint32_t reason = 0; reason < totals_.by_reason.size(); ++reason) {
    if (const uint64_t count = totals_.by_reason[reason] - reported_.by_reason[reason]; count > 0)
      (*report.mutable_refusals_by_reason())[reason] = count;
  }
  reported_ = totals_;
  routed_ = {};
  latency_ = {};
}

void Tally::Collect(MetricSink& sink) const {
  const auto counter = [&](std::string_view name, std::string_view help, uint64_t total,
                           MetricSink::Labels labels = {}) {
    sink.Counter(name, help, static_cast<double>(total), labels);
  };
  counter("tariff_gateway_answers_total", "Requests answered.", totals_.answers);
  counter("tariff_gateway_errors_total", "Malformed requests.", totals_.errors);
  counter("tariff_gateway_fallbacks_total", "Requests for which the value model failed.", totals_.fallbacks);
  for (int reason = 1; reason < v1::Refusal::Reason_ARRAYSIZE; ++reason) {
    counter("tariff_gateway_refusals_total", "Requests refused.", totals_.by_reason[reason],
            {{"reason", absl::AsciiStrToLower(v1::Refusal::Reason_Name(reason))}});
  }
}

}  // namespace tariff
