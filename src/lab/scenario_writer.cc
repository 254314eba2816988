#include <iterator>

#include "fmt/format.h"
#include "lab/scenario.h"
#include "lab/scenario_words.h"

namespace tariff::lab {
namespace {

// The reader allows only plain names, so nothing here needs escaping.
class Lines {
 public:
  template <class... Args>
  void Add(fmt::format_string<Args...> format, Args&&... args) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Args>(args)...);
    text_ += '\n';
  }
  void Word(std::string_view key, std::string_view word) { Add("{} = \"{}\"", key, word); }
  template <class Words, class Enum>
  void Word(std::string_view key, const Words& words, Enum which) {
    Word(key, words[static_cast<size_t>(which)]);
  }
  void Time(std::string_view key, Duration time) {
    Add("{} = {}", key, static_cast<double>(time.count()) / 1e6);
  }
  void Words(std::string_view key, const std::vector<std::string>& names) {
    Add("{} = [{}]", key, names.empty() ? "" : fmt::format("\"{}\"", fmt::join(names, "\", \"")));
  }

  const std::string& text() const { return text_; }

 private:
  std::string text_;
};

void AddProduct(const Product& product, Lines& lines) {
  lines.Add("\n[products.{}]\nsalt = {}", product.name, product.models.salt);
  if (product.deadline) lines.Time("deadline_ms", *product.deadline * 1000);
  std::vector<std::string> costs;
  std::vector<std::string> without;
  for (size_t s = 0; s < kScorerNames.size(); ++s) {
    if (const double cost = product.models.cost[s]; cost > 0) {
      costs.push_back(fmt::format("{} = {}", kScorerNames[s], cost));
    } else {
      without.emplace_back(kScorerNames[s]);
    }
  }
  lines.Add("cost = {{ {} }}", fmt::join(costs, ", "));
  lines.Words("without", without);
}

void AddClass(const Scenario& scenario, const HardwareClass& hardware, Lines& lines) {
  lines.Add("\n[classes.{}]\nlanes = {}", hardware.name, hardware.lanes);
  const auto& speed = hardware.speed;
  lines.Add("speed = {{ light = {}, medium = {}, large = {}, rerank = {} }}", speed[0], speed[1], speed[2],
            speed[3]);
  if (hardware.call_us != 0) lines.Add("call_us = {}", hardware.call_us);
  if (hardware.batch_items != 0) lines.Add("batch_items = {}", hardware.batch_items);
  if (hardware.watts != 0) lines.Add("watts = {}", hardware.watts);
  if (hardware.held.empty()) return;
  std::vector<std::string> held;
  for (int product = 0; product < scenario.product_count(); ++product) {
    if (hardware.Holds(product)) held.push_back(scenario.products[product].name);
  }
  lines.Words("products", held);
}

void AddRegion(const Scenario& scenario, int index, Lines& lines) {
  const Region& region = scenario.regions[index];
  std::vector<std::string> hosts;
  std::vector<std::string> expected;
  std::vector<std::string> rate;
  std::vector<std::string> rtt;
  hosts.reserve(scenario.classes.size());
  rate.reserve(region.rate.size());
  for (int c = 0; c < scenario.class_count(); ++c) {
    hosts.push_back(fmt::format("{} = {}", scenario.classes[c].name, region.hosts[c]));
    expected.push_back(fmt::format("{} = {}", scenario.classes[c].name, region.Expected(c)));
  }
  for (const auto& point : region.rate) rate.push_back(fmt::format("[{}, {}]", point.second, point.rate));
  for (int r = index + 1; r < scenario.region_count(); ++r) {
    rtt.push_back(fmt::format("{} = {}", scenario.regions[r].name, region.rtt_ms[r]));
  }
  lines.Add("\n[regions.{}]\nhosts = {{ {} }}", region.name, fmt::join(hosts, ", "));
  if (expected != hosts) lines.Add("expected = {{ {} }}", fmt::join(expected, ", "));
  lines.Add("rate = [{}]\nbudget = {}", fmt::join(rate, ", "), region.budget);
  if (!rtt.empty()) lines.Add("rtt_ms = {{ {} }}", fmt::join(rtt, ", "));
}

void AddEvent(const Scenario& scenario, const Event& event, Lines& lines) {
  using enum Event::Kind;
  lines.Add("\n[[events]]");
  lines.Time("at_s", event.at);
  lines.Word("do", kKindWords, event.kind);
  if (event.HasVictims() && event.kind != kSqueeze) lines.Word("role", kRoleWords, event.role);
  if (event.only_matchers) lines.Add("only_matchers = true");
  if (event.replace) lines.Add("replace = true");
  if (event.region) lines.Word("region", scenario.regions[*event.region].name);
  if (event.hardware) lines.Word("class", scenario.classes[*event.hardware].name);
  if (event.surface) lines.Word("surface", scenario.surfaces[*event.surface].name);
  if (event.fraction != 1) lines.Add("fraction = {}", event.fraction);
  if (event.pick) lines.Add("pick = {}", *event.pick);
  if (event.kind == kKill) lines.Word("disk", kDiskWords, event.disk);
  if (event.kind == kIsolate) lines.Word("from", kFromWords, event.from);
  if (event.direction != Event::Direction::kBoth) lines.Word("direction", kDirectionWords, event.direction);
  if (event.loss != 1) lines.Add("loss = {}", event.loss);
  if (event.kind == kBudget || event.kind == kFloor) lines.Add("value = {}", event.value);
  if (event.kind == kSqueeze) lines.Add("cores = {}", event.cores);
  if (event.kind == kStall) {
    lines.Add("length_ms = [{}, {}]\nshare = {}", Millis(event.stalls.shortest), Millis(event.stalls.longest),
              event.stalls.share);
  }
  if (event.kind == kPolicy) lines.Words("disabled", event.disabled);
  if (event.kind == kEstimatorBias) {
    lines.Word("of", kOfWords, event.of);
    lines.Word("scorer", kScorerNames, event.scorer);
  }
  if (event.kind == kSlow || event.kind == kValueScale || event.kind == kEstimatorBias) {
    lines.Add("factor = {}", event.factor);
  }
  if (event.end != Duration::max()) lines.Time("for_s", event.end - event.at);
}

}  // namespace

std::string FormatScenario(const Scenario& scenario) {
  Lines lines;
  lines.Add("seed = {}", scenario.seed);
  lines.Time("duration_s", scenario.duration);
  lines.Time("warmup_s", scenario.warmup);
  lines.Time("deadline_ms", scenario.deadline * 1000);
  lines.Add("host_budget = {}\nfleet_budget = {}", scenario.host_budget, scenario.fleet_budget);
  lines.Words("disabled", scenario.disabled);
  lines.Add("min_entry_routers = {}\ncost_jitter = {}", scenario.min_entry_routers, scenario.cost_jitter);
  lines.Add("users = {}\nzipf = {}", scenario.users, scenario.zipf);
  if (scenario.gateway_rate != Scenario{}.gateway_rate) lines.Add("gateway_rate = {}", scenario.gateway_rate);
  if (scenario.cell_hosts != Scenario{}.cell_hosts) lines.Add("cell_hosts = {}", scenario.cell_hosts);
  if (scenario.relay_cells != Scenario{}.relay_cells) lines.Add("relay_cells = {}", scenario.relay_cells);
  if (scenario.clock_skew != Duration::zero()) lines.Time("clock_skew_s", scenario.clock_skew);
  if (scenario.clock_drift != 0) lines.Add("clock_drift = {}", scenario.clock_drift);
  if (scenario.excuse_outages) lines.Add("excuse_outages = true");
  if (scenario.separate_machines) lines.Add("separate_machines = true");
  if (scenario.payload_bytes != 0) lines.Add("payload_bytes = {}", scenario.payload_bytes);
  if (scenario.value_model != Scenario::ValueModel::kExact) {
    lines.Word("value_model", kValueModelWords, scenario.value_model);
  }
  if (scenario.estimate_noise != 0) lines.Add("estimate_noise = {}", scenario.estimate_noise);
  if (const auto& outcomes = scenario.outcomes) {
    lines.Add("outcomes = {{ share = {}, delay_s = {}, noise = {} }}", outcomes->share,
              Seconds(outcomes->delay), outcomes->noise);
  }
  if (scenario.handoffs) lines.Add("handoffs = true");
  if (const auto& returning = scenario.returning)
    lines.Add("returning = {{ share = {}, after_s = {} }}", returning->share, Seconds(returning->after));
  if (const auto& cache = scenario.cache)
    lines.Add("cache = {{ warm = {}, keep_s = {} }}", cache->warm, Seconds(cache->keep));
  for (const Product& product : scenario.products) {
    if (scenario.NamesProducts()) AddProduct(product, lines);
  }
  for (const HardwareClass& hardware : scenario.classes) AddClass(scenario, hardware, lines);
  for (const Surface& surface : scenario.surfaces) {
    lines.Add("\n[surfaces.{}]\nshare = {}", surface.name, surface.share);
    lines.Add("value_median = {}\nvalue_sigma = {}", surface.value_median, surface.value_sigma);
    lines.Add("breadth = [{}]", fmt::join(surface.breadth, ", "));
    lines.Add("ambiguity = [{}]", fmt::join(surface.ambiguity, ", "));
    lines.Add("history_sigma = {}", surface.history_sigma);
    if (scenario.NamesProducts()) lines.Word("product", scenario.products[surface.product].name);
  }
  for (int r = 0; r < scenario.region_count(); ++r) AddRegion(scenario, r, lines);
  for (const Event& event : scenario.events) AddEvent(scenario, event, lines);
  return lines.text();
}

}  // namespace tariff::lab
