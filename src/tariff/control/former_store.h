#pragma once

#include <string>

#include "tariff/mesh/store.h"

namespace tariff {

// The store that a fleet is moving away from. If it ran on and stayed complete, it would vouch for
// coordinators that return with their flags and folders of before the move.
//
// Invariant: no other store is refilled before this one has a tombstone, unless an operator orders it.
class FormerStore {
 public:
  // `store` is the present one.
  explicit FormerStore(Store& store) : store_(store) {}

  // Whether the store to which `last` was written can no longer vouch for it alone. If it can, this asks it
  // for a tombstone. `next` is to be the first version in the present store.
  bool Leave(Time now, const wire::State& last, Version next);
  // Why the last try failed, or empty.
  const std::string& trouble() const { return trouble_; }

 private:
  Store& store_;
  // The last version of the store that has a tombstone.
  VersionId left_;
  Time ask_at_ = kLongAgo;
  std::string trouble_;
};

}  // namespace tariff
