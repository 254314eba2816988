#include "lab/whatif/subject.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "fmt/format.h"
#include "lab/scaling.h"
#include "lab/table.h"

namespace tariff::lab::whatif {
namespace {

// Cells are this size and independent, so more hosts in a region tell little more.
constexpr double kMostHostsPerRegion = 100;
constexpr Duration kWarmup = std::chrono::seconds(10);
constexpr Duration kLeastMeasured = std::chrono::seconds(10);
constexpr double kRatePerHost = 50;
constexpr double kRoundTripMs = 60;
// Chance leaves no gap of this many mean gaps between requests.
constexpr size_t kStrayGaps = 20;

void Shrink(Subject& subject) {
  Scenario& scenario = subject.scenario;
  double hosts = 0;
  for (const Region& region : scenario.regions)
    hosts += std::reduce(region.hosts.begin(), region.hosts.end());
  const double share = kMostHostsPerRegion * scenario.region_count() / hosts;
  if (share >= 1) return;
  const auto lanes = static_cast<double>(scenario.Lanes(std::nullopt));
  for (const Region& region : scenario.regions) {
    std::vector<double>& exact = subject.exact_hosts.emplace_back();
    for (const int count : region.hosts) exact.push_back(count * share);
  }
  ScaleHosts(scenario, share);
  subject.sample = static_cast<double>(scenario.Lanes(std::nullopt)) / lanes;
  ScaleTraffic(scenario, subject.sample);
  scenario.min_entry_routers = 2;
  subject.assumptions.push_back(
      fmt::format("{:.3g}% of the hosts and of the requests were simulated.", 100 * subject.sample));
}

void KeepOnly(RequestLog& log, std::span<const Request> kept) {
  const Duration start = kept.front().due;
  log.requests = std::vector(kept.begin(), kept.end());
  for (Request& request : log.requests) request.due -= start;
}

// A few rows long before or after the rest would stretch the log, and so lower its rate.
void DropStrays(RequestLog& log) {
  const std::span<const Request> all = log.requests;
  const size_t few = std::max<size_t>(1, all.size() / 100);
  if (all.size() < kStrayGaps) return;
  const Duration most = all[all.size() - 1 - few].due - all[few].due;
  if (most == Duration::zero()) return;
  const Duration far = std::max(most / 20, most * int64_t{kStrayGaps} / std::ssize(all));
  size_t first = 0;
  size_t end = all.size();
  for (size_t rows = 1; rows <= few; ++rows) {
    if (all[rows].due - all[rows - 1].due > far) first = rows;
    if (all[all.size() - rows].due - all[all.size() - rows - 1].due > far) end = all.size() - rows;
  }
  if (end - first == all.size()) return;
  log.assumptions.push_back(
      fmt::format("Rows far in time from the rest were left out: {}.", all.size() - (end - first)));
  KeepOnly(log, all.subspan(first, end - first));
}

void KeepBusiest(RequestLog& log, Duration length) {
  const std::vector<Request>& requests = log.requests;
  std::span<const Request> busiest;
  for (auto first = requests.begin(), last = first; first != requests.end(); ++first) {
    while (last != requests.end() && last->due - first->due < length) ++last;
    if (last - first > std::ssize(busiest)) busiest = {first, last};
  }
  log.assumptions.push_back(fmt::format("The log's busiest {:g} s were replayed, from second {:.0f}.",
                                        Seconds(length), Seconds(busiest.front().due)));
  KeepOnly(log, busiest);
}

absl::StatusOr<Scenario> FleetFor(RequestLog& log, const std::vector<double>& rates) {
  std::string text = "seed = 1\nduration_s = 60\n";
  for (size_t region = 0; region < rates.size(); ++region) {
    std::string& name = log.origins[region];
    if (name.empty()) name = "home";
    const auto hosts = static_cast<int>(std::clamp(std::round(rates[region] / kRatePerHost), 1.0, 1e6));
    const int newest = (hosts + 2) / 5;
    const int oldest = hosts * 2 / 5;
    text += fmt::format("[regions.{}]\nhosts = {{ gen1 = {}, gen2 = {}, gen3 = {} }}\nrate = 1\n", name,
                        oldest, hosts - oldest - newest, newest);
    for (size_t other = 0; other < region; ++other)
      text += fmt::format("rtt_ms.{} = {}\n", log.origins[other], kRoundTripMs);
  }
  log.assumptions.push_back(
      fmt::format("No fleet was given, so it is like Fennel's: a host for every {} requests a second, and {} "
                  "ms between regions.",
                  kRatePerHost, kRoundTripMs));
  log.assumptions.push_back(fmt::format("Its regions are the log's: {}.", fmt::join(log.origins, ", ")));
  return ParseScenario(text, "the fleet made for the log");
}

// For each of the log's origins, the fleet's region.
absl::StatusOr<std::vector<int>> FindOrigins(const RequestLog& log, const Scenario& fleet) {
  std::vector<int> regions;
  for (const std::string& origin : log.origins) {
    const auto found = std::ranges::find_if(fleet.regions, [&](const Region& region) {
      return ColumnName(region.name) == origin || (origin.empty() && fleet.region_count() == 1);
    });
    if (found == fleet.regions.end()) {
      return absl::InvalidArgumentError(
          origin.empty() ? "the fleet has several regions, so the log needs a column 'origin'"
                         : fmt::format("the log's origin '{}' is not a region of the fleet", origin));
    }
    regions.push_back(static_cast<int>(found - fleet.regions.begin()));
  }
  return regions;
}

}  // namespace

sim::Users::Source Subject::Replay(int region, int shard, int shards) const {
  std::vector<Request> own;
  int seen = 0;
  for (const Request& request : *requests) {
    if (request.origin == region && seen++ % shards == shard) own.push_back(request);
  }
  // The warm-up ends where the log begins.
  const Duration start = scenario.warmup - (scenario.warmup / period + 1) * period;
  return [own = std::move(own), start, loop = period, end = scenario.duration, sent = size_t{0}]() mutable {
    while (!own.empty()) {
      const auto round = static_cast<int64_t>(sent / own.size());
      Request request = own[sent++ % own.size()];
      request.due += start + round * loop;
      request.id = Random::Mix(request.id + round);
      if (request.due >= end) break;
      if (request.due >= Duration::zero()) return std::optional(request);
    }
    return std::optional<Request>();
  };
}

Subject FromScenario(Scenario scenario, Duration longest) {
  Subject subject;
  if (std::erase_if(scenario.events,
                    [](const Event& event) { return event.kind != Event::Kind::kValueScale; }) > 0) {
    subject.assumptions.emplace_back("The scenario's faults and changes were left out.");
  }
  if (scenario.duration > longest) {
    subject.assumptions.push_back(
        fmt::format("Only the scenario's first {:g} s were simulated.", Seconds(longest)));
  }
  SetDuration(scenario, std::min(scenario.duration, longest));
  subject.scenario = std::move(scenario);
  Shrink(subject);
  return subject;
}

absl::StatusOr<Subject> FromLog(RequestLog log, std::optional<Scenario> fleet, Duration longest) {
  const Duration warmup = std::min(kWarmup, longest / 2);
  Subject subject;
  DropStrays(log);
  subject.period = std::min(log.Span(), longest - warmup);
  if (subject.period < log.Span()) {
    KeepBusiest(log, subject.period);
    // That stretch may end early, with the log or at a gap in it.
    if (log.requests.back().due > Duration::zero()) subject.period = std::min(subject.period, log.Span());
  }
  std::vector<double> rates(log.origins.size());
  for (const Request& request : log.requests) rates[request.origin] += 1 / Seconds(subject.period);

  absl::StatusOr<Scenario> given = fleet ? *std::move(fleet) : FleetFor(log, rates);
  if (!given.ok()) return given.status();
  const absl::StatusOr<std::vector<int>> regions = FindOrigins(log, *given);
  if (!regions.ok()) return regions.status();

  Scenario& scenario = subject.scenario = *std::move(given);
  scenario.events.clear();
  scenario.warmup = warmup;
  scenario.duration = std::min(longest, warmup + std::max(subject.period, kLeastMeasured));
  for (Region& region : scenario.regions) region.rate = {{0, 0}};
  for (size_t origin = 0; origin < rates.size(); ++origin)
    scenario.regions[(*regions)[origin]].rate[0].rate += rates[origin];
  subject.assumptions = std::move(log.assumptions);
  if (subject.period < scenario.duration - warmup) {
    subject.assumptions.push_back(
        fmt::format("{:.3g} s of the log were repeated without a pause.", Seconds(subject.period)));
  }
  Shrink(subject);

  std::erase_if(log.requests,
                [&](const Request& request) { return Random::ToUnit(request.id) >= subject.sample; });
  for (Request& request : log.requests) request.origin = (*regions)[request.origin];
  subject.requests = std::make_shared<const std::vector<Request>>(std::move(log.requests));
  return subject;
}

}  // namespace tariff::lab::whatif
