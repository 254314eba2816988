#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/v1/ranking.pb.h"
#include "tariff/wire/status.pb.h"

namespace tariff {

template <class Report>
double PerSecond(const Report& report) {
  return report.period_us() > 0 ? 1 / Seconds(Duration(report.period_us())) : 0;
}

double Refusals(const wire::ProductTraffic& report);

// Gateways' reports of a region or a product, summed. Each figure is a second's.
struct TrafficSum {
  template <class Report>
  void Add(const Report& report, double refused) {
    const double rate = PerSecond(report);
    answers += report.answers() * rate;
    refusals += refused * rate;
    for (const auto& [number, count] : report.refusals_by_reason()) {
      const auto reason = static_cast<v1::Refusal::Reason>(
          v1::Refusal::Reason_IsValid(static_cast<int>(number)) ? number : 0);
      if (count > 0) by_reason[reason] += count * rate;
    }
    errors += report.errors() * rate;
    fallbacks += report.fallbacks() * rate;
    latency.resize(std::max<size_t>(latency.size(), report.latency_size()));
    for (int step = 0; step < report.latency_size(); ++step) latency[step] += report.latency(step) * rate;
  }
  TrafficSum& operator+=(const TrafficSum& other);
  // `latency` counts in twentieths of this deadline.
  wire::FleetStatus::Traffic Describe(double deadline_ms) const;

  double answers = 0;
  double refusals = 0;
  double unassigned_refusals = 0;
  std::map<v1::Refusal::Reason, double> by_reason;
  double errors = 0;
  double fallbacks = 0;
  std::vector<double> latency;
};

}  // namespace tariff
