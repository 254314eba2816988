#include "lab/sim/control_load.h"

#include <algorithm>
#include <numeric>

namespace tariff::lab::sim {
namespace {

using enum Node::Kind;

double ModelledMicros(const Machine& machine) {
  return std::inner_product(machine.chores().begin(), machine.chores().end(), machine.spec().costs.begin(),
                            0.0);
}

}  // namespace

void ControlLoad::Begin(Fleet& fleet) {
  began_ = fleet.engine().now();
  first_version_ = fleet.store().versions().size();
  for (MachineId id = 0; id < fleet.layout().size(); ++id) {
    Machine& machine = fleet.engine().machine(id);
    if (machine.meter() == nullptr) continue;
    machine.meter()->Reset();
    modelled_us_[id] = ModelledMicros(machine);
  }
}

void ControlLoad::End(const Scenario& scenario, Fleet& fleet) {
  for (int index = 0; index < std::ssize(scenario.events); ++index) {
    const Event& event = scenario.events[index];
    for (const NodeId victim : fleet.faults().Victims(index))
      struck_.emplace(HostOf(fleet.layout().nodes[victim]), std::pair(event.at, event.end));
  }
  const double seconds = Seconds(fleet.engine().now() - began_);
  const std::vector<SnapshotPtr>& versions = fleet.store().versions();
  size_t largest = 0;
  for (const SnapshotPtr& version : versions) largest = std::max(largest, version->Record().size());
  rates_["versions"] = versions.size() - first_version_;
  rates_["largest_record_bytes"] = largest;
  for (const Node::Kind kind : {kGateway, kMatcher}) {
    const std::vector<const Machine*> routers = fleet.MachinesOf(kind);
    const double each = 1 / seconds / static_cast<double>(routers.size());
    double of_versions = 0;
    double all = 0;
    double most = 0;
    ControlMeter::Reading busiest;
    for (const Machine* router : routers) {
      const ControlMeter::Reading& reading = router->meter()->reading();
      of_versions += reading.version_bytes * each;
      all += (reading.version_bytes + reading.other_bytes) * each;
      most = std::max(most, (reading.version_bytes + reading.other_bytes) / seconds);
      if (reading.seconds > busiest.seconds) busiest = reading;
    }
    rates_["busiest_" + std::string(KindName(kind))] = {{"computing", busiest.seconds / seconds},
                                                        {"longest_step_ms", 1e3 * busiest.longest_seconds}};
    rates_[std::string(KindName(kind)) + "_bytes_per_s"] = {
        {"mean", std::lround(all)}, {"of_versions", std::lround(of_versions)}, {"most", std::lround(most)}};
  }
  for (const Node::Kind kind : {kCoordinator, kRelay}) {
    double busiest = 0;
    for (const Machine* machine : fleet.MachinesOf(kind)) {
      const ControlMeter::Reading& reading = machine->meter()->reading();
      const double computing = reading.seconds / seconds;
      const double network = (ModelledMicros(*machine) - modelled_us_[machine->id()]) / 1e6 / seconds;
      if (computing + network <= busiest) continue;
      busiest = computing + network;
      rates_["busiest_" + std::string(KindName(kind))] = {{"cores", busiest},
                                                          {"computing", computing},
                                                          {"network", network},
                                                          {"longest_step_ms", 1e3 * reading.longest_seconds}};
    }
  }
  size_t links = 0;
  for (const Machine* caller : fleet.MachinesOf(kUsers)) links = std::max(links, caller->links());
  rates_["most_links_of_a_caller"] = links;
  for (const Node::Kind kind : {kGateway, kMatcher, kCoordinator}) {
    size_t most = 0;
    for (const Machine* machine : fleet.MachinesOf(kind)) most = std::max(most, machine->links());
    rates_["most_links_of_a_" + std::string(KindName(kind))] = most;
  }
}

Duration ControlLoad::ToLastHost(const ChangeRow& change) const {
  Duration longest{};
  const auto covers = [&](const auto& fault) {
    return fault.second.first <= change.acknowledged && change.submitted <= fault.second.second;
  };
  for (const auto& [host, applied] : applied_) {
    const auto [from, to] = struck_.equal_range(host);
    if (std::any_of(from, to, covers)) continue;
    const auto first =
        std::ranges::find_if(applied, [&](const auto& row) { return row.second >= change.version; });
    if (first == applied.end()) return Duration::max();
    longest = std::max(longest, first->first - change.submitted);
  }
  return longest;
}

nlohmann::ordered_json ControlLoad::ToJson() const {
  nlohmann::ordered_json json = rates_;
  for (const ChangeRow& change : changes_)
    json["change_to_last_host_ms"].push_back(Millis(ToLastHost(change)));
  return json;
}

}  // namespace tariff::lab::sim
