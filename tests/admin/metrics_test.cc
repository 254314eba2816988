#include "tariff/admin/metrics.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

struct Gauges final : MetricSink {
  void Counter(std::string_view /*name*/, std::string_view /*help*/, double /*total*/,
               Labels /*labels*/) override {}
  void Gauge(std::string_view name, std::string_view /*help*/, double value, Labels /*labels*/) override {
    values[std::string(name)] = value;
  }

  std::map<std::string, double> values;
};

TEST(FleetMetrics, SayWhenAllGatewaysOfARegionAreSilent) {
  wire::FleetStatus status;
  wire::FleetStatus::Region& region = *status.add_regions();
  const auto lost = [&] {
    Gauges gauges;
    CollectFleet(status, gauges);
    return gauges.values.at("tariff_region_gateways_lost");
  };
  EXPECT_EQ(lost(), 0);
  region.set_silent_gateways(2);
  EXPECT_EQ(lost(), 1);
  region.mutable_traffic();
  EXPECT_EQ(lost(), 0);
}

}  // namespace
}  // namespace tariff
