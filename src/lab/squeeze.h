#pragma once

#include <optional>
#include <string>

#include "lab/scenario.h"
#include "lab/series.h"

namespace tariff::lab {

// The earliest, or null.
const Event* FirstSqueeze(const Scenario& scenario);

// What a fleet served during and after a scenario's first squeeze, beside the cores that it used before.
class SqueezeReport {
 public:
  // `scenario` outlives it.
  explicit SqueezeReport(const Scenario& scenario) : scenario_(scenario), squeeze_(FirstSqueeze(scenario)) {}

  // The processor time that gateways, matchers and hosts have used by `at`. Call it every second or so.
  void Sample(Duration at, Duration used);
  // One line, if there is a squeeze. The fleet has a second to adapt to it, and another to recover.
  std::optional<std::string> Describe(const Series& series) const;

 private:
  struct Reading {
    Duration at{};
    Duration used{};
  };

  const Scenario& scenario_;
  const Event* squeeze_;
  // In the second half of the time before it.
  Reading first_;
  Reading last_;
};

}  // namespace tariff::lab
