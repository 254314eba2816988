#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "lab/check/audit.h"
#include "lab/check/verdict.h"
#include "lab/sim/simulation.h"

namespace tariff::lab {

using namespace std::chrono_literals;
using Kind = Node::Kind;

// Fleets at Fennel's usual load, of six hosts a region.
inline constexpr std::string_view kOneRegion = R"(
  regions.east = { hosts = { gen2 = 6 }, rate = 300 }
)";
inline constexpr std::string_view kThreeRegions = R"(
  regions.east = { hosts = { gen2 = 4, gen3 = 2 }, rate = 300, rtt_ms = { west = 40, north = 30 } }
  regions.west = { hosts = { gen2 = 4, gen3 = 2 }, rate = 300, rtt_ms = { north = 50 } }
  regions.north = { hosts = { gen2 = 4, gen3 = 2 }, rate = 300 }
)";
inline constexpr int kEast = 0;
inline constexpr int kWest = 1;

// `fleet` is part of a scenario file, and `events` a list of inline tables.
Scenario Script(Duration duration, std::string_view fleet, std::string_view events = "");

// A simulated run that keeps what its clients saw.
class Trial : private RunSink {
 public:
  // `also`, if given, sees all that the checker does, and outlives the trial.
  explicit Trial(Scenario scenario, sim::Options options = {}, RunSink* also = nullptr);

  // Runs to the end, and has the checker work out its figures.
  void Finish();
  // The same, and expects the checker to find every promise kept, but for those `excused`.
  void FinishAndCheck(const std::vector<std::string>& excused = {});
  double Figure(std::string_view name) const { return verdict_.Figure(name).value(); }

  sim::Simulation& run() { return run_; }
  sim::Engine& engine() { return run_.fleet().engine(); }
  NodeId Find(Kind kind, int index = 0, int region = kEast);
  bool Serving(NodeId node) { return run_.fleet().role(node)->Serving(); }
  double Metric(NodeId node, std::string_view name, std::string_view label = "");
  double Metric(Kind kind, std::string_view name, std::string_view label = "");
  // The region's matcher with the most hosts.
  NodeId WorkingMatcher(int region = kEast);
  int WorkingCell() { return run_.fleet().layout().nodes[WorkingMatcher()].cell; }
  // Takes up to a second.
  wire::FleetStatus Status();

  // These are about the requests sent in [from, to).
  Series::Point Sum(Duration from, Duration to, std::optional<int> region = std::nullopt) const {
    return run_.series().Sum(from, to, region);
  }
  int64_t Unanswered(Duration from = {}, Duration to = 1h) const;
  // Worth above the baselines', as a share of theirs.
  double Lift(Duration from, Duration to) const;
  int Answers(NodeId host, Duration from, Duration to);
  const std::vector<RecordRow>& records() const { return records_; }

  // Sees each call that a host has made.
  std::function<void(const GrantRow&)> on_grant;

 private:
  void Add(const RecordRow& row) override { records_.push_back(row); }
  void Add(const GrantRow& row) override {
    if (on_grant) on_grant(row);
  }
  void Add(const ChangeRow& /*row*/) override {}
  void Add(const VictimRow& /*row*/) override {}

  Scenario scenario_;
  std::vector<RecordRow> records_;
  check::Audit audit_;
  sim::Simulation run_;
  check::Verdict verdict_;
};

}  // namespace tariff::lab
