#include "tariff/policy/product_pack.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/pipelines.h"
#include "tariff/policy/digest.h"
#include "tariff/policy/packing.h"

namespace tariff {

ProductPackPtr ProductPack::Of(const wire::Policy& policy, const ProductPackPtr& before) {
  if (policy.products().empty()) return nullptr;
  auto pack = std::make_shared<ProductPack>();
  for (const auto& product : policy.products()) pack->bytes_.add_products(SerializeInOrder(product));
  if (before && std::ranges::equal(pack->bytes_.products(), before->bytes_.products())) return before;
  const std::string bytes = pack->bytes_.SerializeAsString();
  pack->digest_ = Digest({bytes});
  pack->deflated_ = Deflate(bytes);
  // A table that does not read back is left empty, and so fails validation.
  pack->ParseTables(before.get());
  return pack;
}

absl::StatusOr<ProductPackPtr> ProductPack::Read(const std::string& digest, const std::string& deflated,
                                                 const ProductPackPtr& before) {
  if (digest.empty()) return ProductPackPtr();
  if (before && before->digest_ == digest) return before;
  if (deflated.empty()) return absl::FailedPreconditionError("it lacks products that this node lacks too");
  auto pack = std::make_shared<ProductPack>();
  pack->digest_ = digest;
  pack->deflated_ = deflated;
  const std::optional<std::string> bytes = Inflate(deflated);
  if (!bytes || Digest({*bytes}) != digest || !pack->bytes_.ParseFromString(*bytes) ||
      pack->bytes_.products_size() > kMaxProducts || !pack->ParseTables(before.get())) {
    return absl::DataLossError("the packed products are damaged");
  }
  return ProductPackPtr(std::move(pack));
}

bool ProductPack::ParseTables(const ProductPack* before) {
  absl::flat_hash_map<absl::string_view, Table> known;
  for (int index = 0; before != nullptr && index < before->bytes_.products_size(); ++index)
    known[before->bytes_.products(index)] = before->tables_[index];
  bool whole = true;
  for (const std::string& bytes : bytes_.products()) {
    Table& table = known[bytes];
    if (!table) {
      auto parsed = std::make_shared<wire::Policy::Product>();
      if (!parsed->ParseFromString(bytes)) {
        parsed->Clear();
        whole = false;
      }
      table = std::move(parsed);
    }
    tables_.push_back(table);
  }
  return whole;
}

}  // namespace tariff
