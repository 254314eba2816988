#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "tariff/economy/units.h"

namespace tariff {

// Where a host's process leaves its version for the next one, whatever the contacts of either. It may be lost
// at any time, but never goes back.
class VersionMemory {
 public:
  virtual ~VersionMemory() = default;

  virtual std::optional<Version> Load(uint64_t fleet) const {
    return versions_.contains(fleet) ? std::optional(versions_.at(fleet)) : std::nullopt;
  }
  virtual void Store(uint64_t fleet, Version version) { versions_[fleet] = version; }

 private:
  std::map<uint64_t, Version> versions_;
};

}  // namespace tariff
