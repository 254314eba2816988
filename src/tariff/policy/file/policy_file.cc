#include "tariff/policy/file/policy_file.h"

#include <toml++/toml.h>

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "tariff/disk/files.h"
#include "tariff/policy/file/matcher_addresses.h"
#include "tariff/policy/named.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

// Room for whatever FormatPolicy makes of a valid policy.
constexpr size_t kMaxFileBytes = 4 * kMaxPolicyBytes;
constexpr double kDefaultDeadlineMs = 180;
constexpr double kDefaultHostBudget = 0.9;
constexpr uint32_t kDefaultGateways = 2;

// A place in the file, which may be empty. What it cannot read it throws as a PolicyFault, as toml++ throws
// its own.
class Value {
 public:
  Value(const toml::node* node, std::vector<std::string> path) : node_(node), path_(std::move(path)) {}

  explicit operator bool() const { return node_ != nullptr; }
  bool IsTable() const { return node_ != nullptr && node_->is_table(); }
  const std::string& key() const { return path_.back(); }

  [[noreturn]] void Fail(std::string cause) const { throw PolicyFault{path_, std::move(cause)}; }

  Value operator[](const std::string& key) const {
    std::vector<std::string> path = path_;
    path.push_back(key);
    return {node_ == nullptr ? nullptr : Table().get(key), std::move(path)};
  }

  // In the order of the file.
  std::vector<Value> Members() const {
    std::vector<Value> members;
    if (node_ == nullptr) return members;
    for (const auto& [key, member] : Table()) members.push_back((*this)[std::string(key.str())]);
    std::ranges::stable_sort(members, std::less(),
                             [](const Value& value) { return value.node_->source().begin; });
    return members;
  }

  // A misspelt key must not fall back to a default.
  void AllowOnly(std::initializer_list<absl::string_view> keys) const {
    for (const Value& member : Members()) {
      if (std::ranges::count(keys, absl::string_view(member.key())) == 0) {
        member.Fail("unknown key; the keys here are " + absl::StrJoin(keys, ", "));
      }
    }
  }

  std::vector<Value> Items() const {
    std::vector<Value> items;
    if (node_ == nullptr) return items;
    if (!node_->is_array()) Fail("must be a list");
    for (const toml::node& item : *node_->as_array()) items.emplace_back(&item, path_);
    return items;
  }

  double Number(std::optional<double> otherwise = {}) const { return Read(otherwise, "a number"); }
  bool Flag(bool otherwise = false) const { return Read<bool>(otherwise, "true or false"); }
  std::string Text(std::optional<std::string> otherwise = {}) const {
    return Read(std::move(otherwise), "text in quotes");
  }
  uint32_t Count(std::optional<uint32_t> otherwise = {}) const {
    const double number = Read<double>(otherwise, "a whole number");
    if (!(number >= 0 && number <= UINT32_MAX) || number != static_cast<uint32_t>(number)) {
      Fail(absl::StrCat("must be a whole number from 0 to ", UINT32_MAX, ", not ", FormatNumber(number)));
    }
    return static_cast<uint32_t>(number);
  }

 private:
  const toml::table& Table() const {
    if (!node_->is_table()) Fail("must be a table");
    return *node_->as_table();
  }

  template <class T>
  T Read(std::optional<T> otherwise, const char* kind) const {
    if (node_ == nullptr && !otherwise) Fail("is missing");
    if (node_ == nullptr) return *std::move(otherwise);
    std::optional<T> value = std::is_same_v<T, double> ? node_->value<T>() : node_->value_exact<T>();
    if (!value) Fail(absl::StrCat("must be ", kind));
    return *std::move(value);
  }

  const toml::node* node_;
  std::vector<std::string> path_;
};

void ReadNumbers(const Value& table, google::protobuf::Map<std::string, double>& numbers) {
  for (const Value& member : table.Members()) numbers[member.key()] = member.Number();
}

void ReadScorers(const Value& file, Policy& policy) {
  for (const Value& entry : file["scorers"].Members()) {
    entry.AllowOnly({"item_cost_us", "max_item_cost_us"});
    Policy::Scorer& scorer = *policy.add_scorers();
    scorer.set_name(entry.key());
    scorer.set_item_cost_us(entry["item_cost_us"].Number());
    if (const Value bound = entry["max_item_cost_us"]) scorer.set_max_item_cost_us(bound.Number());
  }
  for (const Value& name : file["disabled"].Items()) {
    Policy::Scorer* scorer = Named(*policy.mutable_scorers(), name.Text());
    if (scorer == nullptr) name.Fail("there is no scorer " + Quote(name.Text()));
    scorer->set_disabled(true);
  }
}

void ReadDepth(const Value& entry, Policy::Depth& depth) {
  entry.AllowOnly({"stages", "quality"});
  depth.set_name(entry.key());
  depth.set_quality(entry["quality"].Number(0));
  for (const Value& item : entry["stages"].Items()) {
    if (!item.IsTable() || item.Members().size() != 1) item.Fail("each must be { SCORER = ITEMS }");
    const Value only = item.Members().front();
    Policy::Stage& stage = *depth.add_stages();
    stage.set_scorer(only.key());
    stage.set_items(only.Count());
  }
}

void ReadDepths(const Value& table, Policy& policy) {
  const std::vector<Value> entries = table.Members();
  const bool rated =
      std::ranges::any_of(entries, [](const Value& entry) { return static_cast<bool>(entry["quality"]); });
  for (const Value& entry : entries) {
    // A missing figure would read as 0.
    if (rated && !entry["quality"]) entry["quality"].Fail("is missing; give it for every depth or for none");
    ReadDepth(entry, *policy.add_depths());
  }
}

void ReadClass(const Value& entry, Policy::HardwareClass& hardware) {
  entry.AllowOnly({"lanes", "speed"});
  hardware.set_name(entry.key());
  hardware.set_lanes(entry["lanes"].Count(1));
  ReadNumbers(entry["speed"], *hardware.mutable_speed());
}

void ReadRegion(const Value& entry, double host_budget, Policy::Region& region) {
  entry.AllowOnly({"budget", "budget_lanes", "gateways", "rtt_ms"});
  region.set_name(entry.key());
  region.set_budget(entry["budget"].Number(host_budget));
  if (const Value lanes = entry["budget_lanes"]) region.set_budget_lanes(lanes.Number());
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

void ReadLearning(const Value& table, Policy::Learning& learning) {
  table.AllowOnly({"enabled", "explore_share", "holdout", "judge", "frozen_model"});
  learning.set_off(!table["enabled"].Flag(true));
  if (const Value share = table["explore_share"]) learning.set_explore_share(share.Number());
  if (const Value holdout = table["holdout"]) {
    holdout.AllowOnly({"depth", "share"});
    learning.set_holdout_depth(holdout["depth"].Text());
    learning.set_holdout_share(holdout["share"].Number());
  }
  if (const Value judge = table["judge"]) {
    judge.AllowOnly({"scorer", "items", "share"});
    learning.set_judge(judge["scorer"].Text());
    learning.set_judge_items(judge["items"].Count());
    learning.set_judge_share(judge["share"].Number(kDefaultJudgeShare));
  }
  if (const Value model = table["frozen_model"]) learning.set_frozen_model(model.Count());
}

void ReadOverrides(const Value& file, Policy& policy) {
  for (const Value& name : file["drained"].Items()) policy.add_drained(name.Text());
  policy.set_pinned_depth(file["pinned_depth"].Text(""));
  policy.set_shadow(file["shadow"].Flag());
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

Policy ReadPolicy(const Value& file) {
  if (!file["format"])
    file["format"].Fail(absl::StrCat("is missing; begin the file with format = ", kPolicyFileFormat));
  if (file["format"].Count() != kPolicyFileFormat) {
    file["format"].Fail(absl::StrCat("this release reads only format ", kPolicyFileFormat));
  }
  file.AllowOnly({"format",
                  "deadline_ms",
                  "host_budget",
                  "fleet_budget",
                  "fleet_budget_lanes",
                  "max_abroad_share",
                  "sample_share",
                  "disabled",
                  "drained",
                  "retired",
                  "pinned_depth",
                  "shadow",
                  "surface_weights",
                  "price_floors",
                  "learning",
                  "shares",
                  "scorers",
                  "depths",
                  "classes",
                  "regions",
                  "cells"});
  Policy policy;
  policy.set_deadline_ms(file["deadline_ms"].Number(kDefaultDeadlineMs));
  policy.set_host_budget(file["host_budget"].Number(kDefaultHostBudget));
  policy.set_fleet_budget(file["fleet_budget"].Number(1));
  if (const Value lanes = file["fleet_budget_lanes"]) policy.set_fleet_budget_lanes(lanes.Number());
  if (const Value share = file["max_abroad_share"]) policy.set_max_abroad_share(share.Number());
  policy.set_sample_share(file["sample_share"].Number(kDefaultSampleShare));
  ReadNumbers(file["surface_weights"], *policy.mutable_surface_weights());
  ReadNumbers(file["shares"], *policy.mutable_shares());
  ReadScorers(file, policy);
  ReadDepths(file["depths"], policy);
  for (const Value& entry : file["classes"].Members()) ReadClass(entry, *policy.add_classes());
  for (const Value& entry : file["regions"].Members())
    ReadRegion(entry, policy.host_budget(), *policy.add_regions());
  for (const Value& entry : file["cells"].Members()) ReadCell(entry, *policy.add_cells());
  for (const Value& name : file["retired"].Items()) policy.add_retired(name.Text());
  if (!file["learning"].Members().empty()) ReadLearning(file["learning"], *policy.mutable_learning());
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

}  // namespace

absl::StatusOr<Policy> ParsePolicy(std::string_view text, const std::string& file_name) {
  const auto rejection = [&](uint32_t line, const std::string& cause) {
    return absl::InvalidArgumentError(absl::StrCat(file_name, ":", line, ": ", cause));
  };
  toml::table root;
  try {
    root = toml::parse(text);
    Policy policy = ReadPolicy(Value(&root, {}));
    for (const auto find : {FindFault, FindUndialable}) {
      if (const auto fault = find(policy)) return rejection(LineOf(root, fault->path), fault->Text());
    }
    return policy;
  } catch (const toml::parse_error& error) {
    return rejection(error.source().begin.line, std::string(error.description()));
  } catch (const PolicyFault& fault) {
    return rejection(LineOf(root, fault.path), fault.Text());
  }
}

absl::StatusOr<Policy> LoadPolicyFile(const std::string& path) {
  const absl::StatusOr<std::string> text = ReadFile(path, kMaxFileBytes);
  return text.ok() ? ParsePolicy(*text, path) : text.status();
}

}  // namespace tariff
