#include "tariff/policy/validate.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "tariff/economy/pipelines.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/fault_finder.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"
#include "tariff/policy/packing.h"
#include "tariff/policy/products.h"
#include "tariff/policy/routing.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

constexpr int kMaxShares = 64;

bool IsAddress(absl::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == 0 || colon > 255) return false;
  const absl::string_view digits = text.substr(colon + 1);
  uint32_t port = 0;
  const auto is_allowed = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("-_.:/[]%").find(c) != std::string_view::npos;
  };
  return std::ranges::all_of(text, is_allowed) && std::ranges::all_of(digits, absl::ascii_isdigit) &&
         absl::SimpleAtoi(digits, &port) && port >= 1 && port <= 65535;
}

// The names that can be drained.
class Places {
 public:
  struct Range {
    absl::string_view region;
    absl::string_view hardware;
    uint64_t first = 0;
    uint64_t end = 0;
    absl::string_view cell;

    bool operator<(const Range& other) const {
      return std::tie(region, hardware, first) < std::tie(other.region, other.hardware, other.first);
    }
    bool Holds(const Range& later) const {
      return region == later.region && hardware == later.hardware && later.first < end;
    }
  };

  explicit Places(const Policy& policy) : policy_(policy) {
    for (const auto& region : policy.regions()) names_.insert(region.name());
    for (const auto& cell : policy.cells()) {
      names_.insert(cell.name());
      for (const auto& pool : cell.pools()) {
        ranges_.push_back({cell.region(), pool.hardware(), pool.first(),
                           uint64_t{pool.first()} + pool.count(), cell.name()});
      }
    }
    std::stable_sort(ranges_.begin(), ranges_.end());
  }

  const std::vector<Range>& ranges() const { return ranges_; }

  // Hosts and matchers serve whether or not a cell lists them.
  bool MayHave(const std::string& name) const { return MayRun(absl::StrSplit(name, '/')); }

  bool Has(const std::string& name) const {
    if (names_.contains(name)) return true;
    const std::vector<absl::string_view> parts = absl::StrSplit(name, '/');
    // A policy that lists cells is meant to list all of their labels, and all hosts that go by a number.
    const bool named = parts.size() == 3 && !std::ranges::all_of(parts[2], absl::ascii_isdigit);
    if (policy_.cells().empty() || named) return MayRun(parts);
    uint32_t number = 0;
    // Nodes compare names as text, so 007 is not 7.
    if (parts.size() != 3 || !absl::SimpleAtoi(parts[2], &number) || absl::StrCat(number) != parts[2])
      return false;
    const Range host{parts[0], parts[1], number, 0, {}};
    const auto after = std::upper_bound(ranges_.begin(), ranges_.end(), host);
    return after != ranges_.begin() && std::prev(after)->Holds(host);
  }

 private:
  // Only the running fleet knows its hosts' names and its cells' labels.
  bool MayRun(const std::vector<absl::string_view>& parts) const {
    if (!IsName(std::string(parts.back()))) return false;
    return parts.size() == 1 ||
           (parts.size() == 3 && Named(policy_.regions(), std::string(parts[0])) != nullptr &&
            Named(policy_.classes(), std::string(parts[1])) != nullptr);
  }

  const Policy& policy_;
  absl::flat_hash_set<absl::string_view> names_;
  std::vector<Range> ranges_;
};

class Checker : FaultFinder {
 public:
  Checker(const Policy& policy, std::span<const ListedProduct> listed, Extent extent)
      : policy_(policy), listed_(listed), whole_(extent == Extent::kWhole) {}

  std::optional<PolicyFault> Run() {
    // Each part may rely on those before it.
    for (const auto part :
         {&Checker::Lists, &Checker::Numbers, &Checker::Products, &Checker::Classes, &Checker::Regions,
          &Checker::Cells, &Checker::Hosts, &Checker::Floors, &Checker::PowerCaps}) {
      (this->*part)();
      if (failed()) break;
    }
    return TakeFault();
  }

 private:
  void Lists() {
    if (HasTopLevelProduct(policy_) || (whole_ && listed_.empty()))
      Keep(FindProductFault(TopLevelProduct(policy_)));
    NamedList("classes", policy_.classes(), 1, kMaxClasses);
    NamedList("regions", policy_.regions(), 1, kMaxRegions);
    NamedList("cells", policy_.cells(), 0, kMaxCells);
    if (const size_t size = policy_.ByteSizeLong(); size > kMaxPolicyBytes) {
      Fail({}, "the policy takes ", size, " bytes, and the most is ", kMaxPolicyBytes);
    } else if (size > kMaxDeflatedPolicyBytes &&
               Deflate(SerializeInOrder(policy_)).size() > kMaxDeflatedPolicyBytes) {
      Fail({}, "compressed, the policy takes over ", kMaxDeflatedPolicyBytes, " bytes");
    }
  }

  void Lanes(Path path, double value) {
    if (!(value > 0 && std::isfinite(value)))
      Fail(path, "must be a number of lanes above 0, not ", FormatNumber(value));
    if (StatesWatts(policy_))
      Fail(path, "counts lanes, but the classes state `watts`; give it in kilowatts or as a share");
  }

  void Kilowatts(Path path, double value) {
    if (!(value > 0 && value <= kMaxFactor * kMaxFactor))
      Fail(path, "must be a number of kilowatts above 0, not ", FormatNumber(value));
    if (!StatesWatts(policy_))
      Fail(path,
           "is in kilowatts, which needs `watts` for every class; state those, or give it in lanes or as a "
           "share");
  }

  void Numbers() {
    Within({"deadline_ms"}, policy_.deadline_ms(), 1, kMaxMillis);
    Share({"host_budget"}, policy_.host_budget());
    Share({"fleet_budget"}, policy_.fleet_budget());
    if (policy_.has_fleet_budget_lanes()) Lanes({"fleet_budget_lanes"}, policy_.fleet_budget_lanes());
    if (policy_.has_fleet_budget_kw()) Kilowatts({"fleet_budget_kw"}, policy_.fleet_budget_kw());
    Within({"max_abroad_share"}, policy_.max_abroad_share(), 0, 1);
    Within({"sample_share"}, policy_.sample_share(), 0, 1);
    for (const auto& [surface, weight] : policy_.surface_weights()) {
      Name({"surface_weights", surface}, surface);
      Within({"surface_weights", surface}, weight, 0, kMaxFactor);
    }
    for (const auto& [product, weight] : policy_.product_weights()) {
      Name({"product_weights", product}, product);
      RefersToProduct({"product_weights", product}, product);
      Within({"product_weights", product}, weight, 0, kMaxFactor);
    }
    if (policy_.shares_size() > kMaxShares) Fail({"shares"}, "there can be at most ", kMaxShares);
    for (const auto& [tenant, share] : policy_.shares()) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(tenant, absl::MaxSplits('/', 1));
      if (parts.first != "caller" && parts.first != "product" && parts.first != "surface")
        Fail({"shares", tenant}, R"(the key must be "caller/NAME", "product/NAME" or "surface/NAME")");
      if (parts.first == "product") RefersToProduct({"shares", tenant}, parts.second);
      // The name on a certificate may be a mail address.
      std::string name = parts.second;
      if (parts.first == "caller") std::ranges::replace(name, '@', '.');
      Name({"shares", tenant}, name);
      Share({"shares", tenant}, share);
    }
  }

  void RefersToProduct(Path path, const std::string& name) {
    const auto is_it = [&](const ListedProduct& product) { return product.table->name() == name; };
    if (whole_ && !(name == kDefaultProduct && HasTopLevelProduct(policy_)) &&
        std::ranges::none_of(listed_, is_it))
      Fail(path, "there is no product ", Quote(name));
  }

  void Products() {
    const size_t count = listed_.size() + (HasTopLevelProduct(policy_) ? 1 : 0);
    if (count > kMaxProducts)
      return Fail({"products"}, "there can be at most ", kMaxProducts, ", not ", count);
    Speeds({}, policy_.scorers());
    int depths = policy_.depths_size();
    absl::string_view last;
    for (const auto& [table, checked] : listed_) {
      const std::string& name = table->name();
      Name({"products", name}, name);
      if (name <= std::exchange(last, name))
        Fail({"products", name}, "is given twice, or out of the order of names");
      if (name == kDefaultProduct && HasTopLevelProduct(policy_))
        Fail({"products", name}, "is also given at the top level; keep one of the two");
      if (!checked) Keep(FindProductFault(*table, {"products", name}));
      if (table->deadline_ms() > policy_.deadline_ms()) {
        Fail({"products", name, "deadline_ms"}, "is ", FormatNumber(table->deadline_ms()),
             ", and can be at most the fleet's deadline_ms, which is ", FormatNumber(policy_.deadline_ms()));
      }
      Speeds({"products", name}, table->scorers());
      depths += table->depths_size();
    }
    if (depths > kMaxDepthsInAll)
      Fail({"products"}, "they have ", depths, " depths in all, and the most is ", kMaxDepthsInAll);
  }

  void Speeds(Path product, const google::protobuf::RepeatedPtrField<Policy::Scorer>& scorers) {
    for (const auto& scorer : scorers) {
      for (const auto& [hardware, speed] : scorer.speed()) {
        if (Named(policy_.classes(), hardware) != nullptr) continue;
        PolicyFault fault{{product.begin(), product.end()}, "there is no class " + Quote(hardware)};
        fault.path.insert(fault.path.end(), {"scorers", scorer.name(), "speed", hardware});
        Keep(std::move(fault));
      }
    }
  }

  void Classes() {
    for (const auto& hardware : policy_.classes()) {
      Within({"classes", hardware.name(), "lanes"}, hardware.lanes(), 1, kMaxLanes);
      if (hardware.has_watts()) Within({"classes", hardware.name(), "watts"}, hardware.watts(), 0.1, 1e5);
      if (!hardware.has_watts() && std::ranges::any_of(policy_.classes(), &Policy::HardwareClass::has_watts))
        Fail({"classes", hardware.name(), "watts"}, "is missing; give it for every class or for none");
      for (const auto& [scorer, speed] : hardware.speed()) {
        const Path path = {"classes", hardware.name(), "speed", scorer};
        const auto has_it = [&name = scorer](const ListedProduct& product) {
          return Named(product.table->scorers(), name) != nullptr;
        };
        if (std::ranges::none_of(listed_, has_it)) Refers(path, policy_.scorers(), "scorer", scorer);
        Within(path, speed, kMinFactor, kMaxFactor);
      }
    }
  }

  void Regions() {
    for (const auto& region : policy_.regions()) {
      Share({"regions", region.name(), "budget"}, region.budget());
      if (region.has_budget_lanes()) Lanes({"regions", region.name(), "budget_lanes"}, region.budget_lanes());
      if (region.has_budget_kw()) Kilowatts({"regions", region.name(), "budget_kw"}, region.budget_kw());
      Within({"regions", region.name(), "gateways"}, region.gateways(), 0, kMaxFactor);
      for (const auto& [hardware, hosts] : region.hosts()) {
        const Path path = {"regions", region.name(), "hosts", hardware};
        Refers(path, policy_.classes(), "class", hardware);
        Within(path, hosts, 0, kMaxFactor);
        if (!policy_.cells().empty()) Fail(path, "the policy's cells already count the hosts; remove them");
      }
      for (const auto& [other, trip] : region.rtt_ms()) {
        const Path path = {"regions", region.name(), "rtt_ms", other};
        Refers(path, policy_.regions(), "region", other);
        Within(path, trip, 0, other == region.name() ? 0 : kMaxMillis);
      }
    }
    for (int a = 0; a < policy_.regions_size(); ++a) {
      for (int b = 0; b < a; ++b) RoundTrip(policy_.regions(a), policy_.regions(b));
    }
  }

  void RoundTrip(const Policy::Region& from, const Policy::Region& to) {
    const auto there = from.rtt_ms().find(to.name());
    const auto back = to.rtt_ms().find(from.name());
    const bool has_there = there != from.rtt_ms().end();
    const bool has_back = back != to.rtt_ms().end();
    const Path path = {"regions", from.name(), "rtt_ms", to.name()};
    if (!has_there && !has_back) Fail(path, "the round trip is given by neither region");
    if (has_there && has_back && there->second != back->second) {
      Fail(path, "is ", FormatNumber(there->second), ", but ", to.name(), " says ",
           FormatNumber(back->second));
    }
  }

  void Cells() {
    absl::flat_hash_set<absl::string_view> addresses;
    for (const auto& cell : policy_.cells()) {
      if (Named(policy_.regions(), cell.name()) != nullptr)
        Fail({"cells", cell.name()}, "a region has the same name");
      Refers({"cells", cell.name(), "region"}, policy_.regions(), "region", cell.region());
      const Path path = {"cells", cell.name(), "matchers"};
      if (cell.matchers_size() != 2)
        Fail(path, "there must be 2, the owner and the standby, not ", cell.matchers_size());
      for (const std::string& address : cell.matchers()) {
        if (!IsAddress(address)) Fail(path, Quote(address), " is not HOST:PORT");
        if (!addresses.insert(address).second) Fail(path, "another matcher has the address ", Quote(address));
      }
      Pools(cell);
    }
    for (const std::string& name : policy_.retired()) {
      Name({"retired"}, name);
      if (Named(policy_.cells(), name) != nullptr) Fail({"retired"}, name, " is still among the cells");
    }
  }

  void Pools(const Policy::Cell& cell) {
    uint64_t hosts = 0;
    for (const auto& pool : cell.pools()) {
      const Path path = {"cells", cell.name(), "hosts", pool.hardware()};
      Refers(path, policy_.classes(), "class", pool.hardware());
      if (std::ranges::count(cell.pools(), pool.hardware(), &Policy::Pool::hardware) > 1)
        Fail(path, "is given twice");
      if (pool.count() == 0) Fail(path, "must have a host, or be left out");
      if (uint64_t{pool.first()} + pool.count() > kMaxHostNumber + 1)
        Fail(path, "host numbers end at ", kMaxHostNumber);
      if (failed()) return;
      hosts += pool.count();
    }
    if (hosts < 1 || hosts > kMaxCellHosts) {
      Fail({"cells", cell.name(), "hosts"}, "there must be 1 to ", kMaxCellHosts, ", not ", hosts);
    }
  }

  void Hosts() {
    const Places places(policy_);
    const auto& ranges = places.ranges();
    if (const auto clash =
            std::adjacent_find(ranges.begin(), ranges.end(), std::mem_fn(&Places::Range::Holds));
        clash != ranges.end()) {
      const Places::Range& later = *std::next(clash);
      Fail({"cells", later.cell, "hosts", later.hardware}, later.region, "/", later.hardware, "/",
           later.first, " is also in the cell ", clash->cell,
           "; give each cell its own range with { first = ..., count = ... }");
    }
    absl::flat_hash_set<absl::string_view> seen;
    for (const std::string& name : policy_.drained()) {
      if (!places.MayHave(name)) Fail({"drained"}, "there is no region, cell or host ", Quote(name));
      if (!seen.insert(name).second) Fail({"drained"}, Quote(name), " is given twice");
    }
  }

  void Floors() {
    absl::flat_hash_set<std::string> seen;
    for (const auto& floor : policy_.price_floors()) {
      const std::string key = FloorKey(floor);
      const Path path = {"price_floors", key};
      if (!floor.region().empty()) Refers(path, policy_.regions(), "region", floor.region());
      if (!floor.hardware().empty()) Refers(path, policy_.classes(), "class", floor.hardware());
      Within(path, floor.price(), 0, kMaxFactor * kMaxFactor);
      if (!seen.insert(key).second) Fail(path, "is given twice");
    }
  }

  void PowerCaps() {
    constexpr int kMost = 256;
    // The end of the year 9999.
    constexpr int64_t kLatest = 253'402'300'799;
    NamedList("caps", policy_.power_caps(), 0, kMost);
    for (const Policy::PowerCap& cap : policy_.power_caps()) {
      if (!cap.region().empty())
        Refers({"caps", cap.name(), "region"}, policy_.regions(), "region", cap.region());
      if (cap.has_lanes()) Lanes({"caps", cap.name(), "budget_lanes"}, cap.lanes());
      if (cap.has_kw()) Kilowatts({"caps", cap.name(), "budget_kw"}, cap.kw());
      if (!cap.has_lanes() && !cap.has_kw()) Share({"caps", cap.name(), "budget"}, cap.share());
      if (std::min(cap.start(), cap.end()) < 0 || std::max(cap.start(), cap.end()) > kLatest)
        Fail({"caps", cap.name()}, "its times must lie in the years 1970 to 9999");
      if (cap.end() != 0 && cap.end() <= cap.start())
        Fail({"caps", cap.name(), "until"}, "must be after its start");
    }
  }

  const Policy& policy_;
  std::span<const ListedProduct> listed_;
  bool whole_;
};

absl::Status StatusOf(const std::optional<PolicyFault>& fault) {
  return fault ? absl::InvalidArgumentError(fault->Text()) : absl::OkStatus();
}

// Nobody would be there to see a cap fail as it begins.
std::vector<std::optional<double>> EventualCaps(Policy policy) {
  for (Policy::PowerCap& cap : *policy.mutable_power_caps()) cap.clear_start();
  return CapLanes(policy);
}

}  // namespace

std::string PolicyFault::Text() const {
  const auto as_key = [](std::string* out, const std::string& key) { out->append(FormatKey(key)); };
  return path.empty() ? cause : absl::StrCat(absl::StrJoin(path, ".", as_key), ": ", cause);
}

std::optional<PolicyFault> FindFault(const Policy& policy, Extent extent) {
  std::vector<ListedProduct> listed;
  for (const auto& product : policy.products()) listed.push_back({&product});
  return Checker(policy, listed, extent).Run();
}

std::optional<PolicyFault> FindEmptyBudget(const Policy& policy, const Policy* before) {
  // A stored policy keeps the shares of regions whose cells have gone, so a file may have those too.
  if (before == nullptr && !policy.cells().empty()) return std::nullopt;
  const std::vector<std::optional<double>> caps = EventualCaps(policy);
  const auto is_excused = [&](int scope) {
    if (before == nullptr) return false;
    const std::optional<int> former = scope < policy.regions_size()
                                          ? PlaceOf(before->regions(), policy.regions(scope).name())
                                          : before->regions_size();
    const std::optional<double> was = former ? EventualCaps(*before)[*former] : std::nullopt;
    const bool lost_its_cells =
        scope < policy.regions_size() && !policy.cells().empty() &&
        std::ranges::count(before->cells(), policy.regions(scope).name(), &Policy::Cell::region) > 0;
    return was && (*was == 0 || lost_its_cells);
  };
  int scope = 0;
  while (scope <= policy.regions_size() && (caps[scope] != 0.0 || is_excused(scope))) ++scope;
  if (scope > policy.regions_size()) return std::nullopt;
  PolicyFault fault{{"fleet_budget"},
                    "is a share of the hosts that the policy expects, and it expects none; give each region "
                    "its `hosts`, or state the budget in lanes"};
  if (scope < policy.regions_size()) fault.path = {"regions", policy.regions(scope).name(), "budget"};
  for (const Policy::PowerCap& cap : policy.power_caps()) {
    if (cap.has_share() && PlaceOf(policy.regions(), cap.region()).value_or(policy.regions_size()) == scope)
      fault.path = {"caps", cap.name(), "budget"};
  }
  return fault;
}

absl::Status ValidatePolicy(const Policy& policy, Extent extent) {
  return StatusOf(FindFault(policy, extent));
}

absl::Status ValidatePolicy(const Policy& policy, std::span<const ListedProduct> listed) {
  return StatusOf(Checker(policy, listed, Extent::kWhole).Run());
}

bool IsName(const std::string& text) {
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-' || c == '.'; };
  return !text.empty() && text.size() <= kMaxNameLength && absl::ascii_isalnum(text[0]) &&
         std::ranges::all_of(text, is_allowed);
}

std::vector<std::string> PossiblePlaces(const Policy& policy, std::vector<std::string> names) {
  const Places places(policy);
  std::erase_if(names, [&](const std::string& name) { return !places.MayHave(name); });
  return names;
}

std::vector<std::string> KnownPlaces(const Policy& policy, std::vector<std::string> names) {
  const Places places(policy);
  std::erase_if(names, [&](const std::string& name) { return !places.Has(name); });
  return names;
}

}  // namespace tariff
