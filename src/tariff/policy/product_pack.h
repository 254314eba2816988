#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/wire/packed.pb.h"

namespace tariff {

class ProductPack;
using ProductPackPtr = std::shared_ptr<const ProductPack>;

// A policy's listed products. They are large and seldom change, so they cross a link only when their digest
// is new to it, and a node then parses only the tables whose bytes are new. In each function `before` may be
// null.
class ProductPack {
 public:
  using Table = std::shared_ptr<const wire::Policy::Product>;

  // Null if the policy lists no product, and `before` itself if that has the same.
  static ProductPackPtr Of(const wire::Policy& policy, const ProductPackPtr& before);
  // Null if `digest` is empty. `deflated` may be empty if `before` has that digest. New tables are yet to be
  // validated.
  static absl::StatusOr<ProductPackPtr> Read(const std::string& digest, const std::string& deflated,
                                             const ProductPackPtr& before);

  // Of the bytes before they are deflated. It cannot be forged.
  const std::string& digest() const { return digest_; }
  const std::string& deflated() const { return deflated_; }
  // One that `before` had too is the same object.
  std::span<const Table> tables() const { return tables_; }

 private:
  bool ParseTables(const ProductPack* before);

  wire::ProductPack bytes_;
  std::vector<Table> tables_;
  std::string digest_;
  std::string deflated_;
};

}  // namespace tariff
