#pragma once

#include "tariff/economy/pipeline.h"

namespace tariff {

// Keeps one product's draws and seals apart from another's. It is 0 for `default`, whose holdout and stored
// models are the same in every release.
inline uint64_t SaltOf(ProductId product) {
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(IdOfProduct(kDefaultProduct));
}

}  // namespace tariff
