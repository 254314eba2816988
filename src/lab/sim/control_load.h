#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "lab/sim/fleet.h"

namespace tariff::lab::sim {

// The figures that must not grow with a fleet. It is a sink of a run that has `meter_control` set.
class ControlLoad final : public RunSink {
 public:
  // Rates count from Begin to End.
  void Begin(Fleet& fleet);
  void End(const Scenario& scenario, Fleet& fleet);
  // Once the run has finished.
  nlohmann::ordered_json ToJson() const;

  void Add(const RecordRow& /*row*/) override {}
  void Add(const GrantRow& /*row*/) override {}
  void Add(const VictimRow& /*row*/) override {}
  void Add(const ChangeRow& row) override { changes_.push_back(row); }
  void Add(const VersionRow& row) override { applied_[row.host].emplace_back(row.at, row.version); }

 private:
  // From its submission. Hosts that a fault had struck then do not count.
  Duration ToLastHost(const ChangeRow& change) const;

  Instant began_{};
  size_t first_version_ = 0;
  std::map<MachineId, double> modelled_us_;
  nlohmann::ordered_json rates_;
  std::vector<ChangeRow> changes_;
  std::map<HostId, std::vector<std::pair<Duration, uint64_t>>> applied_;
  // When each host that a fault struck was out.
  std::multimap<HostId, std::pair<Duration, Duration>> struck_;
};

}  // namespace tariff::lab::sim
