#include <map>

#include "lab/scenario.h"
#include "lab/scenario_table.h"
#include "lab/scenario_words.h"
#include "tariff/disk/files.h"

namespace tariff::lab::reading {
namespace {

constexpr Range kSigma{0, 20};
constexpr Range kProperShare{0, 1, true, true};
constexpr Range kSomeSeconds{1e-6, kSeconds.high};
constexpr int kMaxRegions = 64;
constexpr int kMaxProducts = 4096;
constexpr int kMaxPayloadBytes = 256 << 10;  // the public API's limit

// Any but `light`.
std::vector<fennel::ScorerId> ReadOptionalScorers(const toml::node& node, std::string_view key,
                                                  std::string_view each) {
  std::vector<fennel::ScorerId> scorers;
  for (const toml::node& name : AsArray(node, key))
    scorers.push_back(
        static_cast<fennel::ScorerId>(1 + AsChoice(name, each, std::span(kScorerNames).subspan(1))));
  return scorers;
}

std::vector<std::string> ReadDisabled(const toml::node& node) {
  std::vector<std::string> names;
  for (const fennel::ScorerId scorer : ReadOptionalScorers(node, "disabled", "a disabled scorer"))
    names.emplace_back(kScorerNames[scorer]);
  return names;
}

Product ReadProduct(const std::string& name, Table& table, Duration longest) {
  Product product{.name = name,
                  .models = {.salt = static_cast<uint64_t>(table.Integer("salt", 0, kLargest, 0))}};
  if (table.Find("deadline_ms") != nullptr)
    product.deadline = ToDuration(table.Number("deadline_ms", {1, 1e3 * Seconds(longest) + 1e-6}) / 1e3);
  if (std::optional<Table> cost = table.Optional("cost")) {
    for (size_t s = 0; s < kScorerNames.size(); ++s)
      product.models.cost[s] = cost->Number(kScorerNames[s], {0, 1e6, true}, 1);
    cost->RejectTheRest();
  }
  if (const toml::node* without = table.Find("without")) {
    for (const fennel::ScorerId scorer :
         ReadOptionalScorers(*without, "without", "a scorer that a product lacks"))
      product.models.cost[scorer] = 0;
  }
  table.RejectTheRest();
  return product;
}

std::vector<Product> ReadProducts(const Table& all, Duration longest) {
  auto tables = all.Children();
  if (tables.size() > kMaxProducts)
    Fail(all.node(), fmt::format("there are more than {} products", kMaxProducts));
  std::vector<Product> products;
  std::map<uint64_t, std::string> by_salt;
  for (auto& [name, table] : tables) {
    products.push_back(ReadProduct(name, table, longest));
    const auto [owner, is_new] = by_salt.emplace(products.back().models.salt, name);
    if (!is_new)
      Fail(table.node(), fmt::format("{} and {} each need a salt of their own", owner->second, name));
  }
  return products;
}

int AsProduct(const toml::node& node, const Scenario& scenario) {
  if (!scenario.NamesProducts()) Fail(node, "this names a product, but the scenario has no [products]");
  return AsChoice(node, "a product", Names(scenario.products));
}

std::vector<HardwareClass> ReadClasses(const toml::node* node, const Scenario& scenario) {
  if (node == nullptr) {
    return {{"gen1", 1, {0.7, 0.55, 0.4, 0.35}}, {"gen2", 1, {1, 1, 1, 1}}, {"gen3", 1, {0.9, 1.8, 3, 3.5}}};
  }
  std::vector<HardwareClass> classes;
  for (auto& [name, table] : Table(*node, "classes").Children()) {
    HardwareClass hardware{.name = name, .lanes = static_cast<int>(table.Integer("lanes", 1, 1024, 1))};
    Table speed(table.Need("speed"), "speed");
    for (size_t s = 0; s < kScorerNames.size(); ++s)
      hardware.speed[s] = speed.Number(kScorerNames[s], kAtLeastZero);
    speed.RejectTheRest();
    hardware.call_us = table.Number("call_us", kAtLeastZero, 0);
    hardware.batch_items = static_cast<int>(table.Integer("batch_items", 0, 100'000'000, 0));
    if (const toml::node* held = table.Find("products")) {
      hardware.held.resize(scenario.products.size());
      for (const toml::node& product : AsArray(*held, "products"))
        hardware.held[AsProduct(product, scenario)] = true;
    }
    if (table.Find("watts") != nullptr) hardware.watts = table.Number("watts", {0.1, 1e5});
    table.RejectTheRest();
    classes.push_back(hardware);
    if ((hardware.watts > 0) != (classes.front().watts > 0))
      Fail(*node, "give watts for every class or for none");
  }
  return classes;
}

void CheckFullCalls(const toml::node& classes, const Scenario& scenario) {
  for (int index = 0; index < scenario.class_count(); ++index) {
    const HardwareClass& hardware = scenario.classes[index];
    const double speed = hardware.speed[fennel::kLight];
    const double items_us =
        speed > 0 ? hardware.batch_items * fennel::kItemCostUs[fennel::kLight] / speed : 0;
    for (int p = 0; p < scenario.product_count() && scenario.HasHosts(index); ++p) {
      const Product& product = scenario.products[p];
      const double full_ms = (hardware.call_us + items_us * product.models.cost[fennel::kLight]) / 1e3;
      if (!hardware.Holds(p) || full_ms <= 1e3 * Seconds(scenario.Deadline(p)) / 2) continue;
      Fail(*classes.as_table()->get(hardware.name),
           fmt::format("a full call of baselines takes {:g} ms on {}: over half the deadline{}{}", full_ms,
                       hardware.name, scenario.NamesProducts() ? " of " : "", product.name));
    }
  }
}

void ReadUsers(Table& top, Scenario& scenario) {
  scenario.users = top.Integer("users", 1, int64_t{1} << 50, static_cast<int64_t>(scenario.users));
  scenario.zipf = top.Number("zipf", {0, 50}, scenario.zipf);
  if (std::optional<Table> table = top.Optional("outcomes")) {
    scenario.outcomes = {.share = table->Number("share", {0, 1}),
                         .delay = ToDuration(table->Number("delay_s", kSeconds)),
                         .noise = table->Number("noise", kAtLeastZero)};
    table->RejectTheRest();
  }
  if (std::optional<Table> table = top.Optional("returning")) {
    scenario.returning = {table->Number("share", kProperShare),
                          ToDuration(table->Number("after_s", kSomeSeconds))};
    table->RejectTheRest();
  }
  if (std::optional<Table> table = top.Optional("cache")) {
    scenario.cache = {table->Number("warm", kProperShare), ToDuration(table->Number("keep_s", kSomeSeconds))};
    table->RejectTheRest();
  }
}

std::array<int, 2> ReadByteRange(Table& table, std::string_view key) {
  if (table.Find(key) == nullptr) return {0, 255};
  const toml::array& pair = AsPair(table.Need(key), key);
  const int64_t low = AsInteger(pair[0], key, 0, 255);
  return {static_cast<int>(low), static_cast<int>(AsInteger(pair[1], key, low, 255))};
}

std::vector<Surface> ReadSurfaces(const toml::node* node, const Scenario& scenario) {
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
    if (scenario.NamesProducts() || table.Find("product") != nullptr)
      surfaces.back().product = AsProduct(table.Need("product"), scenario);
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

std::vector<int> ReadHosts(Table table, const Scenario& scenario) {
  std::vector<int> hosts;
  hosts.reserve(scenario.classes.size());
  for (const HardwareClass& hardware : scenario.classes)
    hosts.push_back(static_cast<int>(table.Integer(hardware.name, 0, 1'000'000, 0)));
  table.RejectTheRest();
  return hosts;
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
    region.hosts = ReadHosts(Table(table.Need("hosts"), "hosts"), scenario);
    if (const toml::node* expected = table.Find("expected"))
      region.expected = ReadHosts(Table(*expected, "expected"), scenario);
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
  if (event.role == Event::Role::kRouter && event.kind != Event::Kind::kSlow)
    event.only_matchers = table.Flag("only_matchers");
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
      event.replace = table.Flag("replace");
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
    event.end = event.at + ToDuration(table.Number("for_s", kSomeSeconds));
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
  ReadUsers(table, scenario);
  scenario.clock_skew = ToDuration(table.Number("clock_skew_s", kSeconds, 0));
  scenario.clock_drift = table.Number("clock_drift", {0, 0.5}, 0);
  scenario.excuse_outages = table.Flag("excuse_outages");
  scenario.separate_machines = table.Flag("separate_machines");
  scenario.handoffs = table.Flag("handoffs");
  scenario.payload_bytes = static_cast<int>(table.Integer("payload_bytes", 0, kMaxPayloadBytes, 0));
  scenario.value_model =
      static_cast<Scenario::ValueModel>(table.ChoiceIfAny("value_model", kValueModelWords).value_or(0));
  scenario.estimate_noise = table.Number("estimate_noise", kSigma, 0);
  if (const std::optional<Table> products = table.Optional("products")) {
    scenario.products = ReadProducts(*products, scenario.deadline);
    if (table.Find("surfaces") == nullptr) Fail(products->node(), "products need [surfaces] that name them");
  }
  scenario.classes = ReadClasses(table.Find("classes"), scenario);
  scenario.surfaces = ReadSurfaces(table.Find("surfaces"), scenario);
  ReadRegions(table.Need("regions"), scenario);
  if (const toml::node* classes = table.Find("classes")) CheckFullCalls(*classes, scenario);
  if (const toml::node* events = table.Find("events")) {
    for (const toml::node& event : AsArray(*events, "events"))
      scenario.events.push_back(ReadEvent(event, scenario));
  }
  table.RejectTheRest();
  return scenario;
}

}  // namespace
}  // namespace tariff::lab::reading

namespace tariff::lab {

absl::StatusOr<Scenario> ParseScenario(std::string_view text, std::string_view source) {
  try {
    return reading::ReadTop(toml::parse(text));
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
