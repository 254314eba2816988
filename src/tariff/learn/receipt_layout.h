#pragma once

#include <cstdint>
#include <vector>

#include "tariff/economy/catalog.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// Callers keep receipts across edits of the policy, so a receipt also names a layout that depends on the
// depths alone. It is that of a catalog which lists only the scorers that they use, in the order of their
// first use.
class ReceiptLayout {
 public:
  ReceiptLayout() = default;
  explicit ReceiptLayout(const Catalog& catalog);

  uint64_t id() const { return id_; }
  static uint64_t IdOf(const wire::Sample& sample) {
    return sample.depths_layout() != 0 ? sample.depths_layout() : sample.layout();
  }
  void FromCatalog(wire::Sample& sample) const;
  // It leaves a sample of any other layout as it is. So a receipt of 0.4.0 holds for as long as its catalog.
  void ToCatalog(wire::Sample& sample) const;

 private:
  uint64_t id_ = 0;
  uint64_t catalog_layout_ = 0;
  int scorer_count_ = 0;
  // Their positions in the catalog.
  std::vector<int> used_scorers_;
};

}  // namespace tariff
