#pragma once

#include <map>
#include <string>

#include "tariff/mesh/role.h"
#include "tariff/wire/status.pb.h"

namespace tariff {

// The fleet as gauges. Their number grows with regions, classes and depths, never with cells or hosts.
void CollectFleet(const wire::FleetStatus& status, MetricSink& sink);
// The ratios are by scorer.
void CollectEstimates(const wire::FleetStatus::Product& product,
                      const std::map<std::string, double>& gain_ratios, MetricSink& sink);

}  // namespace tariff
