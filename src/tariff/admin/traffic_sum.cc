#include "tariff/admin/traffic_sum.h"

#include <numeric>

#include "absl/strings/ascii.h"

namespace tariff {
namespace {

constexpr int kLatencySteps = 20;

double Quantile(const std::vector<double>& counts, double share, double deadline_ms) {
  double left = share * std::accumulate(counts.begin(), counts.end(), 0.0);
  for (size_t step = 0; step < counts.size() && left > 0; ++step) {
    if (counts[step] >= left)
      return (static_cast<double>(step) + left / counts[step]) * deadline_ms / kLatencySteps;
    left -= counts[step];
  }
  return 0;
}

}  // namespace

double Refusals(const wire::ProductTraffic& report) {
  double refusals = 0;
  for (const auto& [reason, count] : report.refusals_by_reason()) refusals += count;
  return refusals;
}

TrafficSum& TrafficSum::operator+=(const TrafficSum& other) {
  answers += other.answers;
  refusals += other.refusals;
  unassigned_refusals += other.unassigned_refusals;
  for (const auto& [reason, rate] : other.by_reason) by_reason[reason] += rate;
  errors += other.errors;
  fallbacks += other.fallbacks;
  latency.resize(std::max(latency.size(), other.latency.size()));
  for (size_t step = 0; step < other.latency.size(); ++step) latency[step] += other.latency[step];
  return *this;
}

wire::FleetStatus::Traffic TrafficSum::Describe(double deadline_ms) const {
  wire::FleetStatus::Traffic traffic;
  traffic.set_answers(answers);
  traffic.set_refusals(refusals);
  traffic.set_unassigned_refusals(unassigned_refusals);
  for (const auto& [reason, rate] : by_reason)
    (*traffic.mutable_refusals_by_reason())[absl::AsciiStrToLower(v1::Refusal::Reason_Name(reason))] = rate;
  traffic.set_errors(errors);
  traffic.set_fallbacks(fallbacks);
  if (std::ranges::none_of(latency, [](double rate) { return rate > 0; })) return traffic;
  traffic.set_p50_ms(Quantile(latency, 0.5, deadline_ms));
  traffic.set_p99_ms(Quantile(latency, 0.99, deadline_ms));
  return traffic;
}

}  // namespace tariff
