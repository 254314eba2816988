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
#include "tariff/economy/catalog.h"
#include "tariff/policy/named.h"
#include "tariff/policy/packing.h"
#include "tariff/policy/routing.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

using Policy = wire::Policy;
using Path = std::initializer_list<absl::string_view>;

constexpr double kMaxMillis = 60'000;
// Products of a few such factors stay finite as floats.
constexpr double kMaxFactor = 1e6;
constexpr double kMinFactor = 1e-6;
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

  explicit Places(const Policy& policy) {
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

  bool Has(const std::string& name) const {
    if (names_.contains(name)) return true;
    const std::vector<absl::string_view> parts = absl::StrSplit(name, '/');
    uint32_t number = 0;
    // Nodes compare names as text, so 007 is not 7.
    if (parts.size() != 3 || !absl::SimpleAtoi(parts[2], &number) || absl::StrCat(number) != parts[2])
      return false;
    const Range host{parts[0], parts[1], number, 0, {}};
    const auto after = std::upper_bound(ranges_.begin(), ranges_.end(), host);
    return after != ranges_.begin() && std::prev(after)->Holds(host);
  }

 private:
  absl::flat_hash_set<absl::string_view> names_;
  std::vector<Range> ranges_;
};

// Keeps the first fault. A valid policy costs no text.
class Checker {
 public:
  explicit Checker(const Policy& policy) : policy_(policy) {}

  std::optional<PolicyFault> Run() {
    // Each part may rely on those before it.
    for (const auto part : {&Checker::Lists, &Checker::Numbers, &Checker::Scorers, &Checker::Depths,
                            &Checker::Classes, &Checker::Regions, &Checker::Cells, &Checker::Hosts,
                            &Checker::Floors, &Checker::Pin, &Checker::Learning}) {
      (this->*part)();
      if (fault_) break;
    }
    return std::move(fault_);
  }

 private:
  template <class... Words>
  void Fail(Path path, const Words&... words) {
    if (fault_) return;
    fault_ = PolicyFault{.path = {}, .cause = absl::StrCat(words...)};
    for (const absl::string_view key : path) fault_->path.emplace_back(key);
  }

  void Within(Path path, double value, double low, double high) {
    if (value >= low && value <= high) return;
    Fail(path, "must be from ", FormatNumber(low), " to ", FormatNumber(high), ", not ", FormatNumber(value));
  }

  void Share(Path path, double value) {
    if (!(value > 0 && value <= 1)) Fail(path, "must be above 0 and at most 1, not ", FormatNumber(value));
  }

  void Lanes(Path path, double value) {
    if (!(value > 0 && std::isfinite(value)))
      Fail(path, "must be a number of lanes above 0, not ", FormatNumber(value));
  }

  void Name(Path path, const std::string& name) {
    if (!IsName(name))
      Fail(path, "a name is 1 to ", kMaxNameLength,
           " letters, digits, '_', '-' or '.', and starts with a letter or digit");
  }

  template <class List>
  void Refers(Path path, const List& list, const char* kind, const std::string& name) {
    if (Named(list, name) == nullptr) Fail(path, "there is no ", kind, " ", Quote(name));
  }

  template <class List>
  void NamedList(const char* key, const List& list, int least, int most) {
    if (list.size() < least || list.size() > most) {
      return Fail({key}, "there must be ", least, " to ", most, ", not ", list.size());
    }
    absl::flat_hash_set<absl::string_view> seen;
    for (const auto& item : list) {
      Name({key, item.name()}, item.name());
      if (!seen.insert(item.name()).second) Fail({key, item.name()}, "is given twice");
    }
  }

  void Lists() {
    NamedList("scorers", policy_.scorers(), 1, kMaxScorers);
    NamedList("depths", policy_.depths(), 1, kMaxDepths);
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

  void Numbers() {
    Within({"deadline_ms"}, policy_.deadline_ms(), 1, kMaxMillis);
    Share({"host_budget"}, policy_.host_budget());
    Share({"fleet_budget"}, policy_.fleet_budget());
    if (policy_.has_fleet_budget_lanes()) Lanes({"fleet_budget_lanes"}, policy_.fleet_budget_lanes());
    Within({"max_abroad_share"}, policy_.max_abroad_share(), 0, 1);
    Within({"sample_share"}, policy_.sample_share(), 0, 1);
    for (const auto& [surface, weight] : policy_.surface_weights()) {
      Name({"surface_weights", surface}, surface);
      Within({"surface_weights", surface}, weight, 0, kMaxFactor);
    }
    if (policy_.shares_size() > kMaxShares) Fail({"shares"}, "there can be at most ", kMaxShares);
    for (const auto& [tenant, share] : policy_.shares()) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(tenant, absl::MaxSplits('/', 1));
      if (parts.first != "caller" && parts.first != "surface")
        Fail({"shares", tenant}, R"(the key must be "caller/NAME" or "surface/NAME")");
      // The name on a certificate may be a mail address.
      std::string name = parts.second;
      if (parts.first == "caller") std::ranges::replace(name, '@', '.');
      Name({"shares", tenant}, name);
      Share({"shares", tenant}, share);
    }
  }

  void Scorers() {
    for (const auto& scorer : policy_.scorers()) {
      Within({"scorers", scorer.name(), "item_cost_us"}, scorer.item_cost_us(), kMinFactor, kMaxMillis * 1e3);
      if (!scorer.has_max_item_cost_us()) continue;
      Within({"scorers", scorer.name(), "max_item_cost_us"}, scorer.max_item_cost_us(), kMinFactor,
             kMaxMillis * 1e3);
      if (scorer.max_item_cost_us() < scorer.item_cost_us()) {
        Fail({"scorers", scorer.name(), "max_item_cost_us"},
             "is an upper bound, so it must be at least item_cost_us, which is ",
             FormatNumber(scorer.item_cost_us()));
      }
    }
  }

  std::vector<Stage> Stages(const Policy::Depth& depth) {
    const Path path = {"depths", depth.name(), "stages"};
    if (depth.stages().empty() || depth.stages_size() > kMaxStages) {
      Fail(path, "there must be 1 to ", kMaxStages, ", not ", depth.stages_size());
    }
    std::vector<Stage> stages;
    uint32_t most = kMaxStageItems;
    for (const auto& stage : depth.stages()) {
      Refers(path, policy_.scorers(), "scorer", stage.scorer());
      if (fault_) break;
      if (stage.items() < 1 || stage.items() > most) {
        Fail(path, stage.scorer(), " can score 1 to ", most, " items here, not ", stage.items());
      }
      most = stage.items();
      const auto scorer = std::ranges::find(policy_.scorers(), stage.scorer(), &Policy::Scorer::name);
      stages.push_back(
          {static_cast<int>(scorer - policy_.scorers().begin()), static_cast<int>(stage.items())});
    }
    return stages;
  }

  void Depths() {
    std::vector<std::vector<Stage>> earlier;
    const std::string& baseline = policy_.depths(kBaseline).name();
    for (const auto& depth : policy_.depths()) {
      Within({"depths", depth.name(), "quality"}, depth.quality(), 0, kMaxFactor);
      std::vector<Stage> stages = Stages(depth);
      if (fault_) return;
      if (const auto twin = std::ranges::find(earlier, stages); twin != earlier.end()) {
        Fail({"depths", depth.name()}, "has the same stages as ",
             policy_.depths(static_cast<int>(twin - earlier.begin())).name());
      }
      if (!earlier.empty() && !IsPrefix(earlier[kBaseline], stages)) {
        Fail({"depths", depth.name()}, "must begin with the work of the baseline, which is the first depth (",
             baseline, ")");
      }
      earlier.push_back(std::move(stages));
    }
    if (const std::string* scorer = DisabledIn(policy_.depths(kBaseline))) {
      Fail({"disabled"}, "the baseline needs ", *scorer);
    }
  }

  const std::string* DisabledIn(const Policy::Depth& depth) const {
    for (const auto& stage : depth.stages()) {
      if (Named(policy_.scorers(), stage.scorer())->disabled()) return &stage.scorer();
    }
    return nullptr;
  }

  void Learning() {
    const Policy::Learning& learning = policy_.learning();
    Within({"learning", "explore_share"}, learning.explore_share(), 0, 0.5);
    if (learning.holdout_share() != 0 || !learning.holdout_depth().empty()) {
      Refers({"learning", "holdout", "depth"}, policy_.depths(), "depth", learning.holdout_depth());
      Within({"learning", "holdout", "share"}, learning.holdout_share(), 0, 0.5);
      if (learning.off())
        Fail({"learning", "holdout"}, "nothing would measure it, as learning is not enabled");
    }
    if (!learning.judge().empty() || learning.judge_items() != 0) Judge(learning);
    Within({"learning", "frozen_model"}, static_cast<double>(learning.frozen_model()), 0, UINT32_MAX);
  }

  void Judge(const Policy::Learning& learning) {
    const Path path = {"learning", "judge"};
    Within({"learning", "judge", "items"}, learning.judge_items(), 1, kMaxStageItems);
    Within({"learning", "judge", "share"}, learning.judge_share(), 0, 0.5);
    bool used = false;
    for (const auto& depth : policy_.depths()) {
      used = used || std::ranges::count(depth.stages(), learning.judge(), &Policy::Stage::scorer) > 0;
      if (depth.stages_size() == kMaxStages)
        Fail(path, "it is a stage, and ", depth.name(), " has room for none");
    }
    if (!used) Fail(path, "no depth has a scorer ", Quote(learning.judge()));
    if (policy_.depths_size() == kMaxDepths) Fail(path, "it counts as a depth, and there are ", kMaxDepths);
    if (!learning.holdout_depth().empty())
      Fail(path, "a holdout needs real outcomes, so there cannot be both");
  }

  void Classes() {
    for (const auto& hardware : policy_.classes()) {
      Within({"classes", hardware.name(), "lanes"}, hardware.lanes(), 1, kMaxLanes);
      for (const auto& [scorer, speed] : hardware.speed()) {
        const Path path = {"classes", hardware.name(), "speed", scorer};
        Refers(path, policy_.scorers(), "scorer", scorer);
        Within(path, speed, kMinFactor, kMaxFactor);
      }
    }
  }

  void Regions() {
    for (const auto& region : policy_.regions()) {
      Share({"regions", region.name(), "budget"}, region.budget());
      if (region.has_budget_lanes()) Lanes({"regions", region.name(), "budget_lanes"}, region.budget_lanes());
      Within({"regions", region.name(), "gateways"}, region.gateways(), 0, kMaxFactor);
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
      if (fault_) return;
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
      if (!places.Has(name)) Fail({"drained"}, "there is no region, cell or host ", Quote(name));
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

  void Pin() {
    if (policy_.pinned_depth().empty()) {
      if (policy_.shadow()) Fail({"shadow"}, "needs a pinned depth to serve");
      return;
    }
    Refers({"pinned_depth"}, policy_.depths(), "depth", policy_.pinned_depth());
    if (fault_) return;
    if (const std::string* scorer = DisabledIn(*Named(policy_.depths(), policy_.pinned_depth()))) {
      Fail({"pinned_depth"}, policy_.pinned_depth(), " needs ", *scorer, ", which is disabled");
    }
  }

  const Policy& policy_;
  std::optional<PolicyFault> fault_;
};

}  // namespace

std::string PolicyFault::Text() const {
  const auto as_key = [](std::string* out, const std::string& key) { out->append(FormatKey(key)); };
  return path.empty() ? cause : absl::StrCat(absl::StrJoin(path, ".", as_key), ": ", cause);
}

std::optional<PolicyFault> FindFault(const Policy& policy) { return Checker(policy).Run(); }

absl::Status ValidatePolicy(const Policy& policy) {
  const std::optional<PolicyFault> fault = FindFault(policy);
  return fault ? absl::InvalidArgumentError(fault->Text()) : absl::OkStatus();
}

bool IsName(const std::string& text) {
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-' || c == '.'; };
  return !text.empty() && text.size() <= kMaxNameLength && absl::ascii_isalnum(text[0]) &&
         std::ranges::all_of(text, is_allowed);
}

std::vector<std::string> KnownPlaces(const Policy& policy, std::vector<std::string> names) {
  const Places places(policy);
  std::erase_if(names, [&](const std::string& name) { return !places.Has(name); });
  return names;
}

}  // namespace tariff
