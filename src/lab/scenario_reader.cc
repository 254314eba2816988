#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>
#include <span>

#include "fmt/format.h"
#include "lab/scenario.h"
#include "lab/scenario_words.h"
#include "tariff/disk/files.h"

namespace tariff::lab {
namespace {

struct Range {
  double low;
  double high;
  bool above_low = false;
};
constexpr Range kShare{0, 1, true};
constexpr Range kPositive{0, 1e12, true};
constexpr Range kAtLeastZero{0, 1e12};
constexpr Range kSeconds{0, 1e7};
constexpr Range kSigma{0, 20};
constexpr int64_t kLargest = std::numeric_limits<int64_t>::max();
constexpr int kMaxRegions = 64;
constexpr int kMaxPayloadBytes = 256 << 10;  // the public API's limit
constexpr size_t kMaxNameBytes = 40;

Duration ToDuration(double seconds) { return Duration(std::llround(seconds * 1e6)); }

// Unwinds to ParseScenario, with the line at fault.
[[noreturn]] void Fail(const toml::node& where, const std::string& message) {
  throw toml::parse_error(message.c_str(), where.source());
}

double AsNumber(const toml::node& node, std::string_view what, Range range) {
  const double number = node.is_number() ? node.value_or(std::nan("")) : std::nan("");
  if (!(number >= range.low && number <= range.high) || (range.above_low && number == range.low)) {
    Fail(node, fmt::format("{} must be a number {} {:g} and at most {:g}", what,
                           range.above_low ? "above" : "of at least", range.low, range.high));
  }
  return number;
}

int64_t AsInteger(const toml::node& node, std::string_view what, int64_t low, int64_t high) {
  const std::optional<int64_t> number = node.is_number() ? node.value<int64_t>() : std::nullopt;
  if (!number || *number < low || *number > high) {
    Fail(node, fmt::format("{} must be a whole number from {} to {}", what, low, high));
  }
  return *number;
}

int AsChoice(const toml::node& node, std::string_view what, std::span<const std::string_view> words) {
  const auto found = std::ranges::find(words, node.value_or(std::string_view()));
  if (found == words.end()) Fail(node, fmt::format("{} must be one of: {}", what, fmt::join(words, ", ")));
  return static_cast<int>(found - words.begin());
}

const toml::array& AsArray(const toml::node& node, std::string_view what) {
  if (!node.is_array()) Fail(node, fmt::format("{} must be a list", what));
  return *node.as_array();
}

const toml::array& AsPair(const toml::node& node, std::string_view what) {
  if (!node.is_array() || node.as_array()->size() != 2) Fail(node, fmt::format("{} must be a pair", what));
  return *node.as_array();
}

template <class Named>
std::vector<std::string_view> Names(const std::vector<Named>& all) {
  std::vector<std::string_view> names;
  names.reserve(all.size());
  for (const Named& one : all) names.emplace_back(one.name);
  return names;
}

// A table whose keys must all be asked for.
class Table {
 public:
  Table(const toml::node& node, std::string name) : node_(node), name_(std::move(name)) {
    if (!node.is_table()) Fail(node, fmt::format("{} must be a table", name_));
  }

  const toml::node* Find(std::string_view key) {
    known_.insert(key);
    return node_.as_table()->get(key);
  }

  const toml::node& Need(std::string_view key) {
    const toml::node* found = Find(key);
    if (found == nullptr) Fail(node_, fmt::format("{} needs `{}`", name_, key));
    return *found;
  }

  double Number(std::string_view key, Range range) { return AsNumber(Need(key), key, range); }
  double Number(std::string_view key, Range range, double fallback) {
    return Find(key) != nullptr ? Number(key, range) : fallback;
  }
  int64_t Integer(std::string_view key, int64_t low, int64_t high, int64_t fallback) {
    return Find(key) != nullptr ? AsInteger(Need(key), key, low, high) : fallback;
  }
  int Choice(std::string_view key, std::span<const std::string_view> words) {
    return AsChoice(Need(key), key, words);
  }
  std::optional<int> ChoiceIfAny(std::string_view key, std::span<const std::string_view> words) {
    return Find(key) != nullptr ? std::optional(Choice(key, words)) : std::nullopt;
  }

  // The tables in this one, in the file's order. Their names end up in paths, certificates and CSV files.
  std::vector<std::pair<std::string, Table>> Children() const {
    std::vector<std::pair<toml::source_position, std::string_view>> keys;
    for (const auto& [key, child] : *node_.as_table()) keys.emplace_back(key.source().begin, key.str());
    std::ranges::sort(keys, [](const auto& a, const auto& b) { return a.first < b.first; });
    if (keys.empty()) Fail(node_, fmt::format("{} is empty", name_));
    std::vector<std::pair<std::string, Table>> children;
    for (const auto& [position, key] : keys) {
      const toml::node& child = *node_.as_table()->get(key);
      const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c == '-'; };
      if (key.empty() || key.size() > kMaxNameBytes || !std::ranges::all_of(key, plain)) {
        Fail(child, fmt::format("a name has 1 to {} letters, digits, - or _", kMaxNameBytes));
      }
      children.emplace_back(key, Table(child, fmt::format("{}.{}", name_, key)));
    }
    return children;
  }

  void RejectTheRest() const {
    for (const auto& [key, child] : *node_.as_table()) {
      if (known_.contains(key.str())) continue;
      Fail(child,
           fmt::format("unknown key `{}` in {}; it takes: {}", key.str(), name_, fmt::join(known_, ", ")));
    }
  }

  const toml::node& node() const { return node_; }

 private:
  const toml::node& node_;
  std::string name_;
  std::set<std::string_view> known_;
};

std::vector<std::string> ReadDisabled(const toml::node& node) {
  const auto optional_scorers = std::span(kScorerNames).subspan(1);
  std::vector<std::string> names;
  for (const toml::node& name : AsArray(node, "disabled")) {
    names.emplace_back(optional_scorers[AsChoice(name, "a disabled scorer", optional_scorers)]);
  }
  return names;
}

std::vector<HardwareClass> ReadClasses(const toml::node* node, Duration deadline) {
  if (node == nullptr) {
    return {{"gen1", 1, {0.7, 0.55, 0.4, 0.35}}, {"gen2", 1, {1, 1, 1, 1}}, {"gen3", 1, {0.9, 1.8, 3, 3.5}}};
  }
  std::vector<HardwareClass> classes;
  for (auto& [name, table] : Table(*node, "classes").Children()) {
    HardwareClass hardware{.name = name, .lanes = static_cast<int>(table.Integer("lanes", 1, 1024, 1))};
    Table speed(table.Need("speed"), "speed");
    for (size_t s = 0; s < kScorerNames.size(); ++s)
      hardware.speed[s] = speed.Number(kScorerNames[s], kPositive);
    speed.RejectTheRest();
    hardware.call_us = table.Number("call_us", kAtLeastZero, 0);
    hardware.batch_items = static_cast<int>(table.Integer("batch_items", 0, 100'000'000, 0));
    const double item_us = fennel::kItemCostUs[fennel::kLight] / hardware.speed[fennel::kLight];
    const double full_ms = (hardware.call_us + hardware.batch_items * item_us) / 1e3;
    if (full_ms > 1e3 * Seconds(deadline) / 2) {
      Fail(table.node(), fmt::format("a full call of baselines takes {:g} ms on {}: over half the deadline",
                                     full_ms, name));
    }
    table.RejectTheRest();
    classes.push_back(hardware);
  }
  return classes;
}

Outcomes ReadOutcomes(const toml::node& node) {
  Table table(node, "outcomes");
  const Outcomes outcomes{.share = table.Number("share", {0, 1}),
                          .delay = ToDuration(table.Number("delay_s", kSeconds)),
                          .noise = table.Number("noise", kAtLeastZero)};
  table.RejectTheRest();
  return outcomes;
}

std::array<int, 2> ReadByteRange(Table& table, std::string_view key) {
  if (table.Find(key) == nullptr) return {0, 255};
  const toml::array& pair = AsPair(table.Need(key), key);
  const int64_t low = AsInteger(pair[0], key, 0, 255);
  return {static_cast<int>(low), static_cast<int>(AsInteger(pair[1], key, low, 255))};
}

std::vector<Surface> ReadSurfaces(const toml::node* node) {
  if (node == nullptr) return {{"feed", 0.8, 1, 0.9}, {"ads", 0.2, 2, 1.3}};
  std::vector<Surface> surfaces;
  for (auto& [name, table] : Table(*node, "surfaces").Children()) {
    surfaces.push_back({.name = name,
                        .share = table.Number("share", kAtLeastZero),
                        .value_median = table.Number("value_median", kAtLeastZero),
                        .value_sigma = table.Number("value_sigma", kSigma),
                        .breadth = ReadByteRange(table, "breadth"),
                        .ambiguity = ReadByteRange(table, "ambiguity"),
                        .history_sigma = table.Number("history_sigma", kSigma, Surface().history_sigma)});
    table.RejectTheRest();
  }
  if (std::ranges::max(surfaces, {}, &Surface::share).share == 0) Fail(*node, "no surface has a share");
  return surfaces;
}

std::vector<Region::RatePoint> ReadRate(const toml::node& node) {
  constexpr Range kRate{0, 1e9};
  if (!node.is_array()) return {{0, AsNumber(node, "rate", kRate)}};
  std::vector<Region::RatePoint> points;
  for (const toml::node& point : *node.as_array()) {
    const toml::array& pair = AsPair(point, "each point of rate");
    const Range later{points.empty() ? 0 : points.back().second, kSeconds.high};
    points.push_back({AsNumber(pair[0], "a rate's second", later), AsNumber(pair[1], "rate", kRate)});
  }
  if (points.empty()) Fail(node, "rate has no points");
  return points;
}

void ReadRoundTrips(const toml::node& node, int from, std::vector<Region>& regions) {
  Table table(node, "rtt_ms");
  for (int to = 0; to < static_cast<int>(regions.size()); ++to) {
    const toml::node* given = to == from ? nullptr : table.Find(regions[to].name);
    if (given == nullptr) continue;
    const double ms = AsNumber(*given, "rtt_ms", {0, 1e5});
    if (regions[from].rtt_ms[to] >= 0 && regions[from].rtt_ms[to] != ms) {
      Fail(*given,
           fmt::format("two different rtt_ms between {} and {}", regions[from].name, regions[to].name));
    }
    regions[from].rtt_ms[to] = regions[to].rtt_ms[from] = ms;
  }
  table.RejectTheRest();
}

void ReadRegions(const toml::node& node, Scenario& scenario) {
  auto tables = Table(node, "regions").Children();
  if (tables.size() > kMaxRegions) Fail(node, fmt::format("there are more than {} regions", kMaxRegions));
  for (auto& [name, table] : tables) {
    Region region{.name = name,
                  .hosts = {},
                  .rate = ReadRate(table.Need("rate")),
                  .budget = table.Number("budget", kShare, scenario.host_budget),
                  .rtt_ms = std::vector<double>(tables.size(), -1)};
    region.rtt_ms[scenario.regions.size()] = 0;
    Table hosts(table.Need("hosts"), "hosts");
    for (const HardwareClass& hardware : scenario.classes) {
      region.hosts.push_back(static_cast<int>(hosts.Integer(hardware.name, 0, 1'000'000, 0)));
    }
    hosts.RejectTheRest();
    scenario.regions.push_back(std::move(region));
  }
  for (int r = 0; r < scenario.region_count(); ++r) {
    if (const toml::node* rtt = tables[r].second.Find("rtt_ms")) ReadRoundTrips(*rtt, r, scenario.regions);
    tables[r].second.RejectTheRest();
  }
  for (int r = 0; r < scenario.region_count(); ++r) {
    for (int other = 0; other < scenario.region_count(); ++other) {
      if (scenario.regions[r].rtt_ms[other] >= 0) continue;
      Fail(tables[r].second.node(),
           fmt::format("no rtt_ms between {} and {}", tables[r].first, tables[other].first));
    }
  }
  if (scenario.Lanes(std::nullopt) == 0) Fail(node, "no region has a host");
}

void ReadSelection(Table& table, const Scenario& scenario, Event& event) {
  // Only stalls and squeezes strike machines, and a squeeze strikes nothing else.
  const auto roles = std::span(kRoleWords).first(kRoleWords.size() - (event.IsPressure() ? 0 : 1));
  event.role = event.kind == Event::Kind::kSqueeze
                   ? Event::Role::kMachine
                   : static_cast<Event::Role>(table.ChoiceIfAny("role", roles).value_or(0));
  if (event.role != Event::Role::kMachine)
    event.hardware = table.ChoiceIfAny("class", Names(scenario.classes));
  event.fraction = table.Number("fraction", kShare, 1);
  if (table.Find("pick") != nullptr) event.pick = table.Integer("pick", 0, kLargest, 0);
}

StallPattern ReadStalls(Table& table) {
  constexpr double kLongestMs = 60'000;
  const toml::array& lengths = AsPair(table.Need("length_ms"), "length_ms");
  const double shortest = AsNumber(lengths[0], "length_ms", {1, kLongestMs});
  return {.shortest = ToDuration(shortest / 1e3),
          .longest = ToDuration(AsNumber(lengths[1], "length_ms", {shortest, kLongestMs}) / 1e3),
          .share = table.Number("share", {1e-6, 0.99})};
}

void ReadParticulars(Table& table, const Scenario& scenario, Event& event) {
  switch (event.kind) {
    case Event::Kind::kKill:
      event.disk = static_cast<Event::Disk>(table.ChoiceIfAny("disk", kDiskWords).value_or(0));
      return;
    case Event::Kind::kPause:
      return;
    case Event::Kind::kIsolate:
      event.from = static_cast<Event::From>(table.Choice("from", kFromWords));
      event.direction =
          static_cast<Event::Direction>(table.ChoiceIfAny("direction", kDirectionWords).value_or(0));
      event.loss = table.Number("loss", kShare, 1);
      return;
    case Event::Kind::kBudget:
      event.value = table.Number("value", kShare);
      return;
    case Event::Kind::kPolicy:
      event.disabled = ReadDisabled(table.Need("disabled"));
      return;
    case Event::Kind::kFloor:
      event.hardware = table.ChoiceIfAny("class", Names(scenario.classes));
      event.value = table.Number("value", kAtLeastZero);
      return;
    case Event::Kind::kSlow:
      event.factor = table.Number("factor", kPositive);
      return;
    case Event::Kind::kValueScale:
      event.surface = table.ChoiceIfAny("surface", Names(scenario.surfaces));
      event.factor = table.Number("factor", kAtLeastZero);
      return;
    case Event::Kind::kEstimatorBias:
      event.of = static_cast<Event::Of>(table.Choice("of", kOfWords));
      event.scorer = table.Choice("scorer", kScorerNames);
      event.factor = table.Number("factor", {-1e12, 1e12});
      return;
    case Event::Kind::kStall:
      event.stalls = ReadStalls(table);
      return;
    case Event::Kind::kSqueeze:
      event.cores = table.Number("cores", {0.001, 1e5});
      return;
  }
}

Event ReadEvent(const toml::node& node, const Scenario& scenario) {
  Table table(node, "this event");
  Event event;
  event.kind = static_cast<Event::Kind>(table.Choice("do", kKindWords));
  event.at = ToDuration(table.Number("at_s", kSeconds));
  if (event.at >= scenario.duration) Fail(table.Need("at_s"), "at_s must be less than duration_s");
  if (!event.IsChange() && table.Find("for_s") != nullptr) {
    event.end = event.at + ToDuration(table.Number("for_s", {1e-6, kSeconds.high}));
  }
  if (event.kind != Event::Kind::kPolicy && event.kind != Event::Kind::kEstimatorBias) {
    event.region = table.ChoiceIfAny("region", Names(scenario.regions));
  }
  if (event.HasVictims()) ReadSelection(table, scenario, event);
  ReadParticulars(table, scenario, event);
  table.RejectTheRest();
  return event;
}

Scenario ReadTop(const toml::table& root) {
  Table table(root, "the scenario");
  Scenario scenario;
  scenario.seed = AsInteger(table.Need("seed"), "seed", 0, kLargest);
  scenario.duration = ToDuration(table.Number("duration_s", kSeconds));
  scenario.warmup = ToDuration(table.Number("warmup_s", kSeconds, Seconds(scenario.warmup)));
  if (scenario.duration <= scenario.warmup) {
    Fail(table.Need("duration_s"),
         fmt::format("duration_s must exceed warmup_s ({:g})", Seconds(scenario.warmup)));
  }
  scenario.deadline =
      ToDuration(table.Number("deadline_ms", {1, 60'000}, 1e3 * Seconds(scenario.deadline)) / 1e3);
  scenario.host_budget = table.Number("host_budget", kShare, scenario.host_budget);
  scenario.fleet_budget = table.Number("fleet_budget", kShare, scenario.fleet_budget);
  if (const toml::node* disabled = table.Find("disabled")) scenario.disabled = ReadDisabled(*disabled);
  scenario.min_entry_routers =
      static_cast<int>(table.Integer("min_entry_routers", 0, 10'000, scenario.min_entry_routers));
  scenario.gateway_rate =
      static_cast<int>(table.Integer("gateway_rate", 1000, 1'000'000, scenario.gateway_rate));
  scenario.cell_hosts = static_cast<int>(table.Integer("cell_hosts", 1, 10'000, scenario.cell_hosts));
  scenario.relay_cells = static_cast<int>(table.Integer("relay_cells", 1, 100'000, scenario.relay_cells));
  scenario.cost_jitter = table.Number("cost_jitter", {0, 1}, scenario.cost_jitter);
  scenario.users = table.Integer("users", 1, int64_t{1} << 50, static_cast<int64_t>(scenario.users));
  scenario.zipf = table.Number("zipf", {0, 50}, scenario.zipf);
  scenario.clock_skew = ToDuration(table.Number("clock_skew_s", kSeconds, 0));
  scenario.clock_drift = table.Number("clock_drift", {0, 0.5}, 0);
  if (const toml::node* excuse = table.Find("excuse_outages")) {
    if (!excuse->is_boolean()) Fail(*excuse, "excuse_outages must be true or false");
    scenario.excuse_outages = excuse->value_or(false);
  }
  scenario.payload_bytes = static_cast<int>(table.Integer("payload_bytes", 0, kMaxPayloadBytes, 0));
  scenario.value_model =
      static_cast<Scenario::ValueModel>(table.ChoiceIfAny("value_model", kValueModelWords).value_or(0));
  scenario.estimate_noise = table.Number("estimate_noise", kSigma, 0);
  if (const toml::node* outcomes = table.Find("outcomes")) scenario.outcomes = ReadOutcomes(*outcomes);
  scenario.classes = ReadClasses(table.Find("classes"), scenario.deadline);
  scenario.surfaces = ReadSurfaces(table.Find("surfaces"));
  ReadRegions(table.Need("regions"), scenario);
  if (const toml::node* events = table.Find("events")) {
    for (const toml::node& event : AsArray(*events, "events"))
      scenario.events.push_back(ReadEvent(event, scenario));
  }
  table.RejectTheRest();
  return scenario;
}

}  // namespace

absl::StatusOr<Scenario> ParseScenario(std::string_view text, std::string_view source) {
  try {
    return ReadTop(toml::parse(text));
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}", source, error.source().begin.line, error.description()));
  }
}

absl::StatusOr<Scenario> ReadScenario(const std::filesystem::path& path) {
  const absl::StatusOr<std::string> text = ReadFile(path);
  return text.ok() ? ParseScenario(*text, path.string()) : text.status();
}

}  // namespace tariff::lab
