#include "lab/real/ledgers.h"

#include <map>

#include "fmt/format.h"
#include "lab/host_ledger.h"
#include "tariff/node/host/ledger_reader.h"

namespace tariff::lab {
namespace {

// For each version, when a host first served under it.
using Arrivals = std::map<uint64_t, Duration>;

class NotingLedger final : public Ledger {
 public:
  NotingLedger(RunSink& sink, HostId host, Time zero, Arrivals& arrivals)
      : rows_(sink, host, [zero](Time time) { return time - zero; }), zero_(zero), arrivals_(arrivals) {}

  void OnGrant(const Grant& grant) override { rows_.OnGrant(grant); }
  void OnVersion(Time now, Version version, double allowance) override {
    arrivals_.try_emplace(Number(version), now - zero_);
    rows_.OnVersion(now, version, allowance);
  }
  void OnRefusal(Time now, const Refusal& refusal) override { rows_.OnRefusal(now, refusal); }
  void OnCut(Time now, std::span<const Compute> rooms, std::span<const Step> steps) override {
    rows_.OnCut(now, rooms, steps);
  }

 private:
  HostLedger rows_;
  Time zero_;
  Arrivals& arrivals_;
};

bool WasOut(const Scenario& scenario, const Faults& faults, NodeId host, Duration from, Duration to) {
  for (int e = 0; e < std::ssize(scenario.events); ++e) {
    const Event& event = scenario.events[e];
    const bool silences =
        event.IsFault() && event.kind != Event::Kind::kSlow && event.from == Event::From::kEveryone;
    if (silences && event.at < to && from < event.end && std::ranges::binary_search(faults.Victims(e), host))
      return true;
  }
  return false;
}

absl::Status WriteSpread(const Scenario& scenario, const Faults& faults,
                         const std::map<NodeId, Arrivals>& hosts, const std::filesystem::path& folder) {
  Arrivals firsts;
  for (const auto& [host, arrivals] : hosts) {
    for (const auto& [version, at] : arrivals)
      firsts[version] = std::min(firsts.try_emplace(version, at).first->second, at);
  }
  CsvWriter file(folder / "spread.csv", "version,first_host_us,last_host_us,hosts,never");
  for (const auto& [version, first] : firsts) {
    Duration last = first;
    int reached = 0;
    int never = 0;
    for (const auto& [host, arrivals] : hosts) {
      const auto arrival = arrivals.lower_bound(version);
      const Duration at = arrival == arrivals.end() ? Duration::max() : arrival->second;
      if (WasOut(scenario, faults, host, first, at)) continue;
      ++(arrival == arrivals.end() ? never : reached);
      if (arrival != arrivals.end()) last = std::max(last, at);
    }
    file.Write(fmt::format("{},{},{},{},{}\n", version, first.count(), last.count(), reached, never));
  }
  return file.Close();
}

}  // namespace

absl::Status CollectLedgers(const Fleet& fleet, const Faults& faults, Time zero, RunSink& sink,
                            const std::filesystem::path& folder) {
  const Launch& launch = fleet.launch();
  absl::Status status;
  std::map<NodeId, Arrivals> hosts;
  for (const NodeId id : fleet.nodes()) {
    const Node& node = launch.layout.nodes[id];
    if (node.kind != Node::Kind::kHost) continue;
    NotingLedger ledger(sink, HostOf(node), zero + launch.placement.sites[id].surroundings.clock_offset,
                        hosts[id]);
    status.Update(LedgerReader(launch.Ledger(id)).ReadNew(ledger));
    ledger_format::RemoveRecent(launch.Ledger(id));
    std::error_code ignored;
    std::filesystem::remove_all(launch.Ledger(id), ignored);
  }
  status.Update(WriteSpread(launch.scenario, faults, hosts, folder));
  return status;
}

}  // namespace tariff::lab
