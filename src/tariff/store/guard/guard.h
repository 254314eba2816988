#pragma once

#include <functional>

#include "tariff/store/guard/options.h"

namespace tariff::store {

// Runs one member of the store until `stopping` returns true: it starts and stops etcd as rules.h decides.
// It changes the process's working directory. `on_turn` is told many times a second whether the member votes
// in a quorum.
absl::Status RunGuard(const GuardOptions& given, const std::function<bool()>& stopping,
                      const std::function<void(bool)>& on_turn);

}  // namespace tariff::store
