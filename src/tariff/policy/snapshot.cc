#include "tariff/policy/snapshot.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/policy/cells.h"
#include "tariff/policy/migration.h"
#include "tariff/policy/named.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

bool IsAmount(double amount) { return std::isfinite(amount) && amount >= 0; }

bool QuantitiesFit(const wire::Quantities& quantities, int regions) {
  const auto are_amounts = [](const auto& list) { return std::ranges::all_of(list, IsAmount); };
  return quantities.loads_size() == regions && quantities.loads_at_home_size() == regions &&
         are_amounts(quantities.loads()) && are_amounts(quantities.loads_at_home()) &&
         are_amounts(std::array{quantities.turnout(), quantities.load_of_one(), quantities.capacity()});
}

bool RoutesFit(const wire::ProductRoutes& routes, const wire::Plan& plan) {
  const auto is_pool = [&](uint32_t pool) {
    const int region = static_cast<int>(pool >> 16);
    return region < plan.regions_size() &&
           static_cast<int>(pool & 0xFFFF) < plan.regions(region).pools_size();
  };
  return routes.shares_size() == int64_t{routes.keys_size()} * plan.regions_size() &&
         std::ranges::all_of(routes.mean_levels(), IsAmount) &&
         routes.pools_size() == routes.pool_shares_size() && std::ranges::all_of(routes.pools(), is_pool);
}

bool IsSound(const wire::PlannedPool& pool) {
  const wire::PlannedGroup& group = pool.group();
  return IsAmount(pool.price()) && IsAmount(pool.allowance()) &&
         pool.joins_size() == pool.joining_hosts_size() &&
         std::ranges::all_of(pool.joining_hosts(), IsAmount) &&
         (!pool.has_group() || (group.id() != 0 && group.shards() > 0));
}

// Each node hashes every shard, and no signature covers a slice's groups.
bool HasFewShards(const wire::Plan::Region& region) {
  std::map<uint32_t, uint32_t> by_group;
  for (const wire::PlannedPool& pool : region.pools()) {
    uint32_t& shards = by_group[pool.group().id()];
    shards = std::max(shards, pool.group().shards());
  }
  uint64_t all = 0;
  for (const auto& [id, shards] : by_group) all += shards;
  return all <= kMaxCells;
}

bool PlanFitsPolicy(const wire::Plan& plan, const wire::Policy& policy) {
  if (plan.regions_size() != policy.regions_size()) return false;
  if (!(plan.former_deadline_ms() >= 0 && plan.former_deadline_ms() < 1e9)) return false;
  if (!std::ranges::all_of(plan.products(), [&](const auto& routes) { return RoutesFit(routes, plan); }))
    return false;
  const auto are_shares = [&](const wire::Routes::Shares& shares) {
    return shares.to_size() == policy.regions_size() &&
           std::ranges::all_of(shares.to(), [](float share) { return share >= 0 && share <= 1.001F; });
  };
  for (const auto& region : plan.regions()) {
    if (region.class_prices_size() != policy.classes_size() ||
        !std::ranges::all_of(region.class_prices(), IsAmount) || !IsAmount(region.wish()) ||
        !std::ranges::all_of(region.class_wishes(), IsAmount) ||
        !std::ranges::all_of(region.pools(), IsSound) || !HasFewShards(region) ||
        (region.routes().has_otherwise() && !are_shares(region.routes().otherwise())) ||
        !std::ranges::all_of(region.routes().if_lost(), are_shares) ||
        (region.routes().has_quantities() &&
         !QuantitiesFit(region.routes().quantities(), policy.regions_size()))) {
      return false;
    }
  }
  return true;
}

std::span<const ProductPack::Table> TablesIn(const Packing& packing) {
  return packing.products() ? packing.products()->tables() : std::span<const ProductPack::Table>();
}

std::vector<ListedProduct> Listed(const Packing& packing, const SnapshotPtr& earlier) {
  std::vector<ListedProduct> listed;
  for (const ProductPack::Table& table : TablesIn(packing))
    listed.push_back({table.get(), earlier && std::ranges::count(TablesIn(earlier->packing()), table) > 0});
  return listed;
}

std::shared_ptr<const Pipelines> MakePipelines(const wire::Policy& policy, const Packing& packing,
                                               const SnapshotPtr& earlier) {
  return std::make_shared<Pipelines>(policy, TablesIn(packing), earlier ? &earlier->pipelines() : nullptr);
}

absl::Status Check(const wire::State& state, const Packing& packing, const SnapshotPtr& earlier) {
  if (state.format() != kStateFormat) {
    return absl::FailedPreconditionError(
        absl::StrCat("the state has format ", state.format(), ", and this release reads ", kStateFormat));
  }
  if (!earlier || !packing.HasPolicyOf(earlier->packing())) {
    if (absl::Status valid = ValidatePolicy(state.policy(), Listed(packing, earlier)); !valid.ok())
      return valid;
  }
  if (std::cmp_greater_equal(state.slice_region(), state.policy().regions_size()))
    return absl::InvalidArgumentError("the slice is for a region that the policy lacks");
  if (PlanFitsPolicy(state.plan(), state.policy())) return absl::OkStatus();
  return absl::InvalidArgumentError("the plan does not fit the policy");
}

wire::Signature TakeSignature(wire::State& state) {
  wire::Signature signature = state.signature();
  state.clear_signature();
  return signature;
}

// Debian's Abseil has a string_view of its own.
absl::string_view View(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

void EnterInHistory(wire::State& state, const std::string& author, const std::string& summary) {
  wire::Change& change = *state.mutable_change();
  // Receipts after the last change are of applies that made no difference. Just below a break, they would
  // pass for changes that the history has lost.
  while (!change.recent_ids().empty() && !change.recent_versions().empty() &&
         *change.recent_versions().rbegin() > change.version()) {
    change.mutable_recent_ids()->RemoveLast();
    change.mutable_recent_versions()->RemoveLast();
  }
  change.set_version(state.version());
  change.set_author(author);
  change.set_summary(summary);
  change.clear_previous_version();
  if (change.unix_ms() != 0) change.set_former_unix_ms(change.unix_ms());
  change.clear_unix_ms();
  change.clear_reason();
  change.clear_products();
  change.clear_kind();
  change.clear_decided_version();
}

std::string HostName(std::string_view region, std::string_view hardware, uint32_t number) {
  return absl::StrCat(View(region), "/", View(hardware), "/", number);
}

std::string HostName(std::string_view region, std::string_view hardware, std::string_view name) {
  return absl::StrCat(View(region), "/", View(hardware), "/", View(name));
}

absl::StatusOr<SnapshotPtr> Snapshot::Make(wire::State state, const SnapshotPtr& earlier) {
  wire::Signature signature = TakeSignature(state);
  if (state.format() != kStateFormat && ValidatePolicy(state.policy()).ok()) Migrate(state);
  Packing packing;
  if (state.slice()) {
    absl::StatusOr<ProductPackPtr> products = ProductPack::Read(
        state.products_digest(), state.product_pack(), earlier ? earlier->packing_.products() : nullptr);
    if (!products.ok()) return products.status();
    state.clear_product_pack();
    packing = Packing(*std::move(products));
  } else {
    packing = Packing(state, earlier ? &earlier->packing_ : nullptr);
  }
  if (absl::Status valid = Check(state, packing, earlier); !valid.ok()) return valid;
  return SnapshotPtr(new Snapshot(std::make_shared<wire::State>(std::move(state)), std::move(packing),
                                  earlier, std::move(signature)));
}

// Routers do this between requests. An arena makes it quick to make and to free, and can borrow a policy.
absl::StatusOr<SnapshotPtr> Snapshot::Unpack(std::string_view packed, const SnapshotPtr& earlier) {
  google::protobuf::ArenaOptions options;
  options.max_block_size = 64 << 10;
  const auto arena = std::make_shared<google::protobuf::Arena>(options);
  wire::State& state = *google::protobuf::Arena::CreateMessage<wire::State>(arena.get());
  absl::StatusOr<Packing> packing =
      earlier ? Packing::Unpack(packed, &earlier->packing_, earlier->index_->policy.get(), state)
              : Packing::Unpack(packed, nullptr, nullptr, state);
  if (!packing.ok()) return packing.status();
  if (state.format() != kStateFormat) return Make(state, earlier);
  if (absl::Status valid = Check(state, *packing, earlier); !valid.ok()) return valid;
  return SnapshotPtr(new Snapshot({arena, &state}, *std::move(packing), earlier, TakeSignature(state)));
}

absl::StatusOr<SnapshotPtr> Snapshot::Parse(std::string_view bytes) {
  wire::State state;
  if (!state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::DataLossError("the bytes are not a state");
  }
  return Make(std::move(state));
}

Snapshot::Snapshot(std::shared_ptr<const wire::State> state, Packing packing, const SnapshotPtr& earlier,
                   wire::Signature signature, std::shared_ptr<const Pipelines> pipelines)
    : state_(std::move(state)),
      packing_(std::move(packing)),
      index_(earlier && packing_.HasPolicyOf(earlier->packing_)
                 ? earlier->index_
                 : std::make_shared<Index>(
                       std::shared_ptr<const wire::Policy>(state_, &state_->policy()),
                       pipelines ? std::move(pipelines) : MakePipelines(policy(), packing_, earlier))),
      signature_(std::move(signature)) {}

SnapshotPtr Snapshot::With(wire::Signature signature) const {
  const auto copy = std::make_shared<Snapshot>(*this);
  copy->signature_ = std::move(signature);
  return copy;
}

Snapshot::Index::Index(std::shared_ptr<const wire::Policy> of, std::shared_ptr<const Pipelines> made)
    : policy(std::move(of)),
      pipelines(std::move(made)),
      deadline(FromMillis(policy->deadline_ms())),
      expected_lanes(AllLanes(*policy)),
      budget_shares(BudgetShares(*policy)),
      cap_lanes(CapLanes(*policy)),
      drained(DrainedNames(*policy)) {}

std::string Snapshot::Record() const {
  constexpr size_t kMostPlainBytes = 128 << 10;
  return !packing_.products() && state_->ByteSizeLong() <= kMostPlainBytes
             ? bytes()
             : packing_.abridged() + packing_.tables();
}

std::optional<int> Snapshot::FindRegion(std::string_view name) const {
  return PlaceOf(policy().regions(), name);
}

std::optional<int> Snapshot::FindClass(std::string_view name) const {
  return PlaceOf(policy().classes(), name);
}

Duration StatedRoundTrip(const wire::Policy& policy, int from_region, int to_region) {
  for (const auto& [a, b] : {std::pair(from_region, to_region), std::pair(to_region, from_region)}) {
    const auto& trips = policy.regions(a).rtt_ms();
    const auto trip = trips.find(policy.regions(b).name());
    if (trip != trips.end()) return FromMillis(trip->second);
  }
  return Duration::zero();
}

float Snapshot::SurfaceWeight(const std::string& surface) const {
  const auto& weights = policy().surface_weights();
  if (weights.empty()) return 1;
  const auto weight = weights.find(surface);
  return weight == weights.end() ? 1 : static_cast<float>(weight->second);
}

Price Snapshot::Floor(std::string_view region, std::string_view hardware) const {
  Price highest;
  for (const auto& floor : policy().price_floors()) {
    if ((floor.region().empty() || floor.region() == region) &&
        (floor.hardware().empty() || floor.hardware() == hardware)) {
      highest = std::max(highest, Price{static_cast<float>(floor.price())});
    }
  }
  return highest;
}

std::optional<double> Snapshot::Cap::FloorOf(std::string_view matcher) const {
  const auto entry = std::ranges::find(floors->entries(), matcher, &wire::Floors::Entry::matcher);
  return entry == floors->entries().end() ? std::nullopt : std::optional(entry->floor());
}

std::optional<Snapshot::Cap> Snapshot::CapAt(int scope) const {
  const std::optional<double> lanes = index_->cap_lanes[scope];
  if (!lanes) return std::nullopt;
  const std::string_view region =
      scope < policy().regions_size() ? policy().regions(scope).name() : std::string_view();
  const auto found = std::ranges::find(state_->caps(), region, &wire::Cap::region);
  // Earlier releases opened no cap for a power cap above the host budget. The next change does.
  if (found == state_->caps().end()) return std::nullopt;
  return Cap{Version{found->since()}, *lanes, &found->floors()};
}

bool Snapshot::DividesBudgets() const {
  return std::ranges::any_of(index_->cap_lanes, [](const auto& lanes) { return lanes.has_value(); });
}

bool Snapshot::IsDrained(std::string_view name) const { return index_->drained.contains(View(name)); }

void Snapshot::CutRegion(int region, wire::State& slice) const {
  slice.set_slice_region(region);
  wire::Policy& part = *slice.mutable_policy();
  ExpectListedHosts(policy(), part);
  part.set_fleet_budget(policy().fleet_budget());
  *part.mutable_power_caps() = policy().power_caps();
  if (policy().has_fleet_budget_lanes()) part.set_fleet_budget_lanes(policy().fleet_budget_lanes());
  if (policy().has_fleet_budget_kw()) part.set_fleet_budget_kw(policy().fleet_budget_kw());
  for (const wire::Cap& whole : state_->caps()) {
    wire::Cap& cap = *slice.add_caps();
    cap.set_region(whole.region());
    cap.set_since(whole.since());
  }
  slice.mutable_plan()->set_former_deadline_ms(plan().former_deadline_ms());
  for (const wire::PlannedPool& whole : plan().regions(region).pools()) {
    wire::PlannedPool& pool = *slice.mutable_plan()->mutable_regions(region)->add_pools();
    pool.set_pool(whole.pool());
    pool.set_hosts(whole.hosts());
    pool.set_company(whole.company());
    pool.set_company_hosts(whole.company_hosts());
    if (whole.has_group()) *pool.mutable_group() = whole.group();
    *pool.mutable_joins() = whole.joins();
    *pool.mutable_joining_hosts() = whole.joining_hosts();
  }
}

SnapshotPtr Snapshot::SliceFor(int region) const {
  wire::State slice;
  slice.set_format(kStateFormat);
  slice.set_version(state_->version());
  slice.set_fleet(state_->fleet());
  slice.set_slice(true);
  wire::Policy& part = *slice.mutable_policy();
  part.set_deadline_ms(policy().deadline_ms());
  part.set_host_budget(policy().host_budget());
  *part.mutable_scorers() = policy().scorers();
  *part.mutable_depths() = policy().depths();
  if (policy().has_learning()) *part.mutable_learning() = policy().learning();
  if (IsUnderWay(policy().rollout())) *part.mutable_rollout() = policy().rollout();
  if (packing_.products()) slice.set_products_digest(packing_.products()->digest());
  *part.mutable_classes() = policy().classes();
  *part.mutable_regions() = policy().regions();
  *part.mutable_price_floors() = policy().price_floors();
  for (const auto& planned : plan().regions())
    *slice.mutable_plan()->add_regions()->mutable_class_prices() = planned.class_prices();
  CutRegion(region, slice);
  return SnapshotPtr(new Snapshot(std::make_shared<wire::State>(std::move(slice)),
                                  Packing(packing_.products()), nullptr, {}, index_->pipelines));
}

}  // namespace tariff
