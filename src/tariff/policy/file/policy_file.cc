#include "tariff/policy/file/policy_file.h"

#include <toml++/toml.h>

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/disk/files.h"
#include "tariff/economy/catalog.h"
#include "tariff/policy/file/matcher_addresses.h"
#include "tariff/policy/file/product_table.h"
#include "tariff/policy/products.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

using Policy = wire::Policy;
using policy_file::Value;

// Room for whatever FormatPolicy makes of a valid policy.
constexpr size_t kMaxFileBytes = 4 * kMaxPolicyBytes;
constexpr double kDefaultDeadlineMs = 180;
constexpr double kDefaultHostBudget = 0.9;
constexpr uint32_t kDefaultGateways = 2;

void ReadClass(const Value& entry, Policy::HardwareClass& hardware) {
  entry.AllowOnly({"lanes", "speed", "watts"});
  hardware.set_name(entry.key());
  hardware.set_lanes(entry["lanes"].Count(1));
  if (const Value watts = entry["watts"]) hardware.set_watts(watts.Number());
  ReadNumbers(entry["speed"], *hardware.mutable_speed());
}

void ReadRegion(const Value& entry, double host_budget, Policy::Region& region) {
  entry.AllowOnly({"budget", "budget_lanes", "budget_kw", "hosts", "gateways", "rtt_ms"});
  region.set_name(entry.key());
  region.set_budget(entry["budget"].Number(host_budget));
  if (const Value lanes = entry["budget_lanes"]) region.set_budget_lanes(lanes.Number());
  if (const Value kw = entry["budget_kw"]) region.set_budget_kw(kw.Number());
  for (const Value& hosts : entry["hosts"].Members()) (*region.mutable_hosts())[hosts.key()] = hosts.Count();
  region.set_gateways(entry["gateways"].Count(kDefaultGateways));
  ReadNumbers(entry["rtt_ms"], *region.mutable_rtt_ms());
}

void ReadCell(const Value& entry, Policy::Cell& cell) {
  entry.AllowOnly({"region", "matchers", "hosts"});
  cell.set_name(entry.key());
  cell.set_region(entry["region"].Text());
  for (const Value& address : entry["matchers"].Items()) cell.add_matchers(address.Text());
  for (const Value& hosts : entry["hosts"].Members()) {
    Policy::Pool& pool = *cell.add_pools();
    pool.set_hardware(hosts.key());
    if (hosts.IsTable()) {
      hosts.AllowOnly({"first", "count"});
      pool.set_first(hosts["first"].Count(0));
    }
    pool.set_count(hosts.IsTable() ? hosts["count"].Count() : hosts.Count());
  }
}

void ReadPowerCap(const Value& entry, Policy::PowerCap& cap) {
  entry.AllowOnly({"region", "budget", "budget_lanes", "budget_kw", "from", "until"});
  cap.set_name(entry.key());
  cap.set_region(entry["region"].Text(""));
  const Value lanes = entry["budget_lanes"];
  if (lanes && entry["budget"]) lanes.Fail("give either this or `budget`");
  if (const Value kw = entry["budget_kw"]) {
    if (lanes || entry["budget"]) kw.Fail("give only one of this, `budget` and `budget_lanes`");
    cap.set_kw(kw.Number());
  } else {
    lanes ? cap.set_lanes(lanes.Number()) : cap.set_share(entry["budget"].Number());
  }
  cap.set_start(entry["from"].Moment());
  cap.set_end(entry["until"].Moment());
}

void ReadOverrides(const Value& file, Policy& policy) {
  for (const Value& entry : file["caps"].Members()) ReadPowerCap(entry, *policy.add_power_caps());
  for (const Value& name : file["drained"].Items()) policy.add_drained(name.Text());
  for (const Value& entry : file["price_floors"].Members()) {
    const std::vector<std::string> parts = absl::StrSplit(entry.key(), '/');
    if (parts.size() != 2 || parts[0].empty() || parts[1].empty()) {
      entry.Fail("the key must be \"REGION/CLASS\", with * for all");
    }
    Policy::PriceFloor& floor = *policy.add_price_floors();
    if (parts[0] != "*") floor.set_region(parts[0]);
    if (parts[1] != "*") floor.set_hardware(parts[1]);
    floor.set_price(entry.Number());
  }
}

void CheckFormat(const Value& file) {
  if (!file["format"])
    file["format"].Fail(absl::StrCat("is missing; begin the file with format = ", kPolicyFileFormat));
  if (file["format"].Count() != kPolicyFileFormat) {
    file["format"].Fail(absl::StrCat("this release reads only format ", kPolicyFileFormat));
  }
}

Policy ReadPolicy(const Value& file) {
  if (file["product"]) file["product"].Fail("makes this one product's file, and the fleet's is needed here");
  Policy::Product top = ReadProduct(
      file, std::string(kDefaultProduct),
      {"format", "host_budget", "fleet_budget", "fleet_budget_lanes", "fleet_budget_kw", "max_abroad_share",
       "sample_share", "drained", "retired", "surface_weights", "product_weights", "price_floors", "shares",
       "products", "classes", "regions", "cells", "caps"});
  top.clear_deadline_ms();
  Policy policy;
  SetTable(std::move(top), policy);
  for (const Value& entry : file["products"].Members())
    *policy.add_products() = ReadProduct(entry, entry.key());
  std::ranges::sort(*policy.mutable_products(), {}, &Policy::Product::name);
  ReadNumbers(file["product_weights"], *policy.mutable_product_weights());
  policy.set_deadline_ms(file["deadline_ms"].Number(kDefaultDeadlineMs));
  policy.set_host_budget(file["host_budget"].Number(kDefaultHostBudget));
  policy.set_fleet_budget(file["fleet_budget"].Number(1));
  if (const Value lanes = file["fleet_budget_lanes"]) policy.set_fleet_budget_lanes(lanes.Number());
  if (const Value kw = file["fleet_budget_kw"]) policy.set_fleet_budget_kw(kw.Number());
  if (const Value share = file["max_abroad_share"]) policy.set_max_abroad_share(share.Number());
  policy.set_sample_share(file["sample_share"].Number(kDefaultSampleShare));
  ReadNumbers(file["surface_weights"], *policy.mutable_surface_weights());
  ReadNumbers(file["shares"], *policy.mutable_shares());
  for (const Value& entry : file["classes"].Members()) ReadClass(entry, *policy.add_classes());
  for (const Value& entry : file["regions"].Members())
    ReadRegion(entry, policy.host_budget(), *policy.add_regions());
  for (const Value& entry : file["cells"].Members()) ReadCell(entry, *policy.add_cells());
  for (const Value& name : file["retired"].Items()) policy.add_retired(name.Text());
  ReadOverrides(file, policy);
  return policy;
}

// The line of as much of the path as the file has.
uint32_t LineOf(const toml::table& root, const std::vector<std::string>& path) {
  const toml::node* node = &root;
  for (const std::string& key : path) {
    const toml::node* next = node->is_table() ? node->as_table()->get(key) : nullptr;
    if (next == nullptr) break;
    node = next;
  }
  return std::max(node->source().begin.line, 1U);
}

Policy ReadValidPolicy(const Value& file, Extent extent) {
  Policy policy = ReadPolicy(file);
  if (auto fault = FindFault(policy, extent)) throw PolicyFault(*std::move(fault));
  if (auto fault = FindEmptyBudget(policy)) throw PolicyFault(*std::move(fault));
  if (auto fault = FindUndialable(policy)) throw PolicyFault(*std::move(fault));
  // One policy has one form, wherever its file puts `default`.
  if (auto table = TableOf(policy, kDefaultProduct)) SetTable(*std::move(table), policy);
  return policy;
}

Policy::Product ReadValidProduct(const Value& file) {
  Policy::Product product = ReadProduct(file, file["product"].Text(), {"format", "product"});
  if (!IsName(product.name())) file["product"].Fail(kNameRule);
  if (auto fault = FindProductFault(product)) throw PolicyFault(*std::move(fault));
  return product;
}

template <class Result, class Reader>
absl::StatusOr<Result> Parse(std::string_view text, const std::string& file_name, const Reader& read) {
  const auto rejection = [&](uint32_t line, const std::string& cause) {
    return absl::InvalidArgumentError(absl::StrCat(file_name, ":", line, ": ", cause));
  };
  toml::table root;
  try {
    root = toml::parse(text);
    const Value file(&root, {});
    CheckFormat(file);
    return read(file);
  } catch (const toml::parse_error& error) {
    return rejection(error.source().begin.line, std::string(error.description()));
  } catch (const PolicyFault& fault) {
    return rejection(LineOf(root, fault.path), fault.Text());
  }
}

}  // namespace

absl::StatusOr<Policy> ParsePolicy(std::string_view text, const std::string& file_name) {
  return Parse<Policy>(text, file_name,
                       [](const Value& file) { return ReadValidPolicy(file, Extent::kWhole); });
}

absl::StatusOr<PolicyPart> ParsePolicyPart(std::string_view text, const std::string& file_name) {
  return Parse<PolicyPart>(text, file_name, [](const Value& file) {
    return file["product"] ? PolicyPart(ReadValidProduct(file))
                           : PolicyPart(ReadValidPolicy(file, Extent::kPart));
  });
}

absl::StatusOr<Policy> LoadPolicyFile(const std::string& path) {
  const absl::StatusOr<std::string> text = ReadFile(path, kMaxFileBytes);
  return text.ok() ? ParsePolicy(*text, path) : text.status();
}

absl::StatusOr<PolicyPart> LoadPolicyPart(const std::string& path) {
  const absl::StatusOr<std::string> text = ReadFile(path, kMaxFileBytes);
  return text.ok() ? ParsePolicyPart(*text, path) : text.status();
}

}  // namespace tariff
