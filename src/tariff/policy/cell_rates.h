#pragma once

#include <optional>

#include "tariff/policy/snapshot.h"

namespace tariff {

// The allowances by which a cell's work is shared among its hosts. A host that a cut closes has none, and yet
// serves baselines during the reprieve. Until then, the cell is treated as if it had been cut evenly.
class CellRates {
 public:
  // Cuts up to version `last_due` have no reprieve any more.
  CellRates(const Snapshot& snapshot, std::optional<int> cell, uint64_t last_due);

  double Of(int pool, uint32_t number) const {
    return evenly_ ? *evenly_ * ForBaselines(pool, number) : snapshot_.Allowance({cell_, pool}, number);
  }
  double ForBaselines(int pool, uint32_t number) const {
    return snapshot_.BaselineAllowance({cell_, pool}, number, last_due_);
  }

 private:
  const Snapshot& snapshot_;
  int cell_;
  uint64_t last_due_;
  // The share of its old allowance that each host counts as having.
  std::optional<double> evenly_;
};

}  // namespace tariff
