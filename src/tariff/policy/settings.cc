#include "tariff/policy/settings.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/time/time.h"
#include "tariff/economy/catalog.h"
#include "tariff/policy/stored_form.h"

namespace tariff {
namespace {

using Policy = wire::Policy;
using NumberMap = google::protobuf::Map<std::string, double>;

std::map<std::string, double> Sorted(const NumberMap& numbers) { return {numbers.begin(), numbers.end()}; }

template <class List, class Format>
std::string Join(const List& list, const Format& format) {
  return absl::StrJoin(list, ", ", [&](std::string* out, const auto& item) { out->append(format(item)); });
}

template <class List>
std::string QuotedList(const List& list) {
  return absl::StrCat("[", Join(list, Quote), "]");
}

std::string NumberTable(const NumberMap& numbers) {
  const auto pair = [](const auto& item) {
    return FormatKey(item.first) + " = " + FormatNumber(item.second);
  };
  return absl::StrCat("{ ", Join(Sorted(numbers), pair), " }");
}

void ListTopLevel(const Policy& policy, std::vector<Setting>& out) {
  const auto add = [&](const char* key, std::string value) { out.push_back({"", key, std::move(value)}); };
  add("format", absl::StrCat(kPolicyFileFormat));
  add("deadline_ms", FormatNumber(policy.deadline_ms()));
  add("host_budget", FormatNumber(policy.host_budget()));
  add("fleet_budget", FormatNumber(policy.fleet_budget()));
  if (policy.has_fleet_budget_lanes()) add("fleet_budget_lanes", FormatNumber(policy.fleet_budget_lanes()));
  if (policy.has_fleet_budget_kw()) add("fleet_budget_kw", FormatNumber(policy.fleet_budget_kw()));
  if (policy.has_max_abroad_share()) add("max_abroad_share", FormatNumber(policy.max_abroad_share()));
  add("sample_share", FormatNumber(policy.sample_share()));
  if (!policy.drained().empty()) add("drained", QuotedList(policy.drained()));
  if (!policy.retired().empty()) add("retired", QuotedList(policy.retired()));
}

void ListOverrides(const Policy::Product& product, const std::string& table, std::vector<Setting>& out) {
  const auto add = [&](const char* key, std::string value) { out.push_back({table, key, std::move(value)}); };
  if (product.has_deadline_ms()) add("deadline_ms", FormatNumber(product.deadline_ms()));
  std::vector<std::string> disabled;
  for (const auto& scorer : product.scorers()) {
    if (scorer.disabled()) disabled.push_back(scorer.name());
  }
  if (!disabled.empty()) add("disabled", QuotedList(disabled));
  if (!product.pinned_depth().empty()) add("pinned_depth", Quote(product.pinned_depth()));
  if (product.shadow()) add("shadow", "true");
}

void ListLearning(const Policy::Learning& learning, const std::string& prefix, std::vector<Setting>& out) {
  const auto add = [&](const char* key, std::string value) {
    out.push_back({prefix + "learning", key, std::move(value)});
  };
  if (learning.off()) add("enabled", "false");
  if (learning.has_explore_share()) add("explore_share", FormatNumber(learning.explore_share()));
  if (!learning.holdout_depth().empty()) {
    add("holdout", absl::StrCat("{ depth = ", Quote(learning.holdout_depth()),
                                ", share = ", FormatNumber(learning.holdout_share()), " }"));
  }
  if (!learning.judge().empty()) {
    add("judge", absl::StrCat("{ scorer = ", Quote(learning.judge()), ", items = ", learning.judge_items(),
                              ", share = ", FormatNumber(learning.judge_share()), " }"));
  }
  if (learning.has_frozen_model()) add("frozen_model", absl::StrCat(learning.frozen_model()));
}

void ListTables(const Policy::Product& product, const std::string& prefix, std::vector<Setting>& out) {
  ListLearning(product.learning(), prefix, out);
  for (const auto& scorer : product.scorers()) {
    const std::string bound = scorer.has_max_item_cost_us()
                                  ? ", max_item_cost_us = " + FormatNumber(scorer.max_item_cost_us())
                                  : "";
    const std::string speed = scorer.speed().empty() ? "" : ", speed = " + NumberTable(scorer.speed());
    out.push_back({prefix + "scorers", FormatKey(scorer.name()),
                   absl::StrCat("{ item_cost_us = ", FormatNumber(scorer.item_cost_us()), bound, speed,
                                scorer.one_call() ? ", one_call = true" : "",
                                scorer.no_second_calls() ? ", second_calls = false" : "", " }")});
  }
  const auto stage = [](const Policy::Stage& s) {
    return absl::StrCat("{ ", FormatKey(s.scorer()), " = ", s.items(), " }");
  };
  const bool rated =
      std::ranges::any_of(product.depths(), [](const auto& depth) { return depth.quality() != 0; });
  for (const auto& depth : product.depths()) {
    const std::string quality = rated ? ", quality = " + FormatNumber(depth.quality()) : "";
    out.push_back({prefix + "depths", FormatKey(depth.name()),
                   absl::StrCat("{ stages = [", Join(depth.stages(), stage), "]", quality, " }")});
  }
}

std::string NumberTable(const google::protobuf::Map<std::string, uint32_t>& counts) {
  const auto pair = [](const auto& item) { return absl::StrCat(FormatKey(item.first), " = ", item.second); };
  return absl::StrCat("{ ", Join(std::map<std::string, uint32_t>(counts.begin(), counts.end()), pair), " }");
}

std::string FormatPool(const Policy::Pool& pool) {
  if (pool.first() == 0) return absl::StrCat(FormatKey(pool.hardware()), " = ", pool.count());
  return absl::StrCat(FormatKey(pool.hardware()), " = { first = ", pool.first(), ", count = ", pool.count(),
                      " }");
}

void ListFleet(const Policy& policy, std::vector<Setting>& out) {
  for (const auto& hardware : policy.classes()) {
    const std::string table = "classes." + FormatKey(hardware.name());
    out.push_back({table, "lanes", absl::StrCat(hardware.lanes())});
    if (hardware.has_watts()) out.push_back({table, "watts", FormatNumber(hardware.watts())});
    if (!hardware.speed().empty()) out.push_back({table, "speed", NumberTable(hardware.speed())});
  }
  for (const auto& region : policy.regions()) {
    const std::string table = "regions." + FormatKey(region.name());
    out.push_back({table, "budget", FormatNumber(region.budget())});
    if (region.has_budget_lanes())
      out.push_back({table, "budget_lanes", FormatNumber(region.budget_lanes())});
    if (region.has_budget_kw()) out.push_back({table, "budget_kw", FormatNumber(region.budget_kw())});
    if (!region.hosts().empty()) out.push_back({table, "hosts", NumberTable(region.hosts())});
    out.push_back({table, "gateways", absl::StrCat(region.gateways())});
    if (!region.rtt_ms().empty()) out.push_back({table, "rtt_ms", NumberTable(region.rtt_ms())});
  }
  for (const auto& cell : policy.cells()) {
    const std::string table = "cells." + FormatKey(cell.name());
    out.push_back({table, "region", Quote(cell.region())});
    out.push_back({table, "matchers", QuotedList(cell.matchers())});
    out.push_back({table, "hosts", absl::StrCat("{ ", Join(cell.pools(), FormatPool), " }")});
  }
}

void ListPowerCaps(const Policy& policy, std::vector<Setting>& out) {
  for (const auto& cap : policy.power_caps()) {
    const std::string table = "caps." + FormatKey(cap.name());
    if (!cap.region().empty()) out.push_back({table, "region", Quote(cap.region())});
    if (cap.has_share()) out.push_back({table, "budget", FormatNumber(cap.share())});
    if (cap.has_lanes()) out.push_back({table, "budget_lanes", FormatNumber(cap.lanes())});
    if (cap.has_kw()) out.push_back({table, "budget_kw", FormatNumber(cap.kw())});
    if (cap.start() != 0) out.push_back({table, "from", FormatTime(cap.start())});
    if (cap.end() != 0) out.push_back({table, "until", FormatTime(cap.end())});
  }
}

std::string Format(const std::vector<Setting>& settings) {
  std::string text;
  std::string table;
  for (const Setting& setting : settings) {
    if (setting.table != table) absl::StrAppend(&text, "\n[", setting.table, "]\n");
    table = setting.table;
    absl::StrAppend(&text, setting.key, " = ", setting.value, "\n");
  }
  return text;
}

}  // namespace

std::string FormatTime(int64_t unix_seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(unix_seconds), absl::UTCTimeZone());
}

std::vector<Setting> ListSettings(const Policy& stored) {
  const Policy policy = AsStated(stored);
  std::vector<Setting> out;
  const Policy::Product top = TopLevelProduct(policy);
  ListTopLevel(policy, out);
  ListOverrides(top, "", out);
  for (const auto& [product, weight] : Sorted(policy.product_weights())) {
    out.push_back({"product_weights", FormatKey(product), FormatNumber(weight)});
  }
  for (const auto& [surface, weight] : Sorted(policy.surface_weights())) {
    out.push_back({"surface_weights", FormatKey(surface), FormatNumber(weight)});
  }
  for (const auto& [tenant, share] : Sorted(policy.shares())) {
    out.push_back({"shares", FormatKey(tenant), FormatNumber(share)});
  }
  for (const auto& floor : policy.price_floors()) {
    out.push_back({"price_floors", FormatKey(FloorKey(floor)), FormatNumber(floor.price())});
  }
  ListTables(top, "", out);
  for (const auto& product : policy.products()) {
    const std::string table = "products." + FormatKey(product.name());
    ListOverrides(product, table, out);
    ListTables(product, table + ".", out);
  }
  ListFleet(policy, out);
  ListPowerCaps(policy, out);
  return out;
}

std::string FormatPolicy(const Policy& policy) { return Format(ListSettings(policy)); }

std::string FormatProduct(const Policy::Product& product) {
  std::vector<Setting> out = {{"", "format", absl::StrCat(kPolicyFileFormat)},
                              {"", "product", Quote(product.name())}};
  ListOverrides(product, "", out);
  ListTables(product, "", out);
  return Format(out);
}

std::string FormatNumber(double number) {
  std::array<char, 32> text{};
  return {text.data(), std::to_chars(text.begin(), text.end(), number).ptr};
}

std::string Quote(const std::string& text) { return absl::StrCat("\"", absl::CHexEscape(text), "\""); }

std::string FormatKey(const std::string& key) {
  const auto is_bare = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-'; };
  return !key.empty() && std::ranges::all_of(key, is_bare) ? key : Quote(key);
}

std::string FloorKey(const Policy::PriceFloor& floor) {
  return absl::StrCat(floor.region().empty() ? "*" : floor.region(), "/",
                      floor.hardware().empty() ? "*" : floor.hardware());
}

}  // namespace tariff
