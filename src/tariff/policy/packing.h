#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "tariff/policy/product_pack.h"
#include "tariff/wire/state.pb.h"

// A policy's *tables* are its products and any cells that it lists. They are large and seldom change, so they
// are packed apart, and left out for a node that has them.
namespace tariff {

inline constexpr uint32_t kStateFormat = 4;
inline constexpr uint32_t kPackedFormat = 2;
// Of a state that is not packed.
inline constexpr size_t kMaxUnpackedBytes = 15 << 20;

// Writes maps in key order, so that equal messages have equal bytes.
std::string SerializeInOrder(const google::protobuf::Message& message);
std::string Deflate(std::string_view bytes);
std::optional<std::string> Inflate(std::string_view deflated);

class Packing {
 public:
  Packing() = default;
  // `state` ends as it began. `before` may be null, and only saves work.
  Packing(wire::State& state, const Packing* before);
  // That of a slice, which has only its products packed. They may be null.
  explicit Packing(ProductPackPtr products);

  // Fails if the bytes are not a packed state.
  static absl::StatusOr<uint64_t> TablesDigestIn(std::string_view bytes);
  static uint64_t TablesDigestIn(const wire::State& slice);
  // All but the tables, and quick however large those are.
  static absl::StatusOr<wire::State> OutlineIn(std::string_view bytes);
  // Fills an empty `state` on an arena, which is yet to be validated. Bytes that are abridged need a `base`,
  // with the `policy` that it was made from. Otherwise both may be null. If the result HasPolicyOf the base,
  // `state` only borrows that `policy`. It gets the bytes' signature, and the result keeps none.
  static absl::StatusOr<Packing> Unpack(std::string_view bytes, const Packing* base,
                                        const wire::Policy* policy, wire::State& state);

  // Of `tables()`. 0 if that is empty.
  uint64_t tables_digest() const;
  // Of the whole state, and unlike the one above it cannot be forged.
  const std::string& digest() const { return digest_; }
  bool HasPolicyOf(const Packing& other) const {
    return cells_digest_ != 0 && tables_digest() == other.tables_digest() && settings_ == other.settings_;
  }
  // The whole is the first followed by the second.
  const std::string& abridged() const { return abridged_; }
  // Of a slice, it is a field of a `State`.
  std::string tables() const;
  // Null if the policy lists none.
  const ProductPackPtr& products() const { return products_; }

 private:
  uint64_t cells_digest_ = 0;
  // Of the bytes before they are deflated, which libraries do differently.
  std::string digest_;
  std::string strong_cells_digest_;
  // The policy, but for its cells.
  std::string settings_;
  std::string abridged_;
  std::shared_ptr<const std::string> cells_;
  ProductPackPtr products_;
};

}  // namespace tariff
