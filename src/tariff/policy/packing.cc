#include "tariff/policy/packing.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <zlib.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "tariff/economy/random.h"
#include "tariff/policy/digest.h"
#include "tariff/wire/packed.pb.h"

namespace tariff {
namespace {

namespace io = google::protobuf::io;
using Hold = wire::Plan::Hold;

// Deflated bytes are their size, in 32 little-endian bits, and then a zlib stream.
constexpr size_t kSizeBytes = 4;
// A few bytes must not unpack into gigabytes.
constexpr int kMostHolds = 1 << 19;
// Fewer cells' names fit as they are, and so stay right through any edit by an earlier release.
constexpr int kManyCells = 1024;
// No name begins so.
constexpr char kStepMark = '#';

absl::Status Damaged() { return absl::DataLossError("the packed state is damaged"); }

bool Parse(std::string_view bytes, google::protobuf::Message& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

// Returns the remainder's bytes.
std::optional<std::string> Open(std::string_view bytes, wire::PackedState& packed,
                                wire::Remainder& remainder) {
  if (!Parse(bytes, packed) || packed.format() != kPackedFormat) return std::nullopt;
  std::optional<std::string> inflated = Inflate(packed.remainder());
  return inflated && Parse(*inflated, remainder) ? std::move(inflated) : std::nullopt;
}

// The same in every process, which the standard library's hashes need not be.
uint64_t DigestOf(std::string_view bytes) {
  uint64_t digest = bytes.size();
  for (size_t at = 0; at < bytes.size(); at += sizeof digest) {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data() + at, std::min(sizeof word, bytes.size() - at));
    digest = Random::Mix(digest + word);
  }
  return std::max<uint64_t>(digest, 1);
}

// The pools of all cells, counted through.
class Pools {
 public:
  struct Pool {
    const wire::Policy::Cell* cell;
    const wire::Policy::Pool* hosts;
  };

  Pools(const wire::Policy& settings, const google::protobuf::RepeatedPtrField<wire::Policy::Cell>& cells)
      : settings_(settings) {
    for (const auto& cell : cells) {
      for (const auto& hosts : cell.pools()) pools_.push_back({&cell, &hosts});
    }
  }

  const std::vector<Pool>& all() const { return pools_; }
  uint32_t LanesOf(const Pool& pool) const {
    const auto& classes = settings_.classes();
    const auto found = std::ranges::find(classes, pool.hosts->hardware(), &wire::Policy::HardwareClass::name);
    return found == classes.end() ? 0 : found->lanes();
  }
  // The pool whose hosts are just the hold's.
  std::optional<int> Find(const Hold& hold) {
    for (int index = firsts_.empty() ? static_cast<int>(pools_.size()) : 0; index-- > 0;)
      firsts_[pools_[index].cell->name()] = index;
    const auto first = firsts_.find(hold.cell());
    if (first == firsts_.end() || hold.left()) return std::nullopt;
    const wire::Policy::Cell& cell = *pools_[first->second].cell;
    for (int index = first->second; index < first->second + cell.pools_size(); ++index) {
      const wire::Policy::Pool& hosts = *pools_[index].hosts;
      if (hosts.hardware() == hold.hosts().hardware() && hosts.first() == hold.hosts().first() &&
          hosts.count() == hold.hosts().count() && cell.region() == hold.region() &&
          LanesOf(pools_[index]) == hold.lanes())
        return index;
    }
    return std::nullopt;
  }

 private:
  const wire::Policy& settings_;
  std::vector<Pool> pools_;
  absl::flat_hash_map<absl::string_view, int> firsts_;  // by cell
};

// Numbers the distinct grants.
class Grants {
 public:
  explicit Grants(wire::Remainder& remainder) : remainder_(remainder) {}

  uint32_t NumberOf(const wire::Plan::Pool& granted, const wire::Policy::Pool& hosts) {
    key_.first = std::bit_cast<uint64_t>(granted.allowance());
    key_.second.clear();
    for (const uint32_t host : granted.excluded()) key_.second.push_back(host - hosts.first());
    const auto [known, added] = numbers_.try_emplace(key_, numbers_.size());
    if (added) {
      wire::Plan::Pool& grant = *remainder_.add_grants();
      grant.set_allowance(granted.allowance());
      grant.mutable_excluded()->Assign(key_.second.begin(), key_.second.end());
    }
    return known->second;
  }

 private:
  wire::Remainder& remainder_;
  std::pair<uint64_t, std::vector<uint32_t>> key_;
  absl::flat_hash_map<decltype(key_), uint32_t> numbers_;
};

// `plan` has only cells and holds.
void PackPlan(const wire::Plan& plan, Pools& pools, wire::Remainder& remainder) {
  Grants grants(remainder);
  for (const auto& cell : plan.cells()) {
    for (const auto& pool : cell.pools())
      remainder.add_pool_grants(grants.NumberOf(pool, *pools.all()[remainder.pool_grants_size()].hosts));
  }
  int last = 0;
  for (int place = 0; place < plan.holds_size(); ++place) {
    const Hold& hold = plan.holds(place);
    const std::optional<int> pool = pools.Find(hold);
    if (!pool) {
      (*remainder.mutable_other_holds())[place] = hold;
      continue;
    }
    remainder.add_hold_steps(*pool - std::exchange(last, *pool));
    remainder.add_hold_ages(remainder.state().version() - hold.until());
    remainder.add_hold_grants(grants.NumberOf(hold.granted(), hold.hosts()));
  }
}

bool UnpackPlan(const wire::Remainder& remainder, wire::State& state) {
  const Pools pools(state.policy(), state.policy().cells());
  const int holds = remainder.hold_steps_size();
  if (std::cmp_not_equal(remainder.pool_grants_size(), pools.all().size()) || holds > kMostHolds ||
      remainder.hold_ages_size() != holds || remainder.hold_grants_size() != holds)
    return false;
  size_t excluded = 0;
  const auto grant = [&](uint32_t number, const wire::Policy::Pool& hosts, wire::Plan::Pool& granted) {
    if (std::cmp_greater_equal(number, remainder.grants_size())) return false;
    granted = remainder.grants(static_cast<int>(number));
    for (uint32_t& host : *granted.mutable_excluded()) host += hosts.first();
    return (excluded += granted.excluded_size()) <= kMaxUnpackedBytes;
  };
  wire::Plan& plan = *state.mutable_plan();
  int next = 0;
  for (const auto& cell : state.policy().cells()) {
    wire::Plan::Cell& granted = *plan.add_cells();
    for (const auto& hosts : cell.pools()) {
      if (!grant(remainder.pool_grants(next++), hosts, *granted.add_pools())) return false;
    }
  }
  int64_t at = 0;
  for (int index = 0;;) {
    if (const auto other = remainder.other_holds().find(plan.holds_size());
        other != remainder.other_holds().end()) {
      *plan.add_holds() = other->second;
      continue;
    }
    if (index == holds) return std::cmp_equal(plan.holds_size(), holds + remainder.other_holds().size());
    at += remainder.hold_steps(index);
    if (at < 0 || at >= std::ssize(pools.all())) return false;
    const Pools::Pool& pool = pools.all()[at];
    Hold& hold = *plan.add_holds();
    hold.set_until(state.version() - remainder.hold_ages(index));
    hold.set_cell(pool.cell->name());
    hold.set_region(pool.cell->region());
    *hold.mutable_hosts() = *pool.hosts;
    hold.set_lanes(pools.LanesOf(pool));
    if (!grant(remainder.hold_grants(index++), *pool.hosts, *hold.mutable_granted())) return false;
  }
}

// Where a state may name every one of its cells again.
void ForEachCellName(wire::State& state, absl::FunctionRef<void(std::string&)> visit) {
  for (std::string& cell : *state.mutable_unaware_cells()) visit(cell);
  for (wire::Plan::Handover& stray : *state.mutable_strays()) visit(*stray.mutable_from());
  for (wire::Plan::Handover& home : *state.mutable_former_homes()) visit(*home.mutable_from());
  if (!state.has_plan()) return;
  wire::Plan& plan = *state.mutable_plan();
  for (wire::Plan::Handover& handover : *plan.mutable_handovers()) visit(*handover.mutable_from());
  for (wire::Plan::Handover& handover : *plan.mutable_handovers()) visit(*handover.mutable_to());
  if (!plan.has_restore()) return;
  for (auto& account : *plan.mutable_restore()->mutable_accounts()) visit(*account.mutable_region());
}

// Each becomes how many cells its own is after the one before.
void PackNames(const wire::Policy& policy, wire::State& state) {
  if (policy.cells_size() < kManyCells) return;
  absl::flat_hash_map<absl::string_view, int> places;
  int last = 0;
  ForEachCellName(state, [&](std::string& name) {
    for (int cell = places.empty() ? policy.cells_size() : 0; cell-- > 0;)
      places[policy.cells(cell).name()] = cell;
    if (const auto place = places.find(name); place != places.end())
      name = kStepMark + absl::StrCat(place->second - std::exchange(last, place->second));
  });
}

void UnpackNames(wire::State& state) {
  int64_t at = 0;
  ForEachCellName(state, [&](std::string& name) {
    int step = 0;
    if (!name.starts_with(kStepMark) || !absl::SimpleAtoi(name.substr(1), &step)) return;
    at += step;
    if (at >= 0 && at < state.policy().cells_size()) name = state.policy().cells(static_cast<int>(at)).name();
  });
}

std::shared_ptr<const std::string> CellsField(std::string deflated) {
  wire::PackedState field;
  field.set_cells(std::move(deflated));
  return std::make_shared<const std::string>(field.SerializeAsString());
}

template <class Message>
std::string PackField(const ProductPack& products) {
  Message field;
  field.set_product_pack(products.deflated());
  return field.SerializeAsString();
}

uint64_t Joint(uint64_t cells_digest, const std::string& products_digest) {
  return products_digest.empty() ? cells_digest : DigestOf(absl::StrCat(cells_digest, products_digest));
}

// `policy` is on an arena, which then keeps the tables alive.
void Borrow(const ProductPackPtr& products, wire::Policy& policy) {
  google::protobuf::Arena::Create<ProductPackPtr>(policy.GetArena(), products);
  for (const ProductPack::Table& table : products->tables())
    policy.mutable_products()->UnsafeArenaAddAllocated(const_cast<wire::Policy::Product*>(table.get()));
}

}  // namespace

std::string SerializeInOrder(const google::protobuf::Message& message) {
  std::string bytes;
  {
    io::StringOutputStream sink(&bytes);
    io::CodedOutputStream stream(&sink);
    stream.SetSerializationDeterministic(true);
    message.SerializeToCodedStream(&stream);
  }
  return bytes;
}

std::string Deflate(std::string_view bytes) {
  uLongf size = compressBound(bytes.size());
  std::string deflated(kSizeBytes + size, 0);
  Bytef* stream = io::CodedOutputStream::WriteLittleEndian32ToArray(
      bytes.size(), reinterpret_cast<Bytef*>(deflated.data()));
  compress(stream, &size, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
  deflated.resize(kSizeBytes + size);
  return deflated;
}

std::optional<std::string> Inflate(std::string_view deflated) {
  if (deflated.size() < kSizeBytes) return std::nullopt;
  uint32_t stated = 0;
  const Bytef* stream = io::CodedInputStream::ReadLittleEndian32FromArray(
      reinterpret_cast<const Bytef*>(deflated.data()), &stated);
  if (stated > kMaxUnpackedBytes) return std::nullopt;
  std::string bytes(stated, 0);
  uLongf size = stated;
  const int result =
      uncompress(reinterpret_cast<Bytef*>(bytes.data()), &size, stream, deflated.size() - kSizeBytes);
  return result == Z_OK && size == stated ? std::optional(std::move(bytes)) : std::nullopt;
}

Packing::Packing(ProductPackPtr products) : products_(std::move(products)) {}

uint64_t Packing::cells_digest() const {
  return products_ ? Joint(cells_digest_, products_->digest()) : cells_digest_;
}

std::string Packing::cells() const {
  if (!products_) return cells_ ? *cells_ : "";
  return cells_ ? *cells_ + PackField<wire::PackedState>(*products_) : PackField<wire::State>(*products_);
}

Packing::Packing(wire::State& state, const Packing* before)
    : products_(ProductPack::Of(state.policy(), before != nullptr ? before->products_ : nullptr)) {
  google::protobuf::RepeatedPtrField<wire::Policy::Product> products;
  wire::Policy policy;
  wire::Plan plan;
  const auto swap_large_parts = [&] {
    products.Swap(state.mutable_policy()->mutable_products());
    policy.mutable_cells()->Swap(state.mutable_policy()->mutable_cells());
    plan.mutable_cells()->Swap(state.mutable_plan()->mutable_cells());
    plan.mutable_holds()->Swap(state.mutable_plan()->mutable_holds());
  };
  swap_large_parts();
  const std::string cells = policy.SerializeAsString();
  cells_digest_ = DigestOf(cells);
  const bool known = before != nullptr && before->cells_digest_ == cells_digest_;
  cells_ = known ? before->cells_ : CellsField(Deflate(cells));
  strong_cells_digest_ = known ? before->strong_cells_digest_ : Digest({cells});
  settings_ = SerializeInOrder(state.policy());

  wire::Remainder remainder;
  *remainder.mutable_state() = state;
  Pools pools(state.policy(), policy.cells());
  PackPlan(plan, pools, remainder);
  PackNames(policy, *remainder.mutable_state());
  wire::PackedState packed;
  packed.set_format(kPackedFormat);
  packed.set_version(state.version());
  packed.set_cells_digest(cells_digest_);
  if (products_) {
    packed.set_products_digest(products_->digest());
    // This puts them under the signature.
    remainder.mutable_state()->set_products_digest(products_->digest());
    remainder.mutable_state()->set_format(kProductsApartFormat);
  }
  const std::string rest = SerializeInOrder(remainder);
  packed.set_remainder(Deflate(rest));
  digest_ = Digest({strong_cells_digest_, rest});
  abridged_ = packed.SerializeAsString();
  swap_large_parts();
}

absl::StatusOr<uint64_t> Packing::CellsDigestIn(std::string_view bytes) {
  wire::PackedState packed;
  if (!Parse(bytes, packed) || packed.format() != kPackedFormat) return Damaged();
  return Joint(packed.cells_digest(), packed.products_digest());
}

uint64_t Packing::CellsDigestIn(const wire::State& slice) { return Joint(0, slice.products_digest()); }

absl::StatusOr<wire::State> Packing::OutlineIn(std::string_view bytes) {
  wire::PackedState packed;
  wire::Remainder remainder;
  if (!Open(bytes, packed, remainder)) return Damaged();
  return std::move(*remainder.mutable_state());
}

absl::StatusOr<Packing> Packing::Unpack(std::string_view bytes, const Packing* base,
                                        const wire::Policy* policy, wire::State& state) {
  wire::PackedState packed;
  wire::Remainder remainder;
  const std::optional<std::string> rest = Open(bytes, packed, remainder);
  if (!rest) return Damaged();
  state = remainder.state();
  *state.mutable_signature() = packed.signature();
  if (state.version() != packed.version() || state.slice() || state.policy().cells_size() > 0 ||
      state.plan().cells_size() > 0 || state.plan().holds_size() > 0 || state.policy().products_size() > 0 ||
      state.products_digest() != packed.products_digest())
    return Damaged();
  absl::StatusOr<ProductPackPtr> products = ProductPack::Read(packed.products_digest(), packed.product_pack(),
                                                              base != nullptr ? base->products_ : nullptr);
  if (!products.ok()) return products.status();
  if (*products && state.format() == kProductsApartFormat) state.set_format(kStateFormat);
  state.clear_products_digest();

  Packing packing(*std::move(products));
  packing.cells_digest_ = packed.cells_digest();
  packing.settings_ = SerializeInOrder(state.policy());
  if (base != nullptr && base->cells_digest_ == packed.cells_digest()) {
    packing.cells_ = base->cells_;
    packing.strong_cells_digest_ = base->strong_cells_digest_;
    if (packing.HasPolicyOf(*base)) {
      state.unsafe_arena_set_allocated_policy(const_cast<wire::Policy*>(policy));
    } else {
      *state.mutable_policy()->mutable_cells() = policy->cells();
    }
  } else {
    if (!packed.has_cells()) return absl::FailedPreconditionError("it lacks cells that this node lacks too");
    auto& only_cells = *google::protobuf::Arena::CreateMessage<wire::Policy>(state.GetArena());
    const std::optional<std::string> cells = Inflate(packed.cells());
    if (!cells || DigestOf(*cells) != packed.cells_digest() || !Parse(*cells, only_cells)) return Damaged();
    state.mutable_policy()->mutable_cells()->Swap(only_cells.mutable_cells());
    packing.cells_ = CellsField(packed.cells());
    packing.strong_cells_digest_ = Digest({*cells});
  }
  if (packing.products_ && &state.policy() != policy) Borrow(packing.products_, *state.mutable_policy());
  if (!UnpackPlan(remainder, state)) return Damaged();
  UnpackNames(state);
  packing.digest_ = Digest({packing.strong_cells_digest_, *rest});
  packed.clear_cells();
  packed.clear_product_pack();
  packed.clear_signature();
  packing.abridged_ = packed.SerializeAsString();
  return packing;
}

}  // namespace tariff
