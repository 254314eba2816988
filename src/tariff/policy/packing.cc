#include "tariff/policy/packing.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <zlib.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "absl/strings/str_cat.h"
#include "tariff/economy/random.h"
#include "tariff/policy/digest.h"
#include "tariff/wire/packed.pb.h"

namespace tariff {
namespace {

namespace io = google::protobuf::io;

// Deflated bytes are their size, in 32 little-endian bits, and then a zlib stream.
constexpr size_t kSizeBytes = 4;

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

uint64_t Packing::tables_digest() const {
  return products_ ? Joint(cells_digest_, products_->digest()) : cells_digest_;
}

std::string Packing::tables() const {
  if (!products_) return cells_ ? *cells_ : "";
  return cells_ ? *cells_ + PackField<wire::PackedState>(*products_) : PackField<wire::State>(*products_);
}

Packing::Packing(wire::State& state, const Packing* before)
    : products_(ProductPack::Of(state.policy(), before != nullptr ? before->products_ : nullptr)) {
  google::protobuf::RepeatedPtrField<wire::Policy::Product> products;
  wire::Policy policy;
  const auto swap_tables = [&] {
    products.Swap(state.mutable_policy()->mutable_products());
    policy.mutable_cells()->Swap(state.mutable_policy()->mutable_cells());
  };
  swap_tables();
  const std::string cells = policy.SerializeAsString();
  cells_digest_ = DigestOf(cells);
  const bool known = before != nullptr && before->cells_digest_ == cells_digest_;
  cells_ = known ? before->cells_ : CellsField(Deflate(cells));
  strong_cells_digest_ = known ? before->strong_cells_digest_ : Digest({cells});
  settings_ = SerializeInOrder(state.policy());

  wire::Remainder remainder;
  *remainder.mutable_state() = state;
  wire::PackedState packed;
  packed.set_format(kPackedFormat);
  packed.set_version(state.version());
  packed.set_cells_digest(cells_digest_);
  if (products_) {
    packed.set_products_digest(products_->digest());
    // This puts them under the signature.
    remainder.mutable_state()->set_products_digest(products_->digest());
  }
  const std::string rest = SerializeInOrder(remainder);
  packed.set_remainder(Deflate(rest));
  digest_ = Digest({strong_cells_digest_, rest});
  abridged_ = packed.SerializeAsString();
  swap_tables();
}

absl::StatusOr<uint64_t> Packing::TablesDigestIn(std::string_view bytes) {
  wire::PackedState packed;
  if (!Parse(bytes, packed) || packed.format() != kPackedFormat) return Damaged();
  return Joint(packed.cells_digest(), packed.products_digest());
}

uint64_t Packing::TablesDigestIn(const wire::State& slice) { return Joint(0, slice.products_digest()); }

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
      state.policy().products_size() > 0 || state.products_digest() != packed.products_digest())
    return Damaged();
  absl::StatusOr<ProductPackPtr> products = ProductPack::Read(packed.products_digest(), packed.product_pack(),
                                                              base != nullptr ? base->products_ : nullptr);
  if (!products.ok()) return products.status();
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
  packing.digest_ = Digest({packing.strong_cells_digest_, *rest});
  packed.clear_cells();
  packed.clear_product_pack();
  packed.clear_signature();
  packing.abridged_ = packed.SerializeAsString();
  return packing;
}

}  // namespace tariff
