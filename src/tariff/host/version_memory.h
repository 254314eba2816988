#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "tariff/economy/units.h"
#include "tariff/wire/state.pb.h"

namespace tariff {

// What a host's processes on one machine have served on. Each part only rises.
struct Remembered {
  Version version{};
  // Their last operator's change.
  wire::LineageTip tip{};
  // The `HostClaims.last` under which the machine last had the host's name, or 0.
  Version claim{};

  void Merge(const Remembered& other) {
    version = std::max(version, other.version);
    if (other.tip.version() > tip.version()) tip = other.tip;
    claim = std::max(claim, other.claim);
  }
};

// Where a host's process leaves that for the next one, whatever the contacts of either. It may be lost at any
// time, but never goes back.
class VersionMemory {
 public:
  virtual ~VersionMemory() = default;

  virtual Remembered Load(uint64_t fleet) const {
    return fleets_.contains(fleet) ? fleets_.at(fleet) : Remembered();
  }
  virtual void Store(uint64_t fleet, const Remembered& served) { fleets_[fleet].Merge(served); }

 private:
  std::map<uint64_t, Remembered> fleets_;
};

}  // namespace tariff
